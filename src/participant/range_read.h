// Reads rows as they are at one position of the serial order.
#pragma once

#include "participant/row_intents.h"
#include "site/messages.h"

namespace firmdb::participant {

class LockTable;

/// The attempts that a request waits for. The pointers are valid until the state changes.
using Blockers = absl::InlinedVector<const AttemptHeader*, 8>;

/// What one task may read, about 0.1 ms, as a sum of get_row_cost().
inline constexpr std::size_t kMaxStepCost = 1024;
inline std::size_t get_row_cost(ByteView row) { return 1 + (row.size() / 64); }
/// The keys and rows of all reads of one attempt.
inline constexpr std::size_t kMaxAttemptReadBytes = std::size_t{32} << 20U;

/// The next sample of a paused read of a sensor's history, and how many it has returned.
struct HistoryPosition {
  state::VersionAddress address{};
  std::uint32_t sample_count = 0;
};

/// Accumulates over the ranges of one request. Its rows are complete only if is_complete().
struct RangeRead {
  struct Continuation {
    program::Key next_key;
    /// `row_count` at the start of the range.
    std::size_t first_row_count = 0;
    /// Set if the row of `next_key` has been read, and only a part of its history.
    std::optional<HistoryPosition> history;
  };

  const state::RowStore& store;
  /// Its timestamp locks at or below `reader` are blockers.
  const LockTable& locks;
  Reader reader;
  /// The read pauses before the next key once `cost` has reached this.
  std::size_t max_cost = kMaxStepCost;
  std::size_t cost = 0;
  std::size_t max_row_count = program::kMaxReadRows;
  std::size_t max_bytes = program::kMaxReadBytes;
  /// A key range that exceeds these limits is truncated, instead of failing the read.
  bool can_truncate = false;
  /// As in program::ReadRequest.
  std::uint64_t page_columns = 0;
  /// The site's step offset, for StoredRow::stored_expiry.
  Duration step_offset{};
  /// The sum of the site's forward steps, which do not age a hold-off.
  Duration forward_offset{};
  /// See site::StepTracker::get_stable_since().
  WallTime stable_since;
  /// A durable row with a version or an intent above the reader fails the read.
  bool is_below_fence = false;
  /// That of the next range. program::UnexpiredSamples needs `steady_time`.
  program::SampleFilter sample_filter;
  /// In a validation: the timestamp at which the next range was read.
  std::optional<Timestamp> earlier_read_at;
  /// With that and program::UsedColumns: program::Table::row_padding, if the site knows it.
  ByteView row_padding;
  WallTime steady_time;
  /// If set, each sensor that is read adds to it: see site::ReadReply.
  std::optional<std::uint64_t> sample_rate_millihertz;

  std::optional<site::Cause> failure;
  Blockers blockers;
  /// The row of each of `blockers`.
  absl::InlinedVector<ByteView, 2> blocker_keys;
  /// In a validation: a key that has changed since `earlier_read_at`, or empty.
  program::Key changed_key;
  /// The newest sample that was found and is not logged yet, or Timestamp{}.
  Timestamp newest_unlogged_sample{};
  /// The result depends on the other records that have been appended too.
  bool needs_appended_records = false;
  std::size_t row_count = 0;
  std::size_t byte_count = 0;
  /// The newest write that the last read_range() found, deletes included.
  Timestamp newest_write{};
  /// The last read_range() filled the reply. A range then has a StoredRows::next_key.
  bool is_truncated = false;
  /// Set if the last read_range() paused. The next one must be for the same range, and resumes it.
  std::optional<Continuation> continuation;
  /// The table of the last range, which is not dropped. Reset it when the store may have changed.
  std::optional<program::TableId> checked_table;
  /// That table's, if it has had a sample.
  const state::SensorTable* sensor_table = nullptr;

  /// Appends at most `row_limit` rows (0: all) to `rows`, if that is not nullptr.
  void read_range(program::KeyRangeView range, std::uint32_t row_limit,
                  program::StoredRowBuffer* rows);
  /// Sets `page_columns`, and the size limits that go with it.
  void set_page_columns(std::uint64_t columns);
  /// Applies the size limits to the next range alone. Does nothing within a paused range.
  void reset_size_limits();
  /// Counts `row` against the request's size limits.
  void count_row(ByteView row);
  /// Fails the read if these totals exceed the size limits.
  void check_size(std::size_t total_row_count, std::size_t total_bytes);

  [[nodiscard]] bool has_clock_stepped() const { return step_offset + forward_offset > Duration(); }
  [[nodiscard]] bool is_complete() const { return !failure && blockers.empty() && !continuation; }
  /// The last read_range() completed a page of a large range.
  [[nodiscard]] bool is_page_end() const {
    return !continuation && (is_truncated || page_columns != 0);
  }
};

}  // namespace firmdb::participant
