// The last known values of the cells on which this home's transactions speculate. A wrong or
// missing entry costs a restart, and never changes a result. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "program/site_work.h"

namespace firmdb::program {

class CellPredictions {
 public:
  /// `value` is nullopt for NULL or a missing row. `column` may be kExistenceColumn.
  void record_cell(SiteId site, ByteView key, ColumnIndex column,
                   std::optional<std::int64_t> value) {
    if (value && has_missing_rows_) {
      values_.erase(absl::HashOf(site, key, kExistenceColumn));
    }
    if (column == kExistenceColumn && value) {
      return;
    }
    has_missing_rows_ = has_missing_rows_ || column == kExistenceColumn;
    const std::size_t id = absl::HashOf(site, key, column);
    if (values_.size() == kMaxCellCount && !values_.contains(id)) {
      values_.clear();
    }
    values_[id] = value;
  }

  /// Returns nullptr if the cell has no entry. Every cell of a missing row is NULL.
  [[nodiscard]] const std::optional<std::int64_t>* find_cell(SiteId site, ByteView key,
                                                             ColumnIndex column) const {
    auto entry =
        has_missing_rows_ ? values_.find(absl::HashOf(site, key, kExistenceColumn)) : values_.end();
    if (entry == values_.end()) {
      entry = values_.find(absl::HashOf(site, key, column));
    }
    return entry != values_.end() ? &entry->second : nullptr;
  }

  [[nodiscard]] std::size_t size() const { return values_.size(); }
  [[nodiscard]] bool empty() const { return values_.empty(); }

 private:
  /// Fills a table of 65,536 slots, or 1.6 MiB.
  static constexpr std::size_t kMaxCellCount = 57'000;

  absl::flat_hash_map<std::size_t, std::optional<std::int64_t>> values_;
  /// False saves a second lookup for each cell.
  bool has_missing_rows_ = false;
};

/// Evaluates one guard over predicted cells. A guard on a cell without an entry may hold.
class GuardPrediction {
 public:
  explicit GuardPrediction(const CellPredictions& predictions) : predictions_(predictions) {}

  void add_term(SiteId site, ByteView key, ColumnIndex column, std::int32_t coefficient) {
    const auto* const value =
        predictions_.find_cell(site, key, coefficient == 0 ? kExistenceColumn : column);
    if (value == nullptr) {
      has_unknown_cell_ = has_unknown_cell_ || coefficient != 0;
    } else if (*value) {
      sum_ += Sum{coefficient} * **value;
    } else {
      has_null_cell_ = true;
    }
  }

  [[nodiscard]] bool may_hold(std::int64_t constant) const {
    return !has_null_cell_ && (has_unknown_cell_ || sum_ + constant >= 0);
  }

 private:
  __extension__ using Sum = __int128;

  const CellPredictions& predictions_;
  Sum sum_ = 0;
  bool has_unknown_cell_ = false;
  bool has_null_cell_ = false;
};

}  // namespace firmdb::program
