#include "sql/join_planner.h"

#include <absl/algorithm/container.h>

#include "sql/join_order.h"
#include "sql/key_predicates.h"
#include "sql/named_values.h"
#include "sql/sample_times.h"

namespace firmdb::sql {
namespace {

using program::ColumnIndex;
using program::Join;

/// Bounds the time to order a join.
constexpr std::size_t kMaxRequiredKeys = 256;

/// Calls `visit(left, right)` and `visit(right, left)` for each equality among `conjuncts`.
template <typename Visitor>
void visit_equalities(const ExpressionList& conjuncts, Visitor visit) {
  for (const Expression* conjunct : conjuncts) {
    if (conjunct->operation == Operation::kEqual) {
      visit(conjunct->operands[0], conjunct->operands[1]);
      visit(conjunct->operands[1], conjunct->operands[0]);
    }
  }
}

bool is_column(const Expression* expression) { return expression->operation == Operation::kColumn; }

bool is_non_null_constant(const Expression& expression) {
  return expression.operation == Operation::kConstant && !expression.constant.is_null();
}

/// Adds `b = 1` for `a = b AND a = 1`, so that either table can be read first.
void propagate_constants(Scope& scope, ExpressionList& conjuncts) {
  const ExpressionList original = conjuncts;
  absl::flat_hash_map<std::uint32_t, const Expression*> values;
  visit_equalities(original, [&](const Expression* left, const Expression* right) {
    if (is_column(left) && right->columns == 0) {
      values.emplace(left->index, right);
    }
  });
  for (std::size_t pass = 1; pass < scope.row_sources.size(); ++pass) {
    visit_equalities(original, [&](const Expression* left, const Expression* right) {
      if (is_column(left) && is_column(right) && !values.contains(left->index) &&
          values.contains(right->index)) {
        const Expression* const value = values[right->index];
        values[left->index] = value;
        conjuncts.push_back(
            make_operation(scope, Operation::kEqual, Type::kBoolean, {left, value}));
      }
    });
  }
}

bool has_joined_column(const Expression* expression) {
  return expression != nullptr && (expression->operation == Operation::kJoinedColumn ||
                                   absl::c_any_of(expression->operands, has_joined_column));
}

bool depends_on_joined_row(const program::KeyPattern& pattern) {
  return absl::c_any_of(pattern.prefix, has_joined_column) ||
         absl::c_any_of(std::array{pattern.site, pattern.lower_site.value, pattern.upper_site.value,
                                   pattern.lower.value, pattern.upper.value},
                        has_joined_column);
}

bool has_joined_value(const program::ListedKeys& keys) {
  return absl::c_any_of(keys.values, [](const program::ListedValue& key) {
    return has_joined_column(key.value) || has_joined_column(key.list);
  });
}

bool has_joined_time(const program::SampleTimes& times) {
  const auto is_joined = [](const program::KeyBound& bound) {
    return has_joined_column(bound.value);
  };
  return absl::c_any_of(times.lower_bounds, is_joined) ||
         absl::c_any_of(times.upper_bounds, is_joined) ||
         absl::c_any_of(times.frames, has_joined_column);
}

void choose_hash_keys(Scope& scope, Join& join) {
  // A reading that a condition on another column excludes must still be fresh.
  const bool is_reading = join.scan.table->kind == program::TableKind::kReading;
  ExpressionList conjuncts;
  collect_conjuncts(is_reading ? join.scan.key_filter : join.scan.filter, conjuncts);
  ExpressionList own_conjuncts;
  std::size_t preceding_count = 0;
  for (const Expression* conjunct : conjuncts) {
    if (!has_joined_column(conjunct)) {
      own_conjuncts.push_back(conjunct);
    }
    visit_equalities({conjunct}, [&](const Expression* left, const Expression* right) {
      if (left->columns != 0 && !has_joined_column(left) && right->columns == 0 &&
          has_joined_column(right)) {
        join.table_keys.push_back(left);
        join.joined_keys.push_back(right);
        preceding_count = is_column(left) ? preceding_count : own_conjuncts.size();
      }
    });
  }
  own_conjuncts.resize(preceding_count);
  join.table_filter = make_conjunction(scope, std::move(own_conjuncts));
}

/// Returns an uncorrelated subquery of `alternative` that alone gives a key column, or nullptr.
const Expression* find_key_list(const Table& table, const KeyAlternative& alternative) {
  const auto found = absl::c_find_if(alternative, [&](const KeyPredicate& listed) {
    return listed.list != nullptr && !listed.is_correlated &&
           absl::c_linear_search(table.primary_key, listed.column) &&
           absl::c_none_of(alternative, [&](const KeyPredicate& other) {
             return other.column == listed.column && other.kind == PredicateKind::kEqual &&
                    other.list == nullptr;
           });
  });
  return found != alternative.end() ? found->list : nullptr;
}

class JoinPlanner {
 public:
  JoinPlanner(Scope& scope, FromClause& clause)
      : scope_(scope), sources_(scope.row_sources), clause_(clause) {}

  void plan_query(Query& query) {
    const TableSet fresh_tables = apply_skip_tests(&Conditions::fresh_columns, "is_fresh");
    const TableSet reachable_tables =
        apply_skip_tests(&Conditions::reachable_columns, "is_reachable");
    const ExpressionList last_known_columns = list_last_known_columns();
    for (std::size_t index = sources_.size(); index-- > 0;) {
      if (requires_readings(index, fresh_tables)) {
        convert_to_inner_join(index);
        copy_optional_key_filters(index);
      }
    }
    propagate_constants(scope_, clause_.conditions.conjuncts);
    check_version_7_order(fresh_tables);
    const ExpressionList conjuncts = clause_.conditions.conjuncts;
    const std::vector<JoinCandidate> candidates = list_candidates(fresh_tables, false);
    std::vector<std::size_t> order = choose_join_order(candidates);
    if (const std::size_t count = count_missing_starts(candidates, order); count > 0) {
      // A stored definition must not lose a start that it had in cluster version 7.
      std::vector<std::size_t> old_order = choose_join_order(list_candidates(fresh_tables, true));
      if (count_missing_starts(candidates, old_order) < count) {
        order = std::move(old_order);
      }
    }
    check_listed_keys(candidates, order);
    for (const std::size_t index : order) {
      query.joins.push_back(plan_table(
          index, make_scan(sources_[index], fresh_tables[index], last_known_columns[index])));
      query.joins.back().scan.skips_unreachable_sites = reachable_tables[index];
    }
    require_joined_frames(conjuncts, order, query);
    query.scan = std::move(query.joins.front().scan);
    query.first_cell = query.joins.front().first_cell;
    query.joins.erase(query.joins.begin());
  }

 private:
  /// With `is_version_7`, they are those of the compiler of cluster version 7.
  std::vector<JoinCandidate> list_candidates(TableSet fresh_tables, bool is_version_7) {
    std::vector<JoinCandidate> candidates;
    candidates.reserve(sources_.size());
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      candidates.push_back(describe_table(index, is_version_7));
      if (requires_readings(index, fresh_tables)) {
        add_required_keys(index, candidates.back(), is_version_7);
      }
      if (sources_[index].is_history) {
        require_time_sources(index, candidates.back(), is_version_7);
      }
    }
    return candidates;
  }

  /// Counts the history relations that `order` reads before any table that starts their range.
  std::size_t count_missing_starts(const std::vector<JoinCandidate>& candidates,
                                   std::span<const std::size_t> order) {
    std::size_t count = 0;
    TableSet joined;
    for (const std::size_t index : order) {
      joined.set(index);
      if (candidates[index].range_start_tables.any()) {
        ExpressionList ready = list_ready_conjuncts(index, joined);
        count += take_sample_times(*candidates[index].table, ready).has_start() ? 0 : 1;
      }
    }
    return count;
  }

  /// Returns the conditions of the table `index` that use only the tables `joined`, localized.
  ExpressionList list_ready_conjuncts(std::size_t index, TableSet joined) {
    ExpressionList ready;
    std::ranges::copy_if(clause_.left_join_conditions[index].value_or(clause_.conditions).conjuncts,
                         std::back_inserter(ready), [&](const Expression* conjunct) {
                           return is_subset(list_tables(conjunct), joined);
                         });
    return localize_list(ready, index);
  }

  /// Rejects a new statement if `order` reads a table before the rest of its listed keys is known.
  /// The start of a history range can force such an order, which is then accepted.
  void check_listed_keys(const std::vector<JoinCandidate>& candidates,
                         std::span<const std::size_t> order) const {
    if (scope_.catalog.is_compiling_stored_definition ||
        absl::c_any_of(candidates, [](const JoinCandidate& candidate) {
          return candidate.range_start_tables.any();
        })) {
      return;
    }
    TableSet joined;
    for (const std::size_t index : order) {
      const Table& table = *candidates[index].table;
      for (const auto& [columns, position] : candidates[index].listed_keys) {
        if (!is_full_key(table, columns, joined)) {
          throw_error(position,
                      "this list would omit a missing reading of {}, whose key depends on a table "
                      "that is read later; add is_fresh() to the table that should be scanned",
                      table.name);
        }
      }
      joined.set(index);
    }
  }

  /// A node of cluster version 7 may compile a new definition too. It can choose another order, and
  /// rejects the catalog if the range of a history relation then has no start.
  void check_version_7_order(TableSet fresh_tables) {
    if (scope_.is_client_text || scope_.catalog.is_compiling_stored_definition ||
        absl::c_none_of(sources_, [](const RowSource& source) { return source.is_history; })) {
      return;
    }
    TableSet joined;
    for (const std::size_t index : choose_join_order(list_candidates(fresh_tables, true))) {
      joined.set(index);
      if (!sources_[index].is_history) {
        continue;
      }
      ExpressionList conjuncts =
          clause_.left_join_conditions[index].value_or(clause_.conditions).conjuncts;
      ExpressionList ready = list_ready_conjuncts(index, joined);
      const program::Scan scan = make_scan(sources_[index], true, nullptr);
      *scan.history = take_sample_times(*scan.table, ready);
      std::ranges::copy(clause_.conditions.conjuncts, std::back_inserter(conjuncts));
      for (const Expression* conjunct : conjuncts) {
        // An upper bound needs no start.
        ExpressionList remaining{conjunct};
        if (is_subset(list_tables(conjunct), joined)) {
          remaining = localize_list(remaining, index);
          take_sample_times(*scan.table, remaining);
        }
        if (!remaining.empty()) {
          check_range_start(scope_, scan, *conjunct, get_time_cell(index));
        }
      }
    }
  }

  /// Returns the tables of the references of the kind `reference` in `expression`.
  [[nodiscard]] TableSet list_tables(const Expression* expression,
                                     Operation reference = Operation::kColumn) const {
    TableSet tables;
    if (expression->operation == reference) {
      tables.set(get_source_index(sources_, expression->index));
    }
    for (const Expression* operand : expression->operands) {
      tables |= list_tables(operand, reference);
    }
    return tables;
  }

  /// Returns `expression` over a row of the table `index` and the row that it extends.
  const Expression* localize_expression(const Expression* expression, std::size_t index) {
    if (expression->columns == 0) {
      return expression;
    }
    // A node that several operands share is copied once.
    const std::pair key(expression, index);
    if (const auto entry = localized_.find(key); entry != localized_.end()) {
      return entry->second;
    }
    const Expression* const copy = copy_localized(expression, index);
    return localized_[key] = copy;
  }

  const Expression* copy_localized(const Expression* expression, std::size_t index) {
    if (is_column(expression)) {
      return list_tables(expression)[index]
                 ? make_column(scope_, expression->type,
                               expression->index - sources_[index].first_cell, expression->position)
                 : make_outer_reference(scope_, Operation::kJoinedColumn, *expression,
                                        expression->index);
    }
    ExpressionList operands = localize_list(expression->operands, index);
    return expression->operation == Operation::kSubquery
               ? make_subquery(scope_, static_cast<const program::Subquery&>(*expression),
                               std::move(operands))
               : make_operation(scope_, expression->operation, expression->type,
                                std::move(operands));
  }

  ExpressionList localize_list(ExpressionList expressions, std::size_t index) {
    for (const Expression*& expression : expressions) {
      expression = localize_expression(expression, index);
    }
    return expressions;
  }

  /// Returns the tables that the calls of `function` refer to. `columns` has their arguments.
  TableSet apply_skip_tests(ExpressionList Conditions::* columns, std::string_view function) {
    TableSet tables;
    for (const Expression* column : clause_.conditions.*columns) {
      tables |= list_tables(column);
      if (clause_.left_join_conditions[get_source_index(sources_, column->index)]) {
        clause_.conditions.conjuncts.push_back(
            make_negation(scope_, make_null_test(scope_, column)));
      }
    }
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      const Conditions conditions = clause_.left_join_conditions[index].value_or(Conditions());
      for (const Expression* column : conditions.*columns) {
        if (!list_tables(column)[index]) {
          throw_error(column->position,
                      "{}() in the condition of a LEFT JOIN must refer to its right table",
                      function);
        }
        tables.set(index);
      }
    }
    return tables;
  }

  /// Returns the argument of a last_known() for each table, or nullptr.
  [[nodiscard]] ExpressionList list_last_known_columns() const {
    ExpressionList columns(sources_.size());
    const auto add_columns = [&](const Conditions& conditions) {
      for (const Expression* column : conditions.last_known_columns) {
        columns[get_source_index(sources_, column->index)] = column;
      }
    };
    add_columns(clause_.conditions);
    for (const std::optional<Conditions>& conditions : clause_.left_join_conditions) {
      add_columns(conditions.value_or(Conditions()));
    }
    return columns;
  }

  [[nodiscard]] std::size_t get_time_cell(std::size_t index) const {
    return sources_[index].first_cell + sources_[index].table->time_column;
  }

  /// Returns the history relations whose times `conjunct` equates, or an empty set.
  [[nodiscard]] TableSet list_aligned_tables(const Expression* conjunct) const {
    const auto is_history_time = [&](const Expression* operand) {
      if (!is_column(operand)) {
        return false;
      }
      const std::size_t index = get_source_index(sources_, operand->index);
      return sources_[index].is_history && operand->index == get_time_cell(index) &&
             !clause_.left_join_conditions[index];
    };
    return conjunct->operation == Operation::kEqual &&
                   absl::c_all_of(conjunct->operands, is_history_time)
               ? list_tables(conjunct)
               : TableSet();
  }

  /// Whether `expression` uses a column of the table `index` outside its primary key.
  [[nodiscard]] bool uses_other_columns(const Expression* expression, std::size_t index) const {
    if (is_column(expression)) {
      return list_tables(expression)[index] &&
             !absl::c_linear_search(sources_[index].table->primary_key,
                                    expression->index - sources_[index].first_cell);
    }
    return absl::c_any_of(expression->operands, [&](const Expression* operand) {
      return uses_other_columns(operand, index);
    });
  }

  /// Of the relations that are joined on their times, the first is read as a range, and names the
  /// frames of the others. This makes them name its frames too. `query.joins` has all of `order`.
  void require_joined_frames(const ExpressionList& conjuncts, std::span<const std::size_t> order,
                             Query& query) {
    for (std::size_t step = 0; step < order.size(); ++step) {
      const program::Scan& first = query.joins[step].scan;
      if (first.history == nullptr || !first.history->frames.empty() ||
          !first.requires_readings()) {
        continue;
      }
      TableSet aligned = TableSet().set(order[step]);
      for (std::size_t pass = step + 1; pass < order.size(); ++pass) {
        for (const Expression* conjunct : conjuncts) {
          const TableSet tables = list_aligned_tables(conjunct);
          aligned |= (tables & aligned).any() ? tables : TableSet();
        }
      }
      for (std::size_t later = step + 1; later < order.size(); ++later) {
        if (!aligned[order[later]]) {
          continue;
        }
        if (auto scan = plan_joined_history(conjuncts, order.first(later + 1), step, *first.history,
                                            query.joins[later].scan)) {
          first.history->joined_histories.push_back(
              {std::move(scan), sources_[order[step]].first_cell, query.cell_count, step == 0});
        }
      }
    }
  }

  /// Returns JoinedHistory::scan for the last table of `order`, whose join has `joined_scan`.
  /// `times` are those of the table at `first_step`.
  std::shared_ptr<const program::Scan> plan_joined_history(const ExpressionList& conjuncts,
                                                           std::span<const std::size_t> order,
                                                           std::size_t first_step,
                                                           const program::SampleTimes& times,
                                                           const program::Scan& joined_scan) {
    const std::size_t index = order.back();
    const Table& table = *sources_[index].table;
    TableSet known = TableSet().set(index);
    TableSet joined = known;
    for (std::size_t step = 0; step < order.size(); ++step) {
      joined.set(order[step]);
      known[order[step]] = known[order[step]] || step <= first_step;
    }
    ExpressionList own_conjuncts;
    for (const Expression* conjunct : conjuncts) {
      const TableSet tables = list_tables(conjunct);
      if (!tables[index] || !is_subset(tables, joined)) {
        continue;
      }
      if (is_subset(tables, known) && !uses_other_columns(conjunct, order[first_step])) {
        own_conjuncts.push_back(localize_expression(conjunct, index));
      } else if (!uses_other_columns(conjunct, index)) {
        // The sensors that it selects are unknown at the first relation.
        reject_omission(scope_, conjunct->position, "frame", *sources_[order[first_step]].table);
        return nullptr;
      }
    }
    const Expression* const time = make_column(scope_, Type::kTimestamp, table.time_column, 0);
    const auto add_bound = [&](const program::KeyBound& bound, ExpressionList operands) {
      own_conjuncts.push_back(
          make_operation(scope_, bound.is_inclusive ? Operation::kLessOrEqual : Operation::kLess,
                         Type::kBoolean, std::move(operands)));
    };
    for (const program::KeyBound& bound : times.lower_bounds) {
      add_bound(bound, {bound.value, time});
    }
    for (const program::KeyBound& bound : times.upper_bounds) {
      add_bound(bound, {time, bound.value});
    }
    const auto scan = std::make_shared<program::Scan>(
        make_scan(sources_[index], joined_scan.skips_stale_readings, nullptr));
    scan->reads_failed_sensors = joined_scan.reads_failed_sensors;
    scan->skips_unreachable_sites = joined_scan.skips_unreachable_sites;
    plan_scan(scope_, std::move(own_conjuncts), *scan);
    return scan;
  }

  /// Makes a history relation follow the tables that name its frames, and if its range has no start
  /// of its own, those that give one.
  void require_time_sources(std::size_t index, JoinCandidate& candidate, bool is_version_7) {
    const std::optional<Conditions>& left_join = clause_.left_join_conditions[index];
    ExpressionList own_conjuncts;
    TableSet other_tables;
    TableSet frame_tables;
    for (const Expression* conjunct : (left_join ? *left_join : clause_.conditions).conjuncts) {
      if (uses_cell(*conjunct, get_time_cell(index))) {
        const TableSet tables = list_tables(conjunct).reset(index);
        other_tables |= tables;
        if (tables.none()) {
          own_conjuncts.push_back(localize_expression(conjunct, index));
        } else if (!is_version_7 && list_aligned_tables(conjunct).none() &&
                   !list_named_frames(scope_, make_scan(sources_[index], true, nullptr),
                                      {localize_expression(conjunct, index)})
                        .empty()) {
          frame_tables |= tables;
        }
      }
    }
    const bool has_start = take_sample_times(*candidate.table, own_conjuncts).has_start();
    candidate.range_start_tables = has_start || is_version_7 ? TableSet() : other_tables;
    if (!has_start || frame_tables.any()) {
      FixedColumns& columns = candidate.required_keys.emplace_back();
      for (const ColumnIndex column : candidate.table->primary_key) {
        columns.emplace_back(column, has_start ? frame_tables : other_tables);
      }
    }
  }

  /// check_range_start() for the conditions that apply after `join`, of the table `index`.
  void check_later_conditions(std::size_t index, const Join& join) const {
    ExpressionList conjuncts = clause_.conditions.conjuncts;
    collect_conjuncts(join.result_filter, conjuncts);
    for (const Expression* conjunct : conjuncts) {
      check_range_start(scope_, join.scan, *conjunct, get_time_cell(index));
    }
  }

  [[nodiscard]] bool requires_readings(std::size_t index, TableSet fresh_tables) const {
    return sources_[index].table->kind == program::TableKind::kReading && !fresh_tables[index];
  }

  /// Whether `expression` is NULL if all columns of the table `index` are.
  [[nodiscard]] bool is_strict(const Expression* expression, std::size_t index) const {
    if (is_column(expression)) {
      return list_tables(expression)[index];
    }
    return expression->operation >= Operation::kNot &&
           absl::c_any_of(expression->operands,
                          [&](const Expression* operand) { return is_strict(operand, index); });
  }

  /// Whether `condition` is never true if all columns of the table `index` are NULL.
  [[nodiscard]] bool rejects_nulls(const Expression* condition, std::size_t index) const {
    const auto rejects = [&](const Expression* operand) { return rejects_nulls(operand, index); };
    if (condition->operation == Operation::kAnd) {
      return absl::c_any_of(condition->operands, rejects);
    }
    if (condition->operation == Operation::kOr) {
      return absl::c_all_of(condition->operands, rejects);
    }
    if (condition->operation == Operation::kArrayContains) {
      return is_strict(condition->operands[1], index);
    }
    if (condition->operation == Operation::kSubquery) {
      const auto& subquery = static_cast<const program::Subquery&>(*condition);
      return std::ranges::any_of(
          std::span(subquery.operands).subspan(subquery.query->outer_value_count),
          [&](const Expression* subject) { return is_strict(subject, index); });
    }
    if (condition->operation == Operation::kNot) {
      // IS NOT NULL, IS TRUE and IS FALSE.
      const Expression& test = *condition->operands[0];
      if (test.operation == Operation::kIsNull ||
          (test.operation == Operation::kIsDistinct && is_non_null_constant(*test.operands[1]))) {
        return is_strict(test.operands[0], index);
      }
    }
    return is_strict(condition, index);
  }

  /// Whether `condition` is like `$1 = 0 OR id = $1` for the table `index`: it compares a key
  /// column, and either holds for all rows or rejects the row of NULLs.
  bool is_optional_key_filter(const Expression* condition, std::size_t index) {
    if (condition->operation != Operation::kOr ||
        (list_tables(condition) >> index) != TableSet(1) ||
        !absl::c_all_of(condition->operands, [&](const Expression* operand) {
          return operand->columns == 0 || rejects_nulls(operand, index);
        })) {
      return false;
    }
    const KeyPredicates predicates =
        extract_key_predicates(scope_, *sources_[index].table,
                               localize_expression(condition, index), KeyUse::kRequiredReadings);
    return !predicates.alternatives.front().empty();
  }

  /// Repeats the optional key filters of WHERE in the condition of a left join, where they name
  /// rows. WHERE rejects any row of NULLs that this adds.
  void copy_optional_key_filters(std::size_t index) {
    std::optional<Conditions>& left_join = clause_.left_join_conditions[index];
    for (const Expression* conjunct : clause_.conditions.conjuncts) {
      if (left_join && is_optional_key_filter(conjunct, index)) {
        left_join->conjuncts.push_back(conjunct);
      }
    }
  }

  /// A left join whose rows of NULLs the common conditions reject is an inner join, in which those
  /// conditions also name rows.
  void convert_to_inner_join(std::size_t index) {
    std::optional<Conditions>& left_join = clause_.left_join_conditions[index];
    ExpressionList& conjuncts = clause_.conditions.conjuncts;
    if (left_join && absl::c_any_of(conjuncts, [&](const Expression* conjunct) {
          return rejects_nulls(conjunct, index);
        })) {
      conjuncts.insert(conjuncts.begin(), left_join->conjuncts.begin(), left_join->conjuncts.end());
      left_join.reset();
    }
  }

  JoinCandidate describe_table(std::size_t index, bool is_version_7) {
    const std::optional<Conditions>& left_join = clause_.left_join_conditions[index];
    const ExpressionList& conjuncts = (left_join ? *left_join : clause_.conditions).conjuncts;
    JoinCandidate candidate{sources_[index].table};
    visit_equalities(conjuncts, [&](const Expression* left, const Expression* right) {
      if (is_column(left) && list_tables(left)[index] && !list_tables(right)[index]) {
        const std::pair<ColumnIndex, TableSet> fixed(left->index - sources_[index].first_cell,
                                                     list_tables(right));
        candidate.fixed_columns.push_back(fixed);
      }
    });
    ExpressionList own_conjuncts;
    TableSet other_tables;
    for (const Expression* conjunct : conjuncts) {
      const TableSet tables = list_tables(conjunct).reset(index);
      other_tables |= tables;
      if (tables.none()) {
        own_conjuncts.push_back(conjunct);
      }
    }
    if (left_join) {
      candidate.prerequisites = other_tables;
    }
    add_key_predicates(localize_list(own_conjuncts, index), candidate, is_version_7);
    return candidate;
  }

  /// Finds the IN lists and bounds among `conjuncts`, which refer to no other table.
  void add_key_predicates(const ExpressionList& conjuncts, JoinCandidate& candidate,
                          bool is_version_7) {
    const std::vector<KeyAlternative> alternatives =
        extract_key_predicates(scope_, *candidate.table, make_conjunction(scope_, conjuncts),
                               KeyUse::kScan, is_version_7)
            .alternatives;
    for (const ColumnIndex column : candidate.table->primary_key) {
      const auto is_restricted = [&](bool is_equality) {
        return absl::c_all_of(alternatives, [&](const KeyAlternative& alternative) {
          return absl::c_any_of(alternative, [&](const KeyPredicate& predicate) {
            return predicate.column == column &&
                   (predicate.kind == PredicateKind::kEqual) == is_equality;
          });
        });
      };
      if (is_restricted(true)) {
        candidate.fixed_columns.emplace_back(column, TableSet());
      }
      candidate.is_bounded = candidate.is_bounded || is_restricted(false);
    }
  }

  /// Sets `required_keys` and `listed_keys`. A condition applies once all of its tables are joined.
  void add_required_keys(std::size_t index, JoinCandidate& candidate, bool is_version_7) {
    const std::optional<Conditions>& left_join = clause_.left_join_conditions[index];
    const Table& table = *sources_[index].table;
    const Expression* const condition = make_conjunction(
        scope_, localize_list((left_join ? *left_join : clause_.conditions).conjuncts, index));
    const KeyPredicates predicates =
        extract_key_predicates(scope_, table, condition, KeyUse::kRequiredReadings, is_version_7);
    std::vector<TableSet> conjunct_tables;
    conjunct_tables.reserve(predicates.conjuncts.size());
    for (const Expression* conjunct : predicates.conjuncts) {
      conjunct_tables.push_back(list_tables(conjunct, Operation::kJoinedColumn));
    }
    std::vector<FixedColumns>& keys = candidate.required_keys;
    for (const KeyAlternative& alternative : predicates.alternatives) {
      FixedColumns columns;
      for (const KeyPredicate& predicate : alternative) {
        const std::pair fixed(predicate.column, conjunct_tables[predicate.conjunct]);
        if (predicate.kind == PredicateKind::kEqual && !absl::c_linear_search(columns, fixed)) {
          columns.push_back(fixed);
        }
      }
      if (is_full_key(table, columns, TableSet().set()) && !absl::c_linear_search(keys, columns)) {
        if (const Expression* const list = find_key_list(table, alternative)) {
          candidate.listed_keys.emplace_back(columns, list->position);
        }
        keys.push_back(std::move(columns));
        if (!scope_.catalog.is_compiling_stored_definition) {
          check_limit(keys.size(), kMaxRequiredKeys,
                      "number of combinations of tables that give a reading's key",
                      condition->position);
        }
      }
    }
  }

  /// Joins the table `index`, and applies the conditions whose last table it is.
  Join plan_table(std::size_t index, program::Scan scan) {
    joined_.set(index);
    ExpressionList ready;
    for (const Expression* conjunct : std::exchange(clause_.conditions.conjuncts, {})) {
      (is_subset(list_tables(conjunct), joined_) ? ready : clause_.conditions.conjuncts)
          .push_back(conjunct);
    }
    Join join{.scan = std::move(scan), .first_cell = sources_[index].first_cell};
    if (const std::optional<Conditions>& left_join = clause_.left_join_conditions[index]) {
      join.is_left = true;
      join.result_filter = make_conjunction(scope_, std::exchange(ready, left_join->conjuncts));
    }
    plan_scan(scope_, localize_list(ready, index), join.scan);
    join.has_constant_patterns = absl::c_none_of(join.scan.patterns, depends_on_joined_row) &&
                                 absl::c_none_of(join.scan.listed_keys, has_joined_value) &&
                                 !has_joined_column(join.scan.precondition);
    if (join.scan.history != nullptr) {
      join.has_constant_patterns &= !has_joined_time(*join.scan.history);
      check_later_conditions(index, join);
    }
    choose_hash_keys(scope_, join);
    return join;
  }

  Scope& scope_;
  const std::vector<RowSource>& sources_;
  /// Its common conditions are removed as they are assigned to tables.
  FromClause& clause_;
  TableSet joined_;
  absl::flat_hash_map<std::pair<const Expression*, std::size_t>, const Expression*> localized_;
};

}  // namespace

void plan_joins(Scope& scope, FromClause clause, Query& query) {
  JoinPlanner(scope, clause).plan_query(query);
}

}  // namespace firmdb::sql
