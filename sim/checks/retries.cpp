// Derives the episodes of sim/model/retry_rules.h from the samples and the outcomes alone, and
// checks the five rules of retries in docs/rules.md. The serial replay checks each child's
// arguments.
#include <ranges>

#include "sim/checks/checks.h"
#include "sim/model/retry_rules.h"

namespace firmdb::sim {
namespace {

/// What the child with one key, its contingency and its descendants have done in one firing.
struct KeyRun {
  std::vector<TransactionId> failed_ids;
  bool has_written = false;
  /// A transaction has failed, and no contingency has replaced it.
  bool has_final_failure = false;
  /// It was refused without a handoff, so its parent's attempt may have aborted.
  bool is_doubtful = false;

  [[nodiscard]] bool needs_retry() const { return !has_written && !failed_ids.empty(); }
};

struct FiringRun {
  const TransactionRecord* root = nullptr;
  std::map<ModelKey, KeyRun> keys;
  /// When the last of its outcomes arrived.
  WallTime ended_at;

  [[nodiscard]] const TransactionInfo& get_info() const { return root->streamed->record.info; }
  [[nodiscard]] bool has_written() const {
    return !root->changes.empty() ||
           std::ranges::any_of(keys, [](const auto& key) { return key.second.has_written; });
  }
};

/// Firings between which the site cannot have seen a normal sample.
struct EpisodeRun {
  std::vector<FiringRun> firings;
  /// The site has stored a normal sample before the first firing, and after the last.
  bool has_certain_start = true;
  bool has_certain_end = false;
  /// That of the latest alarm sample that the site has stored.
  WallTime last_sampled_at;
};

/// By the id of the transaction that each names.
using Reports = std::map<TransactionId, const Outcome*>;

void add_member(const Audit& audit, const Outcome& outcome, bool has_contingency, KeyRun& run,
                WallTime& ended_at) {
  const TransactionRecord& record = audit.transactions.at(outcome.info.id);
  ended_at = std::max(ended_at, record.streamed->received_at);
  run.has_written |= !record.changes.empty();
  run.is_doubtful |= is_refused_without_handoff(outcome);
  if (record.commit == nullptr && outcome.decision.error.reason != Reason::kNotNeeded) {
    run.failed_ids.push_back(record.id);
    run.has_final_failure |= !has_contingency;
  }
  for (const Outcome* child : record.children) {
    add_member(audit, *child, false, run, ended_at);
  }
}

FiringRun make_firing_run(const Audit& audit, const TransactionRecord& root) {
  FiringRun firing{&root, {}, root.streamed->received_at};
  for (const Outcome* child : root.children) {
    const TransactionInfo& info = child->info;
    // A contingency has the position of its primary, and the next id.
    const bool has_contingency = std::ranges::any_of(root.children, [&](const Outcome* sibling) {
      return sibling->info.position == info.position &&
             sibling->info.id.sequence == info.id.sequence + 1;
    });
    add_member(audit, *child, has_contingency,
               firing.keys[get_model_key(info.procedure, Arguments::from_row(info.arguments))],
               firing.ended_at);
  }
  return firing;
}

std::vector<EpisodeRun> list_episodes(const Audit& audit, const SensorFirings& firings,
                                      const SensorHistory& samples) {
  std::vector<EpisodeRun> episodes(1);
  for (const auto& [sampled_at, sample] : samples) {
    const bool is_stored = sample.get_acceptance_time().has_value();
    for (auto [firing, end] = firings.equal_range(sampled_at); firing != end; ++firing) {
      const TransactionInfo& info = firing->second->streamed->record.info;
      audit.findings.expect(
          sample.level >= kAlarmLevel && Arguments::from_row(info.arguments).tag == sample.level,
          "retry.1.new_sample", "{} was fired by level {}", info, sample.level);
      episodes.back().firings.push_back(make_firing_run(audit, *firing->second));
    }
    if (sample.level >= kAlarmLevel) {
      episodes.back().last_sampled_at = is_stored ? sampled_at : episodes.back().last_sampled_at;
      continue;
    }
    if (!episodes.back().firings.empty()) {
      episodes.push_back({.has_certain_start = false});
    }
    episodes.back().has_certain_start |= is_stored;
  }
  for (std::size_t index = 0; index + 1 < episodes.size(); ++index) {
    episodes[index].has_certain_end = episodes[index + 1].has_certain_start;
  }
  return episodes;
}

/// True if no result can have been overdue, or delayed by a fault, from `begin` to `end`.
bool is_undisturbed(const Audit& audit, WallTime begin, WallTime end) {
  return audit.is_timing_bounded(end) && audit.faults.list_faults({begin, end}).empty();
}

void check_written_keys(const Audit& audit, const EpisodeRun& episode) {
  std::set<ModelKey> written_keys;
  for (const FiringRun& firing : episode.firings) {
    for (const auto& [key, run] : firing.keys) {
      audit.findings.expect(!written_keys.contains(key), "retry.2.written_key_does_not_start",
                            "{} started {} {} again", firing.get_info(), key.procedure, key.number);
      if (run.has_written) {
        written_keys.insert(key);
      }
    }
  }
}

/// While a result is unknown, the set is that of its firing, which may turn out not to have
/// written.
void check_key_set(const Audit& audit, const EpisodeRun& episode) {
  const auto first = std::ranges::find_if(episode.firings, &FiringRun::has_written);
  if (!episode.has_certain_start || first == episode.firings.end()) {
    return;
  }
  std::set<ModelKey> started_keys;
  for (const FiringRun& firing : std::span(first, episode.firings.end())) {
    for (const auto& [key, run] : firing.keys) {
      started_keys.insert(key);
    }
  }
  const bool is_covered = std::any_of(episode.firings.begin(), first + 1, [&](const auto& firing) {
    const TransactionInfo& info = firing.get_info();
    return (&firing == &*first || !is_undisturbed(audit, info.event_time, first->ended_at)) &&
           std::ranges::includes(list_triggered_keys(Arguments::from_row(info.arguments)),
                                 started_keys);
  });
  audit.findings.expect(is_covered, "retry.3.first_write_fixes_keys",
                        "a key started after {}, which had not triggered it", first->get_info());
}

void check_root_writes(const Audit& audit, RetryRoot root, const EpisodeRun& episode) {
  bool has_root_written = false;
  for (const FiringRun& firing : episode.firings) {
    const bool has_changes = !firing.root->changes.empty();
    audit.findings.expect(!has_root_written || (!has_changes && root == RetryRoot::kLog),
                          "retry.4.root_writes_once", "{} ran again after a write",
                          firing.get_info());
    if (root == RetryRoot::kLog && firing.root->commit != nullptr && episode.has_certain_start) {
      audit.findings.expect(has_root_written || has_changes, "retry.4.first_commit_writes",
                            "{} skipped its INSERT", firing.get_info());
    }
    has_root_written |= has_changes;
  }
}

/// A failed key starts in each later firing that triggers it, and a later sample fires.
void check_progress(const Audit& audit, RetryRoot root, const EpisodeRun& episode) {
  // Until the sensor's site has heard of the last outcome, and has logged that.
  constexpr Duration kSettlingTime = 50ms;
  const WallTime ended_at =
      std::max(episode.firings.back().ended_at, episode.last_sampled_at) + kSensorValidity;
  if (!episode.has_certain_start ||
      !is_undisturbed(audit, episode.firings.front().get_info().event_time, ended_at)) {
    return;
  }
  std::set<ModelKey> failed_keys;
  bool has_written = false;
  for (const FiringRun& firing : episode.firings) {
    audit.findings.expect(!has_written || !failed_keys.empty(), "retry.satisfied_episode_is_quiet",
                          "{} had nothing to retry", firing.get_info());
    if (firing.root->commit == nullptr) {
      continue;
    }
    for (const ModelKey& key :
         list_triggered_keys(Arguments::from_row(firing.get_info().arguments))) {
      audit.findings.expect(
          firing.keys.contains(key) || (has_written && !failed_keys.contains(key)),
          "retry.2.failed_key_starts", "{} did not start {} {}", firing.get_info(), key.procedure,
          key.number);
    }
    if (!has_written) {
      failed_keys.clear();
    }
    for (const auto& [key, run] : firing.keys) {
      failed_keys.erase(key);
      if (run.needs_retry()) {
        failed_keys.insert(key);
      }
    }
    has_written |= firing.has_written();
  }
  if (!has_written || (!failed_keys.empty() && root != RetryRoot::kDebit)) {
    audit.findings.expect(episode.last_sampled_at < episode.firings.back().ended_at + kSettlingTime,
                          "retry.1.next_sample_fires", "the sample of {} did not follow {}",
                          episode.last_sampled_at, episode.firings.back().get_info());
  }
}

void check_reports(const Audit& audit, RetryRoot root, const EpisodeRun& episode,
                   const Reports& reports) {
  const auto is_reported = [&](const TransactionId& id) { return reports.contains(id); };
  std::set<ModelKey> restarted_keys;
  for (const FiringRun& firing : episode.firings | std::views::reverse) {
    for (const auto& [key, run] : firing.keys) {
      const bool is_restarted = !restarted_keys.insert(key).second;
      const bool has_report = std::ranges::any_of(run.failed_ids, is_reported);
      const bool is_failed = run.has_written ? run.has_final_failure : !run.failed_ids.empty();
      // Those two cannot be retried, so their reports need not wait for the end of the episode.
      const bool is_final = episode.has_certain_end || run.has_written || root == RetryRoot::kDebit;
      if (is_restarted || !is_failed) {
        audit.findings.expect(!has_report || run.is_doubtful, "retry.5.report_is_true",
                              "{} {} of {} is reported as abandoned", key.procedure, key.number,
                              firing.get_info());
      } else if (is_final && !run.is_doubtful) {
        audit.findings.expect(has_report, "retry.5.failure_is_reported",
                              "{} {} of {} has failed without a retry or a report", key.procedure,
                              key.number, firing.get_info());
      }
    }
  }
  const FiringRun& last = episode.firings.back();
  if (episode.has_certain_start && episode.has_certain_end && restarted_keys.empty() &&
      last.root->commit == nullptr) {
    audit.findings.expect(is_reported(last.root->id), "retry.5.root_failure_is_reported",
                          "{} has failed without a retry or a report", last.get_info());
  }
}

/// An overload that follows a normal sample in a quiet period fires `rule`, or has a report.
void check_missed_overloads(const Audit& audit, std::string_view rule, RowKey sensor,
                            const SensorHistory& samples, const SensorFirings& firings) {
  constexpr Duration kSettlingTime = 50ms;
  const auto is_stored = [](const auto& sample) {
    return sample.second.get_acceptance_time().has_value();
  };
  for (auto normal = samples.begin(); normal != samples.end(); ++normal) {
    const auto alarm = std::next(normal);
    const auto end = std::find_if(
        alarm, samples.end(), [](const auto& sample) { return sample.second.level < kAlarmLevel; });
    if (normal->second.level >= kAlarmLevel || alarm == end || end == samples.end() ||
        !is_stored(*normal) || !is_stored(*alarm) ||
        end->first < *alarm->second.get_acceptance_time() + kSettlingTime ||
        !is_undisturbed(audit, audit.history.workload_started_at, end->first)) {
      continue;
    }
    const bool is_busy =
        std::any_of(firings.begin(), firings.upper_bound(normal->first), [&](const auto& firing) {
          return make_firing_run(audit, *firing.second).ended_at + kSettlingTime > normal->first;
        });
    const bool is_reported = std::ranges::any_of(audit.reports, [&](const Outcome* report) {
      return report->info.rule == rule && get_row_key(report->firing_reading->key) == sensor &&
             report->info.event_time >= normal->first && report->info.event_time < end->first;
    });
    audit.findings.expect(is_busy || is_reported ||
                              firings.lower_bound(alarm->first) != firings.lower_bound(end->first),
                          "retry.overload_fires", "{} has missed the overload of {} at {}", rule,
                          sensor, alarm->first);
  }
}

void check_hold_offs(const Audit& audit, const SensorFirings& firings) {
  std::map<ModelKey, WallTime> write_times;
  for (const auto& [sampled_at, root] : firings) {
    const FiringRun firing = make_firing_run(audit, *root);
    for (const auto& [key, run] : firing.keys) {
      if (run.has_written && audit.are_clocks_correct(firing.ended_at)) {
        audit.findings.expect(
            std::exchange(write_times[key], sampled_at) + kHoldOffTime <= sampled_at,
            "retry.key_writes_once_in_a_hold_off", "{} wrote {} again", firing.get_info(),
            key.number);
      }
    }
  }
}

void check_lasting_overloads(const Audit& audit, RowKey sensor, const SensorHistory& samples) {
  for (const std::string_view rule : kLastingRules) {
    SensorFirings firings = collect_firings(audit, rule, sensor, Refiring::kInterrupted);
    if (rule == kHeldOffRule) {
      check_hold_offs(audit, firings);
      continue;
    }
    check_missed_overloads(audit, rule, sensor, samples, firings);
    std::erase_if(firings,
                  [&](const auto& firing) { return samples.at(firing.first).level < kAlarmLevel; });
    for (const EpisodeRun& episode : list_episodes(audit, firings, samples)) {
      check_written_keys(audit, episode);
    }
  }
}

Reports collect_reports(const Audit& audit) {
  Reports reports;
  for (const Outcome* report : audit.reports) {
    // The message ends with "; ID failed with REASON".
    const std::string& message = report->decision.error.message;
    if (message.ends_with("while its result was unknown") ||
        message.find("because a probe of") != std::string::npos) {
      // It names no failure.
      continue;
    }
    const std::size_t begin = message.rfind("; ") + 2;
    const auto id = parse_transaction_id(message.substr(begin, message.find(' ', begin) - begin));
    const auto failed = id ? audit.transactions.find(*id) : audit.transactions.end();
    audit.findings.expect(failed != audit.transactions.end() && failed->second.commit == nullptr &&
                              report->firing_reading && reports.emplace(*id, report).second,
                          "retry.5.report_names_one_failure", "{}", *report);
  }
  return reports;
}

}  // namespace

void check_retries(const Audit& audit) {
  if (!audit.is_history_complete()) {
    return;
  }
  const Reports reports = collect_reports(audit);
  for (const auto& [sensor, samples] : audit.history.sensors) {
    const auto root = static_cast<RetryRoot>(sensor.id);
    if (root < RetryRoot::kReadOnly) {
      continue;
    }
    if (sensor.id == kLastingSensor) {
      check_lasting_overloads(audit, sensor, samples);
      continue;
    }
    const SensorFirings firings =
        collect_firings(audit, get_retry_rule(root), sensor, Refiring::kInterrupted);
    for (const EpisodeRun& episode : list_episodes(audit, firings, samples)) {
      if (!episode.firings.empty()) {
        check_written_keys(audit, episode);
        check_key_set(audit, episode);
        check_root_writes(audit, root, episode);
        check_progress(audit, root, episode);
        check_reports(audit, root, episode, reports);
      }
    }
  }
}

}  // namespace firmdb::sim
