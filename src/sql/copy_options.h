// Interprets a COPY statement. Throws CompileError.
#pragma once

#include "sql/parse_tree.h"
#include "sql/script.h"

namespace firmdb::sql {

CopyOptions parse_copy_options(const Node& statement);

}  // namespace firmdb::sql
