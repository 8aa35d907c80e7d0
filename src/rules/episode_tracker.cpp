#include "rules/episode_tracker.h"

#include <xxhash.h>

#include "program/key.h"
#include "program/missing_data.h"
#include "program/retry_shape.h"
#include "program/rule_arming.h"
#include "program/rule_set.h"
#include "program/time_text.h"
#include "program/triggers.h"
#include "rules/sample_history.h"
#include "txn/event_samples.h"

namespace firmdb::rules {
namespace {

using program::RepeatPolicy;
using program::Rule;

/// Applying this many rules that fire nothing takes as long as one firing.
constexpr std::size_t kMatchesPerWorkUnit = 8;
/// The messages and records of a firing at another site, which no run queue limits.
constexpr std::uint64_t kWorkPerHandoff = 3;

/// Whether the rule's transaction is its contingency in a retry, because that has the set of keys.
bool retries_contingency(const Rule& rule, const state::EpisodeProgress& progress) {
  return progress.is_from_contingency && rule.code->action.contingency && progress.is_fixed();
}

/// Rule 4 of docs/rules.md.
bool can_run_root(const program::Catalog& catalog, const Rule& rule,
                  const state::EpisodeProgress& progress) {
  return !progress.root.has_written ||
         get_retry_shape(catalog, retries_contingency(rule, progress)
                                      ? rule.code->action.contingency->procedure_name
                                      : rule.procedure)
             .can_skip_writes;
}

/// The content of Episode::skipped_sample.
struct SkippedSample {
  Timestamp version{};
  Row row;
};

std::uint32_t hash_definition(const Rule& rule) {
  return static_cast<std::uint32_t>(XXH3_64bits(rule.sql.data(), rule.sql.size())) | 1U;
}

state::EpisodeLink make_root_link(ByteView key, const Rule& rule, const state::Episode& episode) {
  return {.key = program::Key(key),
          .rule = episode.rule,
          .started_at = episode.started_at,
          .role = retries_contingency(rule, episode.progress) ? state::MemberRole::kContingency
                                                              : state::MemberRole::kAction,
          .extension = {episode.progress.make_scope()}};
}

state::EpisodeKind get_episode_kind(const Rule& rule) {
  return rule.is_shadow ? state::EpisodeKind::kShadow : state::EpisodeKind::kLive;
}

/// Whether the episode of a rule without a condition, which may have written, starts again.
bool is_renewal_due(const Rule& rule, const state::Episode& episode, const RowEvent& event) {
  if (rule.hold_off == Duration()) {
    return false;
  }
  const state::EpisodeProgress& progress = episode.progress;
  // The hold-off covers a sole action whose result is unknown, but not a part of several.
  const bool is_part_unknown = progress.keys.size() > 1 && progress.has_unknown_member();
  return (!progress.needs_firing() && !is_part_unknown) ||
         event.time - episode.written_at.value_or(episode.started_at) >= rule.hold_off;
}

void attach_sample(const site::LeaderContext& context, const RowEvent& event,
                   Criticality criticality, state::Firing& firing) {
  if (event.kind != program::RuleEvent::kTimer && txn::is_event_criticality(context, criticality)) {
    firing.sample = txn::encode_firing_sample(event.table, encode_bytes(event.row));
  }
}

bool has_unreported_failure(const state::EpisodeProgress& progress) {
  return (progress.root.failure && progress.root.failure->needs_report()) ||
         std::ranges::any_of(progress.keys, [](const state::KeyProgress& entry) {
           return entry.results.failure && !entry.is_abandoned;
         });
}

bool has_failed_with(const state::EpisodeProgress& progress, Reason reason) {
  const auto has_reason = [&](const state::MemberResults& results) {
    return results.failure && results.failure->reason == reason;
  };
  return has_reason(progress.root) ||
         std::ranges::any_of(progress.keys, has_reason, &state::KeyProgress::results);
}

/// Whether the latest firing may have been superseded. Only until_committed keeps the reason.
bool was_superseded(const Rule& rule, const state::EpisodeProgress& progress) {
  return rule.repeat == RepeatPolicy::kUntilCommitted
             ? has_failed_with(progress, Reason::kSuperseded)
             : progress.root.has_due_mark();
}

/// Whether only probes end the episodes of `rule`.
bool depends_on_probes(const Rule& rule) {
  return rule.event == program::RuleEvent::kReading &&
         rule.repeat == RepeatPolicy::kUntilCommitted && !rule.depends_on_sample &&
         rule.hold_off == Duration();
}

bool needs_sample_history(const RowEvent& event) {
  return event.kind == program::RuleEvent::kReading && event.table.rule_index != nullptr &&
         event.table.rule_index->needs_sample_history();
}

}  // namespace

bool EpisodeTracker::awaits_reset(const state::Episode& episode, const RowEvent& event) const {
  if (episode.restored_at != WallTime() && episode.rule >= event.catalog.source.next_id) {
    // A restore creates its rule next.
    return true;
  }
  if (event.kind == program::RuleEvent::kTimer) {
    // It has the time of the last firing, so that the rule fires once in each period.
    return event.catalog.rules->find_rule(episode.rule) != nullptr;
  }
  if (episode.is_pending() || context_.state.arming.get_disarmed_rules().contains(episode.rule) ||
      (!needs_sample_history(event) && input_rows_.empty())) {
    return false;
  }
  const Rule* rule = event.catalog.rules->find_rule(episode.rule);
  if (rule == nullptr || !rule->is_enabled || rule->table != event.table.id) {
    return false;
  }
  if (episode.restored_at != WallTime() && rule->uses_previous_sample &&
      cells_[event.table.columns.size() + event.table.time_column].is_null()) {
    // A backup before format 4 has no OLD row.
    return true;
  }
  if (!rule->code->inputs) {
    return !program::is_reset_due(*rule, cells_.data());
  }
  // An unknown window or a missing setting does not show that the condition has ended.
  const InputRow* const row = find_input_row(*rule);
  return row != nullptr &&
         (row->match != program::Match::kFalse || !program::is_reset_due(*rule, row->cells.data()));
}

bool EpisodeTracker::is_probe_due(const Rule& rule, const state::Episode& episode,
                                  const RowEvent& event) const {
  if (event.kind != program::RuleEvent::kReading || rule.repeat != RepeatPolicy::kUntilCommitted ||
      rule.depends_on_sample) {
    return false;
  }
  return episode.progress.may_have_written();
}

bool EpisodeTracker::is_repeat_due(const Rule& rule, const state::Episode& episode,
                                   const RowEvent& event) const {
  if (rule.event == program::RuleEvent::kTimer) {
    // Once in each period, so that late polls cause no drift. A backward step of site time by less
    // than a period repeats no firing, and a larger one does not suspend the rule.
    return event.time.time_since_epoch() / rule.repeat_interval >
               episode.last_fired_at.time_since_epoch() / rule.repeat_interval ||
           episode.last_fired_at > event.time + rule.repeat_interval;
  }
  if (rule.repeat == RepeatPolicy::kInterval) {
    // A recurring expiry event has no new data, so one waiting firing suffices.
    return event.time - episode.last_fired_at >= rule.repeat_interval &&
           (event.kind != program::RuleEvent::kExpiry || !order_.has_waiter(event.key, rule.id));
  }
  if (rule.repeat == RepeatPolicy::kOnce) {
    // A firing of an earlier episode cannot write for this one, and can stay undecided for long.
    // Only a restart repeats the same sample, which would otherwise loop under overload. An expiry
    // recurs without end and has no new data, so its repeats are bounded.
    constexpr int kMaxExpiryRepeatCount = 8;
    const bool is_new_event =
        event.time > episode.last_fired_at &&
        (event.kind != program::RuleEvent::kExpiry ||
         event.time - episode.started_at <= kMaxExpiryRepeatCount * event.table.valid_for);
    return episode.is_due() && (episode.is_interrupted || is_new_event) &&
           !episode.progress.may_have_written() &&
           !order_.has_family(event.key, rule.id, episode.started_at);
  }
  // The families include an unapplied root, and one from before the rule was replaced.
  const state::EpisodeProgress& progress = episode.progress;
  return progress.needs_firing() && !progress.has_unnamed_failure() &&
         !order_.has_family(event.key, rule.id, episode.started_at) &&
         can_run_root(event.catalog, rule, progress);
}

void EpisodeTracker::end_episode(ByteView key, program::RuleId rule) {
  view_.append_record({key, rule, std::nullopt});
  order_.on_episode_ended(key, rule);
  reporter_.on_episode_ended(key, rule);
  idle_keys_.on_episode_ended(key, rule);
  if (!deferred_probes_.empty() || !aged_retries_.empty() || !probe_histories_.empty())
      [[unlikely]] {
    probe_histories_.erase(EpisodeId(key, rule));
    deferred_probes_.erase(EpisodeId(key, rule));
    aged_retries_.erase(EpisodeId(key, rule));
  }
}

void EpisodeTracker::end_episodes(ByteView key, WallTime time) {
  if (const state::RowEpisodes* row = view_.find_episodes(key)) {
    const bool has_reported =
        context_.state.rows.sensors.find_latest(key).timestamp > state::kRestoredSampleVersion;
    for (const state::Episode& episode : std::vector(row->episodes.begin(), row->episodes.end())) {
      // An episode from a backup precedes its sensor's first sample.
      if (episode.started_at > time && (has_reported || episode.restored_at == WallTime())) {
        end_episode(key, episode.rule);
      }
    }
  }
}

void EpisodeTracker::on_sensor_retired(ByteView key) {
  failed_conditions_.erase(absl::string_view(key.data(), key.size()));
  inputs_.on_sensor_retired(key);
  queue_review(key);
}

void EpisodeTracker::queue_review(ByteView key) {
  if (const state::RowEpisodes* row = view_.find_episodes(key)) {
    for (const state::Episode& episode : row->episodes) {
      settled_episodes_.emplace_back(key, episode.rule);
    }
  }
}

bool EpisodeTracker::handle_event(const RowEvent& event, bool may_have_episodes) {
  if (!needs_sample_history(event)) [[likely]] {
    return apply_rules(event, may_have_episodes);
  }
  const std::optional<SampleHistory> history = find_sample_history(
      context_.state.rows, event.table, event.key, event.row, context_.node.get_steady_time());
  FIRMDB_ASSERT(history.has_value());
  return apply_rules({event.catalog, event.table, event.kind, event.key, history->row, event.time,
                      event.version, history->is_interrupted, event.last_data_time},
                     may_have_episodes);
}

Criticality EpisodeTracker::find_matched_criticality() const {
  Criticality criticality = 0;
  for (const Rule* rule : matching_rules_) {
    criticality = std::max(criticality, evaluate_criticality(*rule, get_cells(*rule)));
  }
  return criticality;
}

bool EpisodeTracker::has_failure(ByteView key) {
  const state::RowEpisodes* row = view_.find_episodes(key);
  return row != nullptr && std::ranges::any_of(row->episodes, [](const state::Episode& episode) {
           return episode.progress.root.failure || episode.progress.has_retryable_failure();
         });
}

const EpisodeTracker::InputRow* EpisodeTracker::find_input_row(const Rule& rule) const {
  const auto row = std::ranges::find(input_rows_, &rule, &InputRow::rule);
  return row != input_rows_.end() ? &*row : nullptr;
}

void EpisodeTracker::match_input_rules(const RowEvent& event,
                                       std::vector<const Rule*>& failed_rules) {
  const state::Sensor* const sensor =
      context_.state.rows.sensors.find_sensor(event.key, state::hash_key(event.key));
  inputs_.release_settings();
  for (const Rule* rule : event.table.rule_index->list_input_rules(event.kind, cells_.data())) {
    InputRow& row = input_rows_.emplace_back(InputRow{rule});
    inputs_.fill_cells(event.catalog, event.table, *rule, cells_, sensor, row.cells);
    row.match = evaluate_condition(*rule, row.cells.data());
    if (row.match > program::Match::kUnknown) {
      (row.match == program::Match::kTrue ? matching_rules_ : failed_rules).push_back(rule);
    }
  }
  std::ranges::sort(matching_rules_, {}, &Rule::id);
}

std::vector<const Rule*> EpisodeTracker::match_rules(const RowEvent& event) {
  matching_rules_.clear();
  cells_.resize(event.row.size());
  std::ranges::transform(event.row, cells_.begin(), program::to_datum);
  std::vector<const Rule*> failed_rules;
  evaluate_conditions(event.table, event.kind, cells_.data(), matching_rules_, failed_rules);
  input_rows_.clear();
  if (event.table.rule_index != nullptr && event.table.rule_index->has_input_rules()) {
    match_input_rules(event, failed_rules);
  }
  context_.node.work_count += (matching_rules_.size() + failed_rules.size()) / kMatchesPerWorkUnit;
  remove_rules(context_.state.arming.get_disarmed_rules(), matching_rules_);
  remove_rules(context_.state.arming.get_disarmed_rules(), failed_rules);
  return failed_rules;
}

void EpisodeTracker::report_condition_errors(const RowEvent& event,
                                             std::span<const Rule* const> rules) {
  const absl::string_view key(event.key.data(), event.key.size());
  if (rules.empty()) {
    failed_conditions_.erase(key);
    return;
  }
  std::vector<program::RuleId>& failed = failed_conditions_[key];
  const std::vector<program::RuleId> reported = std::exchange(failed, {});
  for (const Rule* rule : rules) {
    const bool is_reported = std::ranges::count(reported, rule->id) > 0;
    if (!is_reported && limiter_.try_skip_firing(*rule, event.table, get_cells(*rule), event.key,
                                                 FiringLimiter::Work::kFiring)) {
      continue;
    }
    failed.push_back(rule->id);
    if (!is_reported) {
      SensorFiring root;
      std::optional<Error> error = make_root(*rule, event, nullptr, RootKind::kFiring, root);
      submit_root(*rule, std::move(root), std::move(error));
    }
  }
}

void EpisodeTracker::report_skipped_firings(const RowEvent& event) {
  for (SkippedFirings::Group& group :
       limiter_.get_skipped_firings().take_groups(event.catalog.source.version, event.key)) {
    const Rule& rule = *group.first_rule;
    program::Trigger trigger = limiter_.get_skipped_firings().make_trigger(
        group, get_cells(rule), context_.node.get_site_count());
    txn::FiringOrigin origin = make_origin(rule, event, trigger);
    // It cannot run, even if a failover separates it from its outcome.
    origin.lineage.descendant_budget = -1;
    state::Firing firing = firings_.make_firing(origin, std::move(trigger), 0);
    attach_sample(context_, event, group.criticality, firing);
    const site::LogWriter::AtomicGroup atomic_group(context_.log);
    context_.log.append_record(firing);
    coordinator_.get_admission().record_refusal(firing.id, group.criticality,
                                                std::move(group.error));
    ++context_.node.work_count;
    context_.node.metrics.increment(site::Counter::kRuleFirings, group.rules.size());
    for (const program::RuleId id : group.rules) {
      ++context_.node.rule_statistics[id].firing_count;
    }
  }
}

bool EpisodeTracker::apply_rules(const RowEvent& event, bool may_have_episodes) {
  const std::vector<const Rule*> failed_rules = match_rules(event);
  report_condition_errors(event, failed_rules);
  // An expiry changes no column, so every condition that held for the row still holds.
  const bool has_unmatched_episodes = may_have_episodes &&
                                      event.kind != program::RuleEvent::kExpiry &&
                                      end_unmatched_episodes(event);
  if (event.kind == program::RuleEvent::kExpiry) {
    end_inactive_episodes(event);
  }
  for (const Rule* rule : matching_rules_) {
    apply_rule(*rule, view_.find_episode(event.key, rule->id), event);
  }
  report_skipped_firings(event);
  return has_unmatched_episodes || !matching_rules_.empty() || !failed_rules.empty();
}

bool EpisodeTracker::awaits_restored_sensor(const state::Episode& episode) const {
  return episode.restored_at != WallTime() &&
         context_.node.get_steady_time() -
                 std::max(episode.restored_at, context_.node.steps.get_stable_since()) <=
             kMaxEpisodeSilence;
}

bool EpisodeTracker::is_outdated(const state::Episode& episode, const RowEvent& event) const {
  if (!event.last_data_time) {
    return episode.restored_at != WallTime() && !awaits_restored_sensor(episode);
  }
  // An expiry opens an episode after the last data. The rule may have had the other event before.
  const bool is_from_expiry = episode.started_at > *event.last_data_time;
  if (is_from_expiry != (event.kind == program::RuleEvent::kExpiry)) {
    return true;
  }
  // Neither a clock step nor a downtime of the site is a silence of the sensor.
  const WallTime silent_since = std::max(*event.last_data_time + event.table.valid_for,
                                         context_.node.steps.get_stable_since());
  if (is_from_expiry || event.time - silent_since <= kMaxEpisodeSilence) {
    return false;
  }
  const Rule* rule = event.catalog.rules->find_rule(episode.rule);
  return rule != nullptr && (rule->repeat == RepeatPolicy::kUntilCommitted ||
                             (rule->repeat == RepeatPolicy::kOnce && rule->depends_on_sample));
}

bool EpisodeTracker::end_unmatched_episodes(const RowEvent& event) {
  const state::RowEpisodes* row = view_.find_episodes(event.key);
  if (row == nullptr) {
    return false;
  }
  bool is_any_open = false;
  absl::InlinedVector<program::RuleId, 4> ended_rules;
  for (const state::Episode& episode : row->episodes) {
    if (is_outdated(episode, event)) {
      ended_rules.push_back(episode.rule);
      continue;
    }
    if (std::ranges::count(matching_rules_, episode.rule, &Rule::id) > 0) {
      continue;
    }
    if (awaits_reset(episode, event)) {
      is_any_open = true;
      order_.on_condition_unmatched(event.key, episode.rule);
    } else {
      ended_rules.push_back(episode.rule);
    }
  }
  for (const program::RuleId rule : ended_rules) {
    end_episode(event.key, rule);
  }
  return is_any_open;
}

void EpisodeTracker::end_inactive_episodes(const RowEvent& event) {
  const state::RowEpisodes* row = view_.find_episodes(event.key);
  if (row == nullptr) {
    return;
  }
  absl::InlinedVector<program::RuleId, 4> ended_rules;
  for (const state::Episode& episode : row->episodes) {
    const Rule* rule = event.catalog.rules->find_rule(episode.rule);
    if (rule != nullptr && rule->event == program::RuleEvent::kExpiry &&
        (!rule->is_enabled || context_.state.arming.get_disarmed_rules().contains(rule->id))) {
      ended_rules.push_back(episode.rule);
    } else if (std::ranges::count(matching_rules_, episode.rule, &Rule::id) == 0) {
      // The episode stays open, but no data confirms its firings any more.
      order_.on_condition_unmatched(event.key, episode.rule);
    }
  }
  for (const program::RuleId rule : ended_rules) {
    end_episode(event.key, rule);
  }
}

bool EpisodeTracker::is_pickup_running(ByteView key, const Rule& rule, WallTime sampled_at) {
  const program::Expression* const delay = rule.code->pickup_delay;
  const state::Episode* episode = delay != nullptr ? view_.find_episode(key, rule.id) : nullptr;
  return episode != nullptr && episode->is_pending() &&
         sampled_at - episode->started_at < Duration(delay->constant.integer);
}

bool EpisodeTracker::advance_pickup(const Rule& rule, const state::Episode* episode,
                                    const RowEvent& event) {
  const Duration delay = evaluate_pickup_delay(rule, get_cells(rule));
  if (delay == Duration()) {
    return true;
  }
  const std::uint32_t definition_hash = hash_definition(rule);
  if (episode == nullptr || event.is_interrupted ||
      (episode->definition_hash != 0 && episode->definition_hash != definition_hash)) {
    const site::LogWriter::AtomicGroup group(context_.log);
    view_.append_record({event.key, rule.id, event.time, state::EpisodeKind::kPending});
    context_.log.append_record(state::PickupRecord{event.key, rule.id, definition_hash});
    return false;
  }
  return event.time - episode->started_at >= delay;
}

void EpisodeTracker::apply_rule(const Rule& rule, const state::Episode* episode,
                                const RowEvent& event) {
  if (episode != nullptr && (is_outdated(*episode, event) ||
                             (!episode->is_pending() && episode->kind != get_episode_kind(rule)))) {
    // The rule was replaced. What it did in shadow mode or for another event does not count.
    end_episode(event.key, rule.id);
    episode = nullptr;
  }
  if (episode == nullptr &&
      limiter_.try_skip_episode(rule, get_cells(rule), view_.count_unapplied_records())) {
    return;
  }
  if (episode == nullptr || episode->is_pending()) {
    if (advance_pickup(rule, episode, event)) {
      fire_rule(rule, event, FiringKind::kFirst);
    }
    return;
  }
  if (is_probe_due(rule, *episode, event)) {
    episode = probe_sample(rule, *episode, event);
    if (episode == nullptr) {
      return;
    }
  }
  if (is_repeat_due(rule, *episode, event)) {
    fire_rule(rule, event, FiringKind::kRepeat);
  } else if (rule.repeat == RepeatPolicy::kUntilCommitted &&
             order_.has_family(event.key, rule.id)) {
    skip_sample(rule, *episode, event);
  }
}

bool EpisodeTracker::is_running(ByteView key, const state::Episode& episode) const {
  return episode.progress.is_running() || order_.has_family(key, episode.rule, episode.started_at);
}

const state::Episode* EpisodeTracker::probe_sample(const Rule& rule, const state::Episode& episode,
                                                   const RowEvent& event) {
  if (!deferred_probes_.empty() && deferred_probes_.contains(EpisodeId(event.key, rule.id)) &&
      !is_running(event.key, episode)) {
    // The review judges that probe first, and then checks the newest sample.
    settled_episodes_.emplace_back(event.key, rule.id);
    return nullptr;
  }
  if (is_renewal_due(rule, episode, event) && !order_.has_family(event.key, rule.id)) {
    // The hold-off decides when the rule acts again, alike for all of its sensors.
    fire_rule(rule, event, FiringKind::kRenewal);
    return nullptr;
  }
  if (depends_on_probes(rule) &&
      idle_keys_.are_only_idle_keys_unknown(event.key, rule.id, episode.progress) &&
      !is_running(event.key, episode) && !order_.has_unapplied_late_result()) {
    // Otherwise the loss of a site at a normal load would stop the rule until that site returns.
    view_.append_record({event.key, rule.id, event.time, state::EpisodeKind::kReset});
    return view_.find_episode(event.key, rule.id);
  }
  if (const std::optional<state::Firing> probe = make_probe(rule, episode, event)) {
    prober_.start_probe({program::Key(event.key), rule.id, episode.started_at, event.time}, *probe);
  }
  return &episode;
}

std::optional<state::Firing> EpisodeTracker::make_probe(const Rule& rule,
                                                        const state::Episode& episode,
                                                        const RowEvent& event) {
  SensorFiring root;
  if (limiter_.try_skip_firing(rule, event.table, get_cells(rule), event.key,
                               FiringLimiter::Work::kProbe)) {
    return std::nullopt;
  }
  if (std::optional<Error> error = make_root(rule, event, &episode, RootKind::kProbe, root)) {
    // It fails with that error when it runs, and is reported like any failed probe.
    program::FiringOptions options = root.firing.lineage.decode_options();
    options.error = std::move(error);
    root.firing.lineage.set_options(options);
  }
  context_.node.metrics.increment(site::Counter::kEpisodeProbes);
  root.firing.episode = make_root_link(event.key, rule, episode);
  return std::move(root.firing);
}

// The sample waits for the open firing, which must not be less critical than its own would be.
void EpisodeTracker::skip_sample(const Rule& rule, const state::Episode& episode,
                                 const RowEvent& event) {
  if (rule.uses_previous_sample) {
    context_.log.append_record(state::SkippedSampleRecord{
        event.key, rule.id, encode_bytes(SkippedSample{event.version, event.row})});
  }
  if (escalator_.needs_probe(event.catalog, event.key, rule)) {
    if (const std::optional<state::Firing> probe = make_probe(rule, episode, event)) {
      escalator_.start_probe(event.key, rule.id, *probe);
    }
  }
  program::Trigger trigger;
  if (!evaluate_rule_action(rule, get_cells(rule), context_.node.get_site_count(), trigger) &&
      trigger.criticality) {
    order_.raise_families(event.key, rule.id, *trigger.criticality);
  }
}

txn::FiringOrigin EpisodeTracker::make_origin(const Rule& rule, const RowEvent& event,
                                              const program::Trigger& trigger) const {
  const site::StepTracker& steps = context_.node.steps;
  const WallTime event_time =
      event.kind == program::RuleEvent::kTimer ? event.time : steps.to_site_time(event.time);
  txn::FiringOrigin origin{
      .event_time = event_time,
      .deadline = event_time + trigger.deadline.value_or(txn::kDefaultDeadline),
      .criticality = kDefaultRuleCriticality,
      .lineage = {.catalog_version = event.catalog.source.version,
                  .descendant_budget = txn::kMaxDescendants,
                  .root_rule = rule.id,
                  .step_offset = steps.get_offset()},
      .catalog = &event.catalog};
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
    origin.deadline = origin.reading->expires_at = event_time + table.valid_for;
    origin.lineage.data_deadline = origin.deadline - context_.node.options.max_clock_error;
  }
  return origin;
}

std::optional<Error> EpisodeTracker::make_root(const Rule& rule, const RowEvent& event,
                                               const state::Episode* episode, RootKind kind,
                                               SensorFiring& root) {
  ++context_.node.work_count;
  program::Trigger trigger;
  std::optional<Error> error =
      evaluate_rule_action(rule, get_cells(rule), context_.node.get_site_count(), trigger);
  txn::FiringOrigin origin = make_origin(rule, event, trigger);
  origin.lineage.set_options({.is_shadow = std::exchange(trigger.is_shadow, false)});
  if (episode != nullptr && trigger.contingency) {
    // Only the action can tell a probe that the overload has ended.
    if (kind == RootKind::kFiring && retries_contingency(rule, episode->progress)) {
      trigger.invocation = *std::exchange(trigger.contingency, std::nullopt);
      // It is the action's.
      error.reset();
    } else if (episode->progress.is_fixed()) {
      // It replaces the whole action, of which a part may have written.
      trigger.contingency.reset();
    }
  }
  if (rule.hold_off > Duration() && kind == RootKind::kFiring) [[unlikely]] {
    if (std::optional<Error> hold_off_error = attach_hold_off(rule, event, episode, origin)) {
      // Nothing may write without the hold-off.
      trigger.contingency.reset();
      error = error ? std::move(error) : std::move(hold_off_error);
    }
  }
  origin.has_failed = error.has_value();
  if (trigger.delay) {
    // The step aborts with it at its time, so that its contingency does not run early.
    trigger.error = std::exchange(error, std::nullopt);
  }
  root.event_time = event.time;
  root.criticality = trigger.criticality.value_or(origin.criticality);
  root.deadline = txn::derive_deadline(origin, trigger, context_.node.now.wall).first;
  root.firing = firings_.make_firing(origin, std::move(trigger), 0);
  attach_sample(context_, event, root.criticality, root.firing);
  return error;
}

std::optional<Error> EpisodeTracker::attach_hold_off(const Rule& rule, const RowEvent& event,
                                                     const state::Episode* episode,
                                                     txn::FiringOrigin& origin) const {
  const std::string name = fmt::format(
      "{} for {}", rule.name, program::format_key(event.table, context_.get_site(), event.key));
  const WallTime started_at = episode != nullptr ? episode->get_original_start() : event.time;
  program::HoldOff hold_off{context_.get_site(), name,
                            fmt::format("{} since {}", name, program::format_timestamp(started_at)),
                            origin.event_time + rule.hold_off};
  std::optional<Error> error =
      evaluate_hold_off(rule, get_cells(rule), context_.node.get_site_count(), hold_off);
  if (!error) {
    origin.lineage.set_options({rule.is_shadow, std::move(hold_off)});
  }
  return error;
}

void EpisodeTracker::fire_rule(const Rule& rule, const RowEvent& event, FiringKind kind) {
  const bool is_repeat = kind != FiringKind::kFirst;
  const bool is_once = rule.repeat == RepeatPolicy::kOnce;
  if (is_repeat && is_once && order_.is_preempted(event.key, rule.id)) {
    // A repeat could undo the more critical firing. The record removes the episode's due mark.
    view_.append_record({event.key, rule.id, event.time, get_episode_kind(rule)});
    return;
  }
  if (limiter_.try_skip_firing(rule, event.table, get_cells(rule), event.key,
                               FiringLimiter::Work::kFiring) ||
      limiter_.try_skip_keys(rule, get_cells(rule))) {
    return;
  }
  SensorFiring root{
      .is_repeat = is_repeat,
      .replaces_first_firing = is_repeat && is_once,
      .is_once = is_once,
      .has_condition = rule.depends_on_sample,
      .fires_on_change = rule.uses_previous_sample && rule.repeat == RepeatPolicy::kInterval};
  if (is_repeat) {
    const state::EpisodeProgress& progress = view_.find_episode(event.key, rule.id)->progress;
    root.is_due = rule.repeat != RepeatPolicy::kInterval || !progress.may_have_written();
    if (root.is_due) {
      root.max_child_criticality = get_retry_shape(event.catalog, rule.procedure).max_criticality;
    }
    // An interval rule has several open firings, whose protections would overlap without end.
    root.replaces_superseded_firing =
        rule.repeat != RepeatPolicy::kInterval && was_superseded(rule, progress);
  }
  const site::LogWriter::AtomicGroup group(context_.log);
  view_.append_record(
      {event.key, rule.id, event.time,
       kind == FiringKind::kRenewal ? state::EpisodeKind::kRenewal : get_episode_kind(rule)});
  const state::Episode* episode = rule.repeat == RepeatPolicy::kUntilCommitted
                                      ? view_.find_episode(event.key, rule.id)
                                      : nullptr;
  std::optional<Error> error = make_root(rule, event, episode, RootKind::kFiring, root);
  state::Firing& firing = root.firing;
  if (episode != nullptr) {
    firing.episode = make_root_link(event.key, rule, *episode);
    if (depends_on_probes(rule)) {
      idle_keys_.record_keys(event.key, rule.id, episode->progress);
    }
    context_.node.metrics.increment(site::Counter::kEpisodeRetries,
                                    kind == FiringKind::kRepeat ? 1 : 0);
  } else if (event.kind != program::RuleEvent::kTimer && !firing.lineage.is_step()) {
    firing.episode = {program::Key(event.key), 0, event.time};
  }
  submit_root(rule, std::move(root), std::move(error));
}

void EpisodeTracker::submit_root(const Rule& rule, SensorFiring root, std::optional<Error> error) {
  state::Firing& firing = root.firing;
  const site::LogWriter::AtomicGroup group(context_.log);
  context_.node.metrics.increment(site::Counter::kRuleFirings);
  ++context_.node.rule_statistics[rule.id].firing_count;
  context_.log.append_record(firing);
  limiter_.charge_arguments(firing);
  context_.node.work_count +=
      get_home_shard(firing.id) != context_.get_shard() ? kWorkPerHandoff : 0;
  if (firing.episode) {
    order_.submit_firing(std::move(root), std::move(error));
  } else if (error) {
    coordinator_.end_firing(firing, Status::kAborted, std::move(*error));
  } else if (get_home_shard(firing.id) != context_.get_shard()) {
    // It is handed over once it is logged.
  } else if (firing.lineage.is_step()) {
    coordinator_.start_firing(firing);
  } else {
    coordinator_.get_admission().admit_firing(std::move(firing), root.criticality, root.deadline);
  }
}

void EpisodeTracker::on_firing_ended(const state::Firing& firing) {
  if (firing.episode->is_counted()) {
    settled_episodes_.emplace_back(firing.episode->key, firing.episode->rule);
  }
}

void EpisodeTracker::check_newest_sample(const program::Catalog& catalog, ByteView key,
                                         program::RuleId rule, WallTime checked_at) {
  const program::Table* table = catalog.find_table(program::get_table_id(key));
  const state::SensorStore& sensors = context_.state.rows.sensors;
  const state::Version latest = sensors.find_latest(key);
  if (table == nullptr || is_retired(context_.state.rows, key, latest) || latest.is_released ||
      latest.timestamp <= sensors.get_newest_expired_version()) {
    return;
  }
  const WallTime sampled_at = table->to_sample_time(latest.expires_at);
  const state::Episode* const episode = view_.find_episode(key, rule);
  // A sample whose firing a restart has aborted fires again while it is fresh.
  const bool is_refiring =
      episode != nullptr && episode->is_interrupted && sampled_at == episode->last_fired_at;
  if ((sampled_at <= checked_at && !is_refiring) ||
      sampled_at <= context_.node.get_steady_time() - table->valid_for ||
      program::is_missing_sample(*table, latest.row)) {
    return;
  }
  Row row = *program::decode_last_data(*table, latest.row);
  const RowEvent event{
      catalog, *table,    program::RuleEvent::kReading, key, row, sampled_at, latest.timestamp,
      false,   sampled_at};
  if (needs_sample_history(event)) {
    if (auto history = find_sample_history(context_.state.rows, *table, key, row,
                                           context_.node.get_steady_time())) {
      row = std::move(history->row);
    } else if (const Rule* compiled = catalog.rules->find_rule(rule);
               compiled != nullptr && compiled->uses_previous_sample) {
      auto skipped =
          episode != nullptr ? decode_bytes<SkippedSample>(episode->skipped_sample) : std::nullopt;
      if (!skipped || skipped->version != latest.timestamp ||
          skipped->row.size() != 2 * table->columns.size()) {
        return;
      }
      row = std::move(skipped->row);
    }
    row.resize(2 * table->columns.size());
  }
  match_rules(event);
  const auto found = std::ranges::find(matching_rules_, rule, &Rule::id);
  if (found == matching_rules_.end() || (*found)->repeat == RepeatPolicy::kInterval) {
    return;
  }
  // Invariant (P4): a sample that has fired starts no other episode, which would repeat its writes.
  if (!is_refiring) {
    apply_rule(**found, episode, event);
  } else if (episode->kind == get_episode_kind(**found) &&
             is_repeat_due(**found, *episode, event)) {
    fire_rule(**found, event, FiringKind::kRepeat);
  }
  report_skipped_firings(event);
}

void EpisodeTracker::review_episode(const program::Catalog& catalog, ByteView key,
                                    program::RuleId rule) {
  if (program::get_table_id(key) != program::kTimerTable &&
      context_.state.rows.sensors.find_latest(key).row.empty()) {
    // Its sensor is retired.
    end_episodes(key);
  }
  if (!deferred_probes_.empty()) [[unlikely]] {
    if (auto deferred = deferred_probes_.extract(EpisodeId(key, rule))) {
      apply_probe(catalog, std::move(deferred.mapped()));
    }
  }
  const state::Episode* const episode = view_.find_episode(key, rule);
  const Rule* const compiled = catalog.rules->find_rule(rule);
  if (episode != nullptr && has_unreported_failure(episode->progress)) {
    reporter_.watch_episode(key, rule);
  }
  if (episode != nullptr && compiled == nullptr && rule < catalog.source.next_id &&
      (episode->progress.root.failure || episode->progress.has_retryable_failure())) {
    // It has failed after its rule was dropped.
    end_episode(key, rule);
    return;
  }
  if (episode == nullptr || episode->is_pending() || compiled == nullptr) {
    return;
  }
  const WallTime last_fired_at = episode->last_fired_at;
  if (!has_retries(*compiled)) {
    if (episode->is_due()) {
      check_newest_sample(catalog, key, rule, last_fired_at);
    }
    return;
  }
  const state::EpisodeProgress& progress = episode->progress;
  if (progress.has_retryable_failure() &&
      (progress.has_unnamed_failure() || !can_run_root(catalog, *compiled, progress))) {
    view_.append_record({key, rule, last_fired_at, state::EpisodeKind::kAbandon});
    // It also covers the failures that precede it in the log, and that the view lacks until then.
    return;
  }
  if (progress.is_running()) {
    return;
  }
  // Without a condition, only its check can say that a failed child is no longer needed.
  if (!compiled->depends_on_sample && compiled->event == program::RuleEvent::kReading &&
      progress.has_only_omitted_failures() && !order_.has_family(key, rule)) {
    end_episode(key, rule);
  } else if (has_failed_with(progress, Reason::kDeadlineMissed)) {
    retry_missed_deadline(catalog, key, rule, last_fired_at);
    return;
  }
  check_newest_sample(catalog, key, rule, last_fired_at);
}

// A stored sample has used up a part of its deadline. If each retry took one, each could miss its
// deadline while the fresh samples are skipped. So every other retry waits for the next sample.
void EpisodeTracker::retry_missed_deadline(const program::Catalog& catalog, ByteView key,
                                           program::RuleId rule, WallTime last_fired_at) {
  const EpisodeId id(key, rule);
  if (const auto aged = aged_retries_.find(id);
      aged != aged_retries_.end() && aged->second == last_fired_at) {
    return;
  }
  check_newest_sample(catalog, key, rule, last_fired_at);
  if (const state::Episode* episode = view_.find_episode(key, rule);
      episode != nullptr && episode->last_fired_at != last_fired_at) {
    aged_retries_[id] = episode->last_fired_at;
  }
}

// The previous leader may have failed between a firing's outcome and the next check.
void EpisodeTracker::list_inherited_episodes() {
  constexpr std::size_t kSlotsPerPoll = 128;
  using EpisodeMap = decltype(context_.state.episodes);
  inherited_cursor_ = context_.state.episodes.visit_slots(
      *inherited_cursor_, kSlotsPerPoll, [&](const state::RowEpisodes& row) {
        for (const state::Episode& episode : row.episodes) {
          settled_episodes_.emplace_back(EpisodeMap::get_key(row), episode.rule);
        }
      });
  if (inherited_cursor_ == 0) {
    inherited_cursor_.reset();
  }
}

bool EpisodeTracker::is_abandoned(const program::Catalog& catalog, ByteView key,
                                  const state::Episode& episode) const {
  const program::Table* table = catalog.find_table(program::get_table_id(key));
  const Rule* rule = catalog.rules->find_rule(episode.rule);
  if (table == nullptr || rule == nullptr) {
    // A new leader's catalog can be older than the episode.
    return table != nullptr && episode.rule < catalog.source.next_id;
  }
  if (rule->event != program::RuleEvent::kReading) {
    return false;
  }
  const std::optional<WallTime> last_data_time = find_last_data_time(
      *table, context_.state.rows.sensors.find_latest(key), context_.node.steps);
  // The oldest sample that could still arrive.
  const WallTime min_sample_time = context_.node.get_steady_time() - table->valid_for;
  if (last_data_time && *last_data_time < min_sample_time &&
      (!rule->is_enabled || context_.state.arming.get_disarmed_rules().contains(rule->id))) {
    return true;
  }
  return is_outdated(episode, {.catalog = catalog,
                               .table = *table,
                               .kind = program::RuleEvent::kReading,
                               .key = key,
                               .row = Row(),
                               .time = min_sample_time,
                               .last_data_time = last_data_time});
}

bool EpisodeTracker::end_abandoned_episodes(const program::Catalog& catalog) {
  constexpr std::size_t kEpisodesPerStep = 256;
  constexpr Duration kIdleInterval = std::chrono::milliseconds(5);
  if (context_.node.now.monotonic < next_sweep_at_ || !context_.memory_limit.has_many_episodes()) {
    return false;
  }
  bool has_ended_any = false;
  for (std::size_t count = 0; count < kEpisodesPerStep; ++count) {
    sweep_cursor_ =
        context_.state.episodes.visit_slots(sweep_cursor_, 1, [&](const state::RowEpisodes& row) {
          const ByteView key = state::EpisodeMap::get_key(row);
          count += row.episodes.size();
          for (const state::Episode& stored : row.episodes) {
            const state::Episode* episode = view_.find_episode(key, stored.rule);
            if (episode != nullptr && is_abandoned(catalog, key, *episode)) {
              end_episode(key, stored.rule);
              has_ended_any = true;
            }
          }
        });
  }
  next_sweep_at_ =
      context_.node.now.monotonic + (has_ended_any ? kIdleInterval / 10 : kIdleInterval);
  return has_ended_any;
}

void EpisodeTracker::check_failed_episode(const program::Catalog& catalog, ByteView key,
                                          program::RuleId rule) {
  const state::Episode* const episode = view_.find_episode(key, rule);
  if (episode == nullptr || !has_unreported_failure(episode->progress)) {
    return;
  }
  if (is_abandoned(catalog, key, *episode)) {
    end_episode(key, rule);
  } else {
    reporter_.watch_episode(key, rule);
  }
}

void EpisodeTracker::apply_probe(const program::Catalog& catalog, ProbedSample sample) {
  const state::Episode* episode = view_.find_episode(sample.key, sample.rule);
  const Rule* rule = catalog.rules->find_rule(sample.rule);
  if (episode == nullptr || rule == nullptr || episode->started_at != sample.episode_started_at) {
    return;
  }
  const state::EpisodeProgress& progress = episode->progress;
  ProbeHistory& history = probe_histories_[EpisodeId(sample.key, sample.rule)];
  history.add_probe(sample);
  const auto [action, failure] = judge_probe(context_.node, *rule, *episode,
                                             is_running(sample.key, *episode), sample, history);
  // A hold-off renews the episode regardless, and keys that fix no set keep no sample from firing.
  if ((sample.has_write || failure) && rule->hold_off == Duration() && !rule->is_shadow &&
      (progress.is_fixed() || progress.root.unknown_count > 0)) {
    reporter_.report_probe(catalog, sample, failure);
  }
  if (action == ProbeAction::kDefer) {
    deferred_probes_.insert_or_assign(EpisodeId(sample.key, sample.rule), std::move(sample));
    return;
  }
  // A reset forgets a key whose write precedes it in the log.
  if (action == ProbeAction::kNone ||
      (action == ProbeAction::kReset && order_.has_unapplied_late_result())) {
    return;
  }
  // A new episode starts later than the last firing of this one.
  const WallTime checked_at = std::max(sample.sampled_at, episode->last_fired_at);
  const site::LogWriter::AtomicGroup group(context_.log);
  if (action == ProbeAction::kEnd) {
    end_episode(sample.key, sample.rule);
  } else {
    view_.append_record({sample.key, sample.rule, checked_at, state::EpisodeKind::kReset});
  }
  check_newest_sample(catalog, sample.key, sample.rule, checked_at);
}

MonotonicTime EpisodeTracker::poll(const program::Catalog& catalog) {
  const std::uint64_t work_limit = limiter_.get_work_limit();
  if (inherited_cursor_ && settled_episodes_.size() < work_limit) {
    list_inherited_episodes();
  }
  const std::uint64_t end_work_count = context_.node.work_count + work_limit;
  for (std::size_t count = 0;
       !settled_episodes_.empty() && context_.node.work_count < end_work_count &&
       count < kMatchesPerWorkUnit * work_limit;
       ++count, settled_episodes_.pop_front()) {
    const auto& [key, rule] = settled_episodes_.front();
    review_episode(catalog, key, rule);
  }
  for (const auto& [key, rule] : reporter_.find_dropped_episodes(catalog)) {
    end_episode(key, rule);
  }
  for (const auto& [key, rule] : reporter_.take_due_episodes(work_limit)) {
    check_failed_episode(catalog, key, rule);
  }
  reporter_.poll(catalog, work_limit);
  const bool is_sweeping = end_abandoned_episodes(catalog);
  escalator_.poll();
  inputs_.poll(catalog);
  for (ProbedSample& sample : prober_.poll()) {
    apply_probe(catalog, std::move(sample));
  }
  if (inherited_cursor_ || !settled_episodes_.empty() || prober_.has_work() ||
      escalator_.has_work() || reporter_.is_searching()) {
    return context_.node.now.monotonic;
  }
  return std::min(is_sweeping ? next_sweep_at_ : MonotonicTime::max(), reporter_.get_next_time());
}

}  // namespace firmdb::rules
