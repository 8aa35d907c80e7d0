#include "sql/table_compiler.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include "sql/binder.h"
#include "sql/compile_limits.h"

namespace firmdb::sql {

using program::ColumnIndex;

void TableCompiler::compile_definition(std::string_view sql, Position position) {
  const std::vector<Token> tokens = scan_tokens(sql, position);
  for (const Tokens statement : split_statements(tokens)) {
    const ParseTree tree(statement);
    if (table_.code == nullptr) {
      create_table(tree.get_root());
    }
    for (const Node& command : tree.get_root()["cmds"].get_items()) {
      apply_command(command);
    }
  }
  if (table_.code == nullptr) {
    throw_error(position, "statement is empty");
  }
}

void TableCompiler::create_table(const Node& statement) {
  statement.check_type("CreateStmt");
  statement.check_fields({"relation", "tableElts", "options", "oncommit", "if_not_exists"});
  statement.check_value("oncommit", {"ONCOMMIT_NOOP"});
  const std::vector<Node> elements = statement["tableElts"].get_items();
  for (const Node& element : elements) {
    if (element.get_type() != "Constraint") {
      add_column(element);
    }
  }
  for (const Node& element : elements) {
    if (element.get_type() == "Constraint") {
      add_constraint(element, std::nullopt);
    }
    for (const Node& constraint : element["constraints"].get_items()) {
      add_constraint(constraint, find_column(table_, element["colname"].get_text()));
    }
  }
  if (table_.primary_key.empty()) {
    statement["relation"].throw_error("table {} needs a PRIMARY KEY", table_.name);
  }
  apply_options(statement);
  table_.code = code_;
}

void TableCompiler::add_column(const Node& definition) {
  definition.check_type("ColumnDef");
  definition.check_fields({"colname", "typeName", "is_local", "constraints"});
  const std::string_view name = definition["colname"].get_text();
  if (find_column(table_, name)) {
    definition.throw_error("column \"{}\" specified more than once", name);
  }
  const Type type = get_type(definition["typeName"]);
  table_.columns.push_back({std::string(name), type});
  code_->defaults.push_back(make_constant(scope_, type, {}, 0));
  check_limit(table_.columns.size(), kMaxColumns, "number of columns", definition.get_position());
}

void TableCompiler::add_constraint(const Node& constraint, std::optional<ColumnIndex> column) {
  constraint.check_value("contype", {"CONSTR_NULL", "CONSTR_NOTNULL", "CONSTR_DEFAULT",
                                     "CONSTR_CHECK", "CONSTR_PRIMARY"});
  constraint.check_fields({"contype", "conname", "raw_expr", "keys", "initially_valid"});
  const std::string_view kind = constraint["contype"].get_text();
  if (kind == "CONSTR_NOTNULL") {
    table_.columns[*column].is_not_null = true;
  } else if (kind == "CONSTR_DEFAULT") {
    code_->defaults[*column] =
        bind_typed(scope_, constraint["raw_expr"], table_.columns[*column].type);
  } else if (kind == "CONSTR_CHECK") {
    add_check(constraint, column ? table_.name + "_" + table_.columns[*column].name : table_.name);
  } else if (kind == "CONSTR_PRIMARY") {
    set_primary_key(constraint, column);
  }
}

void TableCompiler::add_check(const Node& constraint, const std::string& name_prefix) {
  Scope scope{.catalog = scope_.catalog, .pool = code_->pool, .has_transaction = false};
  scope.row_sources.push_back({table_.name, &table_});
  const Node name = constraint["conname"];
  code_->checks.push_back(
      {bind_typed(scope, constraint["raw_expr"], Type::kBoolean),
       fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table_.name,
                   name ? name.get_literal() : name_prefix + "_check")});
}

void TableCompiler::set_primary_key(const Node& constraint, std::optional<ColumnIndex> column) {
  std::vector<ColumnIndex>& key = table_.primary_key;
  if (!key.empty()) {
    constraint.throw_error("table {} has more than one PRIMARY KEY", table_.name);
  }
  if (column) {
    key.push_back(*column);
  }
  for (const Node& name : constraint["keys"].get_items()) {
    key.push_back(get_column(table_, name.get_text(), name.get_position()));
    if (absl::c_count(key, key.back()) > 1) {
      name.throw_error("column \"{}\" appears twice in the PRIMARY KEY", name.get_text());
    }
  }
  check_limit(key.size(), kMaxKeyColumns, "number of key columns", constraint.get_position());
  for (const ColumnIndex member : key) {
    table_.columns[member].is_not_null = true;
  }
}

void TableCompiler::apply_options(const Node& statement) {
  std::map<std::string_view, Node> options;
  for (const Node& option : statement["options"].get_items()) {
    option.check_fields({"defname", "arg", "defaction"});
    option.check_option_name(
        {"site_column", "shard_column", "shard_range_size", "time_column", "valid_for", "history"});
    if (!option["arg"] || !options.emplace(option["defname"].get_text(), option["arg"]).second) {
      option.throw_error("option {} needs exactly one value", option["defname"].get_text());
    }
  }
  if (!options.contains("site_column") ||
      options.contains("time_column") != options.contains("valid_for")) {
    statement["relation"].throw_error(
        "table {} needs WITH (site_column = ...), and a reading table also both time_column and "
        "valid_for",
        table_.name);
  }
  set_site_column(options["site_column"]);
  if (const Node name = options["shard_column"]) {
    set_shard_column(name);
  }
  if (const Node size = options["shard_range_size"]) {
    set_shard_range_size(size);
  }
  if (const Node name = options["time_column"]) {
    table_.kind = program::TableKind::kReading;
    table_.valid_for = get_interval_option(options["valid_for"], "valid_for");
    table_.initial_valid_for = table_.valid_for;
    table_.time_column = get_column(table_, name.get_literal(), name.get_position());
    table_.columns[table_.time_column].is_not_null = true;
    if (table_.columns[table_.time_column].type != Type::kTimestamp ||
        absl::c_linear_search(table_.primary_key, table_.time_column)) {
      name.throw_error("time_column must be a timestamptz column outside the PRIMARY KEY");
    }
  }
  if (const Node value = options["history"]) {
    set_history(value, value);
  }
}

void TableCompiler::set_history(const Node& option, const Node& value) {
  if (table_.kind != program::TableKind::kReading) {
    option.throw_error("{} is not a reading table, so it has no history", table_.name);
  }
  // The parser truncates longer identifiers.
  constexpr std::size_t kMaxNameBytes = 63 - program::kHistorySuffix.size();
  if (value && table_.name.size() > kMaxNameBytes) {
    option.throw_error("the name of a table with history has at most {} bytes", kMaxNameBytes);
  }
  table_.history = value ? get_interval_option(value, "history") : Duration();
}

void TableCompiler::set_site_column(const Node& name) {
  table_.site_column = get_column(table_, name.get_literal(), name.get_position());
  table_.key_columns = table_.primary_key;
  if (std::erase(table_.key_columns, table_.site_column) == 0 ||
      !program::is_integer_type(table_.columns[table_.site_column].type)) {
    name.throw_error("site_column must be an integer column of the PRIMARY KEY");
  }
}

void TableCompiler::set_shard_column(const Node& name) {
  // A storm on a few hundred neighboring ids reaches every shard: journal/shards.md.
  constexpr std::int64_t kDefaultRangeSize = 16;
  const ColumnIndex column = get_column(table_, name.get_literal(), name.get_position());
  if (table_.key_columns.empty() || column != table_.key_columns.front()) {
    name.throw_error(
        "shard_column must be the first column of the PRIMARY KEY other than site_column");
  }
  table_.shard_range_size = kDefaultRangeSize;
}

void TableCompiler::set_shard_range_size(const Node& size) {
  if (!table_.is_sharded() ||
      !program::is_integer_type(table_.columns[table_.get_shard_column()].type)) {
    size.throw_error("shard_range_size needs a shard_column of an integer type");
  }
  if (!absl::SimpleAtoi(size.get_literal(), &table_.shard_range_size) ||
      table_.shard_range_size < 1) {
    size.throw_error("shard_range_size must be a bigint of at least 1");
  }
}

}  // namespace firmdb::sql
