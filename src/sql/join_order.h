// Chooses the order of a join from the primary key columns that its conditions fix. It uses no
// statistics, so every site compiles the same plan: journal/joins.md.
#pragma once

#include <bitset>

#include "program/catalog.h"
#include "sql/compile_error.h"
#include "sql/compile_limits.h"

namespace firmdb::sql {

/// Indexed like the tables of a FROM clause.
using TableSet = std::bitset<kMaxJoinedTables>;

inline bool is_subset(TableSet subset, TableSet set) { return (subset & ~set).none(); }

/// Each column has a known value once these tables are joined.
using FixedColumns = std::vector<std::pair<program::ColumnIndex, TableSet>>;

/// Whether `columns` give a full primary key of `table` once the tables `joined` are joined.
bool is_full_key(const program::Table& table, const FixedColumns& columns, TableSet joined);

struct JoinCandidate {
  const program::Table* table = nullptr;
  FixedColumns fixed_columns;
  /// A key column has a bound that depends on no table.
  bool is_bounded = false;
  /// For the right side of a LEFT JOIN: the other tables in its condition.
  std::optional<TableSet> prerequisites;
  /// The ways in which the conditions give the full key of a reading that must not be missing.
  std::vector<FixedColumns> required_keys;
  /// Those of `required_keys` that need the list of an `IN (SELECT ...)`, and its position.
  std::vector<std::pair<FixedColumns, Position>> listed_keys;
  /// For a history relation without a start of its own: the tables that give its range one.
  TableSet range_start_tables;
};

/// Returns the indexes of `candidates` in the order of execution. A table with `required_keys`
/// follows the tables that give them, whatever that costs, unless no order permits it.
std::vector<std::size_t> choose_join_order(const std::vector<JoinCandidate>& candidates);

}  // namespace firmdb::sql
