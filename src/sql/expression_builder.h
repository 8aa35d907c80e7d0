// Creates typed expression nodes, folds constants and inserts casts. Throws CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// PostgreSQL's cast contexts; each allows the casts of the previous one.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

Expression* make_constant(Scope& scope, Type type, program::Datum value, Position position);
Expression* make_variable(Scope& scope, Type type, Slot slot, Position position);
Expression* make_column(Scope& scope, Type type, std::size_t cell_index, Position position);
/// make_column() for a cell of `sources`.
Expression* make_cell_reference(Scope& scope, std::span<const RowSource> sources,
                                std::size_t cell_index, Position position);
/// `operation` is Operation::kOuterValue or Operation::kJoinedColumn.
Expression* make_outer_reference(Scope& scope, Operation operation, const Expression& value,
                                 std::size_t index);
/// Sets the operands of `node`, and what follows from them.
void set_operands(Expression& node, ExpressionList operands);
/// Returns a copy of `subquery` in the pool, with `operands`.
const Expression* make_subquery(Scope& scope, const program::Subquery& subquery,
                                ExpressionList operands);
/// `operands` is not empty.
Expression* make_operation(Scope& scope, Operation operation, Type type, ExpressionList operands);

bool are_equivalent(const Expression* left, const Expression* right);
/// Returns the index of the first equivalent of `expression` in `list`, or its size.
std::size_t find_equivalent(const ExpressionList& list, const Expression* expression);

/// Returns the constant of `type` that `text` denotes.
const Expression* parse_constant(Scope& scope, Type type, std::string_view text, Position position);

/// Returns the number type that the other converts to implicitly.
Type get_wider_type(Type left, Type right);
/// Whether the type of `expression` in PostgreSQL is numeric.
bool is_numeric(const Expression& expression);
bool is_untyped_parameter(const Expression& expression);
/// Adds the untyped parameters among `operands` to Scope::sum_parameters if they belong there.
void mark_sum_parameters(Scope& scope, std::span<const Expression* const> operands);
/// Gives the untyped parameters among `operands` the widest number type that PostgreSQL has for
/// the others. Does nothing if none is a number.
void infer_number_parameters(Scope& scope, std::span<const Expression*> operands);

/// Converts `expression` to `type`, except that a narrower integer keeps its type.
const Expression* coerce_expression(Scope& scope, const Expression* expression, Type type,
                                    CastContext context = CastContext::kImplicit);

/// Gives an untyped expression the type text.
const Expression* resolve_untyped(Scope& scope, const Expression* expression);

/// Converts `expressions` to their common type and returns it.
Type unify_types(Scope& scope, std::span<const Expression*> expressions);

}  // namespace firmdb::sql
