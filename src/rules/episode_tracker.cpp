#include "rules/episode_tracker.h"

namespace firmdb::rules {
namespace {

using program::RepeatPolicy;
using program::Rule;

bool is_firing_due(const Rule& rule, const state::Episode* episode, WallTime time) {
  if (episode == nullptr) {
    return true;
  }
  if (rule.event == program::RuleEvent::kTimer) {
    // Once in each period, so that late polls cause no drift.
    return time.time_since_epoch() / rule.repeat_interval >
           episode->last_fired_at.time_since_epoch() / rule.repeat_interval;
  }
  if (rule.repeat == RepeatPolicy::kInterval) {
    return time - episode->last_fired_at >= rule.repeat_interval;
  }
  return rule.repeat == RepeatPolicy::kUntilCommitted && episode->needs_retry &&
         episode->unsettled_count == 0;
}

}  // namespace

state::RowEpisodes* EpisodeTracker::find_episodes(ByteView key) {
  for (; !append_order_.empty() && context_.log.is_passed(append_order_.front().first);
       append_order_.pop_front()) {
    const auto entry = appended_.find(append_order_.front().second);
    if (entry != appended_.end() && context_.log.is_passed(entry->second.applied)) {
      appended_.erase(entry);
    }
  }
  const auto entry = appended_.find(absl::string_view(key.data(), key.size()));
  return entry != appended_.end() ? &entry->second.row : context_.state.episodes.find(key);
}

void EpisodeTracker::append_record(const state::EpisodeRecord& record) {
  const state::RowEpisodes* current = find_episodes(record.key);
  state::RowEpisodes updated = current != nullptr ? *current : state::RowEpisodes();
  updated.apply_record(record);
  context_.log.append_record(record);
  const site::Barrier applied{.entry_count = context_.log.get_appended_entry_count()};
  append_order_.emplace_back(applied, record.key);
  appended_[append_order_.back().second] = {std::move(updated), applied};
}

bool EpisodeTracker::handle_event(const RowEvent& event, bool may_have_episodes) {
  matching_rules_.clear();
  find_matching_rules(event.table, event.kind, event.row, matching_rules_);
  // An expiry changes no column, so every condition that held for the row still holds.
  const bool may_end_episodes = may_have_episodes && event.kind != program::RuleEvent::kExpiry;
  if (const state::RowEpisodes* row = may_end_episodes ? find_episodes(event.key) : nullptr) {
    absl::InlinedVector<program::RuleId, 4> ended_rules;
    for (const state::Episode& episode : row->episodes) {
      if (std::ranges::count(matching_rules_, episode.rule, &Rule::id) == 0) {
        ended_rules.push_back(episode.rule);
      }
    }
    for (const program::RuleId rule : ended_rules) {
      append_record({event.key, rule, std::nullopt});
    }
  }
  for (const Rule* rule : matching_rules_) {
    state::RowEpisodes* row = find_episodes(event.key);
    if (is_firing_due(*rule, row != nullptr ? row->find_episode(rule->id) : nullptr, event.time)) {
      fire_rule(*rule, event);
    }
  }
  return !matching_rules_.empty();
}

txn::FiringOrigin EpisodeTracker::make_origin(const Rule& rule, const RowEvent& event,
                                              const program::Trigger& trigger) const {
  txn::FiringOrigin origin{.event_time = event.time,
                           .deadline = event.time + trigger.deadline.value_or(kDefaultRuleDeadline),
                           .criticality = kDefaultRuleCriticality,
                           .lineage = {.catalog_version = event.catalog.source.version,
                                       .descendant_budget = txn::kMaxDescendants,
                                       .root_rule = rule.id}};
  if (event.kind == program::RuleEvent::kTimer) {
    return origin;
  }
  const program::Table& table = event.table;
  const WallTime sampled_at = std::get<WallTime>(event.row[table.time_column]);
  origin.reading = {table.name, {}, sampled_at, sampled_at + table.valid_for, event.version};
  for (const program::ColumnIndex column : table.primary_key) {
    origin.reading->key.push_back(event.row[column]);
  }
  if (event.kind == program::RuleEvent::kReading) {
    origin.deadline = origin.reading->expires_at;
    origin.lineage.data_deadline = origin.deadline - context_.node.options.max_clock_error;
  }
  return origin;
}

void EpisodeTracker::fire_rule(const Rule& rule, const RowEvent& event) {
  program::Trigger trigger;
  std::optional<Error> error =
      evaluate_rule_action(rule, event.row, context_.node.get_site_count(), trigger);
  const txn::FiringOrigin origin = make_origin(rule, event, trigger);
  const Criticality criticality = trigger.criticality.value_or(origin.criticality);
  const WallTime deadline = txn::derive_deadline(origin, trigger).first;
  state::Firing firing = firings_.make_firing(origin, std::move(trigger), 0);

  const site::LogWriter::AtomicGroup group(context_.log);
  append_record({event.key, rule.id, event.time});
  if (rule.repeat == RepeatPolicy::kUntilCommitted) {
    const state::Episode& episode = *find_episodes(event.key)->find_episode(rule.id);
    firing.episode = {program::Key(event.key), rule.id, episode.started_at, state::kRootPosition,
                      episode.committed_positions};
    context_.node.metrics.increment(site::Counter::kEpisodeRetries,
                                    episode.started_at != event.time ? 1 : 0);
  }

  context_.node.metrics.increment(site::Counter::kRuleFirings);
  ++context_.node.rule_statistics[rule.id].firing_count;
  context_.log.append_record(firing);
  if (error) {
    coordinator_.abort_firing(firing, std::move(*error));
  } else if (firing.id.get_home() == context_.get_site()) {
    coordinator_.admit_firing(std::move(firing), criticality, deadline);
  }
}

}  // namespace firmdb::rules
