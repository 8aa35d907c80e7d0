// The methods of TableCompiler for ALTER TABLE. A change must be valid for every existing row, and
// for every row that an older catalog version still writes, without reading them.
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "program/added_columns.h"
#include "program/evaluator.h"
#include "program/value_text.h"
#include "sql/compile_limits.h"
#include "sql/table_compiler.h"

namespace firmdb::sql {
namespace {

bool uses_other_column(const Expression& expression, std::size_t column) {
  return (expression.operation == Operation::kColumn && expression.index != column) ||
         std::ranges::any_of(expression.operands, [&](const Expression* operand) {
           return uses_other_column(*operand, column);
         });
}

}  // namespace

bool TableCompiler::apply_command(const Node& command) {
  const Node definition = command["def"];
  const std::string_view kind = command["subtype"].get_text();
  if (kind == "AT_SetRelOptions" || kind == "AT_ResetRelOptions") {
    change_options(definition, kind == "AT_ResetRelOptions");
    return true;
  }
  if (kind != "AT_AddColumn") {
    command.throw_error(
        "this form of ALTER TABLE is not supported; the forms are ADD COLUMN, SET (valid_for = "
        "...), SET (history = ...), RESET (history), ENABLE RULE and DISABLE RULE");
  }
  if (const std::string_view name = definition["colname"].get_text(); find_column(table_, name)) {
    if (!command["missing_ok"]) {
      definition.throw_error(R"(column "{}" of relation "{}" already exists)", name, table_.name);
    }
    return false;
  }
  append_column(definition);
  return true;
}

void TableCompiler::append_column(const Node& definition) {
  const auto column = static_cast<program::ColumnIndex>(table_.columns.size());
  const std::size_t first_check_index = code_->checks.size();
  add_column(definition);
  for (const Node& constraint : definition["constraints"].get_items()) {
    add_constraint(constraint, column);
  }
  check_added_default(definition);
  check_added_constraints(definition, first_check_index);
  ++table_.added_column_count;
  table_.row_padding = program::encode_row_padding(table_);
  check_limit(table_.row_padding.size(), kMaxRowPaddingBytes,
              "the size of the defaults of all added columns in bytes", definition.get_position());
}

void TableCompiler::check_added_default(const Node& definition) const {
  const program::Column& column = table_.columns.back();
  const Expression& value = *code_->defaults.back();
  if (value.operation != Operation::kConstant) {
    throw_error(value.position, "the DEFAULT of added column \"{}\" must be a constant of type {}",
                column.name, program::get_type_name(column.type));
  }
  if (column.is_not_null && value.constant.is_null()) {
    definition.throw_error("added column \"{}\" is NOT NULL, so it needs a DEFAULT", column.name);
  }
  if (table_.kind == program::TableKind::kReading &&
      value.constant.kind == program::DatumKind::kDouble && !std::isfinite(value.constant.real)) {
    throw_error(value.position, "the DEFAULT of column \"{}\" of a reading must be finite",
                column.name);
  }
}

void TableCompiler::check_added_constraints(const Node& definition,
                                            std::size_t first_check_index) const {
  const std::string& name = table_.columns.back().name;
  std::vector<program::Datum> cells(table_.columns.size());
  cells.back() = code_->defaults.back()->constant;
  for (const auto& check : std::span(code_->checks).subspan(first_check_index)) {
    if (uses_other_column(*check.condition, cells.size() - 1)) {
      definition.throw_error("the CHECK of added column \"{}\" must use no other column", name);
    }
    program::Execution execution;
    if (evaluate_exactly(execution, *check.condition, cells.data()).is_boolean(false) ||
        execution.error) {
      definition.throw_error("the DEFAULT of added column \"{}\" violates its CHECK", name);
    }
  }
}

void TableCompiler::change_options(const Node& options, bool is_reset) {
  absl::flat_hash_set<std::string_view> names;
  for (const Node& option : options.get_items()) {
    option.check_fields({"defname", "arg", "defaction"});
    const std::string_view name = option["defname"].get_text();
    if (is_reset && (name != "history" || option["arg"])) {
      option.throw_error("RESET takes only the option history, without a value");
    }
    if (name != "valid_for" && name != "history") {
      option.throw_error("option {} cannot be changed; only valid_for and history can", name);
    }
    if (table_.kind != program::TableKind::kReading) {
      option.throw_error("{} is not a reading table, so it has no {}", table_.name, name);
    }
    if (!is_reset && (!option["arg"] || !names.insert(name).second)) {
      option.throw_error("option {} needs exactly one value", name);
    }
    if (name == "history") {
      set_history(option, option["arg"]);
    } else {
      table_.valid_for = get_interval_option(option["arg"], name);
    }
  }
}

}  // namespace firmdb::sql
