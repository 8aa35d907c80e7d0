// Compiles a catalog's tables, procedures and roles, and the rules that it does not inherit.
#pragma once

#include "program/catalog.h"
#include "sql/compile_error.h"

namespace firmdb::sql {

/// For each definition that a script supplied, the position of its text in that script.
using ScriptPositions = absl::flat_hash_map<std::uint32_t, Position>;

/// The rules that a catalog shares with an earlier version.
struct Inheritance {
  /// May be nullptr.
  const program::Catalog* catalog = nullptr;
  /// The rules of `catalog` that are dropped, or defined again.
  std::vector<program::RuleId> excluded_ids;
};

/// Throws CompileError. An error in a definition that is not in `positions` names the definition.
std::shared_ptr<const program::Catalog> build_catalog(program::CatalogSource source,
                                                      const ScriptPositions& positions,
                                                      const Inheritance& inheritance);

struct AppliedScript {
  std::shared_ptr<const program::Catalog> catalog;
  program::CatalogChange change;
};

/// Like apply_definitions(), but throws CompileError.
AppliedScript apply_script(const program::Catalog& catalog, std::string_view script);

}  // namespace firmdb::sql
