#include "txn/recheck_guards.h"

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include "program/added_columns.h"

namespace firmdb::txn {
namespace {

using WriteMap = absl::flat_hash_map<std::pair<SiteId, ByteView>, const program::Write*>;

/// Returns what an intent of the recheck adds to the column of `term`, as its root has done.
std::int64_t find_own_addition(const WriteMap& writes, const program::GuardTerm& term) {
  const auto write = writes.find(std::pair(term.site, ByteView(term.key)));
  if (write == writes.end()) {
    return 0;
  }
  for (const program::Assignment& assignment : write->second->assignments) {
    if (assignment.column == term.column && assignment.kind >= program::AssignmentKind::kAdd16 &&
        assignment.kind <= program::AssignmentKind::kAdd64) {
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

GuardState evaluate_recheck_guards(site::LeaderContext& context, Transaction& recheck) {
  Run& run = *recheck.attempt.run;
  WriteMap written_rows;
  for (const program::Write& write : run.effects.writes) {
    written_rows.emplace(std::pair(write.site, ByteView(write.key)), &write);
  }
  const auto is_written = [&](const program::GuardTerm& term) {
    return written_rows.contains(std::pair(term.site, ByteView(term.key)));
  };
  AttemptReadSource source(context, run.reads, recheck.info.id, run.snapshot, false, false);
  GuardState state = GuardState::kHold;
  for (const program::GuardedError& guarded : run.effects.guards) {
    if (!std::ranges::all_of(guarded.guard.terms, is_written)) {
      state =
          std::max(state, evaluate_guard(*recheck.catalog, guarded.guard, written_rows, source));
    }
  }
  return state;
}

}  // namespace firmdb::txn
