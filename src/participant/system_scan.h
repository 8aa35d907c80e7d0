// Reads one key range of a system table in steps. If the table's rows are generated in any order,
// the scan first collects those that it needs, and then returns them in key order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>

#include "participant/range_read.h"

namespace firmdb::participant {

class SystemScan {
 public:
  /// Calls add_row() for the next few rows of the table, or emit_row() for the next one. Returns
  /// false after the last.
  using Generator = std::function<bool(SystemScan&)>;

  /// The scan returns the first `row_limit` rows (0: all) of `range`.
  SystemScan(Generator generator, program::KeyRange range, std::uint32_t row_limit)
      : generator_(std::move(generator)), range_(std::move(range)), row_limit_(row_limit) {}

  /// Calls `make_row` only if the scan needs the row.
  void add_row(const program::Key& key, absl::FunctionRef<Row()> make_row);
  /// For a generator that starts at the beginning of the range and ascends. Its range is truncated
  /// like that of a stored table, so it can have any size. `make_row` gets the ColumnMask of the
  /// needed columns. Returns false if the scan needs no further row.
  bool emit_row(const program::Key& key, absl::FunctionRef<Row(std::uint64_t)> make_row);
  /// For a generator. The reply waits until the records that are appended by then are applied.
  void await_log() { read_->needs_appended_records = true; }

  /// Works until `read` has reached its `max_cost` or has failed. Returns true once it has appended
  /// the last row to `rows`.
  bool run_step(RangeRead& read, program::StoredRowBuffer& rows);

 private:
  /// Empty once it has generated every row.
  Generator generator_;
  program::KeyRange range_;
  std::uint32_t row_limit_;
  /// The collected rows that have not been returned.
  absl::btree_map<program::Key, program::EncodedRow> rows_;
  std::size_t collected_bytes_ = 0;
  /// The cost of the add_row() calls that run_step() has not charged.
  std::size_t pending_cost_ = 0;
  std::uint32_t emitted_count_ = 0;
  /// The arguments of the running run_step().
  RangeRead* read_ = nullptr;
  program::StoredRowBuffer* output_ = nullptr;
};

}  // namespace firmdb::participant
