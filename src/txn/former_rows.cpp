#include "txn/former_rows.h"

#include "program/row_store.h"
#include "txn/retry_plan.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {
namespace {

using program::Write;
using program::WriteKind;

/// Returns what `write` has made of the row `former`.
Row apply_write(const program::Table& table, const Row& former, const Write& write) {
  if (write.kind == WriteKind::kPut) {
    return decode_row(table, write.row);
  }
  Row row = former;
  program::Execution execution;
  for (const program::Assignment& assignment : write.assignments) {
    Value& value = row[assignment.column];
    value = program::to_value(apply_assignment(
        execution, assignment, table.columns[assignment.column].type, program::to_datum(value)));
  }
  return row;
}

/// Undoes the columns that `write` has changed, whoever has changed them since, because the root
/// may have derived its children from their former values.
Bytes undo_columns(const program::Table& table, const Write& undo, const Write& write,
                   ByteView present_row) {
  const Row former = decode_row(table, undo.row);
  const Row committed = apply_write(table, former, write);
  Row row = decode_row(table, present_row);
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (committed[column] != former[column]) {
      row[column] = former[column];
    }
  }
  return encode_bytes(row);
}

}  // namespace

bool restore_former_rows(site::LeaderContext& context, Transaction& recheck) {
  std::optional<CommittedRoot> root = find_committed_root(recheck);
  if (!root || !root->undo_writes) {
    return true;
  }
  Run& run = *recheck.attempt.run;
  AttemptReadSource source(context, run.reads, recheck.info.id, run.snapshot, false);
  const WriteMap writes = index_writes(root->writes);
  bool has_all_rows = true;
  run.former_rows.clear();
  for (Write& undo : *root->undo_writes) {
    if (undo.kind == WriteKind::kPut) {
      const std::vector<program::StoredRow>* rows = source.read_rows({undo.site, {undo.key, {}}});
      has_all_rows = has_all_rows && rows != nullptr;
      const Write& write = *writes.at(std::pair(undo.site, ByteView(undo.key)));
      if (rows != nullptr && !rows->empty() && write.kind != WriteKind::kDelete) {
        undo.row = undo_columns(*recheck.catalog->find_table(program::get_table_id(undo.key)), undo,
                                write, rows->front().row);
      }
    }
    run.former_rows.push_back(std::move(undo));
  }
  run.effects.writes = run.former_rows;
  return has_all_rows;
}

}  // namespace firmdb::txn
