#include "rules/failure_reporter.h"

#include <fmt/format.h>

#include <ranges>

#include "program/key.h"
#include "program/rule_set.h"
#include "program/value_text.h"

namespace firmdb::rules {
namespace {

std::string_view describe_cause(state::AbandonCause cause) {
  static constexpr std::array<std::string_view, 5> kTexts{
      "its episode has ended",
      "another transaction with its key has written",
      "the rule's later firings have not triggered it",
      "the rule's transaction has written, and cannot run again",
      "its episode has written before the upgrade",
  };
  return kTexts.at(static_cast<std::size_t>(cause));
}

std::string describe_action(const state::AbandonedAction& action, const ActionName& name) {
  std::string text = name.procedure;
  if (!name.key.empty()) {
    text += text.empty() ? name.key : " with key " + name.key;
  }
  if (name.site && !name.procedure.empty()) {
    text += fmt::format(" at site {}", *name.site);
  }
  text = fmt::format("{} is not retried, because {}", text.empty() ? "the action" : text,
                     describe_cause(action.cause));
  if (const state::Failure& failure = action.failure; failure.is_due_mark()) {
    text += "; the firings have skipped it while its result was unknown";
  } else if (failure.reason != Reason::kNone) {
    // A backup has no transaction ids.
    text += fmt::format("; {} failed with {}",
                        failure.id != TransactionId() ? to_string(failure.id) : "it",
                        to_string(failure.reason));
  }
  return text;
}

}  // namespace

ActionName make_action_name(const program::Rule* rule, ByteView key) {
  const std::string rule_procedure = rule != nullptr ? rule->procedure : "";
  if (key.empty()) {
    return {rule_procedure};
  }
  const state::ActionKey decoded = state::decode_action_key(key);
  return {std::string(decoded.procedure), decoded.format_value(),
          state::is_unnamed_key(key) ? std::nullopt : std::optional(decoded.site)};
}

state::AbandonRecord FailureReporter::make_record(const program::Catalog& catalog,
                                                  const state::AbandonedAction& action,
                                                  const ActionName& name,
                                                  const std::string& message) {
  const program::Rule* const rule = catalog.rules->find_rule(action.rule);
  const WallTime now = context_.node.now.wall;
  const WallTime event_time = context_.node.steps.to_site_time(action.event_time);
  state::Description description{
      {.id = firings_.allocate_id(context_.get_shard()),
       .deadline = now,
       .event_time = event_time,
       .criticality = action.failure.criticality,
       .rule = rule != nullptr ? rule->name : fmt::format("(dropped rule {})", action.rule),
       // A role sees the outcomes of the procedures that it may execute.
       .procedure = name.procedure.empty() && rule != nullptr ? rule->procedure : name.procedure,
       .arguments = name.key.empty() ? Row() : Row{name.key}}};
  const program::Table* const table = catalog.find_table(program::get_table_id(action.sensor));
  if (table == nullptr) {
    return {action, encode_bytes(description), message, now};
  }
  const Row key = decode_key(*table, context_.get_site(), action.sensor);
  description.firing_reading = {table->name, key, event_time, event_time + table->valid_for};
  state::TableSamples sample{table->name, {}, {encode_bytes(key)}};
  for (const program::ColumnIndex column : table->primary_key) {
    sample.columns.push_back(table->columns[column].name);
  }
  return {action, encode_bytes(description),
          fmt::format("{}{}: {}", table->name, program::format_row(key), message), now,
          encode_bytes(sample)};
}

void FailureReporter::append_report(const state::AbandonRecord& record) {
  context_.log.append_record(record);
  context_.node.metrics.increment(site::Counter::kAbandonedRetries);
  ++context_.node.work_count;
}

void FailureReporter::report_probe(const program::Catalog& catalog, const ProbedSample& sample,
                                   const std::optional<ProbeFailure>& failure) {
  const auto append_probe_report = [&](const ProbeFailure& cause, std::string_view consequence) {
    state::AbandonRecord record = make_record(
        catalog,
        {sample.key, sample.rule, sample.sampled_at, {}, {.criticality = cause.criticality}},
        {cause.procedure},
        fmt::format("{}, because a probe of {} has failed with {}", consequence, cause.procedure,
                    to_string(cause.reason)));
    // It is not in ShardState::abandoned_actions, and must remove nothing there.
    record.action = {};
    append_report(record);
  };
  const std::pair episode(sample.key, sample.rule);
  if (failure) {
    if (probe_failures_.try_emplace(episode, *failure).second) {
      append_probe_report(*failure, "the episode stays open although it may have ended");
    }
  } else if (const auto entry = probe_failures_.extract(episode)) {
    append_probe_report(entry.mapped(),
                        "the rule does not act on a sample that may start a new episode");
  }
}

void FailureReporter::watch_episode(ByteView sensor, program::RuleId rule) {
  constexpr Duration kWatchInterval = std::chrono::seconds(5);
  if (const auto [episode, is_new] = watched_episodes_.emplace(program::Key(sensor), rule);
      is_new) {
    watch_queue_.emplace_back(context_.node.now.monotonic + kWatchInterval, *episode);
  }
}

std::vector<EpisodeId> FailureReporter::take_due_episodes(std::size_t max_count) {
  std::vector<EpisodeId> episodes;
  for (; episodes.size() < max_count && get_next_time() <= context_.node.now.monotonic;
       watch_queue_.pop_front()) {
    watched_episodes_.erase(episodes.emplace_back(std::move(watch_queue_.front().second)));
  }
  return episodes;
}

std::vector<std::pair<program::Key, program::RuleId>> FailureReporter::find_dropped_episodes(
    const program::Catalog& catalog) {
  constexpr std::size_t kSlotsPerPoll = 128;
  std::vector<std::pair<program::Key, program::RuleId>> found;
  if (!next_slot_) [[likely]] {
    if (std::exchange(searched_version_, catalog.source.version) == catalog.source.version) {
      return found;
    }
    next_slot_ = 0;
  }
  next_slot_ = context_.state.episodes.visit_slots(
      *next_slot_, kSlotsPerPoll, [&](const state::RowEpisodes& row) {
        for (const state::Episode& episode : row.episodes) {
          if ((episode.progress.root.failure || episode.progress.has_retryable_failure()) &&
              episode.rule < catalog.source.next_id &&
              catalog.rules->find_rule(episode.rule) == nullptr) {
            found.emplace_back(state::EpisodeMap::get_key(row), episode.rule);
          }
        }
      });
  if (next_slot_ == 0 && searched_version_ == catalog.source.version) {
    next_slot_.reset();
  } else if (next_slot_ == 0) {
    searched_version_ = catalog.source.version;
  }
  return found;
}

void FailureReporter::poll(const program::Catalog& catalog, std::size_t max_count) {
  const std::deque<state::AbandonedAction>& actions = context_.state.abandoned_actions;
  if (actions.empty() || !context_.log.is_passed(applied_)) [[likely]] {
    return;
  }
  for (const state::AbandonedAction& action : actions | std::views::take(max_count)) {
    // A new leader's catalog can be older than the episode.
    if (action.rule >= catalog.source.next_id) {
      break;
    }
    const ActionName name = make_action_name(catalog.rules->find_rule(action.rule), action.key);
    append_report(make_record(catalog, action, name, describe_action(action, name)));
  }
  applied_ = {.entry_count = context_.log.get_appended_entry_count()};
}

}  // namespace firmdb::rules
