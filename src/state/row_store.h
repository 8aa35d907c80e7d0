// A site's multi-version durable rows, indexed for point and range access, and its readings.
#pragma once

#include <absl/container/btree_set.h>

#include <bitset>

#include "state/freed_deletes.h"
#include "state/records.h"
#include "state/row_memory.h"
#include "state/sensor_store.h"
#include "state/stable_map.h"
#include "state/version_log.h"

namespace firmdb::state {

/// The field order is part of the snapshot format.
struct StoredVersion {
  Timestamp timestamp{};
  WallTime expires_at;
  ByteView row;
};

/// The base class of what a leader attaches to a row that has intents.
struct RowOverlay {};

/// Holds the latest version inline, so that a typical access touches one piece of memory. A sensor
/// has one only for the intents of a DELETE.
struct RowEntry {
  /// Timestamp{} if the row has no version.
  Timestamp timestamp{};
  /// Hold-offs only.
  WallTime expires_at;
  VersionAddress previous{};
  RowBuffer row;
  /// Not replicated: set while the leader has intents on the row, all of which follow its version.
  RowOverlay* overlay = nullptr;

  [[nodiscard]] ByteView get_latest_row() const { return row; }
  [[nodiscard]] Version get_latest() const {
    return {timestamp, expires_at, previous, get_latest_row()};
  }
};

class RowStore {
 public:
  using Map = StableMap<RowKey, RowEntry, ByteView>;

  [[nodiscard]] const RowEntry* find_row(ByteView key) const {
    return may_contain(key) ? rows_.find(key) : nullptr;
  }
  [[nodiscard]] const RowEntry* find_row(ByteView key, std::uint32_t key_hash) const {
    return may_contain(key) ? rows_.find(key, key_hash) : nullptr;
  }
  RowEntry& find_or_insert_row(ByteView key) { return find_or_insert_row(key, hash_key(key)); }
  /// `key_hash` is hash_key(key).
  RowEntry& find_or_insert_row(ByteView key, std::uint32_t key_hash);

  void prefetch_row(std::uint32_t key_hash, PrefetchStage stage) const {
    rows_.prefetch_hash(key_hash, stage);
  }

  void prefetch_row(ByteView key, PrefetchStage stage) const { prefetch_row(hash_key(key), stage); }

  /// Calls `visit(const RowEntry&)` in key order until it returns false.
  template <typename Visitor>
  void visit_range(program::KeyRangeView range, Visitor visit) const {
    if (range.is_point()) {
      if (const RowEntry* row = find_row(range.begin)) {
        visit(*row);
      }
      return;
    }
    auto entry = ordered_rows_.lower_bound(range.begin);
    constexpr std::size_t kPrefetchedRowCount = 8;
    auto next = prefetch_rows(entry, kPrefetchedRowCount);
    for (; entry != ordered_rows_.end() && get_key(*entry) < range.end && visit(**entry); ++entry) {
      next = prefetch_rows(next, 1);
    }
  }

  /// Returns the newest version at or below `timestamp`, which must be readable.
  [[nodiscard]] Version find_version(const RowEntry& row, Timestamp timestamp) const;
  void add_version(RowEntry& row, const StoredVersion& version);
  /// Adds a durable row, a hold-off or a sensor from a snapshot.
  void restore_row(ByteView key, const StoredVersion& version);

  /// Advances the oldest readable timestamp, and frees old versions and rows in a few slots.
  void collect_garbage(Timestamp oldest_readable);
  /// Frees a bounded number of the rows of dropped tables. Returns true if more may remain.
  bool free_dropped_rows() { return dropped_cursor_ && free_next_dropped_rows(); }
  [[nodiscard]] Timestamp get_oldest_readable() const { return oldest_readable_; }
  [[nodiscard]] const FreedDeletes& get_freed_deletes() const { return freed_deletes_; }
  /// A snapshot holds only each row's last version, so no history below `ceiling` is restored.
  void finish_restore(Timestamp ceiling);

  void set_catalog(const CatalogHead& head);
  [[nodiscard]] bool is_table_dropped(ByteView key) const {
    return is_table_dropped(program::get_table_id(key));
  }

  /// The estimated memory of the present rows of the tables that are not dropped.
  [[nodiscard]] std::size_t get_row_bytes() const {
    return memory_.get_total().byte_count + sensors.get_sensor_bytes();
  }
  /// The same for the open episodes of those rows.
  [[nodiscard]] std::size_t get_episode_bytes() const {
    return episode_memory_.get_total().byte_count;
  }
  /// The sizes are RowEpisodes::estimate_bytes().
  void resize_episodes(ByteView key, std::size_t old_size, std::size_t new_size);
  [[nodiscard]] std::size_t get_old_version_bytes() const {
    return old_versions_.get_byte_count() + sensors.get_old_version_bytes();
  }

  Map& get_map() { return rows_; }
  /// Passes the rows from `cursor` to Map::prepare_update(), until either count is reached. Returns
  /// the key of the next row. A snapshot in key order is smaller, and restores without searches.
  std::optional<program::Key> save_rows(ByteView cursor, std::size_t row_count,
                                        std::size_t byte_count);

  SensorStore sensors;

 private:
  static ByteView get_key(const RowEntry* row) { return Map::get_key(*row); }
  static ByteView get_key(ByteView key) { return key; }

  struct KeyOrder {
    using is_transparent = void;
    bool operator()(const auto& first, const auto& second) const {
      return get_key(first) < get_key(second);
    }
  };
  using OrderedRows = absl::btree_set<RowEntry*, KeyOrder>;

  /// A sensor's table seldom has a row, and looking for one would miss the cache.
  [[nodiscard]] bool may_contain(ByteView key) const {
    return key.empty() || first_key_bytes_[static_cast<unsigned char>(key.front())];
  }
  /// Returns the position after the last of them.
  OrderedRows::const_iterator prefetch_rows(OrderedRows::const_iterator position,
                                            std::size_t row_count) const {
    for (; row_count > 0 && position != ordered_rows_.end(); --row_count, ++position) {
      prefetch_bytes(&Map::get_key(**position), sizeof(RowKey) + sizeof(RowEntry));
    }
    return position;
  }
  RowEntry& insert_row(ByteView key);
  /// Returns the next row's position.
  OrderedRows::iterator erase_row(OrderedRows::iterator position);
  bool free_next_dropped_rows();
  void set_latest(RowEntry& row, const Version& version);
  [[nodiscard]] bool is_table_dropped(program::TableId id) const {
    return id < dropped_tables_.size() && dropped_tables_[id];
  }
  void collect_row(RowEntry& row);

  Map rows_;
  OrderedRows ordered_rows_;
  /// Of every row that was ever inserted. That byte begins the id of its table.
  std::bitset<256> first_key_bytes_;
  /// Set while the last change of `ordered_rows_` is an insertion.
  std::optional<OrderedRows::iterator> last_inserted_;
  /// No key below it is of a dropped table, except those with an overlay. nullopt: no key at all.
  std::optional<program::Key> dropped_cursor_;
  VersionLog old_versions_;
  RowMemory memory_;
  RowMemory episode_memory_;
  Timestamp oldest_readable_{};
  FreedDeletes freed_deletes_;
  std::size_t collection_cursor_ = 0;
  bool has_collected_previous_row_ = false;
  /// Rows added since the last collection, which keeps pace with them.
  std::size_t new_row_count_ = 0;
  /// By id, up to the catalog's next one. It includes the ids of other kinds of definitions.
  std::vector<bool> dropped_tables_;
};

}  // namespace firmdb::state
