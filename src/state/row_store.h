// A site's multi-version rows, durable and reading alike, indexed for point and range access.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "program/quiet_range.h"
#include "state/freed_deletes.h"
#include "state/records.h"
#include "state/row_memory.h"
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

/// Holds the latest version inline, so that a typical access touches one piece of memory.
struct RowEntry {
  /// Timestamp{} if the row has no version.
  Timestamp timestamp{};
  WallTime expires_at;
  VersionAddress previous;
  RowBuffer row;
  /// Not replicated: set while the leader has intents on the row, all of which follow its version.
  RowOverlay* overlay = nullptr;
  /// On a leader, the number of trailing versions whose ReadingRecord is not applied yet.
  std::uint32_t unlogged_count = 0;
  /// Not replicated: the leader of this term knows that the row has no open episode.
  Term episode_free_term{};
  /// Not replicated: no rule of catalog version `quiet_version` matches a sample in `quiet_range`.
  program::CatalogVersion quiet_version = 0;
  program::QuietRange quiet_range;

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
  void visit_range(const program::KeyRange& range, Visitor visit) const {
    if (range.is_point()) {
      if (const RowEntry* row = find_row(range.begin)) {
        visit(*row);
      }
      return;
    }
    auto entry = ordered_rows_.lower_bound(ByteView(range.begin));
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

  /// Returns the newest version at or below `timestamp`, which must be readable, and the number of
  /// newer ones.
  [[nodiscard]] std::pair<Version, std::uint32_t> find_version(const RowEntry& row,
                                                               Timestamp timestamp) const;
  /// Returns nullopt if the version before the latest is no longer readable.
  [[nodiscard]] std::optional<Version> find_previous_version(const RowEntry& row) const {
    return row.timestamp > oldest_readable_ ? std::optional(old_versions_.get_version(row.previous))
                                            : std::nullopt;
  }
  /// Whether one of the newest readable versions of `row` is `value`.
  [[nodiscard]] bool has_recent_version(const RowEntry& row, ByteView value) const;
  [[nodiscard]] Version get_latest_logged(const RowEntry& row) const;
  void add_version(RowEntry& row, const StoredVersion& version);

  /// Leader only: makes a reading visible when its record is appended. A result that depends on it
  /// must not leave the node until the record is applied.
  void add_unlogged_reading(RowEntry& row, const ReadingRecord& record);
  void apply_reading(const ReadingRecord& record);
  void discard_unlogged_readings();

  /// Advances the oldest readable timestamp, and frees old versions and rows in a few slots.
  void collect_garbage(Timestamp oldest_readable);
  [[nodiscard]] Timestamp get_oldest_readable() const { return oldest_readable_; }
  /// Makes the readings with a version up to `timestamp` stale, whatever their `expires_at`.
  void expire_readings(Timestamp timestamp) { newest_expired_version_ = timestamp; }
  [[nodiscard]] Timestamp get_newest_expired_version() const { return newest_expired_version_; }
  [[nodiscard]] const FreedDeletes& get_freed_deletes() const { return freed_deletes_; }
  /// A snapshot holds only each row's last version, so no history below `ceiling` is restored.
  void finish_restore(Timestamp ceiling);

  void set_catalog(const CatalogHead& head);
  [[nodiscard]] bool is_table_dropped(ByteView key) const;

  /// The estimated memory of the present rows of the tables that are not dropped.
  [[nodiscard]] std::size_t get_row_bytes() const { return memory_.get_total().byte_count; }
  /// The same for the open episodes of those rows.
  [[nodiscard]] std::size_t get_episode_bytes() const {
    return episode_memory_.get_total().byte_count;
  }
  /// The sizes are RowEpisodes::estimate_bytes().
  void resize_episodes(ByteView key, std::size_t old_size, std::size_t new_size);
  [[nodiscard]] std::size_t get_old_version_bytes() const { return old_versions_.get_byte_count(); }

  Map& get_map() { return rows_; }

 private:
  void set_latest(RowEntry& row, const Version& version);
  [[nodiscard]] bool is_table_dropped(program::TableId id) const;
  void collect_row(RowEntry& row);

  Map rows_;
  absl::btree_map<program::Key, RowEntry*, std::less<>> ordered_rows_;
  VersionLog old_versions_;
  RowMemory memory_;
  RowMemory episode_memory_;
  std::deque<RowEntry*> unlogged_readings_;
  Timestamp oldest_readable_{};
  Timestamp newest_expired_version_{};
  FreedDeletes freed_deletes_;
  std::size_t collection_cursor_ = 0;
  bool has_collected_previous_row_ = false;
  /// Rows added since the last collection, which keeps pace with them.
  std::size_t new_row_count_ = 0;
  program::TableId next_table_id_ = program::kFirstDefinitionId;
  absl::flat_hash_set<program::TableId> table_ids_;
};

}  // namespace firmdb::state
