#include "sql/bind_rule_input.h"

#include <xxhash.h>

#include "program/condition_graph.h"
#include "sql/binder.h"
#include "sql/compile_limits.h"
#include "sql/key_predicates.h"
#include "sql/rule_options.h"

namespace firmdb::sql {
namespace {

using program::SettingLookup;
using program::WindowInput;

/// Each is evaluated for every sample.
constexpr std::size_t kMaxRuleInputs = 32;

/// Whether `expression` has a column for whose cell index `predicate` holds.
template <typename Predicate>
bool has_cell(const Expression& expression, Predicate&& predicate) {
  return (expression.operation == Operation::kColumn && predicate(expression.index)) ||
         std::ranges::any_of(expression.operands, [&](const Expression* operand) {
           return has_cell(*operand, predicate);
         });
}

/// Returns nullptr unless the cell belongs to a lookup whose key is bound.
const SettingLookup* find_lookup(const program::RuleInputs& inputs, std::uint32_t cell_index) {
  const auto lookup = std::ranges::find_if(inputs.lookups, [&](const SettingLookup& candidate) {
    return cell_index - candidate.first_cell < candidate.cell_count;
  });
  return lookup != inputs.lookups.end() ? &*lookup : nullptr;
}

std::uint32_t allocate_cells(program::RuleInputs& inputs, std::size_t count, const Node& node) {
  check_limit(inputs.windows.size() + inputs.lookups.size() + 1, kMaxRuleInputs,
              "number of windows and subqueries in a rule", node.get_position());
  return std::exchange(inputs.cell_count, inputs.cell_count + count);
}

std::uint64_t hash_expression(const Expression& expression, std::uint64_t seed) {
  const Bytes identity = program::encode_node_identity(expression, {});
  seed = XXH3_64bits_withSeed(identity.data(), identity.size(), seed + expression.operands.size());
  for (const Expression* operand : expression.operands) {
    seed = hash_expression(*operand, seed);
  }
  return seed;
}

/// Fills WindowInput::setting_cells and WindowInput::identity.
void analyze_argument(const RuleInputScope& rule, const Node& node, WindowInput& window) {
  const auto is_invalid_cell = [&](std::uint32_t cell_index) {
    if (cell_index < rule.table.columns.size()) {
      return false;
    }
    window.setting_cells.push_back(cell_index);
    const SettingLookup* const lookup = find_lookup(rule.inputs, cell_index);
    return lookup == nullptr || lookup->depends_on_sample;
  };
  if (has_cell(*window.argument, is_invalid_cell)) {
    node.throw_error(
        "the argument of a window may use only NEW, and settings that the sensor's primary key "
        "selects");
  }
  // The cell of a setting has a meaning only in its own rule.
  const std::string fields =
      fmt::format("{} {} {}", static_cast<int>(window.function), window.length.count(),
                  window.setting_cells.empty() ? "" : rule.rule.sql);
  window.identity = hash_expression(*window.argument, XXH3_64bits(fields.data(), fields.size()));
}

/// Removes the conjunct `cell = value` from `conjuncts`, and returns the value.
const Expression* take_key_value(const RuleInputScope& rule, ExpressionList& conjuncts,
                                 std::uint32_t cell_index) {
  const auto is_unavailable = [&](std::uint32_t index) {
    return index >= 2 * rule.table.columns.size() && find_lookup(rule.inputs, index) == nullptr;
  };
  for (auto* conjunct = conjuncts.begin(); conjunct != conjuncts.end(); ++conjunct) {
    for (std::size_t side = 0; side < 2 && (*conjunct)->operation == Operation::kEqual; ++side) {
      const Expression& column = *(*conjunct)->operands[side];
      const Expression* const value = (*conjunct)->operands[1 - side];
      if (column.operation == Operation::kColumn && column.index == cell_index &&
          !has_cell(*value, is_unavailable)) {
        conjuncts.erase(conjunct);
        return value;
      }
    }
  }
  return nullptr;
}

/// Rejects a lookup whose row may be stored at another shard than the sensor.
void check_locality(const Scope& scope, const Node& node, const Table& settings,
                    const Expression& site, const ExpressionList& key_values) {
  const Table& sensors = scope.rule_inputs->table;
  const auto is_column = [](const Expression& value, program::ColumnIndex column) {
    return value.operation == Operation::kColumn && value.index == column;
  };
  const std::string_view row_name = scope.row_sources.front().name == "new" ? "NEW" : "OLD";
  if (!is_column(site, sensors.site_column)) {
    node.throw_error("a rule can look up only a row of its sensor's site: use {}.{} = {}.{}",
                     settings.name, settings.columns[settings.site_column].name, row_name,
                     sensors.columns[sensors.site_column].name);
  }
  if (settings.shard_range_size != sensors.shard_range_size) {
    node.throw_error(
        R"(a rule can look up only a row of its sensor's shard, but "{}" is not split like "{}")",
        settings.name, sensors.name);
  }
  if (settings.is_sharded() && !is_column(*key_values.front(), sensors.get_shard_column())) {
    node.throw_error("a rule can look up only a row of its sensor's shard: use {}.{} = {}.{}",
                     settings.name, settings.columns[settings.get_shard_column()].name, row_name,
                     sensors.columns[sensors.get_shard_column()].name);
  }
}

/// Adds the lookup of the row source `source`. Returns the condition that its row is selected, and
/// sets `primary_key` to the values of that.
const Expression* add_lookup(Scope& scope, const Node& select, const RowSource& source,
                             ExpressionList& primary_key) {
  RuleInputScope& rule = *scope.rule_inputs;
  const Table& table = *source.table;
  const auto first_cell = static_cast<std::uint32_t>(source.first_cell);
  ExpressionList conjuncts;
  collect_conjuncts(bind_typed(scope, select["whereClause"], Type::kBoolean), conjuncts);
  SettingLookup lookup{table.id, {}, first_cell, static_cast<std::uint32_t>(table.columns.size())};
  for (const program::ColumnIndex column : table.primary_key) {
    const Expression* const value = take_key_value(rule, conjuncts, first_cell + column);
    if (value == nullptr) {
      select.throw_error(
          "a subquery in a rule must select its row by primary key: its WHERE lacks {}.{} = value",
          source.name, table.columns[column].name);
    }
    primary_key.push_back(value);
    lookup.depends_on_sample = lookup.depends_on_sample || rule.depends_on_sample(*value);
    if (column != table.site_column) {
      lookup.key_values.push_back(value);
    }
  }
  const Expression* const site =
      primary_key[std::ranges::find(table.primary_key, table.site_column) -
                  table.primary_key.begin()];
  check_locality(scope, select, table, *site, lookup.key_values);
  rule.inputs.lookups.push_back(std::move(lookup));
  const Expression* const site_cell = make_column(scope, table.columns[table.site_column].type,
                                                  first_cell + table.site_column, site->position);
  conjuncts.insert(conjuncts.begin(), make_negation(scope, make_null_test(scope, site_cell)));
  return make_conjunction(scope, std::move(conjuncts));
}

/// Returns `is_selected` preceded by the evaluation of the computed values of `primary_key`. A
/// lookup whose key fails has no row, and must raise that error even if it accepts a missing row.
const Expression* add_key_checks(Scope& scope, const ExpressionList& primary_key,
                                 const Expression* is_selected) {
  ExpressionList conjuncts;
  for (const Expression* value : primary_key) {
    if (value->operation != Operation::kColumn && value->operation != Operation::kConstant) {
      conjuncts.push_back(make_negation(scope, make_null_test(scope, value)));
    }
  }
  conjuncts.push_back(is_selected);
  return make_conjunction(scope, std::move(conjuncts));
}

}  // namespace

bool RuleInputScope::depends_on_sample(const Expression& expression) const {
  return has_cell(expression, [&](std::uint32_t cell_index) {
    const SettingLookup* const lookup = find_lookup(inputs, cell_index);
    return lookup != nullptr ? lookup->depends_on_sample
                             : std::ranges::count(table.primary_key, cell_index) == 0;
  });
}

const Expression* try_bind_window(Scope& scope, const Node& node) {
  const auto& names = program::kWindowFunctionNames;
  const auto* const name = std::ranges::find(names, node["funcname"].get_name());
  if (name == names.end()) {
    return nullptr;
  }
  RuleInputScope* const rule = scope.rule_inputs;
  if (rule == nullptr || rule->rule.event != program::RuleEvent::kReading) {
    node.throw_error("{}() applies only to a rule ON UPDATE TO a reading table", *name);
  }
  const std::vector<Node> arguments = node["args"].get_items();
  if (arguments.size() != 2) {
    node.throw_error("{0}() takes a number and a length, such as {0}(NEW.hz, '250ms')", *name);
  }
  const bool accepted_missing_setting = std::exchange(scope.accepts_missing_setting, false);
  WindowInput window{static_cast<program::WindowFunction>(name - names.begin()),
                     parse_delay(arguments[1], "the length of a window"),
                     bind_typed(scope, arguments[0], Type::kDouble)};
  scope.accepts_missing_setting = accepted_missing_setting;
  if (window.length > program::kMaxWindowLength) {
    arguments[1].throw_error("the length of a window must be at most 1 hour");
  }
  analyze_argument(*rule, arguments[0], window);
  std::vector<WindowInput>& windows = rule->inputs.windows;
  auto existing = std::ranges::find(windows, window.identity, &WindowInput::identity);
  if (existing == windows.end()) {
    window.cell_index = allocate_cells(rule->inputs, 1, node);
    existing = windows.insert(existing, std::move(window));
  }
  return make_column(scope, Type::kDouble, existing->cell_index, node.get_position());
}

const Expression* bind_setting_lookup(Scope& scope, const Node& node) {
  node.check_value("subLinkType", {"EXPR_SUBLINK", "EXISTS_SUBLINK"});
  const bool is_scalar = node["subLinkType"].get_text() == "EXPR_SUBLINK";
  const Node select = node["subselect"];
  select.check_fields({"targetList", "fromClause", "whereClause", "limitOption", "op"});
  const std::vector<Node> relations = select["fromClause"].get_items();
  const std::vector<Node> targets = select["targetList"].get_items();
  if (relations.size() != 1 || relations[0].get_type() != "RangeVar" ||
      (is_scalar && targets.size() != 1)) {
    node.throw_error("a subquery in a rule must select one value from one table");
  }
  // Only the innermost table has unqualified names.
  const std::vector<RowSource> outer_sources = scope.row_sources;
  for (RowSource& source : scope.row_sources) {
    source.requires_qualifier = true;
  }
  const Table& table = add_row_source(scope, relations[0]);
  if (table.kind != program::TableKind::kDurable) {
    relations[0].throw_error(
        R"(a subquery in a rule must read a durable table; read "{}" in a procedure)", table.name);
  }
  scope.row_sources.back().first_cell =
      allocate_cells(scope.rule_inputs->inputs, table.columns.size(), node);
  ExpressionList primary_key;
  const Expression* is_selected =
      add_lookup(scope, select, RowSource(scope.row_sources.back()), primary_key);
  const bool is_required = is_scalar && !scope.accepts_missing_setting;
  if (!is_required) {
    is_selected = add_key_checks(scope, primary_key, is_selected);
  }
  for (const Node& target : is_scalar ? std::span<const Node>() : std::span(targets)) {
    // An aggregate would give it a row.
    if (target["val"].get_type() != "ColumnRef") {
      bind_expression(scope, target["val"]);
    }
  }
  const Expression* const output =
      is_scalar ? resolve_untyped(scope, bind_expression(scope, targets[0]["val"]))
                : make_constant(scope, Type::kBoolean, program::make_boolean(true), 0);
  scope.row_sources = outer_sources;

  const Position position = node.get_position();
  Expression* const value = make_operation(
      scope, Operation::kCase, output->type,
      {is_selected, output,
       make_constant(scope, output->type,
                     is_scalar ? program::Datum() : program::make_boolean(false), 0)});
  value->position = position;
  if (!is_required) {
    return value;
  }
  ExpressionList operands{value,
                          make_constant(scope, Type::kText, program::make_text(table.name), 0)};
  operands.insert(operands.end(), primary_key.begin(), primary_key.end());
  return make_operation(scope, Operation::kRequiredSetting, value->type, std::move(operands));
}

}  // namespace firmdb::sql
