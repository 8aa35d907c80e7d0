#include "sql/intent_analysis.h"

#include <absl/algorithm/container.h>

#include "program/key_ranges.h"
#include "program/result.h"
#include "program/rule_index.h"
#include "sql/expression_builder.h"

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

AssignmentKind get_addition_kind(Type type) {
  if (type == Type::kSmallint) {
    return AssignmentKind::kAdd16;
  }
  return type == Type::kInteger ? AssignmentKind::kAdd32 : AssignmentKind::kAdd64;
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
    update.intent_kind = get_addition_kind(type);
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
    return query.scan.patterns.size() == 1 && absl::c_all_of(query.outputs, is_plain_column);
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
  const program::RuleIndex* const rules = scan.table->rule_index;
  return absl::c_all_of(query.updates, has_intent) &&
         (rules == nullptr || !rules->has_rules(program::RuleEvent::kUpdate)) &&
         // A key that needs a filter may turn out to be a range.
         (scan.filter == nullptr || (query.not_found_error && !has_converted_key(scan))) &&
         (scan.patterns.size() == 1 ||
          (scan.filter == nullptr && (query.outputs.empty() || query.requires_rows)));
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

void IntentAnalysis::add_assignment(Slot target, std::span<const Slot> sources) {
  absl::c_copy(sources, std::back_inserter(sources_[target]));
}

void IntentAnalysis::add_query(const program::RunQuery& statement) {
  queries_.emplace_back(statement.query.get(), statement.targets);
}

absl::flat_hash_set<Slot> IntentAnalysis::collect_sources(std::vector<Slot> slots) {
  absl::flat_hash_set<Slot> visited;
  while (!slots.empty()) {
    const Slot slot = slots.back();
    slots.pop_back();
    if (visited.insert(slot).second) {
      absl::c_copy(sources_[slot], std::back_inserter(slots));
    }
  }
  return visited;
}

void IntentAnalysis::mark_queries(std::vector<Slot> exact_slots, std::vector<Slot> output_slots) {
  const absl::flat_hash_set<Slot> exact = collect_sources(std::move(exact_slots));
  const absl::flat_hash_set<Slot> returned = collect_sources(std::move(output_slots));
  for (const auto& [query, targets] : queries_) {
    const bool is_late = can_return_late(*query);
    query->can_skip_reads =
        can_skip_reads(*query) && absl::c_none_of(targets, [&](Slot target) {
          return exact.contains(target) || (!is_late && returned.contains(target));
        });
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
