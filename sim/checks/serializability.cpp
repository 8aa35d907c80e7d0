#include <algorithm>
#include <stdexcept>
#include <tuple>

#include "sim/checks/checks.h"
#include "sim/model/retry_rules.h"

namespace firmdb::sim {
namespace {

/// A committed transaction, or one whose guard failed.
struct SerialEntry {
  const TransactionRecord* record = nullptr;
  const Decision* decision = nullptr;
  bool follows_writers = false;

  [[nodiscard]] auto get_sort_key() const {
    return std::tuple(decision->timestamp, follows_writers, record->id);
  }
};

const Decision* find_guard_failure(const TransactionRecord& record) {
  const Decision* decision = nullptr;
  if (record.client != nullptr && record.client->answer.value) {
    decision = &*record.client->answer.value;
  } else if (record.streamed != nullptr) {
    decision = &record.streamed->record.decision;
  }
  const Reason reason = decision == nullptr ? Reason::kNone : decision->error.reason;
  const bool is_guard_failure = reason == Reason::kConstraintViolation ||
                                reason == Reason::kDuplicateKey ||
                                reason == Reason::kRaisedException;
  return is_guard_failure ? decision : nullptr;
}

std::vector<SerialEntry> sort_serially(const Audit& audit) {
  std::vector<SerialEntry> entries;
  for (const auto& [id, record] : audit.transactions) {
    const bool is_interactive = record.client != nullptr && record.client->is_interactive;
    if (id.is_from_client() && record.client == nullptr) {
      continue;
    }
    if (record.commit != nullptr) {
      entries.push_back({&record, record.commit, record.changes.empty()});
    } else if (const Decision* failure = find_guard_failure(record); failure && !is_interactive) {
      // The statements of an interactive transaction share a snapshot only if it commits.
      // A guard fails at the transaction's position as a writer, or on a snapshot.
      entries.push_back({&record, failure, false});
      entries.push_back({&record, failure, true});
    }
  }
  std::ranges::sort(entries, {}, &SerialEntry::get_sort_key);
  return entries;
}

std::optional<std::int64_t> find_level(const History& history, const Decision& decision,
                                       RowKey sensor) {
  const auto samples = history.sensors.find(sensor);
  for (const ReadingUse& reading : decision.readings) {
    if (get_row_key(reading.key) == sensor && samples != history.sensors.end() &&
        samples->second.contains(reading.sampled_at)) {
      return samples->second.at(reading.sampled_at).level;
    }
  }
  return std::nullopt;
}

void check_changes(Findings& findings, const TransactionRecord& record, const Database& before,
                   const Database& after) {
  std::set<TableKey> changed_keys;
  for (const Change* change : record.changes) {
    const TableKey key{change->table, get_row_key(change->row)};
    const std::optional<Row> expected_row = (change->is_delete ? before : after).find_row(key);
    findings.expect(changed_keys.insert(key).second && expected_row == change->row &&
                        change->is_delete == !after.find_row(key),
                    "P3.change", "expected row {} in {}", expected_row, *change);
  }
  for (const TableKey& key : before.list_differences(after)) {
    findings.expect(changed_keys.contains(key), "P1.all_sites_commit",
                    "{} committed without changing {} {}", record.id, key.first, key.second);
  }
}

void check_children(const Audit& audit, const TransactionRecord& record,
                    std::vector<ExpectedChild> expected_children) {
  Findings& findings = audit.findings;
  std::vector<const Outcome*> children = record.children;
  // Those of an aborted attempt come last, so that they match only what no other child does.
  std::ranges::partition(children,
                         [](const Outcome* child) { return !is_refused_without_handoff(*child); });
  for (const Outcome* child : children) {
    // A child that cannot reach its site in time runs at its parent's home, unless the parent
    // writes at that site.
    const SiteId home = child->info.id.get_home();
    const bool is_fallback_home = home == record.id.get_home();
    const auto match = std::ranges::find_if(expected_children, [&](const ExpectedChild& expected) {
      const SiteId requested_site = expected.home.value_or(record.id.get_home());
      return expected.procedure == child->info.procedure &&
             expected.arguments.to_row() == child->info.arguments &&
             (requested_site == home ||
              (is_fallback_home && !has_change_at(record, requested_site)));
    });
    if (match == expected_children.end() && is_refused_without_handoff(*child)) {
      continue;
    }
    if (findings.expect(match != expected_children.end(), "P4.child_was_triggered",
                        "the parent did not trigger {}", child->info)) {
      expected_children.erase(match);
    }
  }
  // A repeated firing omits children of earlier ones; check_triggers() and check_retries() cover
  // those.
  if (record.streamed != nullptr &&
      (record.streamed->record.info.rule == get_alarm_rule(AlarmPolicy::kUntilCommitted) ||
       is_retry_rule(record.streamed->record.info.rule))) {
    return;
  }
  findings.expect(expected_children.empty(), "P4.child_has_outcome",
                  "{} children of {} have no outcome", expected_children.size(), record.id);
}

/// Returns nullopt if `step` uses an account that is not loaded yet. A writer then also fails.
std::optional<std::int64_t> run_step(const Step& step, ModelTransaction& transaction) {
  try {
    return step.operation->run_model(transaction, step.arguments);
  } catch (const std::out_of_range&) {
    transaction.fail_if(!step.operation->is_read_only, Reason::kDataError);
    return std::nullopt;
  }
}

/// For a missing account, a SELECT returns no row and a function returns NULL.
bool is_result_equal(const std::vector<Row>& rows, std::optional<std::int64_t> expected) {
  return expected ? rows == std::vector<Row>{{*expected}}
                  : rows.empty() || rows == std::vector<Row>{Row(1)};
}

/// Every copy of the result of `step`: its reply, and for a one-shot call, its recorded outcomes.
std::vector<const ResultSet*> list_results(const TransactionRecord& record, const Step& step) {
  std::vector<const ResultSet*> results;
  if (step.result) {
    results.push_back(&*step.result);
  }
  if (record.client == nullptr || record.client->is_interactive) {
    return results;
  }
  for (const Decision* decision :
       {record.streamed != nullptr ? &record.streamed->record.decision : nullptr,
        record.client->resolution ? &*record.client->resolution : nullptr}) {
    if (decision != nullptr && decision->error.reason == Reason::kNone &&
        !decision->result.columns.empty()) {
      results.push_back(&decision->result);
    }
  }
  return results;
}

void replay_transaction(const Audit& audit, const SerialEntry& entry, Database& database,
                        std::set<TransactionId>& verified_failures) {
  Findings& findings = audit.findings;
  const TransactionRecord& record = *entry.record;
  bool has_readings = true;
  ModelTransaction transaction{database, [&](RowKey sensor) {
                                 const auto level =
                                     find_level(audit.history, *entry.decision, sensor);
                                 has_readings &= level.has_value();
                                 return level.value_or(0);
                               }};
  transaction.has_changes = !record.changes.empty();
  for (const Step& step : record.list_steps()) {
    const std::optional<std::int64_t> expected = run_step(step, transaction);
    const auto expected_rows = std::exchange(transaction.returned_rows, std::nullopt);
    for (const ResultSet* result : list_results(record, step)) {
      findings.expect(
          expected_rows ? result->rows == expected_rows : is_result_equal(result->rows, expected),
          "P3.result", "{} at {}: {} {} returned {}, expected {}", record.id,
          entry.decision->timestamp, step.operation->name, step.arguments, result->rows,
          expected_rows.value_or(std::vector<Row>{{expected ? Value(*expected) : Value()}}));
    }
  }
  for (const auto& run_child : transaction.deferred_children) {
    run_child();
  }
  if (record.commit == nullptr) {
    if (transaction.failure == entry.decision->error.reason) {
      verified_failures.insert(record.id);
    }
    if (has_readings && entry.follows_writers) {
      findings.expect(verified_failures.contains(record.id), "P3.guard_failure",
                      "{} ended with {}, expected reason {}", record.id, *entry.decision,
                      transaction.failure);
    }
    return;
  }
  findings.expect(has_readings, "P3.readings_reported", "{} omits a reading", record.id);
  findings.expect(!transaction.failure, "P3.guard_holds", "{} committed at {}, expected {}",
                  record.id, entry.decision->timestamp, transaction.failure);
  check_changes(findings, record, database, transaction.database);
  check_children(audit, record, std::move(transaction.children));
  database = std::move(transaction.database);
}

/// Adds to `database` each site's initial rows that committed at or before `timestamp`, and removes
/// those sites from `pending_loads`.
void replay_loads(const History& history, Timestamp timestamp,
                  std::map<SiteId, Timestamp>& pending_loads, Database& database) {
  for (const auto& [key, account] : history.initial_database.accounts) {
    const auto load = pending_loads.find(static_cast<SiteId>(key.site));
    if (load != pending_loads.end() && load->second <= timestamp) {
      database.accounts[key] = account;
    }
  }
  std::erase_if(pending_loads, [&](const auto& load) { return load.second <= timestamp; });
}

/// Every transaction starts more than the clock error after the load. It can precede only another
/// client's part of the load, and only if a majority of some shard's clocks stepped before that
/// shard's timestamps had passed the load's.
void check_load_order(const Audit& audit, const SerialEntry& entry,
                      const std::map<SiteId, Timestamp>& pending_loads) {
  const TransactionRecord& record = *entry.record;
  // A site that was idle until its clocks stepped has at least the ceiling that it logged last.
  constexpr Duration kMaxCeilingAge = 100ms;
  const WallTime observed_at = std::min(
      record.client != nullptr ? record.client->answer.completed_at : record.streamed->received_at,
      audit.history.workload_started_at + kMaxCeilingAge);
  audit.findings.expect(pending_loads.empty() || (!pending_loads.contains(record.id.get_home()) &&
                                                  !audit.are_clocks_correct(observed_at)),
                        "P3.follows_load", "{} at {} precedes the initial load of {} sites",
                        record.id, entry.decision->timestamp, pending_loads.size());
}

}  // namespace

void check_serializability(const Audit& audit) {
  if (!audit.is_history_complete()) {
    return;
  }
  Findings& findings = audit.findings;
  const std::size_t violation_count = findings.violations.size();
  Database database;
  std::map<SiteId, Timestamp> pending_loads = audit.history.load_timestamps;
  std::set<TransactionId> verified_failures;
  for (const SerialEntry& entry : sort_serially(audit)) {
    replay_loads(audit.history, entry.decision->timestamp, pending_loads, database);
    check_load_order(audit, entry, pending_loads);
    replay_transaction(audit, entry, database, verified_failures);
    if (findings.violations.size() > violation_count) {
      return;
    }
  }
  const auto& final_rows = audit.history.final_rows;
  for (const auto& [key, row] : final_rows) {
    findings.expect(database.find_row(key) == row, "P1.final_row", "{} has {}, expected {}",
                    key.first, row, database.find_row(key));
  }
  const std::size_t row_count =
      database.accounts.size() + database.items.size() + database.log_entries.size();
  findings.expect(final_rows.size() == row_count, "P1.final_row_count", "{} rows, expected {}",
                  final_rows.size(), row_count);
}

}  // namespace firmdb::sim
