// Compiles CREATE RULE. Throws CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

using RulePointer = std::shared_ptr<const program::Rule>;

RulePointer compile_rule_definition(const program::Catalog& catalog,
                                    const program::Definition& definition);

/// Compiles very many `definitions`, as after a restart, on several threads. The result, by id,
/// lacks a rule that does not compile, and is empty for fewer definitions.
absl::flat_hash_map<program::RuleId, RulePointer> precompile_rules(
    const program::Catalog& catalog, const std::vector<const program::Definition*>& definitions);

}  // namespace firmdb::sql
