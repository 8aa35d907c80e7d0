// Compiles SELECT, INSERT, UPDATE and DELETE. The functions throw CompileError.
#pragma once

#include "sql/binder.h"

namespace firmdb::sql {

struct CompiledQuery {
  std::unique_ptr<Query> query = std::make_unique<Query>();
  /// One for each of Query::outputs.
  std::vector<ResultColumn> columns;
};

/// Leaves Query::can_skip_reads to the caller, since it depends on the surrounding code.
CompiledQuery compile_query(Scope& scope, const Node& statement);

CompiledQuery compile_select(Scope& scope, const Node& statement);

/// Binds a select list or RETURNING clause.
void bind_outputs(Scope& scope, const Node& targets, CompiledQuery& compiled);

/// Sets the key patterns and filters of `scan` from `where_clause`, which may be absent.
void plan_scan(Scope& scope, const Node& where_clause, program::Scan& scan);

}  // namespace firmdb::sql
