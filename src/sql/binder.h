// Resolves the names and types of expression nodes. The functions throw CompileError.
#pragma once

#include "sql/expression_builder.h"

namespace firmdb::sql {

/// The result may be untyped.
const Expression* bind_expression(Scope& scope, const Node& node);
ExpressionList bind_list(Scope& scope, const Node& list);

/// Binds `node` and converts it to `type`. Returns nullptr if `node` is absent.
const Expression* bind_typed(Scope& scope, const Node& node, Type type,
                             CastContext context = CastContext::kAssignment);

/// Binds an A_Expr node.
const Expression* bind_operator(Scope& scope, const Node& node);
/// Binds a FuncCall node.
const Expression* bind_function(Scope& scope, const Node& node);
/// Binds a FuncCall node if it calls an aggregate, and otherwise returns nullptr.
const Expression* try_bind_aggregate(Scope& scope, const Node& node);
/// Binds a SubLink node.
const Expression* bind_subquery(Scope& scope, const Node& node);
/// Binds a row value, or a scalar as a row of one field.
ExpressionList bind_fields(Scope& scope, const Node& node);

/// Applies the infix operator `name`.
const Expression* make_binary(Scope& scope, Position position, std::string_view name,
                              const Expression* left, const Expression* right);
/// Returns nullptr if there are no conditions.
const Expression* make_conjunction(Scope& scope, ExpressionList conditions);
/// Builds a balanced tree, so that a long argument list needs little stack.
const Expression* reduce_operands(Scope& scope, Operation operation, Type type,
                                  std::span<const Expression*> operands);
const Expression* make_negation(Scope& scope, const Expression* condition);
const Expression* make_null_test(Scope& scope, const Expression* value);
const Expression* make_transaction_function(Scope& scope, const Node& node, Operation operation,
                                            Type type);

/// Whether `node` is a FuncCall of `name`.
bool is_call_of(const Node& node, std::string_view name);

}  // namespace firmdb::sql
