// Plans of SELECT, INSERT, UPDATE and DELETE. An omitted clause is a null pointer.
#pragma once

#include "program/catalog.h"
#include "program/expression.h"

namespace firmdb::program {

inline constexpr std::string_view kReadingWriteMessage =
    "a transaction cannot insert or update the rows of a reading table: publish them instead";

struct KeyBound {
  const Expression* value = nullptr;
  bool is_inclusive = false;

  bool operator==(const KeyBound&) const = default;
};

/// One point or range of Table::key_columns.
struct KeyPattern {
  /// nullptr: every site within the two bounds.
  const Expression* site = nullptr;
  KeyBound lower_site;
  KeyBound upper_site;
  /// Values of the leading key columns. The bounds apply to the next one. In a reading table, a
  /// value for an integer column, and `site`, may have any number type.
  ExpressionList prefix;
  KeyBound lower;
  KeyBound upper;

  bool operator==(const KeyPattern&) const = default;

  /// `site` and the values of `prefix` may be arrays. It then stands for each of their
  /// combinations.
  [[nodiscard]] bool has_array() const {
    const auto is_array = [](const Expression* value) { return is_array_type(value->type); };
    return (site != nullptr && is_array(site)) || std::ranges::any_of(prefix, is_array);
  }
};

struct Subquery;
struct Scan;

/// `value`, or if `list` is set and `value` is not NULL, that column of each row of an IN subquery.
struct ListedValue {
  const Expression* value = nullptr;
  const Subquery* list = nullptr;
  std::size_t list_column = 0;
};

/// Full keys that subqueries give. Those that the scan's patterns include must have readings.
struct ListedKeys {
  /// The site, and then Table::key_columns. The values of one subquery are from the same row.
  std::vector<ListedValue> values;
  /// The scan would read any site that they name, so that site must exist.
  bool requires_sites = false;
};

/// Times that a scan's filter compares the time column with. A plain value may be an array.
struct NamedFrames {
  ListedValue times;
  /// On the key and the time. Where they hold, a sensor must have a sample.
  ExpressionList conditions;
};

/// A history relation that a later step joins on the time.
struct JoinedHistory {
  /// Its samples in the range of this one. Its joined row has the key of this one's sensor.
  std::shared_ptr<const Scan> scan;
  /// Of this relation in the joined row, and of that row.
  std::size_t first_cell = 0;
  std::size_t cell_count = 0;
  /// This relation is the first table of its query.
  bool is_first = false;
};

/// The conditions on the time column of a history relation.
struct SampleTimes {
  std::vector<KeyBound> lower_bounds;
  std::vector<KeyBound> upper_bounds;
  /// The values of `=` or IN. Each sensor must have a sample at each of these times.
  ExpressionList frames;
  /// Without `frames`: the times within the bounds at which a sensor must have a sample.
  std::vector<NamedFrames> named_frames;
  std::vector<JoinedHistory> joined_histories;

  [[nodiscard]] bool has_start() const { return !lower_bounds.empty() || !frames.empty(); }
};

struct Scan {
  const Table* table = nullptr;
  /// The scan reads their union.
  std::vector<KeyPattern> patterns;
  std::vector<ListedKeys> listed_keys;
  /// Conditions without columns that precede a computed key. Unless they hold, no key is evaluated.
  const Expression* precondition = nullptr;
  /// What `patterns` leave of the WHERE clause. For a reading table, the conditions on key columns
  /// are separate, because a reading that they exclude need not be fresh.
  const Expression* key_filter = nullptr;
  const Expression* filter = nullptr;
  /// The columns to decode.
  ColumnMask columns = kAllColumns;
  bool is_for_update = false;
  bool skips_stale_readings = false;
  bool skips_unreachable_sites = false;
  /// It is that of a DELETE on a reading table, which uses only keys and sample times.
  bool retires_sensors = false;
  /// Each pattern is a full key in the types of its columns, and no other field affects which rows
  /// are read. Such a scan needs no ReadPlan: fetch_named_rows().
  bool names_rows = false;
  /// With `retires_sensors`: `filter` implies that the time column is at most this value.
  const Expression* max_sample_time = nullptr;
  /// Set for a scan of the history relation of `table`.
  std::shared_ptr<SampleTimes> history;
  /// It has last_known(), so a reading need not be fresh.
  bool reads_failed_sensors = false;

  /// Such a scan is filtered by program/history_scan.h.
  [[nodiscard]] bool needs_stored_rows() const {
    return history != nullptr || reads_failed_sensors;
  }
  /// A reading that the scan selects must be fresh, and one that it names must exist.
  [[nodiscard]] bool requires_readings() const {
    return table->kind == TableKind::kReading && !skips_stale_readings && !retires_sensors;
  }
};

/// Extends each row by the matching rows of one more table.
struct Join {
  /// Its expressions refer to the tables joined before through Operation::kJoinedColumn.
  Scan scan;
  /// The index of the table's first column in the joined row.
  std::size_t first_cell = 0;
  /// `scan.patterns` are the same for every row.
  bool has_constant_patterns = false;
  /// The two sides of equalities in the filters of `scan`. They select its rows by hash.
  ExpressionList table_keys;
  ExpressionList joined_keys;
  /// Conditions on the table alone that precede a computed table key, and apply before it.
  const Expression* table_filter = nullptr;
  /// LEFT JOIN: a row without a match is extended by NULLs, and then `result_filter` applies.
  bool is_left = false;
  const Expression* result_filter = nullptr;
};

/// A fold of `operation` over the rows. count() is a sum of ones and avg() a quotient of sums.
struct Aggregate {
  Operation operation = Operation::kAccumulate;
  Datum initial_value;
  Type type = Type::kBigint;
  const Expression* argument = nullptr;
  /// DISTINCT: only a group's first row with each value of it counts.
  const Expression* distinct_value = nullptr;
};

struct SortKey {
  const Expression* value = nullptr;
  bool is_descending = false;
  bool has_nulls_first = false;
};

struct ColumnUpdate {
  ColumnIndex column = 0;
  const Expression* value = nullptr;
  /// The same update as an intent, if Query::can_skip_reads. An operand of kSet may depend on the
  /// row, and then become an addition.
  AssignmentKind intent_kind = AssignmentKind::kSet;
  const Expression* intent_operand = nullptr;
};

enum class QueryKind : std::uint8_t { kSelect, kInsert, kUpdate, kDelete };

/// kReplace is a kUpdate that sets every column to the proposed row's value.
enum class ConflictAction : std::uint8_t { kFail, kIgnore, kUpdate, kReplace };

struct Raise {
  /// One more than `arguments`, which go between them.
  std::vector<std::string> fragments;
  ExpressionList arguments;
};

struct Query {
  QueryKind kind = QueryKind::kSelect;
  /// INSERT uses only `table`, and `filter` for ON CONFLICT DO UPDATE.
  Scan scan;
  /// The select list or RETURNING.
  ExpressionList outputs;
  /// The query names its rows by full key and can yield intents and symbolic outputs.
  bool can_skip_reads = false;
  /// Branches may speculate on those outputs.
  bool is_speculative = false;
  /// A row that is not read needs a guard that it exists: INTO STRICT, or a reported row count.
  bool requires_rows = false;

  /// Without a table: an input row has one element of each, and then its number from 1.
  ExpressionList unnested_arrays;
  /// In the order of execution, after `scan`.
  std::vector<Join> joins;
  /// An input row has the columns of all tables in FROM. Those of `scan` start at `first_cell`.
  std::uint32_t cell_count = 0;
  std::uint32_t first_cell = 0;
  /// `scan` has a key range, and all of `tables` are durable: paged_scan.h.
  bool is_pageable = false;

  /// A SELECT of at most one named row, with only a filter and outputs.
  bool is_point_select = false;

  /// The row of a group has the cells of its first member, then `aggregates`.
  bool is_grouped = false;
  std::vector<SortKey> group_keys;
  std::vector<Aggregate> aggregates;
  const Expression* having = nullptr;
  std::vector<SortKey> sort_keys;
  /// DISTINCT [ON]: of the sorted rows with equal values, only the first remains.
  ExpressionList distinct_keys;
  const Expression* limit = nullptr;
  const Expression* offset = nullptr;
  /// The first offset + limit rows of each key range suffice, or a history's last of each sensor.
  bool can_limit_reads = false;
  /// INTO without STRICT: `outputs` are evaluated only for the first row.
  bool uses_only_first_row = false;
  /// If the outputs go to a record whose queries differ in their fields: all slots of the record.
  std::shared_ptr<const std::vector<std::uint32_t>> record_slots;

  /// Complete rows to insert. ON CONFLICT sees the existing row followed by the proposed one.
  std::vector<ExpressionList> rows;
  /// INSERT ... SELECT: the only element of `rows` is evaluated over each result row of `source`.
  std::unique_ptr<Query> source;
  ConflictAction conflict_action = ConflictAction::kFail;
  /// The rows are from a backup: check_restored_row() replaces check_constraints().
  bool is_restore = false;
  /// A subquery reads the table that the statement writes.
  bool reads_own_table = false;

  /// Sorted by column.
  std::vector<ColumnUpdate> updates;
  ColumnMask updated_columns = 0;
  /// The columns that the filter, the outputs and the affected constraints of an UPDATE use.
  ColumnMask intent_columns = 0;
  /// The columns that the intent operands use.
  ColumnMask operand_columns = 0;
  /// The stored values that an UPDATE or a DELETE depends on, apart from its table's rules.
  ColumnMask used_columns = kAllColumns;
  /// Set if the next statement is IF NOT FOUND THEN RAISE EXCEPTION.
  std::optional<Raise> not_found_error;

  /// What the result depends on, including through subqueries.
  std::vector<const Table*> tables;
  std::vector<std::uint32_t> variable_slots;
  std::size_t outer_value_count = 0;
};

/// It has no primary key, and its Scan has no patterns.
struct DerivedTable : Table {
  std::unique_ptr<const Query> query;
};

enum class SubqueryKind : std::uint8_t { kScalar, kExists, kIn };

/// Its operands are the values that `query` takes from the enclosing queries, then the left side of
/// IN.
struct Subquery : Expression {
  SubqueryKind kind = SubqueryKind::kScalar;
  std::shared_ptr<const Query> query;
};

}  // namespace firmdb::program
