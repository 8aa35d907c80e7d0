#include "sql/script.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "sql/binder.h"
#include "sql/compile_limits.h"
#include "sql/copy_options.h"
#include "sql/statement_class.h"

namespace firmdb::sql {
namespace {

using enum StatementKind;

void describe_access_mode(const Node& modes, Statement& statement) {
  for (const Node& mode : modes.get_items()) {
    if (mode["defname"].get_text() == "transaction_read_only") {
      statement.is_read_only = mode["arg"].get_integer() > 0;
      statement.is_read_write = !statement.is_read_only;
    }
  }
}

void describe_setting(const Node& node, Statement& statement) {
  statement.name = node["name"] ? absl::AsciiStrToLower(node["name"].get_literal()) : "all";
  statement.is_local = node["is_local"].is_true();
  describe_access_mode(node["args"], statement);
  for (const Node& value : node["args"].get_items()) {
    statement.value += (statement.value.empty() ? "" : ", ") + value.get_literal();
  }
}

Statement classify_statement(Tokens tokens) {
  Statement statement{kOther, std::string(get_source_text(tokens)), tokens.front().position - 1};
  if (tokens.front().is_keyword("EXPLAIN")) {
    statement.kind = kQuery;
    statement.command_tag = "EXPLAIN";
    statement.is_read_only = true;
    return statement;
  }
  const ParseTree tree(tokens);
  const Node node = tree.get_root();
  if (const StatementClass* statement_class = find_statement_class(node)) {
    statement.kind = statement_class->kind;
    statement.command_tag = node["is_grant"] ? "GRANT" : statement_class->command_tag;
  }
  if (node.get_type() == "InsertStmt") {
    statement.insert_table = node["relation"]["relname"].get_text();
  } else if (node.get_type() == "SelectStmt") {
    statement.is_read_only = std::ranges::none_of(
        node["targetList"].get_items(),
        [](const Node& target) { return is_call_of(target["val"], "trigger_transaction"); });
  } else if (node.get_type().starts_with("Variable")) {
    describe_setting(node, statement);
  } else if (node.get_type() == "ClosePortalStmt" && !node["portalname"]) {
    statement.command_tag = "CLOSE CURSOR ALL";
  } else if (statement.kind == kBegin) {
    describe_access_mode(node["options"], statement);
  } else if (statement.kind == kCopy) {
    statement.copy = parse_copy_options(node);
  }
  return statement;
}

}  // namespace

std::variant<std::vector<Statement>, Error> split_script(std::string_view script) {
  return catch_compile_error([&] {
    std::vector<Statement> statements;
    visit_statements(script, [&](Tokens tokens) {
      check_limit(statements.size() + 1, kMaxScriptStatements, "number of statements",
                  tokens.front().position);
      statements.push_back(classify_statement(tokens));
    });
    return statements;
  });
}

std::string quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

std::variant<nlohmann::json, Error> parse_statement_tree(std::string_view statement) {
  return catch_compile_error([&] { return ParseTree(std::string(statement), 1).get_json(); });
}

}  // namespace firmdb::sql
