// Compiles CREATE RULE. Throws CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Completes `rule`, which already has its name, id and is_enabled.
void compile_rule(const program::Catalog& catalog, const Node& statement, program::Rule& rule);

}  // namespace firmdb::sql
