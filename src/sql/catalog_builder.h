// Compiles the definitions of a catalog that it does not inherit.
#pragma once

#include "program/catalog.h"
#include "sql/compile_error.h"

namespace firmdb::sql {

/// For each definition that a script supplied, the position of its text in that script.
using ScriptPositions = absl::flat_hash_map<std::uint32_t, Position>;

/// The earlier version whose unchanged tables, procedures and rules a catalog shares.
struct Inheritance {
  /// May be nullptr.
  const program::Catalog* catalog = nullptr;
  /// The rules of `catalog` that are dropped, or defined again.
  std::vector<program::RuleId> excluded_ids;
  /// The rules that a script enables, which kMaxRulesPerKey limits like new ones.
  absl::flat_hash_set<program::RuleId> enabled_ids;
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

/// Adds `definitions` under new ids, or replaces the rules of their names. They compile like stored
/// ones, because an earlier release may have accepted them. Throws CompileError.
AppliedScript apply_restored_definitions(const program::Catalog& catalog,
                                         const std::vector<program::Definition>& definitions);

}  // namespace firmdb::sql
