#include "program/scan.h"

#include "program/evaluator.h"
#include "program/frame_reads.h"
#include "program/key.h"
#include "program/queries.h"
#include "program/readings.h"
#include "program/required_frames.h"
#include "program/row_store.h"
#include "program/sample_spread.h"

namespace firmdb::program {
namespace {

/// Returns the covered reads of `plan` that have no row. `rows` are those of its other reads.
[[gnu::noinline]] std::optional<std::vector<ReadRequest>> find_missing_covered_reads(
    Execution& execution, const Scan& scan, std::span<const PlannedRead> plan,
    const RowList& rows) {
  const Table& table = *scan.table;
  absl::flat_hash_set<std::pair<SiteId, Key>> keys;
  for (const RowView& row : rows) {
    keys.emplace(row.cells[table.site_column].integer, encode_key(table, row.cells));
  }
  bool is_known = execution.charge_steps(rows.size());
  const bool has_row_limit = std::ranges::any_of(
      plan, [](const PlannedRead& read) { return read.request.row_limit != 0; });
  std::vector<ReadRequest> missing;
  for (const PlannedRead& read : plan) {
    const ReadRequest& request = read.request;
    if (!read.is_covered || keys.contains(std::pair(request.site, Key(request.range.begin)))) {
      continue;
    }
    // A row limit may have ended the covering range before the key.
    if (RowList found;
        has_row_limit && !execution.store->read_rows(table, request, scan.columns, found)) {
      is_known = false;
    } else if (found.empty()) {
      missing.push_back(request);
    }
  }
  return is_known ? std::optional(std::move(missing)) : std::nullopt;
}

[[gnu::noinline]] FetchStatus fetch_derived_rows(Execution& execution, const DerivedTable& table,
                                                 RowList& rows) {
  QueryResult selected;
  run_select(execution, *table.query, false, selected);
  if (selected.found.is_unknown()) {
    return FetchStatus::kUnknown;
  }
  bool is_known = true;
  for (const RowView& row : selected.rows) {
    is_known = resolve_cells(execution, {row.cells, table.columns.size()}) && is_known;
    rows.push_back({row.cells});
  }
  return is_known && !execution.error ? FetchStatus::kComplete : FetchStatus::kUnknown;
}

Datum filter_row(Execution& execution, const Scan& scan, const RowView& row) {
  const Datum matches_key = evaluate_filter(execution, scan.key_filter, row.cells);
  if (!matches_key.is_boolean(true)) {
    return matches_key;
  }
  // A reading that `filter` rejects has still influenced the result.
  if (scan.table->kind == TableKind::kReading && !scan.retires_sensors &&
      !use_reading(execution, scan, row)) {
    return make_boolean(false);
  }
  return evaluate_filter(execution, scan.filter, row.cells);
}

/// For a range that is too large. If failed sensors fill it, the error names one of them.
[[gnu::cold]] void report_stale_reading(Execution& execution, const Scan& scan,
                                        std::span<const RowView> rows) {
  // A key filter of a join can be evaluated only for a joined row.
  if (scan.requires_readings() && scan.key_filter == nullptr && !scan.reads_failed_sensors) {
    std::ignore = std::ranges::all_of(
        rows, [&](const RowView& row) { return use_reading(execution, scan, row); });
  }
}

ReadRequest make_named_request(const Scan& scan, const NamedRow& row) {
  return {.site = row.site,
          .range = {row.key},
          .is_for_update = scan.is_for_update,
          .sample_filter =
              scan.skips_stale_readings ? make_expiry_filter(*scan.table) : SampleFilter()};
}

template <typename Filter>
bool keep_matches(Execution& execution, RowList& rows, std::size_t row_limit, Filter filter) {
  bool is_known = true;
  std::size_t match_count = 0;
  for (std::size_t index = 0; index < rows.size() && match_count < row_limit && !execution.error;
       ++index) {
    const Datum matches = filter(rows[index]);
    is_known = is_known && matches.is_known();
    if (matches.is_boolean(true)) {
      rows[match_count++] = rows[index];
    }
  }
  if (match_count < rows.size()) {
    rows.erase(rows.begin() + match_count, rows.end());
  }
  return is_known && !execution.error;
}

}  // namespace

void report_missing_reading(Execution& execution, const Scan& scan, const ReadRequest& request) {
  const Table& table = *scan.table;
  const Row key = decode_key(table, request.site, request.range.begin);
  std::vector<Datum> cells(table.columns.size());
  for (std::size_t index = 0; index < key.size(); ++index) {
    cells[table.primary_key[index]] = to_datum(key[index]);
  }
  if (evaluate_filter(execution, scan.key_filter, cells.data()).is_boolean(true)) {
    execution.set_error(Reason::kStaleReading, "reading {} of {} is missing",
                        format_key(table, request.site, request.range.begin), table.name);
  }
}

FetchStatus fetch_plan(Execution& execution, const Scan& scan, std::span<const PlannedRead> plan,
                       bool is_pageable, RowList& rows,
                       std::vector<ReadRequest>* missing_readings) {
  if (scan.table->kind == TableKind::kDerived) [[unlikely]] {
    return fetch_derived_rows(execution, static_cast<const DerivedTable&>(*scan.table), rows);
  }
  const auto handle_missing_reading = [&](const ReadRequest& request) {
    if (missing_readings != nullptr) {
      missing_readings->push_back(request);
    } else {
      report_missing_reading(execution, scan, request);
    }
  };
  std::vector<HistoryRange> frame_ranges;
  if (scan.history != nullptr && scan.history->frames.size() > 1 && !plan.empty()) [[unlikely]] {
    frame_ranges = split_frames(execution, scan, plan);
  }
  bool is_known = true;
  for (const PlannedRead& read : plan) {
    if (read.is_covered) [[unlikely]] {
      break;
    }
    const std::size_t previous_count = rows.size();
    ByteView next_key;
    if (!(frame_ranges.empty()
              ? execution.store->read_rows(*scan.table, read.request, scan.columns, rows, &next_key)
              : read_frames(execution, scan, read.request, frame_ranges, rows, next_key))) {
      is_known = false;
    } else if (scan.requires_readings() && read.is_named && rows.size() == previous_count) {
      handle_missing_reading(read.request);
    }
    if (next_key.empty() && rows.size() <= kMaxReadRows) [[likely]] {
      continue;
    }
    if (is_pageable && execution.context->paged_scans != nullptr) {
      return FetchStatus::kNeedsPaging;
    }
    execution.needs_paging = execution.needs_paging || is_pageable;
    if (!next_key.empty()) {
      report_stale_reading(execution, scan, std::span(rows).subspan(previous_count));
      execution.set_error(Reason::kLimitExceeded,
                          "a read of {}{} at site {} exceeds {} rows or {} bytes; restrict its "
                          "primary key{}",
                          scan.table->name, scan.history ? kHistorySuffix : "", read.request.site,
                          kMaxReadRows, kMaxReadBytes, scan.history ? " or its time" : "");
    }
  }
  if (is_known && !plan.empty() && plan.back().is_covered) [[unlikely]] {
    const auto missing = find_missing_covered_reads(execution, scan, plan, rows);
    if (!missing) {
      return FetchStatus::kUnknown;
    }
    std::ranges::for_each(*missing, handle_missing_reading);
  }
  return is_known && !execution.error ? FetchStatus::kComplete : FetchStatus::kUnknown;
}

bool fetch_named_rows(Execution& execution, const Scan& scan, RowList& rows) {
  const std::optional<std::span<const NamedRow>> named_rows = list_named_rows(execution, scan);
  if (!named_rows) {
    return false;
  }
  bool is_known = true;
  for (const NamedRow& named : *named_rows) {
    const ReadRequest request = make_named_request(scan, named);
    const std::size_t previous_count = rows.size();
    if (!execution.store->read_rows(*scan.table, request, scan.columns, rows)) {
      is_known = false;
    } else if (rows.size() == previous_count && scan.requires_readings()) [[unlikely]] {
      report_missing_reading(execution, scan, request);
    }
  }
  return is_known && !execution.error;
}

void request_named_rows(Execution& execution, const Scan& scan) {
  for (const NamedRow& row : list_named_rows(execution, scan).value_or(std::span<NamedRow>())) {
    execution.store->request_shard_rows(*scan.table, make_named_request(scan, row));
  }
}

bool filter_rows(Execution& execution, const Scan& scan, RowList& rows, std::size_t row_limit) {
  if (scan.needs_stored_rows()) [[unlikely]] {
    const std::size_t first_reading_index = execution.effects->readings.size();
    if (!expand_with_required_frames(execution, scan, rows)) {
      return false;
    }
    if (execution.has_sample_spread && scan.history != nullptr) {
      record_history_uses(execution, scan, first_reading_index, rows);
    }
    return keep_matches(execution, rows, row_limit, [&](const RowView& row) {
      return evaluate_filter(execution, scan.filter, row.cells);
    });
  }
  return keep_matches(execution, rows, row_limit,
                      [&](const RowView& row) { return filter_row(execution, scan, row); });
}

bool filter_rows(Execution& execution, const Expression& condition, RowList& rows) {
  return keep_matches(execution, rows, kNoRowLimit, [&](const RowView& row) {
    return evaluate_exactly(execution, condition, row.cells);
  });
}

}  // namespace firmdb::program
