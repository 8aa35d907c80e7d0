#include "state/row_store.h"

#include <algorithm>

#include "program/catalog.h"
#include "program/key.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kCollectedSlotsPerCall = 2;
/// Applies while the deleted and dropped rows exceed an eighth of the others plus kMinGarbageRows.
constexpr std::size_t kFastCollectedSlotsPerCall = 16;
constexpr std::size_t kMinGarbageRows = 1024;
/// They take up to about 100 us.
constexpr int kDroppedRowsPerCall = 512;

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
  row.row = version.row;
}

RowEntry& RowStore::find_or_insert_row(ByteView key, std::uint32_t key_hash) {
  RowEntry* const row = rows_.find(key, key_hash);
  return row != nullptr ? *row : insert_row(key);
}

RowEntry& RowStore::insert_row(ByteView key) {
  RowEntry& row = rows_.insert(key);
  if (!key.empty()) {
    first_key_bytes_.set(static_cast<unsigned char>(key.front()));
  }
  // Loads and restores insert in key order.
  last_inserted_ =
      ordered_rows_.insert(last_inserted_ ? std::next(*last_inserted_) : ordered_rows_.end(), &row);
  ++new_row_count_;
  return row;
}

RowStore::OrderedRows::iterator RowStore::erase_row(OrderedRows::iterator position) {
  RowEntry& row = **position;
  last_inserted_.reset();
  position = ordered_rows_.erase(position);
  rows_.erase(row);
  return position;
}

std::optional<program::Key> RowStore::save_rows(ByteView cursor, std::size_t row_count,
                                                std::size_t byte_count) {
  auto entry = ordered_rows_.lower_bound(cursor);
  prefetch_rows(entry, row_count);
  for (std::size_t saved_bytes = 0; entry != ordered_rows_.end(); ++entry) {
    if (row_count-- == 0 || saved_bytes >= byte_count) {
      return program::Key(get_key(*entry));
    }
    saved_bytes += get_key(*entry).size() + (*entry)->row.size();
    rows_.prepare_update(**entry);
  }
  return std::nullopt;
}

Version RowStore::find_version(const RowEntry& row, Timestamp timestamp) const {
  Version version = row.get_latest();
  while (version.timestamp > timestamp) {
    version = old_versions_.get_version(version.previous);
  }
  return version;
}

void RowStore::add_version(RowEntry& row, const StoredVersion& version) {
  rows_.prepare_update(row);
  set_latest(row, {version.timestamp, version.expires_at,
                   old_versions_.add_version(row.get_latest(), version.timestamp), version.row});
}

void RowStore::restore_row(ByteView key, const StoredVersion& version) {
  // Only readings and hold-offs have an expiry.
  if (version.expires_at != WallTime() && program::get_table_id(key) != program::kHoldOffsTable) {
    sensors.add_sample({key, version.row, version.timestamp, version.expires_at});
  } else {
    add_version(find_or_insert_row(key), version);
  }
}

void RowStore::collect_garbage(Timestamp oldest_readable) {
  oldest_readable_ = std::max(oldest_readable_, oldest_readable);
  old_versions_.drop_versions(oldest_readable_);
  sensors.collect_garbage(oldest_readable_, freed_deletes_);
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
  new_row_count_ = 0;
  dropped_cursor_.emplace();
  sensors.finish_restore(ceiling);
  freed_deletes_.add_unknown_deletes(ceiling);
}

void RowStore::collect_row(RowEntry& row) {
  if (row.overlay != nullptr) {
    return;
  }
  const ByteView key = Map::get_key(row);
  if (row.row.empty() && row.timestamp <= oldest_readable_) {
    freed_deletes_.add_delete(key, row.timestamp);
  } else if (!is_table_dropped(key)) {
    // A row among deleted ones would keep its page of the heap from rows of other sizes.
    if (std::exchange(has_collected_previous_row_, false)) {
      row.row.reallocate();
    }
    return;
  }
  has_collected_previous_row_ = true;
  erase_row(ordered_rows_.find(key));
}

bool RowStore::free_next_dropped_rows() {
  auto entry = ordered_rows_.lower_bound(ByteView(*dropped_cursor_));
  for (int count = 0; count < kDroppedRowsPerCall && entry != ordered_rows_.end(); ++count) {
    if (const program::TableId table = program::get_table_id(get_key(*entry));
        !is_table_dropped(table)) {
      entry = ordered_rows_.lower_bound(
          ByteView(program::make_prefix_end(program::make_table_prefix(table))));
    } else if ((*entry)->overlay != nullptr) {
      ++entry;  // collect_garbage() frees it.
    } else {
      entry = erase_row(entry);
    }
  }
  dropped_cursor_.reset();
  if (entry != ordered_rows_.end()) {
    dropped_cursor_.emplace(get_key(*entry));
  }
  return dropped_cursor_.has_value();
}

void RowStore::set_catalog(const CatalogHead& head) {
  dropped_tables_.assign(program::kFirstDefinitionId, false);
  dropped_tables_.resize(head.next_id, true);
  for (const program::TableId id : head.table_ids) {
    if (id < head.next_id) {
      dropped_tables_[id] = false;
    }
  }
  const auto is_dropped = [this](program::TableId id) { return is_table_dropped(id); };
  memory_.remove_tables(is_dropped);
  episode_memory_.remove_tables(is_dropped);
  sensors.drop_tables(is_dropped);
  dropped_cursor_.emplace();
}

void RowStore::resize_episodes(ByteView key, std::size_t old_size, std::size_t new_size) {
  if (old_size != new_size && !is_table_dropped(key)) {
    episode_memory_.resize_row(key, old_size, new_size);
  }
}

}  // namespace firmdb::state
