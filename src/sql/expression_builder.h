// Creates typed expression nodes, folds constants and inserts casts. Throws CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// PostgreSQL's cast contexts; each allows the casts of the previous one.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

Expression* make_constant(Scope& scope, Type type, program::Datum value, Position position);
Expression* make_variable(Scope& scope, Type type, Slot slot, Position position);
Expression* make_column(Scope& scope, Type type, std::size_t cell_index, Position position);
/// `operands` is not empty.
Expression* make_operation(Scope& scope, Operation operation, Type type, ExpressionList operands);

/// Converts `expression` to `type`, except that a narrower integer keeps its type.
const Expression* coerce_expression(Scope& scope, const Expression* expression, Type type,
                                    CastContext context = CastContext::kImplicit);

/// Gives an untyped expression the type text.
const Expression* resolve_untyped(Scope& scope, const Expression* expression);

/// Converts `expressions` to their common type and returns it.
Type unify_types(Scope& scope, std::span<const Expression*> expressions);

}  // namespace firmdb::sql
