#include "program/subquery.h"

#include <absl/cleanup/cleanup.h>

#include "program/evaluator.h"
#include "program/lookups.h"
#include "program/queries.h"
#include "program/row_keys.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kStepsPerRun = 8;

void index_rows(Execution& execution, const RowList& rows, std::size_t column_count,
                SubqueryResult& result) {
  for (const RowView& row : rows) {
    const std::span cells(row.cells, column_count);
    result.rows.push_back(row.cells);
    if (!resolve_cells(execution, cells)) {
      result.value = make_unknown();
    } else if (std::ranges::any_of(cells, &Datum::is_null)) {
      std::swap(result.rows[result.null_row_count++], result.rows.back());
    } else if (!execution.charge_bytes(result.keys.insert(make_hash_key(cells)).first->size())) {
      return;
    }
  }
}

SubqueryResult run_subquery(Execution& execution, const Subquery& subquery) {
  execution.step_count += kStepsPerRun;
  QueryResult selected;
  run_select(execution, *subquery.query, false, selected);
  SubqueryResult result{selected.found};
  if (selected.found.is_unknown() || subquery.kind == SubqueryKind::kExists) {
    return result;
  }
  if (subquery.kind == SubqueryKind::kIn) {
    index_rows(execution, selected.rows, subquery.query->outputs.size(), result);
  } else if (selected.rows.size() > 1) {
    execution.set_error(Reason::kDataError,
                        "more than one row returned by a subquery used as an expression");
  } else {
    result.value =
        selected.rows.empty() ? Datum{} : resolve_datum(execution, selected.rows[0].cells[0]);
  }
  return result;
}

/// Returns nullptr if the subquery fails or one of its inputs is unknown.
const SubqueryResult* find_or_run_subquery(Execution& execution, const Subquery& subquery,
                                           const Datum* outer_values) {
  Lookups& lookups = execution.store->get_lookups();
  const absl::Cleanup restore_values =
      [&lookups, enclosing = std::exchange(lookups.outer_values, outer_values)] {
        lookups.outer_values = enclosing;
      };
  ByteWriter inputs;
  if (!encode_query_inputs(execution, *subquery.query, inputs)) {
    return nullptr;
  }
  auto& results = lookups.subquery_results;
  std::pair key(subquery.query.get(), Bytes(inputs.get_view()));
  if (const auto entry = results.find(key); entry != results.end()) {
    return &entry->second;
  }
  SubqueryResult result = run_subquery(execution, subquery);
  return execution.error ? nullptr
                         : &results.emplace(std::move(key), std::move(result)).first->second;
}

/// Three-valued: a row that differs from `subject` only where one of them is NULL gives NULL.
Datum test_membership(Execution& execution, std::span<const Datum> subject,
                      const SubqueryResult& result) {
  const bool has_null = std::ranges::any_of(subject, &Datum::is_null);
  const Bytes key = make_hash_key(subject);
  if (execution.charge_bytes(key.size()) && result.keys.contains(key)) {
    return make_boolean(true);
  }
  const auto may_be_equal = [](Datum left, Datum right) {
    return left.is_null() || right.is_null() || compare_datums(left, right) == 0;
  };
  const std::size_t row_count = has_null ? result.rows.size() : result.null_row_count;
  for (std::size_t index = 0; index < row_count && execution.charge_bytes(key.size()); ++index) {
    if (std::equal(subject.begin(), subject.end(), result.rows[index], may_be_equal)) {
      return {};
    }
  }
  return execution.error ? make_unknown() : make_boolean(false);
}

}  // namespace

Datum evaluate_subquery(Execution& execution, const Subquery& subquery, const Datum* row) {
  if (execution.recorder != nullptr) {
    return execution.recorder->reject_path();
  }
  const std::span operands(evaluate_list(execution, subquery.operands, row),
                           subquery.operands.size());
  if (!resolve_cells(execution, operands)) {
    return make_unknown();
  }
  const SubqueryResult* const result = find_or_run_subquery(execution, subquery, operands.data());
  if (result == nullptr) {
    return make_unknown();
  }
  return subquery.kind == SubqueryKind::kIn && result->value.is_known()
             ? test_membership(execution, operands.subspan(subquery.query->outer_value_count),
                               *result)
             : result->value;
}

std::optional<std::span<const Datum* const>> list_subquery_rows(Execution& execution,
                                                                const Subquery& subquery) {
  auto* const outer_values = execution.arena.allocate_array<Datum>(subquery.operands.size());
  for (std::size_t index = 0; index < subquery.query->outer_value_count; ++index) {
    outer_values[index] = evaluate_exactly(execution, *subquery.operands[index]);
  }
  const SubqueryResult* const result = find_or_run_subquery(execution, subquery, outer_values);
  if (result == nullptr || !result->value.is_known()) {
    return std::nullopt;
  }
  return result->rows;
}

}  // namespace firmdb::program
