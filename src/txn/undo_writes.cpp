#include "txn/undo_writes.h"

#include <absl/container/btree_map.h>

#include "program/added_columns.h"
#include "program/key.h"

namespace firmdb::txn {
namespace {

/// For each written row: its undo write, once a read has shown it.
using UndoMap = absl::btree_map<std::pair<SiteId, program::Key>, std::optional<program::Write>>;

void add_entry(const program::Table& table, const ReadSet::Entry& entry, UndoMap::iterator first,
               UndoMap& undo) {
  const program::ReadRequest& request = entry.request;
  const std::vector<program::StoredRow> rows =
      entry.encoded_rows.empty() ? entry.rows : entry.decode_rows();
  std::vector<program::Datum> cells(table.columns.size());
  program::Key last_key;
  for (const program::StoredRow& row : program::get_data_rows(rows)) {
    program::decode_table_cells(table, row.row, cells);
    last_key = program::encode_key(table, cells.data());
    if (const auto found = undo.find({request.site, last_key}); found != undo.end()) {
      found->second = {request.site, last_key, program::WriteKind::kPut, {}, row.row};
    }
  }
  const bool is_complete = program::get_next_key(rows).empty() &&
                           (request.row_limit == 0 || rows.size() < request.row_limit);
  for (; first != undo.end() && first->first.first == request.site; ++first) {
    const program::Key& key = first->first.second;
    if (!request.range.contains(key) || (!is_complete && key > last_key)) {
      break;
    }
    if (!first->second) {
      first->second = {request.site, key, program::WriteKind::kDelete};
    }
  }
}

}  // namespace

std::optional<std::vector<program::Write>> make_undo_writes(
    const program::Catalog& catalog, const ReadSet& reads,
    const std::vector<program::Write>& writes) {
  UndoMap undo;
  for (const program::Write& write : writes) {
    if (program::get_table_id(write.key) != program::kHoldOffsTable) {
      undo.try_emplace({write.site, write.key});
    }
  }
  for (const auto& entry : reads.get_entries()) {
    const program::ReadRequest& request = entry->request;
    const auto first = undo.lower_bound({request.site, request.range.begin});
    if (!entry->read_at || first == undo.end() || first->first.first != request.site ||
        !request.range.contains(first->first.second)) {
      continue;
    }
    if (request.page_columns != 0) {
      return std::nullopt;
    }
    add_entry(*catalog.find_table(program::get_table_id(request.range.begin)), *entry, first, undo);
  }
  std::vector<program::Write> undo_writes;
  for (auto& [row, write] : undo) {
    if (write) {
      undo_writes.push_back(std::move(*write));
    }
  }
  return undo_writes;
}

}  // namespace firmdb::txn
