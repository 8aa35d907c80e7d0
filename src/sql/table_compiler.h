// Compiles CREATE TABLE. Throws CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Completes `table`, which already has its name and id.
void compile_table(const program::Catalog& catalog, const Node& statement, Table& table);

}  // namespace firmdb::sql
