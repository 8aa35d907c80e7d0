#include <algorithm>
#include <tuple>

#include "sim/checks/checks.h"
#include "sim/model/schema.h"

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
  for (const Outcome* child : record.children) {
    // A child that cannot reach its site in time runs at its parent's home.
    const SiteId home = child->info.id.get_home();
    const bool is_fallback_home = home == record.id.get_home();
    const auto match = std::ranges::find_if(expected_children, [&](const ExpectedChild& expected) {
      return expected.procedure == child->info.procedure &&
             expected.arguments.to_row() == child->info.arguments &&
             (expected.home.value_or(record.id.get_home()) == home || is_fallback_home);
    });
    if (findings.expect(match != expected_children.end(), "P4.child_was_triggered",
                        "the parent did not trigger {}", child->info)) {
      expected_children.erase(match);
    }
  }
  // A repeated firing omits children of earlier ones; check_triggers() covers those.
  if (record.streamed != nullptr &&
      record.streamed->record.info.rule == get_alarm_rule(AlarmPolicy::kUntilCommitted)) {
    return;
  }
  findings.expect(expected_children.empty(), "P4.child_has_outcome",
                  "{} children of {} have no outcome", expected_children.size(), record.id);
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
  for (const Step& step : record.list_steps()) {
    const std::int64_t expected = step.operation->run_model(transaction, step.arguments);
    if (step.result) {
      findings.expect(step.result->rows == std::vector<Row>{{expected}}, "P3.result",
                      "{} at {}: {} {} returned {}, expected {}", record.id,
                      entry.decision->timestamp, step.operation->name, step.arguments,
                      step.result->rows, expected);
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

}  // namespace

void check_serializability(const Audit& audit) {
  if (!audit.is_history_complete()) {
    return;
  }
  Findings& findings = audit.findings;
  const std::size_t violation_count = findings.violations.size();
  Database database = audit.history.initial_database;
  std::set<TransactionId> verified_failures;
  for (const SerialEntry& entry : sort_serially(audit)) {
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
  const std::size_t row_count = database.accounts.size() + database.items.size();
  findings.expect(final_rows.size() == row_count, "P1.final_row_count", "{} rows, expected {}",
                  final_rows.size(), row_count);
}

}  // namespace firmdb::sim
