#include "rules/reading_release.h"

#include "program/rule_set.h"

namespace firmdb::rules {
namespace {

/// A sensor that misses a few samples stays active.
constexpr Duration kReleaseDelay = std::chrono::seconds(1);
constexpr Duration kRecordInterval = std::chrono::milliseconds(500);
/// The same while history exceeds its memory.
constexpr Duration kShortageRecordInterval = std::chrono::milliseconds(50);
/// A query that starts this late still finds a table's whole history before its event.
constexpr Duration kHistoryMargin = std::chrono::seconds(1);
/// Each log entry advances a sweep by one step. While the steps free nothing, they are this far
/// apart on an idle site.
constexpr Duration kIdleStepInterval = std::chrono::milliseconds(20);

/// Whether last_known() can read an expired sample of `table`, or a rule can have it as OLD.
bool needs_expired_values(const program::Catalog& catalog, const program::Table& table) {
  return table.has_history() || catalog.rules->uses_old_samples(table.id);
}

struct StoredTable {
  const program::Table* table = nullptr;
  const state::SampleRing* samples = nullptr;
};

/// Lists the tables that need a record, in the order in which their history gives way: the lowest
/// rank first, and then the largest.
std::vector<StoredTable> list_stored_tables(const program::Catalog& catalog,
                                            const state::SensorStore& store) {
  std::vector<StoredTable> tables;
  for (const auto& [id, sensors] : store.get_tables()) {
    if (const program::Table* table = catalog.find_table(id);
        table != nullptr && (sensors->active_count > 0 || sensors->samples.has_history())) {
      tables.push_back({table, &sensors->samples});
    }
  }
  std::ranges::sort(tables, {}, [&](const StoredTable& stored) {
    const state::SampleRing& samples = *stored.samples;
    const program::TableId id = stored.table->id;
    return samples.has_history()
               ? std::tuple(catalog.get_rank(id), SIZE_MAX - samples.get_block_bytes(), id)
               : std::tuple(Criticality{0}, std::size_t{0}, id);
  });
  return tables;
}

}  // namespace

void ReadingRelease::append_records(const program::Catalog& catalog) {
  const state::RowStore& rows = context_.state.rows;
  const WallTime now = context_.node.get_steady_time();
  std::size_t excess_bytes = context_.memory_limit.get_excess_history_bytes();
  for (const auto& [table, samples] : list_stored_tables(catalog, rows.sensors)) {
    state::ReadingReleaseRecord record{
        .table = table->id,
        .expired_until = table->to_stored_expiry(now - table->valid_for - kReleaseDelay),
        .column_count = static_cast<std::uint32_t>(table->columns.size())};
    if (!needs_expired_values(catalog, *table)) {
      record.kept_columns = table->primary_key;
      record.kept_columns.push_back(table->time_column);
    }
    if (const Duration retention = get_sample_retention(*table); retention > Duration()) {
      record.discarded_until = std::max(
          table->to_stored_expiry(now - retention - kHistoryMargin),
          samples->has_history() ? samples->plan_discard(rows.get_oldest_readable(), excess_bytes)
                                 : WallTime::min());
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
  const bool is_shortage_due =
      now >= next_records_at_ - kRecordInterval + kShortageRecordInterval &&
      context_.memory_limit.get_excess_history_bytes() > 0;
  const bool has_new_history =
      std::exchange(table_count_, sensors.get_tables().size()) < sensors.get_tables().size() &&
      std::ranges::any_of(
          list_stored_tables(catalog, sensors),
          [](const StoredTable& stored) {
            return get_sample_retention(*stored.table) > Duration() &&
                   !stored.samples->has_history();
          });
  // A new version can have a longer valid_for or history, or a rule that needs the values.
  if (std::exchange(catalog_version_, catalog.source.version) != catalog.source.version ||
      now >= next_records_at_ || is_shortage_due || has_new_history) {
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
