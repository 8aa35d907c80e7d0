// Applies the ALTER TABLE commands of a script to the stored text of one table. That text is CREATE
// TABLE, one statement for each added column, and at most one for each changed option.
#pragma once

#include "sql/table_compiler.h"

namespace firmdb::sql {

/// The methods throw CompileError.
class TableEditor {
 public:
  /// `position` is that of the definition in the script, or nullopt if it was stored earlier.
  TableEditor(const program::Definition& definition, std::optional<Position> position);
  TableEditor(const TableEditor&) = delete;
  TableEditor& operator=(const TableEditor&) = delete;

  /// `command` is an AlterTableCmd node of the statement `tokens`.
  void apply_command(const Node& command, Tokens tokens);
  [[nodiscard]] std::string format_definition() const;

 private:
  /// `command` is a SET or a RESET of the statement `tokens`.
  void store_options(const Node& command, Tokens tokens);

  program::Catalog empty_catalog_;
  Table table_;
  TableCompiler compiler_{empty_catalog_, table_};
  /// The statements that define columns.
  std::string column_statements_;
  /// By option name: the action of the last ALTER TABLE that changed it.
  std::map<std::string, std::string, std::less<>> option_actions_;
};

}  // namespace firmdb::sql
