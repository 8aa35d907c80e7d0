#include "program/frame_reads.h"

#include <set>

#include "program/evaluator.h"
#include "program/history_rows.h"
#include "program/key.h"
#include "program/lookups.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

/// Of a run. The rest of its limit remains for the reads that the statement needs.
constexpr std::size_t kMaxExtraFrameReads = kMaxReadRequests / 4;

/// Appends the samples of `older` to those of `sensor`, which is an earlier row of the same sensor.
void append_samples(Execution& execution, const Table& table, const RowView& older,
                    const RowView& sensor) {
  Datum& stored = sensor.cells[table.columns.size()];
  const ByteView samples =
      StoredRows{older.cells[table.columns.size()].get_text()}.begin().get_remaining();
  if (execution.charge_bytes(stored.text_bytes + samples.size())) {
    stored = make_text(execution.arena.copy_text(Bytes(stored.get_text()).append(samples)));
  }
}

}  // namespace

std::vector<HistoryRange> split_frames(Execution& execution, const Scan& scan,
                                       std::span<const PlannedRead> plan) {
  const auto& whole = std::get<HistoryRange>(plan.front().request.sample_filter);
  std::set<WallTime> distinct_times;
  for (const Expression* frame : scan.history->frames) {
    const Datum value = evaluate_exactly(execution, *frame);
    if (const WallTime time(Duration(value.integer)); value.kind == DatumKind::kTimestamp &&
                                                      time >= whole.first_time &&
                                                      time <= whole.last_time) {
      distinct_times.insert(time);
    }
  }
  const std::vector times(distinct_times.begin(), distinct_times.end());
  // Each is the time between a frame and the one before it, and the frame's index.
  std::vector<std::pair<Duration, std::size_t>> gaps;
  for (std::size_t index = 1; index < times.size(); ++index) {
    gaps.emplace_back(times[index] - times[index - 1], index);
  }
  std::size_t request_count = 0;
  const ShardMap shards = execution.context->get_shard_map();
  for (const PlannedRead& read : plan) {
    request_count += read.request.range.is_point() ? 1 : shards.get_shard_count(read.request.site);
  }
  std::size_t& extra_count = execution.store->get_lookups().extra_frame_read_count;
  std::ranges::sort(gaps, std::greater());
  gaps.resize(std::min(gaps.size(), (kMaxExtraFrameReads - extra_count) / request_count));
  extra_count += gaps.size() * request_count;
  std::ranges::sort(gaps, std::greater(), &std::pair<Duration, std::size_t>::second);
  std::vector<HistoryRange> ranges(gaps.empty() ? 0 : gaps.size() + 1, whole);
  for (std::size_t index = 0; index < gaps.size(); ++index) {
    ranges[index].first_time = times[gaps[index].second];
    ranges[index + 1].last_time = times[gaps[index].second - 1];
  }
  return ranges;
}

bool read_frames(Execution& execution, const Scan& scan, ReadRequest request,
                 std::span<const HistoryRange> ranges, RowList& rows, ByteView& next_key) {
  const Table& table = *scan.table;
  const std::size_t first_index = rows.size();
  // A sensor that one of the reads lacks has no samples in that range.
  std::map<Key, RowView> sensors;
  bool is_known = true;
  for (const HistoryRange& range : ranges) {
    request.sample_filter = range;
    ByteView part_next_key;
    is_known =
        execution.store->read_rows(table, request, scan.columns, rows, &part_next_key) && is_known;
    next_key = next_key.empty() ? part_next_key : next_key;
    for (const RowView& sensor : std::span(rows).subspan(first_index)) {
      if (const auto [entry, is_new] = sensors.emplace(encode_key(table, sensor.cells), sensor);
          !is_new) {
        append_samples(execution, table, sensor, entry->second);
      }
    }
    rows.resize(first_index);
  }
  for (const auto& [key, sensor] : sensors) {
    rows.push_back(sensor);
  }
  return is_known && !execution.error;
}

}  // namespace firmdb::program
