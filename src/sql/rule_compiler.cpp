#include "sql/rule_compiler.h"

#include <absl/algorithm/container.h>

#include <cmath>
#include <future>
#include <map>
#include <set>

#include "program/key.h"
#include "sql/bind_rule_input.h"
#include "sql/binder.h"
#include "sql/call_compiler.h"
#include "sql/key_predicates.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Definition;
using program::QuietRange;
using program::RuleEvent;

constexpr Duration kMinTimerPeriod = std::chrono::milliseconds(1);

RuleEvent get_event(const Node& statement, const Table& table) {
  statement.check_value("event", {"CMD_INSERT", "CMD_UPDATE", "CMD_DELETE"});
  const std::string_view command = statement["event"].get_text();
  if (table.kind == program::TableKind::kReading) {
    return command == "CMD_DELETE" ? RuleEvent::kExpiry : RuleEvent::kReading;
  }
  if (table.kind == program::TableKind::kSystem) {
    if (table.id != program::kTimerTable || command != "CMD_UPDATE") {
      statement["relation"].throw_error("the only system table event is ON UPDATE TO firmdb_timer");
    }
    return RuleEvent::kTimer;
  }
  if (command == "CMD_INSERT") {
    return RuleEvent::kInsert;
  }
  return command == "CMD_UPDATE" ? RuleEvent::kUpdate : RuleEvent::kDelete;
}

std::vector<program::RuleKey> list_rule_keys(const KeyPredicates& predicates) {
  std::set<program::RuleKey> keys;
  for (const KeyAlternative& alternative : predicates.alternatives) {
    std::map<program::ColumnIndex, program::Datum> fixed_values;
    for (const KeyPredicate& predicate : alternative) {
      const program::Datum value = predicate.bound.value->constant;
      if (predicate.kind == PredicateKind::kEqual && !value.is_null()) {
        fixed_values.emplace(predicate.column, value);
      }
    }
    program::RuleKey key;
    for (const auto& [column, value] : fixed_values) {
      key.columns.push_back(column);
      append_key_column(key.values, value);
    }
    keys.insert(std::move(key));
  }
  return {keys.begin(), keys.end()};
}

std::optional<double> find_number(const Expression& expression) {
  const program::Datum value = expression.constant;
  if (value.kind == program::DatumKind::kInteger) {
    return static_cast<double>(value.integer);
  }
  const bool is_number = value.kind == program::DatumKind::kDouble && !std::isnan(value.real);
  return is_number ? std::optional(value.real) : std::nullopt;
}

/// Returns a range in which an inequality between a column and a constant has `value`.
QuietRange find_threshold_range(const Expression& condition, bool value) {
  if (condition.operation != Operation::kLess && condition.operation != Operation::kLessOrEqual) {
    return {};
  }
  for (const std::size_t side : {0, 1}) {
    const Expression& column = *condition.operands[side];
    if (const auto bound = find_number(*condition.operands[1 - side]);
        bound && column.operation == Operation::kColumn) {
      return (side == 0) == value ? QuietRange{-QuietRange::kInfinity, *bound, column.index}
                                  : QuietRange{*bound, QuietRange::kInfinity, column.index};
    }
  }
  return {};
}

/// Returns a range in which `condition` has `value`. It recognizes thresholds, false disjunctions
/// of them and true conjunctions.
QuietRange find_constant_range(const Expression& condition, bool value) {
  if (condition.operation != (value ? Operation::kAnd : Operation::kOr)) {
    return find_threshold_range(condition, value);
  }
  QuietRange range{.column = QuietRange::kAnyColumn};
  for (const Expression* operand : condition.operands) {
    range.intersect_with(find_constant_range(*operand, value));
  }
  return range;
}

bool is_old_cell(const Table& table, std::size_t cell_index) {
  return cell_index / table.columns.size() == 1;
}

QuietRange find_quiet_range(const Table& table, const KeyPredicates& predicates,
                            const program::RuleCode& code) {
  // Only the first conjunct that is not on key columns, so that no error of an earlier one is
  // hidden.
  const std::size_t index =
      absl::c_find(predicates.is_implied, false) - predicates.is_implied.begin();
  if (index == predicates.conjuncts.size()) {
    return {};
  }
  QuietRange range = find_constant_range(*predicates.conjuncts[index], false);
  if (code.reset_condition != nullptr) {
    range.intersect_with(find_constant_range(*code.reset_condition, true));
  }
  // A sample is tested against the range without its predecessor.
  const bool is_on_old_sample =
      table.kind == program::TableKind::kReading &&
      (is_old_cell(table, range.column) || range.column == QuietRange::kAnyColumn);
  return is_on_old_sample ? QuietRange() : range;
}

bool has_old_column(const program::RuleCode& code, const Table& table) {
  return std::ranges::any_of(code.pool.nodes, [&](const Expression& node) {
    return node.operation == Operation::kColumn && is_old_cell(table, node.index);
  });
}

void compile_action(Scope& scope, const Node& statement, const RuleDraft& draft) {
  const std::vector<Node> actions = statement["actions"].get_items();
  const Node call = actions.size() == 1 ? find_trigger_call(actions[0]) : Node();
  if (!call) {
    statement.throw_error("the action of a rule must be one SELECT trigger_transaction(...)");
  }
  program::Rule& rule = draft.rule;
  program::TriggerCall& action = draft.code.action = compile_trigger_call(scope, call, &draft);
  if (action.is_inline() && !scope.has_transaction) {
    call.throw_error("coupling '{}' requires a rule on a durable table",
                     to_string(action.coupling));
  }
  if (rule.event == RuleEvent::kTimer && rule.repeat_interval < kMinTimerPeriod) {
    call.throw_error("a rule on firmdb_timer needs a repeat interval of at least '1ms'");
  }
  check_rule_options(call, draft);
  rule.procedure = action.action.procedure_name;
  action.action.procedure = nullptr;
  if (action.contingency) {
    action.contingency->procedure = nullptr;
  }
  if (action.deadline != nullptr && !action.deadline->constant.is_null()) {
    rule.constant_deadline =
        std::clamp(Duration(action.deadline->constant.integer), Duration{}, kMaxTimeout);
  }
}

void compile_rule(const program::Catalog& catalog, const Node& statement, program::Rule& rule) {
  statement.check_type("RuleStmt");
  statement.check_fields({"relation", "rulename", "whereClause", "event", "actions", "replace"});
  const Table& table = get_table(catalog, statement["relation"]);
  rule.table = table.id;
  rule.event = get_event(statement, table);

  const auto code = std::make_shared<program::RuleCode>();
  Scope scope{catalog, code->pool};
  scope.has_transaction = table.kind == program::TableKind::kDurable;
  const bool has_new_row = rule.event != RuleEvent::kDelete && rule.event != RuleEvent::kExpiry;
  scope.row_sources.push_back({has_new_row ? "new" : "old", &table, 0, true});
  if (rule.event == RuleEvent::kUpdate || rule.event == RuleEvent::kReading) {
    scope.row_sources.push_back({"old", &table, table.columns.size(), true});
  }
  RuleInputScope input_scope{rule, table};
  scope.rule_inputs = table.kind == program::TableKind::kReading ? &input_scope : nullptr;
  code->condition = bind_typed(scope, statement["whereClause"], Type::kBoolean);
  rule.depends_on_sample =
      code->condition != nullptr && input_scope.depends_on_sample(*code->condition);
  compile_action(scope, statement, {rule, *code});
  rule.has_windows = !input_scope.inputs.windows.empty();
  if (rule.has_windows || !input_scope.inputs.lookups.empty()) {
    code->inputs = std::make_shared<program::RuleInputs>(std::move(input_scope.inputs));
  }
  rule.uses_previous_sample = rule.event == RuleEvent::kReading && has_old_column(*code, table);
  rule.needs_every_sample = rule.uses_previous_sample || rule.has_windows ||
                            code->pickup_delay != nullptr || code->reset_condition != nullptr;
  const KeyPredicates predicates =
      extract_key_predicates(scope, table, code->condition, KeyUse::kRuleIndex);
  code->keys = list_rule_keys(predicates);
  code->quiet_range = find_quiet_range(table, predicates, *code);
  rule.code = code;
}

}  // namespace

RulePointer compile_rule_definition(const Catalog& catalog, const Definition& definition) {
  auto rule = std::make_shared<program::Rule>(program::Rule{.id = definition.id,
                                                            .name = definition.name,
                                                            .is_enabled = definition.is_enabled,
                                                            .sql = definition.sql});
  compile_rule(catalog, ParseTree(definition.sql, 1).get_root(), *rule);
  return rule;
}

absl::flat_hash_map<program::RuleId, RulePointer> precompile_rules(
    const Catalog& catalog, const std::vector<const Definition*>& definitions) {
  constexpr std::size_t kMinRuleCount = 8192;
  constexpr std::size_t kThreadCount = 4;
  const auto compile_slice = [&](std::size_t first_index) {
    std::vector<RulePointer> slice;
    for (std::size_t index = first_index; index < definitions.size(); index += kThreadCount) {
      auto rule = catch_compile_error(
          [&] { return compile_rule_definition(catalog, *definitions[index]); });
      if (auto* pointer = std::get_if<RulePointer>(&rule)) {
        slice.push_back(std::move(*pointer));
      }
    }
    return slice;
  };
  std::vector<std::future<std::vector<RulePointer>>> slices;
  while (definitions.size() >= kMinRuleCount && slices.size() < kThreadCount) {
    slices.push_back(std::async(std::launch::async, compile_slice, slices.size()));
  }
  absl::flat_hash_map<program::RuleId, RulePointer> rules;
  for (auto& slice : slices) {
    for (const RulePointer& rule : slice.get()) {
      rules[rule->id] = rule;
    }
  }
  return rules;
}

}  // namespace firmdb::sql
