// GROUP BY and aggregates over rows that arrive in one or more batches.
#pragma once

#include "program/operators.h"

namespace firmdb::program {

/// Returns the value of `aggregate` after one more row, whose argument is `value`.
inline Datum accumulate_value(Execution& execution, const Aggregate& aggregate, Datum result,
                              Datum value) {
  return result.is_null()
             ? value
             : apply_operator(execution, aggregate.operation, aggregate.type, result, value);
}

/// The functions return false if their result is unknown.
class Grouping {
 public:
  /// The groups are stored in `arena`, and do not point into the rows or the runs that add them,
  /// unless `arena` is that of the run.
  Grouping(const Query& query, Arena& arena);

  /// Adds all of `rows` or none. After an error, the groups are unspecified.
  bool add_rows(Execution& execution, std::span<const RowView> rows);
  /// Sets `groups` to the row of each group, in the order of their keys.
  bool list_groups(Execution& execution, RowList& groups) const;

  /// Includes the arena.
  [[nodiscard]] std::size_t get_allocated_bytes() const;

 private:
  void add_group();
  std::uint32_t find_or_add_group(std::span<const Datum> keys, const Datum* member,
                                  bool copies_texts);
  /// Returns whether `value` is new to the aggregate of the group, and records it.
  bool add_distinct_value(std::uint32_t group_index, std::size_t aggregate_index, Datum value);

  const Query& query_;
  Arena& arena_;
  /// The group keys, then each aggregate's argument and any distinct value.
  ExpressionList inputs_;
  RowList groups_;
  absl::flat_hash_map<ByteView, std::uint32_t> group_indexes_;
  absl::flat_hash_set<ByteView> distinct_values_;
  Bytes key_buffer_;
};

}  // namespace firmdb::program
