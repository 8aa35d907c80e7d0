// Serves the reads of joins and subqueries, which repeat for each row of the enclosing query. It
// requests each distinct read once. If there are many, it reads the table ahead in windows instead.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "program/execution.h"

namespace firmdb::program {

class LookupReader {
 public:
  explicit LookupReader(Execution& execution) : execution_(execution) {}

  /// As ReadSource::read_rows().
  const std::vector<StoredRow>* read_rows(const Table& table, const ReadRequest& request);

  /// Reads ahead after `read_count` distinct reads.
  void set_read_ahead_threshold(std::size_t read_count) { read_ahead_threshold_ = read_count; }
  /// Releases all windows but the first of each table and shard, which the next page needs too.
  void release_windows(ReadSource& source) const;

 private:
  /// The rows from a key to the end of the table, or as many as the site returns.
  struct Window {
    ReadRequest request;
    /// nullptr until they arrive.
    const std::vector<StoredRow>* rows = nullptr;
    /// The row after those of the last lookup. With ascending keys, it is often the next match.
    std::size_t next_index = 0;

    [[nodiscard]] ByteView get_end() const;
  };
  /// By their first key.
  using Windows = std::map<Key, Window>;

  /// Returns a window that covers `request` or has not arrived, or else nullptr.
  Window* find_or_add_window(const Table& table, const ReadRequest& request);
  const std::vector<StoredRow>* copy_rows(const Table& table, Window& window,
                                          const ReadRequest& request);

  Execution& execution_;
  std::size_t read_ahead_threshold_ = kMaxReadRequests / 4;
  /// By the encoded request.
  absl::flat_hash_map<Bytes, const std::vector<StoredRow>*> results_;
  /// By table, shard and kind of SampleFilter.
  absl::node_hash_map<std::tuple<TableId, ShardId, std::size_t>, Windows> windows_;
  std::deque<std::vector<StoredRow>> copied_rows_;
};

}  // namespace firmdb::program
