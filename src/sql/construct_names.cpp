#include "sql/construct_names.h"

#include <utility>

namespace firmdb::sql {
namespace {

constexpr std::pair<std::string_view, std::string_view> kDescriptions[] = {
    {"ACL_TARGET_ALL_IN_SCHEMA", "ALL ... IN SCHEMA"},
    {"AEXPR_BETWEEN_SYM", "BETWEEN SYMMETRIC"},
    {"AEXPR_ILIKE", "ILIKE"},
    {"AEXPR_SIMILAR", "SIMILAR TO"},
    {"ALL_SUBLINK", "ALL (subquery)"},
    {"ARRAY_SUBLINK", "ARRAY (subquery), unlike array_agg(),"},
    {"CONSTR_FOREIGN", "a foreign key"},
    {"CONSTR_GENERATED", "a generated column"},
    {"CONSTR_IDENTITY", "an identity column"},
    {"CONSTR_UNIQUE", "UNIQUE"},
    {"CollateClause", "COLLATE"},
    {"DROP_CASCADE", "CASCADE"},
    {"FUNC_PARAM_VARIADIC", "VARIADIC"},
    {"GroupingSet", "a grouping set"},
    {"IndexStmt", "CREATE INDEX"},
    {"JOIN_FULL", "FULL JOIN"},
    {"JOIN_RIGHT", "RIGHT JOIN"},
    {"LCS_FORKEYSHARE", "FOR KEY SHARE"},
    {"LCS_FORSHARE", "FOR SHARE"},
    {"LIMIT_OPTION_WITH_TIES", "WITH TIES"},
    {"LockWaitError", "NOWAIT"},
    {"LockWaitSkip", "SKIP LOCKED"},
    {"MultiAssignRef", "assignment to a column list"},
    {"NamedArgExpr", "a named argument"},
    {"ROLESPEC_PUBLIC", "the role PUBLIC"},
    {"RenameStmt", "RENAME"},
    {"RowExpr", "a row value outside =, <> and IN"},
    {"SETOP_EXCEPT", "EXCEPT"},
    {"SETOP_INTERSECT", "INTERSECT"},
    {"SETOP_UNION", "UNION"},
    {"SVFOP_CURRENT_DATE", "current_date"},
    {"SVFOP_CURRENT_SCHEMA", "current_schema"},
    {"SVFOP_CURRENT_TIME", "current_time"},
    {"SVFOP_CURRENT_USER", "current_user"},
    {"SVFOP_LOCALTIMESTAMP", "localtimestamp"},
    {"SVFOP_SESSION_USER", "session_user"},
    {"TableLikeClause", "LIKE in CREATE TABLE"},
    {"TruncateStmt", "TRUNCATE"},
    {"ViewStmt", "CREATE VIEW"},
    {"agg_order", "ORDER BY in an aggregate"},
    {"agg_star", "* as an argument"},
    {"arrayBounds", "an array column, or an array of numeric,"},
    {"collClause", "COLLATE"},
    {"colnames", "a list of column aliases"},
    {"defexpr", "a parameter default"},
    {"distinctClause", "DISTINCT in this context"},
    {"fromClause", "FROM in this context"},
    {"grant_option", "GRANT OPTION"},
    {"instead", "INSTEAD"},
    {"intoClause", "SELECT INTO"},
    {"lockedRels", "FOR UPDATE OF"},
    {"over", "a window function"},
    {"relpersistence", "a temporary or unlogged table"},
    {"schemaname", "a schema other than public"},
    {"typmods", "a type modifier"},
    {"usingClause", "USING in this context"},
    {"valuesLists", "VALUES outside INSERT"},
    {"whereClause", "WHERE in this context"},
    {"withClause", "WITH"},
};

}  // namespace

std::string_view describe_construct(std::string_view construct) {
  for (const auto& [name, description] : kDescriptions) {
    if (name == construct) {
      return description;
    }
  }
  return "this syntax";
}

}  // namespace firmdb::sql
