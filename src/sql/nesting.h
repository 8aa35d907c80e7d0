// Bounds the height of a parse tree before it is built. libpg_query serializes trees recursively
// without a stack check, and its grammar builds "1 + 1 + ..." to any height.
#pragma once

#include "sql/tokens.h"

namespace firmdb::sql {

/// Throws CompileError if the tree of `tokens` could be higher than kMaxNestingDepth.
void check_nesting(Tokens tokens);

}  // namespace firmdb::sql
