// Classifies the root node of a statement.
#pragma once

#include "sql/parse_tree.h"
#include "sql/script.h"

namespace firmdb::sql {

struct StatementClass {
  std::string_view node_type;
  /// The node's `kind` or `removeType` field, if it has one.
  std::string_view subtype;
  StatementKind kind;
  std::string_view command_tag;
};

/// Returns nullptr for an unsupported statement.
const StatementClass* find_statement_class(const Node& statement);

/// Throws CompileError if `statement` is supported, but its kind is not `expected`. The message
/// names the client operation that runs it.
void check_statement_kind(const Node& statement, StatementKind expected);

}  // namespace firmdb::sql
