#include "sql/intent_analysis.h"

#include <absl/algorithm/container.h>

#include "program/key_ranges.h"
#include "program/result.h"
#include "program/rule_index.h"
#include "sql/expression_builder.h"
#include "sql/linear_uses.h"

namespace firmdb::sql {
namespace {

using program::AssignmentKind;
using program::ColumnUpdate;
using program::is_integer_type;

bool is_column(const Expression& expression, program::ColumnIndex column) {
  return expression.operation == Operation::kColumn && expression.index == column;
}

/// If `value` is `column` plus a row-independent amount, returns the amount; otherwise nullptr.
const Expression* extract_increment(Scope& scope, const Expression& value,
                                    program::ColumnIndex column) {
  const bool is_sum = value.operation == Operation::kAdd;
  if (!is_sum && value.operation != Operation::kSubtract) {
    return nullptr;
  }
  const bool is_commuted = is_sum && value.operands[0]->columns == 0;
  const Expression& base = *value.operands[is_commuted ? 1 : 0];
  const Expression* const amount = value.operands[is_commuted ? 0 : 1];
  if (amount->columns != 0) {
    return nullptr;
  }
  const bool is_double = value.type == Type::kDouble;
  if (is_column(base, column)) {
    return is_sum ? amount
                  : make_operation(scope, Operation::kNegate,
                                   is_double ? Type::kDouble : Type::kBigint, {amount});
  }
  // The additions of doubles are not associative.
  const Expression* const rest = is_double ? nullptr : extract_increment(scope, base, column);
  return rest == nullptr ? nullptr
                         : make_operation(scope, value.operation, Type::kBigint, {rest, amount});
}

void derive_intent(Scope& scope, Type type, ColumnUpdate& update) {
  const Expression* value = update.value;
  if (value->columns == 0) {
    update.intent_operand = value;
    return;
  }
  if (value->operation == Operation::kCast && value->type == type) {
    value = value->operands[0];
  }
  if (type == Type::kDouble && value->type == Type::kDouble) {
    update.intent_kind = AssignmentKind::kAddDouble;
    update.intent_operand = extract_increment(scope, *value, update.column);
  }
  if (!is_integer_type(type) || !is_integer_type(value->type)) {
    return;
  }
  if (value->operation != Operation::kLeast && value->operation != Operation::kGreatest) {
    update.intent_kind = program::get_addition_kind(type);
    update.intent_operand = extract_increment(scope, *value, update.column);
    return;
  }
  for (const std::size_t side : {0, 1}) {
    const Expression* const operand = value->operands[1 - side];
    if (is_column(*value->operands[side], update.column) && operand->columns == 0) {
      update.intent_kind =
          value->operation == Operation::kLeast ? AssignmentKind::kMin : AssignmentKind::kMax;
      update.intent_operand = coerce_expression(scope, operand, type, CastContext::kAssignment);
    }
  }
}

/// Lets `update` be an intent if, in each branch of a CASE, it is a constant or an addition.
void derive_speculative_intent(ColumnUpdate& update) {
  LinearUses uses;
  uses.add_value(*update.value, true);
  if (uses.other_columns == 0 &&
      (uses.result_columns & ~program::get_column_bit(update.column)) == 0) {
    update.intent_kind = AssignmentKind::kSet;
    update.intent_operand = update.value;
  }
}

/// The key of a row whose column is -0 has 0, so it cannot stand for NEW and OLD.
bool can_decide_rules_lazily(const Table& table) {
  return table.rule_index == nullptr || !table.rule_index->has_rules(program::RuleEvent::kUpdate) ||
         absl::c_none_of(table.key_columns, [&](program::ColumnIndex column) {
           return table.columns[column].type == Type::kDouble;
         });
}

/// Removes one occurrence of each of `slots` from `used_slots[first_index..]`.
void remove_slots(std::span<const Slot> slots, std::size_t first_index,
                  std::vector<Slot>& used_slots) {
  for (const Slot slot : slots) {
    const auto use = std::find(used_slots.begin() + static_cast<std::ptrdiff_t>(first_index),
                               used_slots.end(), slot);
    if (use != used_slots.end()) {
      used_slots.erase(use);
    }
  }
}

bool has_one_key(const program::Scan& scan) {
  return scan.patterns.size() == 1 && !scan.patterns.front().has_array();
}

bool can_select_lazily(const Query& query) {
  const auto is_plain_column = [](const Expression* value) {
    return value->operation == Operation::kColumn;
  };
  if (query.scan.filter != nullptr || query.scan.is_for_update || !query.sort_keys.empty() ||
      query.limit != nullptr || query.offset != nullptr || !query.joins.empty() ||
      !query.distinct_keys.empty()) {
    return false;
  }
  if (!query.is_grouped) {
    return has_one_key(query.scan) && absl::c_all_of(query.outputs, is_plain_column);
  }
  // The cells of a missing row are NULL, which a sum skips.
  return query.group_keys.empty() && query.having == nullptr &&
         absl::c_all_of(query.aggregates, [&](const program::Aggregate& aggregate) {
           return aggregate.operation == Operation::kAccumulate &&
                  is_integer_type(aggregate.type) && is_plain_column(aggregate.argument) &&
                  aggregate.distinct_value == nullptr;
         });
}

bool can_update_lazily(const Query& query) {
  const auto has_intent = [](const ColumnUpdate& update) {
    return update.intent_operand != nullptr;
  };
  const program::Scan& scan = query.scan;
  return absl::c_all_of(query.updates, has_intent) && can_decide_rules_lazily(*scan.table) &&
         // A key that needs a filter may turn out to be a range.
         (scan.filter == nullptr || (query.not_found_error && !has_converted_key(scan))) &&
         (has_one_key(scan) ||
          (scan.filter == nullptr && (query.outputs.empty() || query.requires_rows)));
}

/// Whether output `index` of `query` is `column`.
bool is_stored_column(const Query& query, std::size_t index, const program::Column& column) {
  const Expression& output = *query.outputs[index];
  return !query.is_grouped && output.operation == Operation::kColumn &&
         &query.scan.table->columns[output.index] == &column;
}

bool depends_on_result(const Expression* expression, const program::RunQuery& statement) {
  if (expression->operation == Operation::kVariable) {
    return expression->index == program::kFoundSlot ||
           absl::c_linear_search(statement.targets, expression->index);
  }
  return expression->operation == Operation::kSubquery ||
         absl::c_any_of(expression->operands, [&](const Expression* operand) {
           return depends_on_result(operand, statement);
         });
}

bool is_not_found_test(const Expression& condition) {
  return condition.operation == Operation::kNot &&
         condition.operands[0]->operation == Operation::kVariable &&
         condition.operands[0]->index == program::kFoundSlot;
}

}  // namespace

void derive_intents(Scope& scope, Query& query) {
  const Table& table = *query.scan.table;
  for (ColumnUpdate& update : query.updates) {
    derive_intent(scope, table.columns[update.column].type, update);
    if (update.intent_operand == nullptr) {
      derive_speculative_intent(update);
      query.operand_columns |= update.value->columns;
    }
    query.updated_columns |= program::get_column_bit(update.column);
  }
  query.intent_columns = query.scan.filter == nullptr ? 0 : query.scan.filter->columns;
  for (const Expression* output : query.outputs) {
    query.intent_columns |= output->columns;
  }
  for (const program::CheckConstraint& check : table.code->checks) {
    if ((check.condition->columns & query.updated_columns) != 0) {
      query.intent_columns |= check.condition->columns;
    }
  }
}

bool can_skip_reads(const Query& query) {
  const Table* const table = query.scan.table;
  const auto is_full_key = [&](const program::KeyPattern& pattern) {
    return pattern.site != nullptr && pattern.prefix.size() == table->key_columns.size();
  };
  if (table == nullptr || table->kind != program::TableKind::kDurable ||
      query.scan.skips_unreachable_sites || !absl::c_all_of(query.scan.patterns, is_full_key)) {
    return false;
  }
  return query.kind == program::QueryKind::kSelect
             ? can_select_lazily(query)
             : query.kind == program::QueryKind::kUpdate && can_update_lazily(query);
}

bool can_return_late(const Query& query) {
  return absl::c_all_of(query.outputs, [&](const Expression* output) {
    return query.kind == program::QueryKind::kUpdate && program::find_bare_column(*output);
  });
}

void IntentAnalysis::add_speculative_uses(std::span<const Slot> slots,
                                          const program::Column* column, std::size_t first_index) {
  remove_slots(slots, first_index, used_slots_);
  for (const Slot slot : slots) {
    speculative_uses_.emplace_back(slot, column);
  }
}

void IntentAnalysis::add_condition(const Expression& condition, std::size_t first_index) {
  LinearUses uses;
  uses.add_condition(condition);
  add_speculative_uses(uses.condition_slots, nullptr, first_index);
}

void IntentAnalysis::add_assignment(const program::Assign& assign, std::size_t first_index) {
  LinearUses uses;
  uses.add_value(*assign.value, true);
  add_speculative_uses(uses.condition_slots, nullptr, first_index);
  LinearUses operands;
  operands.add_value(*assign.value, false);
  for (const Slot slot : std::span(used_slots_).subspan(first_index)) {
    sources_[assign.slot].push_back({slot, absl::c_linear_search(operands.condition_slots, slot)});
  }
  used_slots_.resize(first_index);
}

void IntentAnalysis::add_query(const program::RunQuery& statement, std::size_t first_index) {
  Query& query = *statement.query;
  queries_.emplace_back(&query, statement.targets);
  if (query.kind != program::QueryKind::kUpdate || !can_skip_reads(query)) {
    return;
  }
  for (const ColumnUpdate& update : query.updates) {
    LinearUses uses;
    uses.add_value(*update.value, true);
    add_speculative_uses(uses.condition_slots, nullptr, first_index);
    if (update.intent_kind == AssignmentKind::kSet) {
      add_speculative_uses(uses.result_slots, &query.scan.table->columns[update.column],
                           first_index);
    }
  }
}

absl::flat_hash_set<IntentAnalysis::SpeculativeUse> IntentAnalysis::propagate_speculative_uses() {
  absl::flat_hash_set<SpeculativeUse> uses;
  while (!speculative_uses_.empty()) {
    const SpeculativeUse use = speculative_uses_.back();
    speculative_uses_.pop_back();
    if (!uses.insert(use).second) {
      continue;
    }
    for (const Source& source : sources_[use.first]) {
      if (source.is_linear) {
        speculative_uses_.emplace_back(source.slot, use.second);
      } else {
        used_slots_.push_back(source.slot);
      }
    }
  }
  return uses;
}

absl::flat_hash_set<Slot> IntentAnalysis::collect_sources(std::vector<Slot> slots) {
  absl::flat_hash_set<Slot> visited;
  while (!slots.empty()) {
    const Slot slot = slots.back();
    slots.pop_back();
    if (visited.insert(slot).second) {
      absl::c_transform(sources_[slot], std::back_inserter(slots),
                        [](const Source& source) { return source.slot; });
    }
  }
  return visited;
}

void IntentAnalysis::mark_queries(std::vector<Slot> output_slots) {
  absl::flat_hash_map<Slot, std::vector<const program::Column*>> speculative_columns;
  for (const auto& [slot, column] : propagate_speculative_uses()) {
    speculative_columns[slot].push_back(column);
  }
  const absl::flat_hash_set<Slot> exact = collect_sources(std::move(used_slots_));
  const absl::flat_hash_set<Slot> returned = collect_sources(std::move(output_slots));
  for (const auto& [query, targets] : queries_) {
    query->can_skip_reads = can_skip_reads(*query);
    for (std::size_t index = 0; query->can_skip_reads && index < targets.size(); ++index) {
      const std::vector<const program::Column*>& columns = speculative_columns[targets[index]];
      query->is_speculative = query->is_speculative || !columns.empty();
      query->can_skip_reads =
          !exact.contains(targets[index]) &&
          (can_return_late(*query) || !returned.contains(targets[index])) &&
          absl::c_all_of(columns, [&](const program::Column* column) {
            return column == nullptr || is_stored_column(*query, index, *column);
          });
    }
  }
}

void attach_not_found_errors(program::StatementList& statements) {
  for (std::size_t index = 1; index < statements.size(); ++index) {
    const auto* const update = std::get_if<program::RunQuery>(&statements[index - 1].node);
    const auto* const test = std::get_if<program::Conditional>(&statements[index].node);
    if (update == nullptr || test == nullptr || !is_not_found_test(*test->branches[0].condition)) {
      continue;
    }
    const program::Raise* const raise = find_leading_raise(test->branches[0]);
    if (raise != nullptr && absl::c_none_of(raise->arguments, [&](const Expression* argument) {
          return depends_on_result(argument, *update);
        })) {
      update->query->not_found_error = *raise;
    }
  }
}

}  // namespace firmdb::sql
