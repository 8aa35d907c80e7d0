#include "rules/sample_history.h"

#include "program/missing_data.h"

namespace firmdb::rules {

std::optional<SampleHistory> find_sample_history(const state::RowStore& rows,
                                                 const program::Table& table,
                                                 const state::RowEntry& entry, const Row& sample,
                                                 WallTime now) {
  const std::optional<state::Version> previous = rows.find_previous_version(entry);
  if (!previous) {
    return std::nullopt;
  }
  SampleHistory history{sample, true};
  // A sample may have a column that this site does not know yet.
  history.row.resize(table.columns.size());
  if (!previous->row.empty()) {
    const WallTime sampled_at = table.to_sample_time(entry.expires_at);
    const WallTime expires_at = table.to_sample_time(previous->expires_at) + table.valid_for;
    history.is_interrupted =
        expires_at <= std::max(now, sampled_at) || program::is_missing_sample(table, previous->row);
    std::ranges::move(program::decode_last_data(table, previous->row).value_or(Row()),
                      std::back_inserter(history.row));
  }
  history.row.resize(2 * table.columns.size());
  return history;
}

std::optional<WallTime> find_last_data_time(const program::Table& table,
                                            const state::RowEntry& entry,
                                            const site::StepTracker& steps) {
  const ByteView stored = entry.get_latest_row();
  if (stored.empty()) {
    return std::nullopt;
  }
  if (!program::is_missing_sample(table, stored)) [[likely]] {
    return table.to_sample_time(entry.expires_at);
  }
  const std::optional<Row> row = program::decode_last_data(table, stored);
  if (!row) {
    return std::nullopt;
  }
  return steps.to_steady_time(std::get<WallTime>((*row)[table.time_column]));
}

}  // namespace firmdb::rules
