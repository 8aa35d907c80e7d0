#include "state/row_store.h"

#include <algorithm>

namespace firmdb::state {
namespace {

constexpr std::size_t kCollectedSlotsPerCall = 8;

}  // namespace

const Version* RowEntry::find_version(Timestamp timestamp) const {
  if (!versions.empty() && versions.back().timestamp <= timestamp) {
    return &versions.back();
  }
  const auto next = std::ranges::upper_bound(versions, timestamp, {}, &Version::timestamp);
  return next == versions.begin() ? nullptr : &*std::prev(next);
}

RowEntry& RowStore::find_or_insert_row(ByteView key) {
  if (RowEntry* row = rows_.find(key)) {
    return *row;
  }
  RowEntry& row = rows_.insert(key);
  ordered_rows_.emplace(Map::get_key(row), &row);
  return row;
}

void RowStore::add_version(RowEntry& row, Version version) {
  rows_.prepare_update(row);
  if (row.versions.size() == row.versions.capacity()) {
    trim_versions(row);
  }
  row.versions.push_back(std::move(version));
}

void RowStore::add_unlogged_reading(RowEntry& row, const ReadingRecord& record) {
  add_version(row, {record.timestamp, record.expires_at, Bytes(record.row)});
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
    row->versions.pop_back();
    --row->unlogged_count;
  }
  unlogged_readings_.clear();
}

void RowStore::collect_garbage(Timestamp oldest_readable) {
  oldest_readable_ = std::max(oldest_readable_, oldest_readable);
  collection_cursor_ = rows_.visit_slots(collection_cursor_, kCollectedSlotsPerCall,
                                         [&](RowEntry& row) { collect_row(row); });
}

void RowStore::finish_restore(Timestamp ceiling) {
  oldest_readable_ = ceiling;
  newest_freed_delete_ = ceiling;
}

void RowStore::trim_versions(RowEntry& row) const {
  if (row.versions.size() <= row.unlogged_count + 1) {
    return;
  }
  const auto first_newer =
      std::ranges::upper_bound(row.versions.begin() + 1, row.versions.end() - row.unlogged_count,
                               oldest_readable_, {}, &Version::timestamp);
  row.versions.erase(row.versions.begin(), std::prev(first_newer));
}

void RowStore::collect_row(RowEntry& row) {
  trim_versions(row);
  if (row.versions.capacity() > 8 * (row.versions.size() + 1)) {
    row.versions.shrink_to_fit();
  }
  if (!row.intents.empty() || row.unlogged_count > 0) {
    return;
  }
  const ByteView key = Map::get_key(row);
  const Timestamp last_write = row.versions.empty() ? Timestamp{} : row.versions.back().timestamp;
  if (row.get_latest_row().empty() && last_write <= oldest_readable_) {
    newest_freed_delete_ = std::max(newest_freed_delete_, last_write);
  } else if (!is_table_dropped(key)) {
    return;
  }
  ordered_rows_.erase(key);
  rows_.erase(row);
}

void RowStore::set_catalog(const program::CatalogSource& source) {
  next_table_id_ = source.next_id;
  table_ids_.clear();
  for (const program::Definition& definition : source.definitions) {
    if (definition.kind == program::DefinitionKind::kTable) {
      table_ids_.insert(definition.id);
    }
  }
}

bool RowStore::is_table_dropped(ByteView key) const {
  const program::TableId id = program::get_table_id(key);
  return id >= program::kFirstDefinitionId && id < next_table_id_ && !table_ids_.contains(id);
}

}  // namespace firmdb::state
