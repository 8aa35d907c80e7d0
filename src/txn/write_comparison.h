// Compares the writes that an episode's root has committed with those that its recheck drops.
#pragma once

#include "txn/data_flow.h"

namespace firmdb::txn {

using WriteMap = absl::flat_hash_map<std::pair<SiteId, ByteView>, const program::Write*>;

/// It points into `writes`. Of several for one row, the first counts.
WriteMap index_writes(std::span<const program::Write> writes);
Row decode_row(const program::Table& table, ByteView row);
/// Returns what a put or an update makes of the row `former`.
Row apply_write(const program::Table& table, const Row& former, const program::Write& write);

inline bool is_addition(const program::Assignment& assignment) {
  return assignment.kind >= program::AssignmentKind::kAdd16 &&
         assignment.kind <= program::AssignmentKind::kAdd64;
}

/// How the amounts of a recheck compare with the committed ones, in magnitude. kIncomparable: a
/// sign or a row differs, or some are smaller and some larger.
enum class AmountOrder : std::uint8_t { kEqual = 0, kSmaller = 1, kLarger = 2, kIncomparable = 3 };

/// Returns a number, or an interval in the unit of Duration.
std::optional<double> to_amount(const Value& value);
/// Returns 1 or -1 if `present` is a greater or a lesser number than `committed`, and otherwise 0.
int compare_numbers(const Value& present, const Value& committed);
/// Values that are not numbers or intervals are kEqual or kIncomparable.
AmountOrder compare_amounts(const Value& present, const Value& committed);

/// What one run writes, independent of whether it used intents and of the tables' added columns.
class WriteSummary {
 public:
  /// `former_rows` are from make_undo_writes(). It ignores a table that `catalog` lacks.
  WriteSummary(const program::Catalog& catalog, std::span<const program::Write> former_rows,
               std::span<const program::Write> writes);

  /// Compares what this run and `committed` add to each row of `cells`.
  [[nodiscard]] AmountOrder compare_additions(const WriteSummary& committed,
                                              std::span<const Cell> cells) const;
  /// The values that it writes to both `written` and one of `read`, in key order. With
  /// `other`, only those in rows that it writes too.
  [[nodiscard]] Row list_values(const Cell& written, std::span<const Cell> read,
                                const WriteSummary* other = nullptr) const;
  /// Returns 1 or -1 if all of its additions to `cells` have that sign, and otherwise 0.
  [[nodiscard]] int find_addition_sign(std::span<const Cell> cells) const;

 private:
  struct Change {
    Cell cell;
    Value value;
    /// A missing row counts as 0.
    double addition = 0;
  };

  /// `former` is empty if the row is missing or was not read.
  void add_write(const program::Table& table, const Row& former, const program::Write& write);

  /// By site, key and column.
  std::map<std::tuple<SiteId, program::Key, std::size_t>, Change> changes_;
};

}  // namespace firmdb::txn
