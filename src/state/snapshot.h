// Incremental snapshots of a ShardState (docs/formats/shard-state.md).
#pragma once

#include <deque>
#include <functional>

#include "state/row_group.h"
#include "state/shard_state.h"

namespace firmdb::state {

/// Captures `state` as it is at construction, while entries continue to be applied to it: a value
/// is saved either when the writer reaches it or just before it changes.
class SnapshotWriter {
 public:
  /// `state` must outlive the writer and have no other.
  explicit SnapshotWriter(ShardState& state);
  SnapshotWriter(const SnapshotWriter&) = delete;
  SnapshotWriter& operator=(const SnapshotWriter&) = delete;
  ~SnapshotWriter();

  /// Appends the next chunk to `chunk`. Returns true if it was the last.
  bool write_chunk(ByteWriter& chunk);

 private:
  /// Moves `open_chunk_` to `full_chunks_`.
  void close_chunk();
  template <typename Item>
  void add_item(const Item& item);
  template <typename Map, typename Saver>
  void add_map(Map& map, Saver save);
  template <typename Map, typename Saver>
  void add_buckets(const Map& map, Saver save);
  void add_catalog(const CatalogLog& catalog);
  /// Saves an `Item{tag, *element}` for each of `elements`.
  template <typename Item, typename Tag, typename Element>
  void add_shared(Tag tag, std::deque<std::shared_ptr<const Element>> elements);
  void add_rows(RowStore& rows);
  void add_sensors(SensorStore& sensors);
  void add_history(const SensorStore& sensors, program::TableId id);
  void add_client_state(const ShardState& state);
  template <typename Owner>
  void add_groups(Owner owner, const GroupedRecords& records);
  void add_cursors(const ShardState& state);
  void add_events(const EventStore& events);

  bool can_split_items_;
  RowGroupWriter row_group_;
  /// The values that the current write_chunk() has visited.
  std::size_t step_count_ = 0;
  ByteWriter open_chunk_;
  std::deque<Bytes> full_chunks_;
  /// Each call saves a bounded amount, and returns false when its source is exhausted.
  std::deque<std::function<bool()>> sources_;
  std::vector<std::function<void()>> cleanups_;
};

/// Loads one chunk into a new `state`. Returns false if `chunk` is malformed.
[[nodiscard]] bool restore_chunk(ShardState& state, ByteView chunk,
                                 RetiredLoader load_retired = nullptr);

}  // namespace firmdb::state
