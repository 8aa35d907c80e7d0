// Compiles EXPLAIN, whose operand PostgreSQL's grammar does not allow to be a CALL.
#pragma once

#include "program/code.h"
#include "sql/tokens.h"

namespace firmdb::sql {

/// If `statement` is an EXPLAIN, returns it with blanks for that keyword, so that positions are
/// unchanged. Throws CompileError if it has options or no operand.
std::optional<std::string> strip_explain(std::string_view statement);

/// Returns the program that explains `explained`, and has its parameters.
std::shared_ptr<const program::Program> make_explanation(
    std::shared_ptr<const program::Program> explained);

/// Returns program::Statement::text for the statement that starts with `tokens`, in `pool`.
std::string_view store_statement_text(Tokens tokens, program::ExpressionPool& pool);

}  // namespace firmdb::sql
