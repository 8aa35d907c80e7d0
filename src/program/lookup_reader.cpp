#include "program/lookup_reader.h"

#include "program/history_rows.h"
#include "program/key.h"
#include "program/paged_scan.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

/// For one table and shard. Keys that are sparser than this are read one by one.
constexpr std::size_t kMaxWindows = 6;
/// These make a run with many lookups leave the shard's thread.
constexpr std::size_t kStepsPerRequest = 32;
constexpr std::size_t kStepsPerSearch = 4;

}  // namespace

ByteView LookupReader::Window::get_end() const {
  return rows->next_key.empty() ? request.range.end : rows->next_key;
}

LookupReader::Window* LookupReader::find_sensor_range(const ReadRequest& request) {
  for (const auto& [range, rows] :
       execution_.store->get_sensor_ranges().subspan(sensor_ranges_.size())) {
    sensor_ranges_.push_back({range, rows});
  }
  const auto is_latest_sample = [](const SampleFilter& filter) {
    return std::holds_alternative<std::monostate>(filter) ||
           std::holds_alternative<UnexpiredSamples>(filter);
  };
  const auto found = std::ranges::find_if(sensor_ranges_, [&](const Window& window) {
    const ReadRequest& range = window.request;
    return range.get_shard() == request.get_shard() && request.range.is_point() &&
           range.range.contains(request.range.begin) && range.is_optional == request.is_optional &&
           !request.is_for_update && is_latest_sample(request.sample_filter) &&
           (std::holds_alternative<std::monostate>(range.sample_filter) ||
            range.sample_filter == request.sample_filter);
  });
  return found != sensor_ranges_.end() ? &*found : nullptr;
}

std::optional<StoredRows> LookupReader::read_rows(const Table& table, const ReadRequest& request) {
  if (Window* const range = find_sensor_range(request)) {
    // This saves the round trip that would follow the enclosing query's.
    return find_rows(table, *range, request);
  }
  const bool can_read_ahead = !requests_.try_add_request(request) && !request.is_for_update &&
                              !request.is_optional && table.kind != TableKind::kSystem &&
                              !reads_history(request);
  Window* const window = can_read_ahead ? find_or_add_window(table, request) : nullptr;
  if (window == nullptr) [[likely]] {
    execution_.charge_steps(requests_.is_exact() ? kStepsPerSearch : kStepsPerRequest);
    return reads_history(request) && request.range.is_point()
               ? read_sensor_history(request)
               : execution_.store->request_rows(request);
  }
  return window->rows ? std::optional(find_rows(table, *window, request)) : std::nullopt;
}

std::optional<StoredRows> LookupReader::read_sensor_history(const ReadRequest& request) {
  const auto& range = std::get<HistoryRange>(request.sample_filter);
  std::pair sensor(request.get_shard(), Key(request.range.begin));
  const bool is_frame = range.first_time == range.last_time;
  if (const auto entry = sensor_histories_.find(sensor);
      is_frame && entry != sensor_histories_.end() && !request.is_for_update &&
      entry->second.is_optional == request.is_optional) {
    if (const std::optional<StoredRows> rows = find_frame(entry->second, range)) {
      return rows;
    }
  }
  const std::optional<StoredRows> rows = execution_.store->request_rows(request);
  if (!is_frame && rows && !rows->empty() && range.max_sample_count == UINT32_MAX) {
    sensor_histories_[std::move(sensor)] = {*rows, request.is_optional};
  }
  return rows;
}

std::optional<StoredRows> LookupReader::find_frame(SensorHistory& history,
                                                   const HistoryRange& frame) {
  if (history.samples.empty()) {
    for (const StoredRow& row : history.rows) {
      if (row.stored_expiry == kHistorySample) {
        history.samples.emplace(decode_sample_time(row.row, frame.time_column), row);
      }
    }
    execution_.charge_steps(history.samples.size());
  }
  const auto [first, end] = history.samples.equal_range(frame.first_time);
  if (first == end) {
    return std::nullopt;
  }
  StoredRowBuffer buffer;
  buffer.add_row(history.rows.front());
  std::for_each(first, end, [&](const auto& sample) { buffer.add_row(sample.second); });
  const StoredRows rows = buffer.get_rows();
  execution_.charge_bytes(rows.bytes.size());
  return StoredRows{execution_.arena.copy_text(rows.bytes), rows.row_count};
}

LookupReader::Window* LookupReader::find_or_add_window(const Table& table,
                                                       const ReadRequest& request) {
  Windows& windows = windows_[{table.id, request.get_shard(), request.sample_filter.index()}];
  const Key prefix = make_table_prefix(table.id);
  for (Key begin = prefix;;) {
    if (const auto [entry, is_new] = windows.try_emplace(begin); is_new) {
      entry->second.request = {request.site,
                               {entry->first, execution_.arena.copy_text(make_prefix_end(prefix))}};
      // The lookups that share a window may use different columns.
      if (!std::holds_alternative<UsedColumns>(request.sample_filter)) {
        entry->second.request.sample_filter = request.sample_filter;
      }
      entry->second.request.shard_index = request.shard_index;
      request_window(entry->second);
    }
    for (auto& [key, window] : windows) {
      if (!window.rows && !window.is_refused) {
        return &window;
      }
    }
    const auto above = windows.upper_bound(request.range.begin);
    Window& below = std::prev(above)->second;
    if (below.is_refused) {
      return nullptr;
    }
    if (request.range.begin < below.get_end()) {
      return request.range.end <= below.get_end() ? &below : nullptr;
    }
    // Ascending keys skip ahead; keys in any other order fill the gaps.
    begin = above == windows.end() ? request.range.begin : below.get_end();
    if (windows.size() == kMaxWindows || windows.contains(begin)) {
      return nullptr;
    }
  }
}

void LookupReader::request_window(Window& window) {
  const PagedScans* const scans = execution_.context->paged_scans;
  const ReadAhead verdict = scans != nullptr && scans->check_read_ahead
                                ? scans->check_read_ahead(window.request)
                                : ReadAhead::kAllowed;
  window.is_refused = verdict == ReadAhead::kRefused;
  if (verdict == ReadAhead::kAllowed) {
    window.rows = execution_.store->request_rows(window.request);
  } else if (verdict == ReadAhead::kUndecided) {
    execution_.store->mark_pending();
  }
}

StoredRows LookupReader::find_rows(const Table& table, Window& window, const ReadRequest& request) {
  const ByteView bytes = window.rows->bytes;
  std::vector<const char*>& starts = window.row_starts;
  if (starts.empty()) {
    starts.push_back(bytes.begin());
    for (auto row = window.rows->begin(); row != StoredRows::end(); ++row) {
      starts.push_back(bytes.end() - row.get_remaining().size());
    }
  }
  absl::InlinedVector<Datum, 8> cells(std::ranges::max(table.primary_key) + 1);
  const auto get_key = [&](const char* start) {
    decode_cells(StoredRows{{start, bytes.end()}}.front().row, cells);
    return encode_key(table, cells.data());
  };
  const auto end = std::prev(starts.end());
  execution_.charge_steps(kStepsPerSearch);
  auto first = starts.begin() + window.next_index;
  if (first == end || get_key(*first) != request.range.begin) {
    first =
        std::ranges::lower_bound(starts.begin(), end, request.range.begin, std::less(), get_key);
  }
  const std::uint32_t row_limit = request.range.is_point() ? 1 : request.row_limit;
  std::uint32_t row_count = 0;
  while (first + row_count != end && (row_limit == 0 || row_count < row_limit) &&
         request.range.contains(get_key(first[row_count])) &&
         execution_.charge_bytes(first[row_count + 1] - first[row_count])) {
    ++row_count;
  }
  window.next_index = (first - starts.begin()) + row_count;
  return {{*first, first[row_count]}, row_count};
}

void LookupReader::release_windows(ReadSource& source) const {
  for (const auto& [table_and_shard, windows] : windows_) {
    for (auto entry = std::next(windows.begin()); entry != windows.end(); ++entry) {
      if (entry->second.rows) {
        source.release_rows(entry->second.request);
      }
    }
  }
}

}  // namespace firmdb::program
