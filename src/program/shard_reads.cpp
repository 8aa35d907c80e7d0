// The methods of RowStore that read a key range at a site with several shards.
#include "program/history_rows.h"
#include "program/key.h"
#include "program/row_store.h"
#include "program/system_rows.h"

namespace firmdb::program {
namespace {

/// Calls `visit` with a copy of `request` for each shard that it needs.
template <typename Visitor>
void visit_shard_requests(const Table& table, ReadRequest request, unsigned shard_count,
                          Visitor visit) {
  const ShardSet shards = find_range_shards(table, request.range, shard_count);
  if (request.page_columns != 0 && shards.count() > 1) {
    request.page_columns |= get_key_mask(table);
  }
  for (unsigned index = 0; index < shard_count; ++index) {
    if (shards.test(index)) {
      request.shard_index = static_cast<ShardIndex>(index);
      visit(request);
    }
  }
}

bool has_lower_key(const Table& table, const RowView& left, const RowView& right) {
  for (const ColumnIndex column : table.key_columns) {
    if (const int order = compare_datums(left.cells[column], right.cells[column]); order != 0) {
      return order < 0;
    }
  }
  return false;
}

}  // namespace

// Invariant: the result is what one shard with all of the rows could have returned.
bool RowStore::merge_shard_rows(const Table& table, const ReadRequest& request, ColumnMask columns,
                                RowList& rows, ByteView& next_key) {
  const std::size_t first_index = rows.size();
  if (request.range.is_point() && table.kind != TableKind::kSystem) {
    ReadRequest part = request;
    part.shard_index = find_key_shard(table, request.range.begin, get_shard_count(request.site));
    return append_rows(table, fetch_rows(table, part), columns, rows, next_key,
                       reads_history(part));
  }
  bool is_known = true;
  columns |= get_key_mask(table);
  visit_shard_requests(table, request, get_shard_count(request.site), [&](const ReadRequest& part) {
    const std::size_t middle_index = rows.size();
    ByteView part_next_key;
    is_known = append_rows(table, fetch_rows(table, part), columns, rows, part_next_key,
                           reads_history(part)) &&
               is_known;
    if (!part_next_key.empty() && (next_key.empty() || part_next_key < next_key)) {
      next_key = part_next_key;
    }
    std::inplace_merge(rows.begin() + first_index, rows.begin() + middle_index, rows.end(),
                       [&](const RowView& left, const RowView& right) {
                         return has_lower_key(table, left, right);
                       });
  });
  if (!is_known) {
    rows.resize(first_index);
    next_key = {};
    return false;
  }
  if (!next_key.empty()) {
    rows.erase(std::partition_point(
                   rows.begin() + first_index, rows.end(),
                   [&](const RowView& row) { return encode_key(table, row.cells) < next_key; }),
               rows.end());
  }
  combine_system_rows(table, count_leading_columns(columns, table.columns.size()),
                      get_shard_count(request.site), first_index, rows);
  if (request.row_limit != 0 && rows.size() - first_index >= request.row_limit) {
    rows.resize(first_index + request.row_limit);
    next_key = {};
  }
  return true;
}

std::size_t RowStore::request_shard_rows(const Table& table, const ReadRequest& request) {
  std::size_t row_count = 0;
  const auto request_part = [&](const ReadRequest& part) {
    row_count += fetch_rows(table, part).value_or(StoredRows()).row_count;
  };
  if (const unsigned shard_count = get_shard_count(request.site); shard_count == 1) {
    request_part(request);
  } else {
    visit_shard_requests(table, request, shard_count, request_part);
  }
  return row_count;
}

void RowStore::release_rows(const Table& table, const ReadRequest& request) {
  visit_shard_requests(table, request, get_shard_count(request.site),
                       [&](const ReadRequest& part) { source_.release_rows(part); });
}

}  // namespace firmdb::program
