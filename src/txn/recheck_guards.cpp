#include "txn/recheck_guards.h"

#include <absl/numeric/int128.h>

#include <functional>

#include "program/added_columns.h"
#include "txn/retry_plan.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {
namespace {

bool has_assignment(const program::Write& write, program::ColumnIndex column) {
  return std::ranges::count(write.assignments, column, &program::Assignment::column) > 0;
}

/// Whether `writes` change the value of `term`, or need only its row.
bool is_written(const WriteMap& writes, const program::GuardTerm& term) {
  const auto row = writes.find(std::pair(term.site, ByteView(term.key)));
  return row != writes.end() &&
         (term.coefficient == 0 || row->second->kind != program::WriteKind::kUpdate ||
          has_assignment(*row->second, term.column));
}

/// Returns what an intent among `writes` adds to the column of `term`.
std::int64_t find_own_addition(const WriteMap& writes, const program::GuardTerm& term) {
  const auto write = writes.find(std::pair(term.site, ByteView(term.key)));
  if (write == writes.end()) {
    return 0;
  }
  for (const program::Assignment& assignment : write->second->assignments) {
    if (assignment.column == term.column && is_addition(assignment)) {
      return std::get<std::int64_t>(assignment.operand);
    }
  }
  return 0;
}

GuardState evaluate_guard(const program::Catalog& catalog, const program::Guard& guard,
                          const WriteMap& writes, program::ReadSource& source) {
  GuardState state = GuardState::kHold;
  absl::int128 sum = guard.constant;
  for (const program::GuardTerm& term : guard.terms) {
    const std::vector<program::StoredRow>* rows = source.read_rows({term.site, {term.key, {}}});
    if (rows == nullptr) {
      state = GuardState::kNeedRows;
    } else if (rows->empty()) {
      return GuardState::kMayFail;
    } else if (term.coefficient != 0) {
      const program::Table& table = *catalog.find_table(program::get_table_id(term.key));
      std::vector<program::Datum> cells(table.columns.size());
      program::decode_table_cells(table, rows->front().row, cells);
      if (cells[term.column].is_null()) {
        return GuardState::kMayFail;
      }
      sum += (absl::int128(cells[term.column].integer) - find_own_addition(writes, term)) *
             term.coefficient;
    }
  }
  return state == GuardState::kHold && sum < 0 ? GuardState::kMayFail : state;
}

}  // namespace

bool overwrites_guarded_value(const program::Effects& effects) {
  if (effects.guards.empty()) {
    return false;
  }
  const WriteMap rows = index_writes(effects.writes);
  const auto is_overwritten = [&](const program::GuardTerm& term) {
    const auto row = rows.find(std::pair(term.site, ByteView(term.key)));
    return row != rows.end() && term.coefficient != 0 &&
           (row->second->kind != program::WriteKind::kUpdate ||
            std::ranges::any_of(row->second->assignments, [&](const auto& assignment) {
              return assignment.column == term.column && !is_addition(assignment);
            }));
  };
  return std::ranges::any_of(effects.guards, [&](const program::GuardedError& guarded) {
    return std::ranges::any_of(guarded.guard.terms, is_overwritten);
  });
}

GuardState evaluate_recheck_guards(site::LeaderContext& context, Transaction& recheck) {
  Run& run = *recheck.attempt.run;
  const CommittedRoot root = *find_committed_root(recheck);
  const WriteMap written_rows = index_writes(run.effects.writes);
  // If the plan is too large to have the committed writes, the recheck's are the best estimate.
  const WriteMap committed_rows = root.undo_writes ? index_writes(root.writes) : written_rows;
  AttemptReadSource source(context, run.reads, recheck.info.id, run.snapshot, false);
  GuardState state = GuardState::kHold;
  for (const program::GuardedError& guarded : run.effects.guards) {
    if (!std::ranges::all_of(guarded.guard.terms,
                             std::bind_front(is_written, std::cref(written_rows)))) {
      state =
          std::max(state, evaluate_guard(*recheck.catalog, guarded.guard, committed_rows, source));
    }
  }
  return state;
}

}  // namespace firmdb::txn
