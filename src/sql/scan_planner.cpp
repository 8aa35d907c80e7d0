#include "sql/scan_planner.h"

#include "sql/key_predicates.h"
#include "sql/named_values.h"
#include "sql/sample_times.h"

namespace firmdb::sql {
namespace {

using program::KeyBound;
using program::KeyPattern;

/// Returns the only argument of `call` if it is the column `(table.*column)` of a table, and
/// otherwise nullptr.
const Expression* bind_column_argument(Scope& scope, const Node& call,
                                       program::ColumnIndex Table::* column) {
  call.check_fields({"funcname", "args", "funcformat"});
  const ExpressionList arguments = bind_list(scope, call["args"]);
  if (arguments.size() != 1 || arguments[0]->operation != Operation::kColumn) {
    return nullptr;
  }
  const RowSource& source =
      scope.row_sources[get_source_index(scope.row_sources, arguments[0]->index)];
  const bool has_column = column == &Table::time_column
                              ? source.table->kind == program::TableKind::kReading
                              : source.table->kind != program::TableKind::kDerived;
  return has_column && arguments[0]->index == source.first_cell + source.table->*column
             ? arguments[0]
             : nullptr;
}

/// Removes and returns a matching predicate of `alternative`, if there is one.
KeyBound take_predicate(KeyAlternative& alternative, program::ColumnIndex column,
                        PredicateKind kind) {
  const auto predicate = std::ranges::find_if(alternative, [&](const KeyPredicate& candidate) {
    return candidate.column == column && candidate.kind == kind;
  });
  if (predicate == alternative.end()) {
    return {};
  }
  const KeyBound bound = predicate->bound;
  alternative.erase(predicate);
  return bound;
}

/// Removes from `alternative` the predicates that the returned pattern enforces.
KeyPattern take_pattern(const Table& table, KeyAlternative& alternative) {
  KeyPattern pattern{take_predicate(alternative, table.site_column, PredicateKind::kEqual).value};
  for (const program::ColumnIndex column : table.key_columns) {
    const KeyBound equal = take_predicate(alternative, column, PredicateKind::kEqual);
    if (equal.value == nullptr) {
      pattern.lower = take_predicate(alternative, column, PredicateKind::kLowerBound);
      pattern.upper = take_predicate(alternative, column, PredicateKind::kUpperBound);
      break;
    }
    pattern.prefix.push_back(equal.value);
  }
  if (pattern.site == nullptr) {
    pattern.lower_site = take_predicate(alternative, table.site_column, PredicateKind::kLowerBound);
    pattern.upper_site = take_predicate(alternative, table.site_column, PredicateKind::kUpperBound);
  }
  return pattern;
}

/// Returns the equalities of `alternative` that `is_usable` accepts, as ListedKeys::values, or
/// nothing unless they give a full key. It prefers those of a subquery, whose rows are its keys.
template <typename Predicate>
std::vector<program::ListedValue> list_key_values(const Table& table, KeyAlternative alternative,
                                                  Predicate is_usable) {
  std::ranges::stable_partition(alternative, &KeyPredicate::list);
  std::vector<program::ColumnIndex> columns{table.site_column};
  columns.insert(columns.end(), table.key_columns.begin(), table.key_columns.end());
  std::vector<program::ListedValue> values;
  for (const program::ColumnIndex column : columns) {
    const auto found = std::ranges::find_if(alternative, [&](const KeyPredicate& predicate) {
      return predicate.column == column && predicate.kind == PredicateKind::kEqual &&
             is_usable(predicate);
    });
    if (found == alternative.end()) {
      return {};
    }
    values.push_back({found->bound.value, found->list, found->list_column});
  }
  return values;
}

/// Moves the `alternatives` with a subquery to Scan::listed_keys, if that completes a key.
void take_listed_keys(Scope& scope, std::vector<KeyAlternative>& alternatives,
                      program::Scan& scan) {
  const Table& table = *scan.table;
  const auto is_plain = [](const KeyPredicate& predicate) { return predicate.list == nullptr; };
  const auto has_list = [&](const KeyAlternative& alternative) {
    return !std::ranges::all_of(alternative, is_plain);
  };
  std::optional<Position> correlated_position;
  for (const KeyAlternative& alternative : alternatives) {
    if (!has_list(alternative) || !list_key_values(table, alternative, is_plain).empty()) {
      continue;
    }
    const auto correlated = std::ranges::find_if(alternative, &KeyPredicate::is_correlated);
    const auto restricts_site = [&](const KeyPredicate& predicate) {
      return is_plain(predicate) && predicate.column == table.site_column;
    };
    std::vector values =
        list_key_values(table, alternative, [](const KeyPredicate&) { return true; });
    if (!values.empty() && correlated != alternative.end()) {
      correlated_position = correlated->list->position;
    } else if (!values.empty()) {
      charge_compiled_bytes(scope, (values.size() + 1) * sizeof(program::ListedValue), 0);
      const bool requires_sites =
          values[0].list == nullptr || std::ranges::none_of(alternative, restricts_site);
      scan.listed_keys.push_back({std::move(values), requires_sites});
    }
  }
  if (correlated_position && scan.listed_keys.empty()) {
    reject_omission(scope, *correlated_position, "reading", table);
  }
  std::erase_if(alternatives, has_list);
}

bool has_subquery(const Expression* expression) {
  return expression->operation == Operation::kSubquery ||
         std::ranges::any_of(expression->operands, has_subquery);
}

/// Returns Scan::precondition.
const Expression* make_precondition(Scope& scope, const KeyPredicates& predicates) {
  std::size_t end_index = 0;
  for (const KeyAlternative& alternative : predicates.alternatives) {
    for (const KeyPredicate& predicate : alternative) {
      if (!predicate.bound.value->operands.empty() || predicate.list != nullptr) {
        end_index = std::max(end_index, predicate.conjunct);
      }
    }
  }
  ExpressionList conditions;
  for (const Expression* conjunct : std::span(predicates.conjuncts).first(end_index)) {
    if (conjunct->columns == 0 && !has_subquery(conjunct)) {
      conditions.push_back(conjunct);
    }
  }
  return make_conjunction(scope, std::move(conditions));
}

/// Returns Scan::max_sample_time.
const Expression* find_max_sample_time(const Table& table, const ExpressionList& conjuncts) {
  for (const Expression* conjunct : conjuncts) {
    if (conjunct->operation != Operation::kLess && conjunct->operation != Operation::kLessOrEqual) {
      continue;
    }
    const Expression* column = conjunct->operands[0];
    const Expression* bound = conjunct->operands[1];
    if (column->operation == Operation::kColumn && column->index == table.time_column &&
        bound->columns == 0 && !has_subquery(bound)) {
      return bound;
    }
  }
  return nullptr;
}

}  // namespace

void bind_conditions(Scope& scope, const Node& clause, Conditions& conditions) {
  if (is_call_of(clause, "is_fresh")) {
    conditions.fresh_columns.push_back(bind_column_argument(scope, clause, &Table::time_column));
    if (conditions.fresh_columns.back() == nullptr) {
      clause.throw_error("the argument of is_fresh() must be the time column of a reading table");
    }
  } else if (is_call_of(clause, "last_known")) {
    const Expression* const column = bind_column_argument(scope, clause, &Table::time_column);
    if (column == nullptr || !scope.row_sources[get_source_index(scope.row_sources, column->index)]
                                  .table->has_history()) {
      clause.throw_error(
          "the argument of last_known() must be the time column of a reading table with history");
    }
    conditions.last_known_columns.push_back(column);
  } else if (is_call_of(clause, "is_reachable")) {
    conditions.reachable_columns.push_back(
        bind_column_argument(scope, clause, &Table::site_column));
    if (conditions.reachable_columns.back() == nullptr) {
      clause.throw_error("the argument of is_reachable() must be the site column of a table");
    }
  } else if (clause["boolop"].get_text() == "AND_EXPR") {
    for (const Node& operand : clause["args"].get_items()) {
      bind_conditions(scope, operand, conditions);
    }
  } else if (clause) {
    collect_conjuncts(bind_typed(scope, clause, Type::kBoolean), conditions.conjuncts);
  }
}

program::Scan make_scan(const RowSource& source, bool has_is_fresh,
                        const Expression* last_known_column) {
  if (has_is_fresh && last_known_column != nullptr) {
    throw_error(last_known_column->position, "{} cannot have both is_fresh() and last_known()",
                source.name);
  }
  return {.table = source.table,
          .skips_stale_readings = has_is_fresh,
          .history = source.is_history ? std::make_shared<program::SampleTimes>() : nullptr,
          .reads_failed_sensors = last_known_column != nullptr};
}

void plan_scan(Scope& scope, ExpressionList conjuncts, program::Scan& scan) {
  const Table& table = *scan.table;
  if (scan.history != nullptr) {
    *scan.history = take_sample_times(table, conjuncts);
    for (const Expression* conjunct : conjuncts) {
      check_range_start(scope, scan, *conjunct, table.time_column);
    }
    if (scan.history->frames.empty()) {
      scan.history->named_frames = list_named_frames(scope, scan, conjuncts);
    }
  }
  if (table.kind == program::TableKind::kDerived) {
    scan.filter = make_conjunction(scope, conjuncts);
    return;
  }
  KeyPredicates predicates =
      extract_key_predicates(scope, table, make_conjunction(scope, conjuncts),
                             scan.requires_readings() ? KeyUse::kRequiredReadings : KeyUse::kScan);
  scan.precondition = make_precondition(scope, predicates);
  take_listed_keys(scope, predicates.alternatives, scan);
  for (KeyAlternative& alternative : predicates.alternatives) {
    charge_compiled_bytes(scope, sizeof(KeyPattern) + (alternative.size() * sizeof(void*)), 0);
    scan.patterns.push_back(take_pattern(table, alternative));
    for (const KeyPredicate& remaining : alternative) {
      predicates.is_implied[remaining.conjunct] = false;
    }
  }
  scan.patterns.erase(std::unique(scan.patterns.begin(), scan.patterns.end()), scan.patterns.end());

  program::ColumnMask key_columns = 0;
  for (const program::ColumnIndex column : table.primary_key) {
    key_columns |= program::get_column_bit(column);
  }
  const program::ColumnMask other_columns =
      ~key_columns | program::get_column_bit(program::kLastMaskBit);
  const bool is_reading = table.kind == program::TableKind::kReading;
  scan.columns = is_reading ? key_columns | program::get_column_bit(table.time_column) : 0;
  ExpressionList key_filters;
  ExpressionList filters;
  for (std::size_t index = 0; index < predicates.conjuncts.size(); ++index) {
    if (const Expression* conjunct = predicates.conjuncts[index]; !predicates.is_implied[index]) {
      const bool is_key_filter = is_reading && (conjunct->columns & other_columns) == 0;
      (is_key_filter ? key_filters : filters).push_back(conjunct);
      scan.columns |= conjunct->columns;
    }
  }
  scan.max_sample_time = scan.retires_sensors ? find_max_sample_time(table, conjuncts) : nullptr;
  scan.key_filter = make_conjunction(scope, std::move(key_filters));
  scan.filter = make_conjunction(scope, std::move(filters));
}

}  // namespace firmdb::sql
