// Finds the rules whose failed children could not be retried: program/retry_shape.h.
#pragma once

#include <span>

#include "sql/catalog_builder.h"

namespace firmdb::sql {

/// Sets Catalog::retry_shapes and Catalog::unretryable_rules of a catalog that is otherwise
/// compiled. It inherits all rules but `added_ids`.
///
/// Throws CompileError for such a rule if the script of `positions` defines it or its procedure, or
/// causes the defect. One that an earlier release has stored is accepted.
void check_retry_shapes(program::Catalog& catalog, std::span<const program::RuleId> added_ids,
                        const ScriptPositions& positions, const Inheritance& inheritance);

}  // namespace firmdb::sql
