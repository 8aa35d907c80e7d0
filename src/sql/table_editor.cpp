#include "sql/table_editor.h"

#include <ranges>

#include "sql/script.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kSeparator = ";\n";

/// Returns the text of the list element `node`.
std::string_view get_element_text(const Node& node, Tokens tokens) {
  const auto first = std::ranges::lower_bound(tokens, node.get_position(), {}, &Token::position);
  return get_source_text(take_list_element({first, tokens.end()}));
}

bool changes_options(const Node& command) {
  return command["subtype"].get_text().ends_with("RelOptions");
}

}  // namespace

TableEditor::TableEditor(const program::Definition& definition, std::optional<Position> position)
    : table_{definition.id, definition.name}, column_statements_(definition.sql) {
  empty_catalog_.is_compiling_stored_definition = !position;
  compiler_.compile_definition(definition.sql, position.value_or(1));
  empty_catalog_.is_compiling_stored_definition = false;
  const std::vector<Token> tokens = scan_tokens(definition.sql, 1);
  for (const Tokens statement : split_statements(tokens) | std::views::reverse) {
    const ParseTree tree(statement);
    const std::vector<Node> commands = tree.get_root()["cmds"].get_items();
    if (commands.empty() || !changes_options(commands.front())) {
      break;
    }
    store_options(commands.front(), statement);
    column_statements_.resize(column_statements_.size() - get_source_text(statement).size() -
                              kSeparator.size());
  }
}

void TableEditor::store_options(const Node& command, Tokens tokens) {
  for (const Node& option : command["def"].get_items()) {
    option_actions_[std::string(option["defname"].get_text())] =
        fmt::format("{} ({})", option["arg"] ? "SET" : "RESET", get_element_text(option, tokens));
  }
  if (table_.valid_for == table_.initial_valid_for) {
    option_actions_.erase("valid_for");
  }
}

void TableEditor::apply_command(const Node& command, Tokens tokens) {
  if (!compiler_.apply_command(command)) {
    return;
  }
  if (changes_options(command)) {
    store_options(command, tokens);
  } else {
    column_statements_ +=
        fmt::format("{}ALTER TABLE {} ADD COLUMN {}", kSeparator, quote_identifier(table_.name),
                    get_element_text(command["def"], tokens));
  }
}

std::string TableEditor::format_definition() const {
  std::string text = column_statements_;
  for (const auto& [name, action] : option_actions_) {
    text += fmt::format("{}ALTER TABLE {} {}", kSeparator, quote_identifier(table_.name), action);
  }
  return text;
}

}  // namespace firmdb::sql
