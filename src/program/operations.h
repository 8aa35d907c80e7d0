// Reads, writes and guards: what a program asks of a site. A site evaluates them without the
// catalog. The field order of these structs is part of the wire and disk formats.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/shard_id.h"
#include "firmdb/value.h"

namespace firmdb::program {

/// Never reused, even after DROP TABLE.
using TableId = std::uint32_t;
using ColumnIndex = std::uint16_t;

/// The TableId as a varint, then the primary key columns other than the site column in an
/// order-preserving encoding. Unique within a site.
using Key = Bytes;
/// All columns of a Row, encoded by base/codec.h.
using EncodedRow = Bytes;

inline TableId get_table_id(ByteView key) {
  return static_cast<TableId>(ByteReader(key).read_varint());
}

/// The keys in [begin, end) of one table, or the single key `begin` if `end` is empty.
struct KeyRangeView {
  ByteView begin;
  ByteView end;

  [[nodiscard]] bool is_point() const { return end.empty(); }
  [[nodiscard]] bool contains(ByteView key) const {
    return is_point() ? key == begin : key >= begin && key < end;
  }
  bool operator==(const KeyRangeView&) const = default;
};

/// The same with its own keys.
struct KeyRange {
  Key begin;
  Key end;

  static KeyRange copy_view(KeyRangeView range) { return {Key(range.begin), Key(range.end)}; }

  // NOLINTNEXTLINE(google-explicit-constructor): as from std::string to std::string_view.
  operator KeyRangeView() const { return {begin, end}; }
  [[nodiscard]] bool is_point() const { return end.empty(); }
  [[nodiscard]] bool contains(ByteView key) const { return KeyRangeView(*this).contains(key); }
  bool operator==(const KeyRange&) const = default;
};

/// A site truncates a key range at this many rows or bytes. Single keys and system tables that
/// exceed them abort with Reason::kLimitExceeded.
inline constexpr std::uint32_t kMaxReadRows = 20'000;
inline constexpr std::size_t kMaxReadBytes = std::size_t{2} << 20U;

/// Lets a site omit the readings that is_fresh() would skip.
struct UnexpiredSamples {
  /// A reading expires this long after its Table::to_stored_expiry().
  Duration stored_expiry_offset{};

  bool operator==(const UnexpiredSamples&) const = default;
};

/// Selects the sensors whose time column is at most `max_time`. Samples of the others neither are
/// returned nor invalidate the read.
struct OldSamples {
  ColumnIndex time_column = 0;
  WallTime max_time;

  bool operator==(const OldSamples&) const = default;
};

/// For a key range of a durable table: the reader depends only on which rows exist, and on these
/// columns. An update of the others neither delays nor invalidates the read, and they are NULL.
struct UsedColumns {
  /// A ColumnMask that includes the primary key.
  std::uint64_t mask = 0;

  bool operator==(const UsedColumns&) const = default;
};

/// Follows each sensor's row by its samples with data from `first_time` to `last_time`, newest
/// first: program/history_rows.h.
struct HistoryRange {
  ColumnIndex time_column = 0;
  WallTime first_time;
  WallTime last_time;
  /// As in Table.
  Duration initial_valid_for{};
  /// Samples after `first_time` may have been discarded, as long as none after `last_time` has.
  bool is_start_optional = false;
  /// For each sensor.
  std::uint32_t max_sample_count = UINT32_MAX;

  bool operator==(const HistoryRange&) const = default;
};

using SampleFilter =
    std::variant<std::monostate, UnexpiredSamples, OldSamples, UsedColumns, HistoryRange>;

struct ReadRequest {
  SiteId site = 0;
  /// In a run, the keys stay valid until its end.
  KeyRangeView range;
  /// Return only the first `row_limit` rows in key order. 0: all rows.
  std::uint32_t row_limit = 0;
  /// The transaction intends to write these rows.
  bool is_for_update = false;
  /// Not 0 in a paged scan, for the rest of a truncated range: the ColumnMask that it needs, with
  /// column 0. The site may omit the other columns, and truncates the range sooner.
  std::uint64_t page_columns = 0;
  /// If `site` does not answer, the program runs again without this read.
  bool is_optional = false;
  /// One for a reading table requires that `row_limit` is 0.
  SampleFilter sample_filter;
  /// RowStore sets it, in one copy of a statement's request for each shard that has a part of it.
  ShardIndex shard_index = 0;

  [[nodiscard]] ShardId get_shard() const { return make_shard_id(site, shard_index); }

  bool operator==(const ReadRequest&) const = default;
};

/// The `valid_for` of a reading table.
struct TableValidity {
  TableId table = 0;
  Duration valid_for{};

  bool operator==(const TableValidity&) const = default;
};

enum class AssignmentKind : std::uint8_t {
  kSet,
  /// Integer addition that must stay within smallint, integer or bigint. NULL stays NULL.
  kAdd16,
  kAdd32,
  kAdd64,
  /// least() and greatest() of integers. NULL becomes the operand.
  kMin,
  kMax,
  /// Adds a double below kDoubleAddendLimit in magnitude, and rounds to nearest. NULL stays NULL.
  kAddDouble,
  kMaxValue = kAddDouble,
};

inline AssignmentKind get_addition_kind(Type type) {
  if (type == Type::kSmallint) {
    return AssignmentKind::kAdd16;
  }
  return type == Type::kInteger ? AssignmentKind::kAdd32 : AssignmentKind::kAdd64;
}

struct Assignment {
  ColumnIndex column = 0;
  AssignmentKind kind = AssignmentKind::kSet;
  /// An int64_t unless `kind` is kSet or kAddDouble.
  Value operand;
};

enum class WriteKind : std::uint8_t {
  /// Applies `assignments` if the row exists.
  kUpdate,
  /// Stores `row`, whether or not one exists. An existing row keeps the values after those of
  /// `row`,
  /// whose columns the writer's catalog version lacks.
  kPut,
  kDelete,
  /// kDelete followed by kPut. Only in a RowOperation.
  kReplace,
  kMaxValue = kReplace,
};

/// Asks a site for a column's value just after it has applied an update; NULL if the row is absent.
struct ReturnedColumn {
  ColumnIndex column = 0;
  /// The cell of the transaction's result that it fills, counted row by row.
  std::uint32_t cell_index = 0;
};

/// The ReturnedColumn values of one transaction.
struct ReturnedTotals {
  std::uint32_t cell_count = 0;
  /// Bounds the encoding of their values.
  std::uint32_t max_bytes = 0;
};

/// A transaction's whole effect on one row, applied in commit timestamp order.
struct Write {
  SiteId site = 0;
  Key key;
  WriteKind kind = WriteKind::kUpdate;
  /// Sorted by column, at most one for each.
  std::vector<Assignment> assignments;
  /// The row of a put, or the Table::row_padding of an update.
  EncodedRow row;
  /// The transaction has deleted the row, whether or not it has inserted it again.
  bool was_deleted = false;
  /// Concatenated ReturnedColumn values.
  Bytes returned_columns;
};

/// `coefficient` times a column's value just before the transaction's own writes. A double counts
/// as its rank (double_rank.h), and is the only term of its guard. A coefficient of 0 requires only
/// that the row exists, and `column` is then ignored.
struct GuardTerm {
  SiteId site = 0;
  Key key;
  ColumnIndex column = 0;
  std::int32_t coefficient = 1;
};

/// The condition sum(terms) + constant >= 0, at the commit timestamp. `terms` is not empty.
struct Guard {
  absl::InlinedVector<GuardTerm, 1> terms;
  std::int64_t constant = 0;
};

}  // namespace firmdb::program
