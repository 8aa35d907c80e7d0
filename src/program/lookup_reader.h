// Serves the reads of joins and subqueries, which repeat for each row of the enclosing query. If
// there are many distinct ones, it reads the table ahead in windows instead.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "program/execution.h"
#include "program/request_counter.h"

namespace firmdb::program {

class LookupReader {
 public:
  explicit LookupReader(Execution& execution) : execution_(execution) {}

  /// As ReadSource::read_rows().
  std::optional<StoredRows> read_rows(const Table& table, const ReadRequest& request);

  /// Reads ahead after `read_count` distinct reads. Call it before the first read.
  void set_read_ahead_threshold(std::size_t read_count) { requests_ = {read_count, SIZE_MAX}; }
  /// Releases all windows but the first of each table and shard, which the next page needs too.
  void release_windows(ReadSource& source) const;

 private:
  /// The rows from a key to the end of the table, or as many as the site returns.
  struct Window {
    ReadRequest request;
    /// nullopt until they arrive.
    std::optional<StoredRows> rows;
    /// Where each of `rows` starts. The first lookup fills it.
    std::vector<const char*> row_starts;
    /// The row after those of the last lookup. With ascending keys, it is often the next match.
    std::size_t next_index = 0;
    /// It was not requested, so its keys are read one by one.
    bool is_refused = false;

    [[nodiscard]] ByteView get_end() const;
  };
  /// By their first key.
  using Windows = std::map<Key, Window, std::less<>>;

  /// The last range of one sensor's history that a lookup has read.
  struct SensorHistory {
    StoredRows rows;
    bool is_optional = false;
    /// The samples of `rows` by their times. The first lookup of a frame fills it.
    std::multimap<WallTime, StoredRow> samples;
  };

  /// As read_rows() for the history of one sensor. A frame of a range that it has read needs no
  /// request, so a join on the time counts against the limit once for each sensor.
  std::optional<StoredRows> read_sensor_history(const ReadRequest& request);
  /// Returns the sensor's row and its samples at `frame`, or nullopt if `history` has none.
  std::optional<StoredRows> find_frame(SensorHistory& history, const HistoryRange& frame);
  /// Returns one of RowStore::get_sensor_ranges() that answers `request`, or nullptr.
  Window* find_sensor_range(const ReadRequest& request);
  /// Returns a window that covers `request` or has not arrived, or else nullptr.
  Window* find_or_add_window(const Table& table, const ReadRequest& request);
  void request_window(Window& window);
  StoredRows find_rows(const Table& table, Window& window, const ReadRequest& request);

  Execution& execution_;
  /// The reads that are requested one by one.
  RequestCounter requests_{kMaxReadRequests / 4, SIZE_MAX};
  /// For the leading RowStore::get_sensor_ranges().
  std::vector<Window> sensor_ranges_;
  /// By shard and key.
  std::map<std::pair<ShardId, Key>, SensorHistory> sensor_histories_;
  /// By table, shard and kind of SampleFilter.
  absl::node_hash_map<std::tuple<TableId, ShardId, std::size_t>, Windows> windows_;
};

}  // namespace firmdb::program
