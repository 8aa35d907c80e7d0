// Compares the writes that an episode's root has committed with those that its recheck drops.
#pragma once

#include <map>
#include <set>

#include "txn/procedure_summary.h"

namespace firmdb::txn {

using TableColumn = std::pair<program::TableId, std::size_t>;

using WriteMap = absl::flat_hash_map<std::pair<SiteId, ByteView>, const program::Write*>;

/// It points into `writes`. Of several for one row, the first counts.
WriteMap index_writes(std::span<const program::Write> writes);
Row decode_row(const program::Table& table, ByteView row);

/// What one run writes, independent of whether it used intents and of the tables' added columns.
class WriteSummary {
 public:
  /// `former_rows` are from make_undo_writes(). A write that equals its former row is ignored, as
  /// is one to a table that `catalog` lacks.
  WriteSummary(const program::Catalog& catalog, const ProcedureSummary& procedure,
               std::span<const program::Write> former_rows, std::span<const program::Write> writes);

  /// Returns the columns that this run gives `value`, and `other` gives `other_value` instead.
  [[nodiscard]] std::vector<TableColumn> find_replacements(const Value& value,
                                                           const WriteSummary& other,
                                                           const Value& other_value) const;

  /// Whether it assigns or inserts the same numbers as `other`.
  [[nodiscard]] bool has_same_amounts(const WriteSummary& other) const {
    return amounts_ == other.amounts_;
  }

  enum class Debit : std::uint8_t { kEqual, kSmaller, kLarger, kReversed };
  /// Compares what this run adds to existing rows with what `committed` has added.
  [[nodiscard]] Debit compare_debit(const WriteSummary& committed) const;
  /// The same for only those additions that differ by as much as, or in proportion to, `amount` and
  /// `committed_amount`. With `includes_inserts`, so do sums of inserted numbers, as in a ledger.
  [[nodiscard]] Debit compare_matching_debit(const WriteSummary& committed, double amount,
                                             double committed_amount, bool includes_inserts) const;

 private:
  using RowId = std::pair<SiteId, program::Key>;

  void add_write(const program::Table& table, const ProcedureSummary& procedure,
                 const program::Write* former, const program::Write& write);

  /// Encoded: the keys of all written rows, and the values that are assigned or inserted.
  std::set<std::pair<Bytes, TableColumn>> values_;
  /// Those of `values_` that are numbers.
  std::set<std::pair<Bytes, TableColumn>> amounts_;
  /// For each row and column. None is 0.
  std::map<std::pair<RowId, std::size_t>, double> additions_;
  /// For each column outside the key.
  std::map<TableColumn, double> inserted_sums_;
};

inline bool is_addition(const program::Assignment& assignment) {
  return assignment.kind >= program::AssignmentKind::kAdd16 &&
         assignment.kind <= program::AssignmentKind::kAdd64;
}

/// Returns nullopt unless `value` is an integer, a double or an interval.
std::optional<double> to_amount(const Value& value);

/// Whether `amount` is between 0 and `limit`.
inline bool is_within(double amount, double limit) {
  return amount >= std::min(0.0, limit) && amount <= std::max(0.0, limit);
}

}  // namespace firmdb::txn
