// Compiles SELECT, INSERT, UPDATE and DELETE. The functions throw CompileError.
#pragma once

#include "sql/binder.h"

namespace firmdb::sql {

struct CompiledQuery {
  std::unique_ptr<Query> query = std::make_unique<Query>();
  /// One for each of Query::outputs.
  std::vector<ResultColumn> columns;
  /// The indexes of the outputs for which * selected a column that ALTER TABLE added.
  std::vector<std::size_t> added_column_outputs;

  /// Removes the last of those until `count` outputs remain, so that ADD COLUMN does not invalidate
  /// SELECT * INTO. Removes none if that is impossible, or the choice is ambiguous.
  void drop_added_outputs(std::size_t count);
};

/// Leaves Query::can_skip_reads to the caller, since it depends on the surrounding code.
/// An untyped item of a select list gets its type from `output_types`, and otherwise is text.
CompiledQuery compile_query(Scope& scope, const Node& statement,
                            std::span<const Type> output_types = {});

/// Compiles a SELECT inside another query. The caller hides and restores Scope::row_sources.
CompiledQuery compile_subquery(Scope& scope, const Node& statement);

CompiledQuery compile_select(Scope& scope, const Node& statement,
                             std::span<const Type> output_types);

/// Binds a select list or RETURNING clause. An item can stay untyped until resolve_outputs().
void bind_outputs(Scope& scope, const Node& targets, CompiledQuery& compiled,
                  std::span<const Type> output_types = {});
/// Call it after the clauses that can give a parameter its type.
void resolve_outputs(Scope& scope, CompiledQuery& compiled,
                     std::span<const Type> output_types = {});

}  // namespace firmdb::sql
