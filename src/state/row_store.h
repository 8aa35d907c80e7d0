// A site's multi-version durable rows, indexed for point and range access, and its readings.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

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

  [[nodiscard]] ByteView get_latest_row() const { return {row.data(), row.size()}; }
  [[nodiscard]] Version get_latest() const {
    return {timestamp, expires_at, previous, get_latest_row()};
  }
};

class RowStore {
 public:
  using Map = StableMap<program::Key, RowEntry, ByteView>;

  [[nodiscard]] const RowEntry* find_row(ByteView key) const { return rows_.find(key); }
  [[nodiscard]] const RowEntry* find_row(ByteView key, std::uint32_t key_hash) const {
    return rows_.find(key, key_hash);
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
    constexpr int kPrefetchedRowCount = 16;
    auto next = entry;
    for (int count = 0;
         count < kPrefetchedRowCount && next != ordered_rows_.end() && next->first < range.end;
         ++count, ++next) {
      prefetch_object(*next->second);
    }
    while (entry != ordered_rows_.end() && entry->first < range.end && visit(*entry->second)) {
      ++entry;
    }
  }

  /// Returns the newest version at or below `timestamp`, which must be readable.
  [[nodiscard]] Version find_version(const RowEntry& row, Timestamp timestamp) const;
  void add_version(RowEntry& row, const StoredVersion& version);
  /// Adds a durable row, a hold-off or a sensor from a snapshot.
  void restore_row(ByteView key, const StoredVersion& version);

  /// Advances the oldest readable timestamp, and frees old versions and rows in a few slots.
  void collect_garbage(Timestamp oldest_readable);
  [[nodiscard]] Timestamp get_oldest_readable() const { return oldest_readable_; }
  [[nodiscard]] const FreedDeletes& get_freed_deletes() const { return freed_deletes_; }
  /// A snapshot holds only each row's last version, so no history below `ceiling` is restored.
  void finish_restore(Timestamp ceiling);

  void set_catalog(const CatalogHead& head);
  [[nodiscard]] bool is_table_dropped(ByteView key) const;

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

  SensorStore sensors;

 private:
  void set_latest(RowEntry& row, const Version& version);
  [[nodiscard]] bool is_table_dropped(program::TableId id) const;
  void collect_row(RowEntry& row);

  Map rows_;
  absl::btree_map<program::Key, RowEntry*, std::less<>> ordered_rows_;
  VersionLog old_versions_;
  RowMemory memory_;
  RowMemory episode_memory_;
  Timestamp oldest_readable_{};
  FreedDeletes freed_deletes_;
  std::size_t collection_cursor_ = 0;
  bool has_collected_previous_row_ = false;
  /// Rows added since the last collection, which keeps pace with them.
  std::size_t new_row_count_ = 0;
  program::TableId next_table_id_ = program::kFirstDefinitionId;
  absl::flat_hash_set<program::TableId> table_ids_;
};

}  // namespace firmdb::state
