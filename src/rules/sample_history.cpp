#include "rules/sample_history.h"

#include "participant/row_intents.h"
#include "program/missing_data.h"

namespace firmdb::rules {

std::optional<SampleHistory> find_sample_history(const state::RowStore& rows,
                                                 const program::Table& table, ByteView key,
                                                 const Row& sample, WallTime now) {
  const state::Version latest = rows.sensors.find_latest(key);
  const std::optional<state::Version> previous = rows.sensors.find_previous(key, latest);
  if (!previous) {
    return std::nullopt;
  }
  SampleHistory history{sample, true};
  // A sample may have a column that this site does not know yet.
  history.row.resize(table.columns.size());
  if (!is_retired(rows, key, *previous)) {
    const WallTime sampled_at = table.to_sample_time(latest.expires_at);
    const WallTime expires_at = table.to_sample_time(previous->expires_at) + table.valid_for;
    history.is_interrupted =
        expires_at <= std::max(now, sampled_at) || program::is_missing_sample(table, previous->row);
    std::ranges::move(
        program::decode_kept_data(table, previous->row, previous->is_released).value_or(Row()),
        std::back_inserter(history.row));
  }
  history.row.resize(2 * table.columns.size());
  return history;
}

std::optional<WallTime> find_last_data_time(const program::Table& table,
                                            const state::Version& latest,
                                            const site::StepTracker& steps) {
  const ByteView stored = latest.row;
  // The time since a restored sample is no silence of its sensor.
  if (stored.empty() || latest.timestamp == state::kRestoredSampleVersion) {
    return std::nullopt;
  }
  if (!program::is_missing_sample(table, stored)) [[likely]] {
    return table.to_sample_time(latest.expires_at);
  }
  const std::optional<Row> row = program::decode_last_data(table, stored);
  if (!row) {
    return std::nullopt;
  }
  return steps.to_steady_time(std::get<WallTime>((*row)[table.time_column]));
}

Timestamp find_retirement_time(const state::RowEntry* entry) {
  Timestamp time{};
  if (entry != nullptr) [[unlikely]] {
    for (const auto& intent : participant::list_intents(*entry)) {
      time = intent.is_committed ? std::max(time, intent.timestamp) : time;
    }
  }
  return time;
}

bool is_retired(const state::RowStore& rows, ByteView key, const state::Version& latest) {
  return latest.row.empty() || find_retirement_time(rows.find_row(key)) >= latest.timestamp;
}

}  // namespace firmdb::rules
