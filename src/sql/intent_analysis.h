// Finds the queries that can run without reading their rows.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Sets the intent forms of the SET clause of an UPDATE, and the columns that they involve.
void derive_intents(Scope& scope, Query& query);

/// Whether the shape of `query` permits Query::can_skip_reads.
bool can_skip_reads(const Query& query);

/// Whether `query` is an UPDATE whose outputs its sites can send after the commit, or has none.
bool can_return_late(const Query& query);

/// Decides Query::can_skip_reads for the queries of one procedure. The executor resolves a symbolic
/// value wherever it must, so this only affects speed: a value that is certain to be resolved is
/// better read at once, in parallel with other reads.
class IntentAnalysis {
 public:
  /// Records that `sources` flow into the variable `target`.
  void add_assignment(Slot target, std::span<const Slot> sources);
  /// `statement.query` must stay alive until mark_queries().
  void add_query(const program::RunQuery& statement);
  /// `exact_slots` are the variables that are used outside assignments and guard conditions.
  void mark_queries(std::vector<Slot> exact_slots, std::vector<Slot> output_slots);

 private:
  /// Returns `slots` and all variables that flow into them.
  absl::flat_hash_set<Slot> collect_sources(std::vector<Slot> slots);

  absl::flat_hash_map<Slot, std::vector<Slot>> sources_;
  std::vector<std::pair<Query*, std::vector<Slot>>> queries_;
};

/// Sets Query::not_found_error where an UPDATE is followed by IF NOT FOUND THEN RAISE EXCEPTION.
void attach_not_found_errors(program::StatementList& statements);

}  // namespace firmdb::sql
