#include "txn/conflict_errors.h"

#include <fmt/format.h>

#include "program/key.h"

namespace firmdb::txn {
namespace {

/// Returns nullptr if `key` is empty, or of a table that the transaction does not know.
const program::Table* find_table(const Transaction& transaction, ByteView key) {
  return key.empty() || !transaction.catalog
             ? nullptr
             : transaction.catalog->find_table(program::get_table_id(key));
}

std::string describe_rows(const program::Table& table, SiteId site, ByteView key, bool is_point) {
  const std::string_view noun = table.kind == program::TableKind::kReading ? "sensor" : "row";
  return is_point
             ? fmt::format("{} {} of {}", noun, program::format_key(table, site, key), table.name)
             : fmt::format("a range of {}s of {}", noun, table.name);
}

}  // namespace

Error make_conflict_error(const Transaction& transaction, ShardId shard,
                          const program::KeyRange& rows) {
  const program::Table* table = find_table(transaction, rows.begin);
  if (table == nullptr) {
    return {Reason::kConflict, fmt::format("conflict with another transaction at site {}", shard)};
  }
  const std::string subject = describe_rows(*table, get_site(shard), rows.begin, rows.is_point());
  return {
      Reason::kConflict,
      table->kind == program::TableKind::kReading
          ? fmt::format("{} has changed at site {} since the transaction read it", subject, shard)
          : fmt::format("conflict with another transaction at site {} on {}", shard, subject)};
}

Error make_deadline_error(const Transaction& transaction) {
  if (transaction.stage == Stage::kReading) {
    for (const ReadSet::Entry& entry : transaction.attempt.run->reads.get_entries()) {
      const program::ReadRequest& request = entry.request;
      const program::Table* table = find_table(transaction, request.range.begin);
      if (entry.is_pending() && entry.lock != site::LockMode::kNone && table != nullptr) {
        return {
            Reason::kDeadlineMissed,
            "still waiting for the lock of " +
                describe_rows(*table, request.site, request.range.begin, request.range.is_point())};
      }
    }
    if (const auto& locks = transaction.attempt.run->timestamp_locks;
        locks && !locks->pending_shards.empty()) {
      return {Reason::kDeadlineMissed, fmt::format("still waiting for timestamp locks at site {}",
                                                   locks->pending_shards.front())};
    }
  }
  return {Reason::kDeadlineMissed};
}

void append_earlier_conflict(const Transaction& transaction, Error& error) {
  if (error.reason == Reason::kDeadlineMissed && transaction.conflict_message) {
    error.message += fmt::format("{}after an earlier attempt failed: {}",
                                 error.message.empty() ? "" : ", ", *transaction.conflict_message);
  }
}

}  // namespace firmdb::txn
