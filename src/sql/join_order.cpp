#include "sql/join_order.h"

#include <algorithm>

namespace firmdb::sql {
namespace {

// The assumed numbers of rows and sites. Only their order of magnitude matters.
constexpr double kSiteCount = 10;
constexpr double kRowsPerSite = 1000;
constexpr double kRowsPerKeyPrefix = 30;
constexpr double kBoundSelectivity = 0.3;
/// Only the first table is read in pages, so a key range is better there.
constexpr double kInnerRangePenalty = 4;
/// Also with is_fresh(), a reading is better read by its full key.
constexpr double kUnnamedReadingPenalty = 1e6;

struct Access {
  double row_count = 1;
  bool is_full_key = false;
};

bool is_fixed_column(const FixedColumns& columns, program::ColumnIndex column, TableSet joined) {
  return std::ranges::any_of(columns, [&](const auto& fixed) {
    return fixed.first == column && is_subset(fixed.second, joined);
  });
}

/// Whether a reading of `candidate` could be missing without an error, if it followed `joined`.
bool omits_required_key(const JoinCandidate& candidate, TableSet joined) {
  return !std::ranges::all_of(candidate.required_keys, [&](const FixedColumns& columns) {
    return is_full_key(*candidate.table, columns, joined);
  });
}

/// A range without a start fails its statement, so it outweighs the omitted keys of all tables.
std::size_t weigh_omissions(const JoinCandidate& candidate, TableSet joined) {
  if (!is_subset(candidate.range_start_tables, joined)) {
    return kMaxJoinedTables + 1;
  }
  return omits_required_key(candidate, joined) ? 1 : 0;
}

Access estimate_access(const JoinCandidate& candidate, TableSet joined) {
  if (candidate.table->kind == program::TableKind::kDerived) {
    return {kRowsPerKeyPrefix, false};
  }
  const auto is_fixed = [&](program::ColumnIndex column) {
    return is_fixed_column(candidate.fixed_columns, column, joined);
  };
  const auto& key_columns = candidate.table->key_columns;
  const auto prefix_end = std::ranges::find_if_not(key_columns, is_fixed);
  const bool has_site = is_fixed(candidate.table->site_column);
  if (has_site && prefix_end == key_columns.end()) {
    return {1, true};
  }
  double row_count = (has_site ? 1 : kSiteCount) * (candidate.is_bounded ? kBoundSelectivity : 1);
  if (prefix_end != key_columns.end()) {
    row_count *= prefix_end == key_columns.begin() ? kRowsPerSite : kRowsPerKeyPrefix;
  }
  return {row_count, false};
}

/// The factor by which `candidate` multiplies the cost of the tables `joined`.
double estimate_factor(const JoinCandidate& candidate, TableSet joined) {
  const Access access = estimate_access(candidate, joined);
  if (access.is_full_key) {
    return 1;
  }
  const bool is_unnamed_reading = candidate.table->kind == program::TableKind::kReading &&
                                  estimate_access(candidate, TableSet().set()).is_full_key;
  return access.row_count * (joined.any() ? kInnerRangePenalty : 1) *
         (is_unnamed_reading ? kUnnamedReadingPenalty : 1);
}

/// The sum of weigh_omissions(), and then the estimated cost.
using OrderCost = std::pair<std::size_t, double>;

/// Completes `order`, which has its first table, greedily.
OrderCost extend_order(const std::vector<JoinCandidate>& candidates,
                       std::vector<std::size_t>& order) {
  std::size_t omission_weight = weigh_omissions(candidates[order.front()], {});
  double step_cost = estimate_factor(candidates[order.front()], {});
  double total_cost = step_cost;
  for (TableSet joined; order.size() < candidates.size(); total_cost += step_cost) {
    joined.set(order.back());
    std::vector<std::tuple<std::size_t, double, std::size_t>> choices;
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      const JoinCandidate& candidate = candidates[index];
      if (!joined[index] && is_subset(candidate.prerequisites.value_or(0), joined)) {
        choices.emplace_back(weigh_omissions(candidate, joined), estimate_factor(candidate, joined),
                             index);
      }
    }
    const auto [weight, factor, index] = std::ranges::min(choices);
    omission_weight += weight;
    step_cost *= factor;
    order.push_back(index);
  }
  return {omission_weight, total_cost};
}

}  // namespace

bool is_full_key(const program::Table& table, const FixedColumns& columns, TableSet joined) {
  return std::ranges::all_of(table.primary_key, [&](program::ColumnIndex column) {
    return is_fixed_column(columns, column, joined);
  });
}

std::vector<std::size_t> choose_join_order(const std::vector<JoinCandidate>& candidates) {
  std::vector<std::pair<OrderCost, std::vector<std::size_t>>> choices;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (!candidates[index].prerequisites) {
      std::vector order{index};
      const OrderCost cost = extend_order(candidates, order);
      choices.emplace_back(cost, std::move(order));
    }
  }
  return std::ranges::min(choices).second;
}

}  // namespace firmdb::sql
