#include "program/listed_keys.h"

#include <deque>

#include "program/evaluator.h"
#include "program/row_keys.h"
#include "program/subquery.h"

namespace firmdb::program {
namespace {

/// Builds a scan with a pattern for each combination of the distinct rows of the subqueries.
class KeyExpander {
 public:
  KeyExpander(Execution& execution, const Table& table, const ListedKeys& keys)
      : execution_(execution),
        keys_(keys.values),
        scan_{.table = &table, .skips_stale_readings = !keys.requires_sites} {}

  /// Returns false if a key is unknown.
  bool plan_keys(ReadPlan& plan) {
    ExpressionList values;
    for (const ListedValue& key : keys_) {
      values.push_back(key.list == nullptr ? key.value : nullptr);
      if (key.list != nullptr) {
        if (const Datum applies = evaluate_exactly(execution_, *key.value);
            !applies.is_boolean(true)) {
          return applies.is_known();
        }
      }
    }
    return add_patterns(values) && plan_reads(execution_, scan_, plan);
  }

 private:
  /// `values` has nullptr for the columns of the subqueries that are not expanded yet.
  bool add_patterns(ExpressionList values) {
    const std::size_t first_index = std::ranges::find(values, nullptr) - values.begin();
    if (first_index == values.size()) {
      scan_.patterns.push_back({.site = values[0], .prefix = {values.begin() + 1, values.end()}});
      return execution_.charge_steps(values.size());
    }
    const Subquery& list = *keys_[first_index].list;
    const auto rows = list_subquery_rows(execution_, list);
    absl::flat_hash_set<Bytes> seen_keys;
    return rows && std::ranges::all_of(*rows, [&](const Datum* row) {
             return execution_.charge_steps(1) &&
                    (!seen_keys.insert(assign_row(list, row, values)).second ||
                     add_patterns(values));
           });
  }

  /// Sets those of `values` that `list` gives, and returns their hash key.
  Bytes assign_row(const Subquery& list, const Datum* row, ExpressionList& values) {
    Bytes hash_key;
    for (std::size_t index = 0; index < keys_.size(); ++index) {
      if (const std::size_t column = keys_[index].list_column; keys_[index].list == &list) {
        values[index] = &constants_.emplace_back(
            Expression{.type = list.query->outputs[column]->type, .constant = row[column]});
        append_hash_key(hash_key, {row + column, 1});
      }
    }
    return hash_key;
  }

  Execution& execution_;
  const std::vector<ListedValue>& keys_;
  Scan scan_;
  std::deque<Expression> constants_;
};

std::pair<SiteId, ByteView> get_start(const PlannedRead& read) {
  return {read.request.site, read.request.range.begin};
}

}  // namespace

bool append_listed_reads(Execution& execution, const Scan& scan, ReadPlan& plan) {
  ReadPlan listed;
  for (const ListedKeys& keys : scan.listed_keys) {
    ReadPlan part;
    if (!KeyExpander(execution, *scan.table, keys).plan_keys(part)) {
      return false;
    }
    listed.insert(listed.end(), part.begin(), part.end());
  }
  const std::size_t read_count = std::ranges::count(plan, false, &PlannedRead::is_covered);
  for (const PlannedRead& key : listed) {
    const std::span reads(plan.data(), read_count);
    const auto next = std::ranges::upper_bound(reads, get_start(key), {}, get_start);
    if (!key.is_named || next == reads.begin()) {
      continue;
    }
    if (ReadRequest request = std::prev(next)->request;
        request.site == key.request.site && request.range.contains(key.request.range.begin)) {
      request.range = key.request.range;
      plan.push_back({request, true, true});
    }
  }
  return true;
}

}  // namespace firmdb::program
