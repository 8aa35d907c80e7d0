#include "state/row_store.h"

#include <algorithm>

namespace firmdb::state {
namespace {

constexpr std::size_t kCollectedSlotsPerCall = 2;
/// Applies while the deleted and dropped rows exceed an eighth of the others plus kMinGarbageRows.
constexpr std::size_t kFastCollectedSlotsPerCall = 16;
constexpr std::size_t kMinGarbageRows = 1024;

}  // namespace

void RowStore::set_latest(RowEntry& row, const Version& version) {
  if (const ByteView key = Map::get_key(row);
      estimate_row_bytes(key.size(), row.row.size()) !=
          estimate_row_bytes(key.size(), version.row.size()) &&
      !is_table_dropped(key)) {
    memory_.resize_row(key, row.row.size(), version.row.size());
  }
  row.timestamp = version.timestamp;
  row.expires_at = version.expires_at;
  row.previous = version.previous;
  assign_row(row.row, version.row);
}

RowEntry& RowStore::find_or_insert_row(ByteView key, std::uint32_t key_hash) {
  if (RowEntry* row = rows_.find(key, key_hash)) {
    return *row;
  }
  RowEntry& row = rows_.insert(key);
  ordered_rows_.emplace(key, &row);
  ++new_row_count_;
  return row;
}

std::pair<Version, std::uint32_t> RowStore::find_version(const RowEntry& row,
                                                         Timestamp timestamp) const {
  Version version = row.get_latest();
  std::uint32_t newer_count = 0;
  for (; version.timestamp > timestamp; ++newer_count) {
    version = old_versions_.get_version(version.previous);
  }
  return {version, newer_count};
}

bool RowStore::has_recent_version(const RowEntry& row, ByteView value) const {
  constexpr int kMaxVersionCount = 256;
  Version version = row.get_latest();
  for (int count = 1;
       count < kMaxVersionCount && version.row != value && version.timestamp > oldest_readable_;
       ++count) {
    version = old_versions_.get_version(version.previous);
  }
  return version.row == value;
}

Version RowStore::get_latest_logged(const RowEntry& row) const {
  Version version = row.get_latest();
  for (std::uint32_t count = 0; count < row.unlogged_count; ++count) {
    version = old_versions_.get_version(version.previous);
  }
  return version;
}

void RowStore::add_version(RowEntry& row, const StoredVersion& version) {
  rows_.prepare_update(row);
  set_latest(row, {version.timestamp, version.expires_at,
                   old_versions_.add_version(row.get_latest(), version.timestamp), version.row});
}

void RowStore::add_unlogged_reading(RowEntry& row, const ReadingRecord& record) {
  add_version(row, {record.timestamp, record.expires_at, record.row});
  ++row.unlogged_count;
  unlogged_readings_.push_back(&row);
}

void RowStore::apply_reading(const ReadingRecord& record) {
  if (unlogged_readings_.empty()) {
    add_unlogged_reading(find_or_insert_row(record.key), record);
  }
  RowEntry& row = *unlogged_readings_.front();
  unlogged_readings_.pop_front();
  rows_.prepare_update(row);
  --row.unlogged_count;
}

void RowStore::discard_unlogged_readings() {
  for (RowEntry* row : unlogged_readings_) {
    if (row->unlogged_count > 0) {
      set_latest(*row, get_latest_logged(*row));
      row->unlogged_count = 0;
    }
  }
  unlogged_readings_.clear();
}

void RowStore::collect_garbage(Timestamp oldest_readable) {
  oldest_readable_ = std::max(oldest_readable_, oldest_readable);
  old_versions_.drop_versions(oldest_readable_);
  const std::size_t row_count = memory_.get_total().row_count;
  const std::size_t slot_count = rows_.size() > row_count + (row_count / 8) + kMinGarbageRows
                                     ? kFastCollectedSlotsPerCall
                                     : kCollectedSlotsPerCall;
  collection_cursor_ =
      rows_.visit_slots(collection_cursor_, slot_count * (1 + std::exchange(new_row_count_, 0)),
                        [&](RowEntry& row) { collect_row(row); });
}

void RowStore::finish_restore(Timestamp ceiling) {
  oldest_readable_ = ceiling;
  freed_deletes_.add_unknown_deletes(ceiling);
}

void RowStore::collect_row(RowEntry& row) {
  if (row.overlay != nullptr || row.unlogged_count > 0) {
    return;
  }
  const ByteView key = Map::get_key(row);
  if (row.row.empty() && row.timestamp <= oldest_readable_) {
    freed_deletes_.add_delete(key, row.timestamp);
  } else if (!is_table_dropped(key)) {
    // A row among deleted ones would keep its page of the heap from rows of other sizes.
    if (std::exchange(has_collected_previous_row_, false) && row.row.size() > kInlineRowBytes) {
      row.row = RowBuffer(row.row.begin(), row.row.end());
    }
    return;
  }
  has_collected_previous_row_ = true;
  ordered_rows_.erase(key);
  rows_.erase(row);
}

void RowStore::set_catalog(const CatalogHead& head) {
  next_table_id_ = head.next_id;
  table_ids_ = {head.table_ids.begin(), head.table_ids.end()};
  for (RowMemory* memory : {&memory_, &episode_memory_}) {
    memory->remove_tables([this](program::TableId id) { return is_table_dropped(id); });
  }
}

void RowStore::resize_episodes(ByteView key, std::size_t old_size, std::size_t new_size) {
  if (old_size != new_size && !is_table_dropped(key)) {
    episode_memory_.resize_row(key, old_size, new_size);
  }
}

bool RowStore::is_table_dropped(ByteView key) const {
  return is_table_dropped(program::get_table_id(key));
}

bool RowStore::is_table_dropped(program::TableId id) const {
  return id >= program::kFirstDefinitionId && id < next_table_id_ && !table_ids_.contains(id);
}

}  // namespace firmdb::state
