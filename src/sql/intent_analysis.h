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

/// Decides Query::can_skip_reads and Query::is_speculative for the queries of one procedure. The
/// executor resolves a symbolic value wherever it must, so this only affects speed: a value that is
/// certain to be resolved is better read at once, in parallel with other reads.
///
/// `first_index` is the size of `used_slots` before a construct was compiled. Each function removes
/// those of the construct's uses that need no exact value.
class IntentAnalysis {
 public:
  explicit IntentAnalysis(std::vector<Slot>& used_slots) : used_slots_(used_slots) {}

  /// `condition` selects a branch.
  void add_condition(const Expression& condition, std::size_t first_index);
  void add_assignment(const program::Assign& assign, std::size_t first_index);
  /// `statement.query` must stay alive until mark_queries().
  void add_query(const program::RunQuery& statement, std::size_t first_index);
  void mark_queries(std::vector<Slot> output_slots);

 private:
  /// A variable that flows into another one.
  struct Source {
    Slot slot = 0;
    bool is_linear = false;
  };
  /// A variable in a condition, or in the new value of a column, which is then not null.
  using SpeculativeUse = std::pair<Slot, const program::Column*>;

  void add_speculative_uses(std::span<const Slot> slots, const program::Column* column,
                            std::size_t first_index);
  /// Returns `slots` and all variables that flow into them.
  absl::flat_hash_set<Slot> collect_sources(std::vector<Slot> slots);
  /// Returns the uses, with those of their sources. A source that is not linear becomes exact.
  absl::flat_hash_set<SpeculativeUse> propagate_speculative_uses();

  std::vector<Slot>& used_slots_;
  absl::flat_hash_map<Slot, std::vector<Source>> sources_;
  std::vector<SpeculativeUse> speculative_uses_;
  std::vector<std::pair<Query*, std::vector<Slot>>> queries_;
};

/// Sets Query::not_found_error where an UPDATE is followed by IF NOT FOUND THEN RAISE EXCEPTION.
void attach_not_found_errors(program::StatementList& statements);

}  // namespace firmdb::sql
