// Compiles all definitions of a catalog.
#pragma once

#include "program/catalog.h"
#include "sql/compile_error.h"

namespace firmdb::sql {

/// For each definition that a script supplied, the position of its text in that script.
using ScriptPositions = absl::flat_hash_map<std::uint32_t, Position>;

/// Throws CompileError. An error in a definition that is not in `positions` names the definition.
std::shared_ptr<const program::Catalog> build_catalog(program::CatalogSource source,
                                                      const ScriptPositions& positions);

}  // namespace firmdb::sql
