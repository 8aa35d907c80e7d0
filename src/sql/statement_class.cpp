#include "sql/statement_class.h"

namespace firmdb::sql {
namespace {

using enum StatementKind;

constexpr StatementClass kClasses[] = {
    {"SelectStmt", "", kQuery, "SELECT"},
    {"InsertStmt", "", kQuery, "INSERT"},
    {"UpdateStmt", "", kQuery, "UPDATE"},
    {"DeleteStmt", "", kQuery, "DELETE"},
    {"CallStmt", "", kQuery, "CALL"},
    {"DoStmt", "", kQuery, "DO"},
    {"CreateStmt", "", kDefinition, "CREATE TABLE"},
    {"CreateFunctionStmt", "", kDefinition, "CREATE PROCEDURE"},
    {"RuleStmt", "", kDefinition, "CREATE RULE"},
    {"AlterTableStmt", "", kDefinition, "ALTER TABLE"},
    {"DropStmt", "OBJECT_TABLE", kDefinition, "DROP TABLE"},
    {"DropStmt", "OBJECT_PROCEDURE", kDefinition, "DROP PROCEDURE"},
    {"DropStmt", "OBJECT_RULE", kDefinition, "DROP RULE"},
    {"CreateRoleStmt", "", kDefinition, "CREATE ROLE"},
    {"AlterRoleStmt", "", kDefinition, "ALTER ROLE"},
    {"AlterRoleSetStmt", "", kDefinition, "ALTER ROLE"},
    {"DropRoleStmt", "", kDefinition, "DROP ROLE"},
    {"GrantStmt", "", kDefinition, "REVOKE"},
    {"TransactionStmt", "TRANS_STMT_BEGIN", kBegin, "BEGIN"},
    {"TransactionStmt", "TRANS_STMT_START", kBegin, "START TRANSACTION"},
    {"TransactionStmt", "TRANS_STMT_COMMIT", kCommit, "COMMIT"},
    {"TransactionStmt", "TRANS_STMT_ROLLBACK", kRollback, "ROLLBACK"},
    {"VariableSetStmt", "VAR_SET_VALUE", kSet, "SET"},
    {"VariableSetStmt", "VAR_SET_MULTI", kSet, "SET"},
    {"VariableSetStmt", "VAR_SET_DEFAULT", kReset, "SET"},
    {"VariableSetStmt", "VAR_RESET", kReset, "RESET"},
    {"VariableSetStmt", "VAR_RESET_ALL", kReset, "RESET"},
    {"VariableShowStmt", "", kShow, "SHOW"},
    {"CopyStmt", "", kCopy, "COPY"},
    {"DeallocateStmt", "", kOther, "DEALLOCATE"},
    {"TransactionStmt", "TRANS_STMT_SAVEPOINT", kOther, "SAVEPOINT"},
    {"TransactionStmt", "TRANS_STMT_RELEASE", kOther, "RELEASE"},
    {"TransactionStmt", "TRANS_STMT_ROLLBACK_TO", kOther, "ROLLBACK TO"},
    {"UnlistenStmt", "", kOther, "UNLISTEN"},
    {"DiscardStmt", "", kOther, "DISCARD"},
};

std::string_view get_client_operation(StatementKind kind) {
  switch (kind) {
    case kDefinition:
      return "apply_definitions";
    case kQuery:
      return "execute_sql";
    case kBegin:
    case kCommit:
    case kRollback:
      return "begin_transaction";
    default:
      return "the gateway or `firmdb sql`";
  }
}

}  // namespace

const StatementClass* find_statement_class(const Node& statement) {
  const std::string_view subtype = statement[statement["kind"] ? "kind" : "removeType"].get_text();
  for (const StatementClass& candidate : kClasses) {
    if (candidate.node_type == statement.get_type() && candidate.subtype == subtype &&
        !statement["chain"]) {
      return &candidate;
    }
  }
  return nullptr;
}

void check_statement_kind(const Node& statement, StatementKind expected) {
  const StatementClass* const actual = find_statement_class(statement);
  if (actual != nullptr && actual->kind != expected) {
    statement.throw_error("this statement is not supported by {}; use {}",
                          get_client_operation(expected), get_client_operation(actual->kind));
  }
}

}  // namespace firmdb::sql
