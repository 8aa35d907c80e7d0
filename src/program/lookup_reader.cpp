#include "program/lookup_reader.h"

#include "base/codec.h"
#include "program/key.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

/// For one table and shard. Keys that are sparser than this are read one by one.
constexpr std::size_t kMaxWindows = 6;
/// These make a run with many lookups leave the shard's thread.
constexpr std::size_t kStepsPerRequest = 64;
constexpr std::size_t kStepsPerSearch = 4;

}  // namespace

ByteView LookupReader::Window::get_end() const {
  const ByteView next_key = get_next_key(*rows);
  return next_key.empty() ? request.range.end : next_key;
}

const std::vector<StoredRow>* LookupReader::read_rows(const Table& table,
                                                      const ReadRequest& request) {
  const auto [entry, is_new] = results_.try_emplace(encode_bytes(request));
  if (!is_new) {
    return entry->second;
  }
  const bool can_read_ahead = results_.size() > read_ahead_threshold_ && !request.is_for_update &&
                              !request.is_optional && table.kind != TableKind::kSystem;
  Window* const window = can_read_ahead ? find_or_add_window(table, request) : nullptr;
  if (window == nullptr) {
    execution_.charge_steps(kStepsPerRequest);
    entry->second = execution_.store->request_rows(request);
  } else if (window->rows != nullptr) {
    entry->second = copy_rows(table, *window, request);
  }
  return entry->second;
}

LookupReader::Window* LookupReader::find_or_add_window(const Table& table,
                                                       const ReadRequest& request) {
  Windows& windows = windows_[{table.id, request.get_shard(), request.sample_filter.index()}];
  const Key prefix = make_table_prefix(table.id);
  for (Key begin = prefix;;) {
    if (const auto [entry, is_new] = windows.try_emplace(begin); is_new) {
      entry->second.request = {request.site, {begin, make_prefix_end(prefix)}};
      entry->second.request.sample_filter = request.sample_filter;
      entry->second.request.shard_index = request.shard_index;
      entry->second.rows = execution_.store->request_rows(entry->second.request);
    }
    for (auto& [key, window] : windows) {
      if (window.rows == nullptr) {
        return &window;
      }
    }
    const auto above = windows.upper_bound(request.range.begin);
    Window& below = std::prev(above)->second;
    if (request.range.begin < below.get_end()) {
      return request.range.end <= below.get_end() ? &below : nullptr;
    }
    // Ascending keys skip ahead; keys in any other order fill the gaps.
    begin = above == windows.end() ? request.range.begin : Key(below.get_end());
    if (windows.size() == kMaxWindows || windows.contains(begin)) {
      return nullptr;
    }
  }
}

const std::vector<StoredRow>* LookupReader::copy_rows(const Table& table, Window& window,
                                                      const ReadRequest& request) {
  absl::InlinedVector<Datum, 8> cells(std::ranges::max(table.primary_key) + 1);
  const auto get_key = [&](const StoredRow& stored) {
    decode_cells(stored.row, cells);
    return encode_key(table, cells.data());
  };
  const std::span<const StoredRow> stored_rows = get_data_rows(*window.rows);
  const auto end = stored_rows.end();
  std::vector<StoredRow>& rows = copied_rows_.emplace_back();
  execution_.charge_steps(kStepsPerSearch);
  auto first = stored_rows.begin() + window.next_index;
  if (first == end || get_key(*first) != request.range.begin) {
    first = std::ranges::lower_bound(stored_rows.begin(), end, request.range.begin, {}, get_key);
  }
  for (auto row = first; row != end && request.range.contains(get_key(*row)) &&
                         execution_.charge_bytes(row->row.size());
       ++row) {
    rows.push_back(*row);
    if (rows.size() == request.row_limit || request.range.is_point()) {
      break;
    }
  }
  window.next_index = (first - stored_rows.begin()) + rows.size();
  return &rows;
}

void LookupReader::release_windows(ReadSource& source) const {
  for (const auto& [table_and_shard, windows] : windows_) {
    for (auto entry = std::next(windows.begin()); entry != windows.end(); ++entry) {
      if (entry->second.rows != nullptr) {
        source.release_rows(entry->second.request);
      }
    }
  }
}

}  // namespace firmdb::program
