#include "program/join.h"

#include "base/codec.h"
#include "program/lookups.h"
#include "program/row_keys.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kCellsPerStep = 8;
constexpr std::size_t kStepsPerPlan = 4;

/// Appends `joined_cells`, with the columns of one table replaced by `table_cells`.
bool append_joined_row(Execution& execution, std::span<Datum> joined_cells, std::size_t first_cell,
                       std::span<const Datum> table_cells, RowList& rows) {
  std::ranges::copy(table_cells, joined_cells.begin() + first_cell);
  rows.push_back({joined_cells.data()});
  return execution.charge_steps(1 + (joined_cells.size() / kCellsPerStep));
}

/// Finds the rows of a joined table that match Lookups::joined_row.
class MatchFinder {
 public:
  MatchFinder(Execution& execution, const Join& join) : execution_(execution), join_(join) {}

  /// Returns false if the matches are unknown.
  bool find_matches(RowList& matches) {
    return is_by_key_ ? fetch_named_rows(execution_, join_.scan, matches) &&
                            filter_rows(execution_, join_.scan, matches)
                      : search_candidates(matches);
  }

  /// For a join whose result is unknown already.
  void request_matches() {
    // A filter may have subqueries, and a durable row may have been read for update.
    const Scan& scan = join_.scan;
    if (is_by_key_ && scan.table->kind == TableKind::kReading && !scan.is_for_update &&
        scan.key_filter == nullptr && scan.filter == nullptr) {
      request_named_rows(execution_, scan);
    } else {
      RowList matches;
      find_matches(matches);
    }
  }

 private:
  bool search_candidates(RowList& matches) {
    if (candidates_ == nullptr || !join_.has_constant_patterns) {
      candidates_ = find_or_read_candidates();
    }
    if (candidates_ == nullptr || !*candidates_) {
      return false;
    }
    // The key filter may depend on the joined row.
    for (const ReadRequest& request : (*candidates_)->missing_readings) {
      if (execution_.charge_steps(1)) {
        report_missing_reading(execution_, join_.scan, request);
      }
    }
    const RowView no_row;
    const Datum* const keys = evaluate_for_rows(execution_, join_.joined_keys, {&no_row, 1});
    if (keys == nullptr) {
      return false;
    }
    const auto& rows_by_key = (*candidates_)->rows_by_key;
    const auto entry = rows_by_key.find(make_hash_key({keys, join_.joined_keys.size()}));
    if (entry != rows_by_key.end()) {
      matches.assign(entry->second.begin(), entry->second.end());
    }
    return execution_.charge_steps(matches.size()) && filter_rows(execution_, join_.scan, matches);
  }

  struct FetchedPlan {
    /// By their Join::table_keys.
    absl::flat_hash_map<Bytes, absl::InlinedVector<RowView, 1>> rows_by_key;
    std::vector<ReadRequest> missing_readings;
  };
  /// nullopt if the rows are unknown.
  using Candidates = std::optional<FetchedPlan>;

  const Candidates* find_or_read_candidates() {
    ReadPlan plan;
    if (!execution_.charge_steps(kStepsPerPlan) || !plan_reads(execution_, join_.scan, plan)) {
      return nullptr;
    }
    encoded_plan_.clear();
    for (const PlannedRead& read : plan) {
      encode_to(encoded_plan_, read);
    }
    const auto [entry, is_new] = candidates_by_plan_.try_emplace(Bytes(encoded_plan_.get_view()));
    if (is_new) {
      entry->second = read_candidates(plan);
    }
    return &entry->second;
  }

  Candidates read_candidates(const ReadPlan& plan) {
    RowList rows;
    FetchedPlan fetched;
    if (fetch_plan(execution_, join_.scan, plan, false, rows, &fetched.missing_readings) !=
            FetchStatus::kComplete ||
        (join_.table_filter != nullptr && !filter_rows(execution_, *join_.table_filter, rows))) {
      return std::nullopt;
    }
    const Datum* keys = evaluate_for_rows(execution_, join_.table_keys, rows);
    if (keys == nullptr) {
      return std::nullopt;
    }
    for (const RowView& row : rows) {
      const std::span key(keys, join_.table_keys.size());
      keys += key.size();
      if (std::ranges::none_of(key, &Datum::is_null)) {
        fetched.rows_by_key[make_hash_key(key)].push_back(row);
      }
    }
    return fetched;
  }

  Execution& execution_;
  const Join& join_;
  /// Each row names its few matches, so a cache of them would save nothing.
  const bool is_by_key_ = join_.scan.names_rows && !join_.has_constant_patterns &&
                          join_.table_keys.empty() && join_.table_filter == nullptr &&
                          execution_.recorder == nullptr;
  absl::flat_hash_map<Bytes, Candidates> candidates_by_plan_;
  /// Those of the previous row.
  const Candidates* candidates_ = nullptr;
  ByteWriter encoded_plan_;
};

bool apply_join(Execution& execution, const Join& join, std::size_t cell_count, RowList& rows) {
  Lookups& lookups = execution.store->get_lookups();
  const Datum* const enclosing_row = lookups.joined_row;
  MatchFinder finder(execution, join);
  bool is_known = true;
  const RowList outer_rows = std::exchange(rows, {});
  rows.reserve(outer_rows.size());
  for (const RowView& row : outer_rows) {
    lookups.joined_row = row.cells;
    if (execution.error) {
      is_known = false;
      break;
    }
    if (!is_known) {
      finder.request_matches();
      continue;
    }
    RowList matches;
    is_known = finder.find_matches(matches);
    if (matches.empty() && join.is_left) {
      rows.push_back(row);
    }
    for (const RowView& match : matches) {
      // No other row shares the cells of `row`, so its last match needs no copy of them.
      Datum* const cells =
          &match == &matches.back() ? row.cells : execution.arena.copy_array(row.cells, cell_count);
      is_known =
          is_known && append_joined_row(execution, {cells, cell_count}, join.first_cell,
                                        {match.cells, join.scan.table->columns.size()}, rows);
    }
  }
  lookups.joined_row = enclosing_row;
  return is_known &&
         (join.result_filter == nullptr || filter_rows(execution, *join.result_filter, rows));
}

}  // namespace

bool join_rows(Execution& execution, const Query& query, RowList& rows) {
  const RowList first_rows = std::exchange(rows, {});
  rows.reserve(first_rows.size());
  for (const RowView& row : first_rows) {
    const std::span cells(execution.arena.allocate_array<Datum>(query.cell_count),
                          query.cell_count);
    if (!append_joined_row(execution, cells, query.first_cell,
                           {row.cells, query.scan.table->columns.size()}, rows)) {
      return false;
    }
  }
  return std::ranges::all_of(query.joins, [&](const Join& join) {
    return apply_join(execution, join, query.cell_count, rows);
  });
}

}  // namespace firmdb::program
