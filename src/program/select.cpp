#include <algorithm>

#include "program/arrays.h"
#include "program/evaluator.h"
#include "program/grouping.h"
#include "program/intents.h"
#include "program/join.h"
#include "program/paged_scan.h"
#include "program/queries.h"
#include "program/row_order.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMinExtraRows = 64;

/// Replaces `rows` by the row of their only group. Unlike in a Grouping, its values may be
/// symbolic.
[[gnu::noinline]] bool aggregate_rows(Execution& execution, const Query& query, RowList& rows) {
  if (!execution.charge_steps((rows.size() + 1) * query.aggregates.size())) {
    return false;
  }
  auto* const cells =
      execution.arena.allocate_array<Datum>(query.cell_count + query.aggregates.size());
  Datum* next_cell = cells + query.cell_count;
  for (const Aggregate& aggregate : query.aggregates) {
    Datum result = aggregate.initial_value;
    for (const RowView& row : rows) {
      result = accumulate_value(execution, aggregate, result,
                                evaluate_lazily(execution, *aggregate.argument, row.cells));
    }
    *next_cell++ = result;
  }
  rows.clear();
  rows.push_back({cells});
  return true;
}

[[gnu::noinline]] bool group_by_hash(Execution& execution, const Query& query, RowList& rows) {
  Grouping grouping(query, execution.arena);
  return grouping.add_rows(execution, rows) && grouping.list_groups(execution, rows);
}

[[gnu::always_inline]] inline bool group_rows(Execution& execution, const Query& query,
                                              RowList& rows) {
  if (!query.is_grouped) {
    return true;
  }
  return query.group_keys.empty() &&
                 std::ranges::none_of(query.aggregates, &Aggregate::distinct_value)
             ? aggregate_rows(execution, query, rows)
             : group_by_hash(execution, query, rows);
}

bool evaluate_row_count(Execution& execution, const Expression* expression, std::string_view clause,
                        std::size_t& row_count) {
  const Datum value = evaluate_optional(execution, expression);
  if (value.kind != DatumKind::kInteger) {
    return value.is_null();
  }
  if (value.integer < 0) {
    execution.set_error(Reason::kDataError, "{} must not be negative", clause);
  }
  row_count = value.integer;
  return value.integer >= 0;
}

/// Makes each range of `plan` end after `row_limit` rows that the transaction has not deleted.
void limit_reads(Execution& execution, std::size_t row_limit, ReadPlan& plan) {
  const std::span<const Write> writes = execution.store->get_visible_writes();
  for (PlannedRead& read : plan) {
    ReadRequest& request = read.request;
    const auto is_deleted_row = [&](const Write& write) {
      return write.kind == WriteKind::kDelete && write.site == request.site &&
             request.range.contains(write.key);
    };
    if (auto* history = std::get_if<HistoryRange>(&request.sample_filter)) {
      history->max_sample_count = row_limit;
    } else if (!request.range.is_point() && execution.charge_steps(writes.size() / 4)) {
      // With a rounded limit, a loop that deletes the first row repeats one request.
      const std::size_t deleted_count = std::ranges::count_if(writes, is_deleted_row);
      const std::size_t row_count =
          row_limit +
          (deleted_count == 0 ? 0 : std::bit_ceil(std::max(deleted_count, kMinExtraRows)));
      request.row_limit = row_count < kMaxReadRows ? row_count : 0;
    }
  }
}

[[gnu::noinline]] bool unnest_arrays(Execution& execution, const ExpressionList& arrays,
                                     RowList& rows) {
  for (std::size_t column = 0; column < arrays.size(); ++column) {
    const Datum array = evaluate_exactly(execution, *arrays[column]);
    if (array.is_unknown()) {
      return false;
    }
    std::size_t index = 0;
    for (const Datum element : list_elements(execution, array, arrays[column]->type)) {
      if (index == rows.size()) {
        rows.push_back({execution.arena.allocate_array<Datum>(arrays.size() + 1)});
        rows.back().cells[arrays.size()] = make_integer(std::ssize(rows));
      }
      rows[index++].cells[column] = element;
      if (!execution.charge_steps(0)) {
        return false;
      }
    }
  }
  return !execution.error;
}

/// A lazy query reads nothing, and the trace of a template records its plan.
bool can_fetch_named_rows(const Execution& execution, const Query& query, bool is_lazy) {
  return query.scan.names_rows && !is_lazy && execution.recorder == nullptr;
}

/// Fills `result.rows` with the input rows or the groups of `query`, of whose result `row_limit`
/// suffice.
bool collect_rows(Execution& execution, const Query& query, bool is_lazy, std::size_t row_limit,
                  QueryResult& result) {
  if (!query.unnested_arrays.empty()) [[unlikely]] {
    return unnest_arrays(execution, query.unnested_arrays, result.rows);
  }
  if (query.scan.table == nullptr) {
    const Datum passes = evaluate_filter(execution, query.scan.filter, nullptr);
    result.rows.resize(passes.is_boolean(true) ? 1 : 0);
    return passes.is_known() && group_rows(execution, query, result.rows);
  }
  if (can_fetch_named_rows(execution, query, is_lazy)) {
    return fetch_named_rows(execution, query.scan, result.rows) &&
           match_rows(execution, query, result.rows, row_limit) &&
           group_rows(execution, query, result.rows);
  }
  ReadPlan plan;
  if (!plan_reads(execution, query.scan, plan)) {
    return false;
  }
  if (is_lazy && plan.size() <= kMaxLazyRows) {
    select_lazily(execution, query, plan, result);
    return group_rows(execution, query, result.rows);
  }
  if (query.can_limit_reads && row_limit < kMaxReadRows) {
    limit_reads(execution, std::max<std::size_t>(row_limit, 1), plan);
  }
  const FetchStatus status = fetch_input(execution, query, plan, result.rows);
  if (status == FetchStatus::kNeedsPaging) [[unlikely]] {
    return scan_pages(execution, query, plan, result.rows, row_limit);
  }
  return status == FetchStatus::kComplete && match_rows(execution, query, result.rows, row_limit) &&
         group_rows(execution, query, result.rows);
}

/// Whether `outputs` are the leading columns of a row, as for SELECT *.
bool is_row_prefix(const ExpressionList& outputs) {
  std::uint32_t index = 0;
  return std::ranges::all_of(outputs, [&](const Expression* output) {
    return output->operation == Operation::kColumn && output->index == index++;
  });
}

/// Fills `result.rows` with the rows that `query.outputs` are evaluated for.
[[gnu::noinline]] bool select_rows(Execution& execution, const Query& query, bool is_lazy,
                                   QueryResult& result) {
  RowList& rows = result.rows;
  std::size_t offset = 0;
  std::size_t limit = kNoRowLimit;
  const bool is_known = evaluate_row_count(execution, query.offset, "OFFSET", offset) &&
                        evaluate_row_count(execution, query.limit, "LIMIT", limit) &&
                        collect_rows(execution, query, is_lazy, offset + limit, result) &&
                        (query.having == nullptr || filter_rows(execution, *query.having, rows)) &&
                        ((query.sort_keys.empty() && query.distinct_keys.empty()) ||
                         order_rows(execution, query, rows, offset + limit));
  limit = query.uses_only_first_row ? std::min<std::size_t>(limit, 1) : limit;
  if (is_known && (offset > 0 || limit < rows.size())) {
    rows.erase(rows.begin(), rows.begin() + std::min(offset, rows.size()));
    rows.resize(std::min(limit, rows.size()));
  }
  return is_known;
}

}  // namespace

void run_select(Execution& execution, const Query& query, bool is_lazy, QueryResult& result) {
  RowList& rows = result.rows;
  const bool is_known = query.is_point_select && can_fetch_named_rows(execution, query, is_lazy)
                            ? fetch_named_rows(execution, query.scan, rows) &&
                                  filter_rows(execution, query.scan, rows)
                            : select_rows(execution, query, is_lazy, result);
  if (!is_known || !execution.charge_steps(rows.size() * (1 + query.outputs.size() / 4))) {
    result.found = make_unknown();
    execution.has_unknown_value = true;
    return;
  }
  if (!is_row_prefix(query.outputs)) {
    for (RowView& row : rows) {
      row.cells = evaluate_list(execution, query.outputs, row.cells);
    }
  }
  if (result.found.is_known()) {
    result.found = make_boolean(!rows.empty());
  }
}

}  // namespace firmdb::program
