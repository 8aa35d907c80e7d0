// Binds the expressions and queries on arrays: program/arrays.h. The functions throw CompileError.
#pragma once

#include "sql/query_compiler.h"

namespace firmdb::sql {

/// Bind an A_ArrayExpr node and an A_Indirection node.
const Expression* bind_array(Scope& scope, const Node& node);
const Expression* bind_subscript(Scope& scope, const Node& node);

/// Gives an untyped `array` the array type of `element_type`, and rejects any other than an array.
const Expression* require_array(Scope& scope, const Expression* array, Type element_type);
/// Rejects an array, because its literal does not have its order.
void check_ordered_type(Type type, Position position);

/// Returns what to compare or hash in place of `value`, which may have any type.
const Expression* make_equality_key(Scope& scope, const Expression* value);

/// Operation::kArrayItem, and the type of the array of such items.
std::pair<const Expression*, Type> make_array_item(Scope& scope, const Expression* element);
/// `left || right`, of which at least one is an array.
const Expression* make_array_concatenation(Scope& scope, const Expression* left,
                                           const Expression* right);
/// `subject = ANY (array)`.
const Expression* make_containment_test(Scope& scope, const Expression* subject,
                                        const Expression* array);

/// Whether `node` is a RangeFunction, or a SELECT of only unnest().
bool is_unnest_query(const Node& node);
CompiledQuery compile_unnest(Scope& scope, const Node& node);

}  // namespace firmdb::sql
