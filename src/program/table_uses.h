// Finds out from the compiled code whether a transaction can use a table in several statements.
#pragma once

#include "program/catalog.h"
#include "program/code.h"

namespace firmdb::program {

/// True if a transaction that runs `root` runs `modification` at most once, and no other query on
/// its table. It follows calls, inline children and the actions of all rules of written tables.
bool is_only_table_use(const Catalog& catalog, const Code& root, const Query& modification);

}  // namespace firmdb::program
