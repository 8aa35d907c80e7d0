// Compiles the definition of a table: CREATE TABLE, and the ALTER TABLE statements after it. Throws
// CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

class TableCompiler {
 public:
  /// Completes `table`, which already has its name and id.
  TableCompiler(const program::Catalog& catalog, Table& table)
      : table_(table), scope_{catalog, code_->pool} {}

  /// `position` is that of the first byte of `sql`.
  void compile_definition(std::string_view sql, Position position);
  /// `command` is an AlterTableCmd node. Returns false if it changes nothing.
  bool apply_command(const Node& command);

 private:
  void create_table(const Node& statement);
  void add_column(const Node& definition);
  /// `column` is nullopt for a table constraint.
  void add_constraint(const Node& constraint, std::optional<program::ColumnIndex> column);
  void add_check(const Node& constraint, const std::string& name_prefix);
  void set_primary_key(const Node& constraint, std::optional<program::ColumnIndex> column);
  void apply_options(const Node& statement);
  void set_site_column(const Node& name);
  void set_shard_column(const Node& name);
  void set_shard_range_size(const Node& size);
  /// An absent `value` removes the history.
  void set_history(const Node& option, const Node& value);

  void append_column(const Node& definition);
  void check_added_default(const Node& definition) const;
  void check_added_constraints(const Node& definition, std::size_t first_check_index) const;
  void change_options(const Node& options, bool is_reset);

  Table& table_;
  std::shared_ptr<program::TableCode> code_ = std::make_shared<program::TableCode>();
  Scope scope_;
};

}  // namespace firmdb::sql
