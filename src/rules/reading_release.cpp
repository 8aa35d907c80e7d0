#include "rules/reading_release.h"

#include "program/rule_index.h"

namespace firmdb::rules {
namespace {

/// A sensor that misses a few samples stays active.
constexpr Duration kReleaseDelay = std::chrono::seconds(1);
constexpr Duration kRecordInterval = std::chrono::milliseconds(500);
/// Each log entry advances a sweep by one step. While the steps free nothing, they are this far
/// apart on an idle site.
constexpr Duration kIdleStepInterval = std::chrono::milliseconds(20);

/// Whether a rule of `table` can have an expired sample as OLD.
bool needs_expired_values(const program::Table& table) {
  return table.rule_index != nullptr && (table.rule_index->has_rules(program::RuleEvent::kExpiry) ||
                                         table.rule_index->needs_sample_history());
}

}  // namespace

void ReadingRelease::append_records(const program::Catalog& catalog) {
  for (const auto& [id, sensors] : context_.state.rows.sensors.get_tables()) {
    const program::Table* table = sensors->active_count > 0 ? catalog.find_table(id) : nullptr;
    if (table == nullptr) {
      continue;
    }
    state::ReadingReleaseRecord record{
        .table = id,
        .expired_until = table->to_stored_expiry(context_.node.get_steady_time() -
                                                 table->valid_for - kReleaseDelay),
        .column_count = static_cast<std::uint32_t>(table->columns.size())};
    if (!needs_expired_values(*table)) {
      record.kept_columns = table->primary_key;
      record.kept_columns.push_back(table->time_column);
    }
    context_.log.append_record(record);
  }
}

MonotonicTime ReadingRelease::poll(const program::Catalog& catalog) {
  const state::SensorStore& sensors = context_.state.rows.sensors;
  const MonotonicTime now = context_.node.now.monotonic;
  if (sensors.get_tables().empty()) {
    return MonotonicTime::max();
  }
  // A new version can have a longer valid_for, or a rule that needs the values.
  if (std::exchange(catalog_version_, catalog.source.version) != catalog.source.version ||
      now >= next_records_at_) {
    next_records_at_ = now + kRecordInterval;
    append_records(catalog);
  }
  if (!sensors.is_sweeping() || context_.log.get_unapplied_bytes() > 0) {
    next_step_at_ = now + kIdleStepInterval;
    return next_records_at_;
  }
  if (sensors.has_freed_sensors() || now >= next_step_at_) {
    context_.log.request_entry();
    return next_records_at_;
  }
  return std::min(next_records_at_, next_step_at_);
}

}  // namespace firmdb::rules
