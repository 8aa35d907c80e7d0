#include "program/sample_spread.h"

#include "program/readings.h"

namespace firmdb::program {

void record_history_uses(Execution& execution, const Scan& scan, std::size_t first_reading_index,
                         std::span<const RowView> samples) {
  const Table& table = *scan.table;
  const UsedReadings& readings = execution.effects->readings;
  ByteWriter scratch;
  for (std::size_t index = first_reading_index; index < readings.size(); ++index) {
    const UsedReading& reading = std::span(readings)[index];
    if (reading.table != table.id) {
      continue;
    }
    // The samples are in the order of their sensors' readings, and then of time.
    HistoryUse use;
    for (; !samples.empty() && readings.has_key(reading, table, samples.front().cells, scratch);
         samples = samples.subspan(1)) {
      const WallTime time(Duration(samples.front().cells[table.time_column].integer));
      use = {std::pair(use && !scan.history->frames.empty() ? use->first : time, time)};
    }
    // A scan within this one has recorded its own readings.
    execution.history_uses.try_emplace(index, use);
  }
}

void check_used_samples(Execution& execution, std::size_t first_reading_index,
                        Duration max_spread) {
  const std::span readings(execution.effects->readings);
  if (execution.history_uses.empty() || execution.error) {
    check_sample_spread(execution, readings.subspan(first_reading_index), max_spread);
    return;
  }
  std::vector<UsedReading> samples;
  WallTime oldest_superseded_time = WallTime::max();
  for (std::size_t index = first_reading_index; index < readings.size(); ++index) {
    const auto entry = execution.history_uses.find(index);
    if (entry == execution.history_uses.end()) {
      samples.push_back(readings[index]);
    } else if (const HistoryUse& use = entry->second) {
      samples.emplace_back(readings[index]).sampled_at = use->first;
      samples.emplace_back(readings[index]).sampled_at = use->second;
      if (use->first < readings[index].sampled_at) {
        oldest_superseded_time = std::min(oldest_superseded_time, use->first);
      }
    }
  }
  check_sample_spread(execution, samples, max_spread);
  if (execution.awaited_reading &&
      execution.awaited_reading->sampled_at == oldest_superseded_time) {
    // A further sample of that sensor would not replace it.
    execution.awaited_reading.reset();
  }
}

}  // namespace firmdb::program
