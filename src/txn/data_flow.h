// Traces which inputs each written value and each child's argument is computed from. It covers all
// paths through the code, so its result does not depend on the values of a run.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "program/code.h"
#include "program/executor.h"
#include "txn/value_graph.h"

namespace firmdb::txn {

/// A bit for each column that is read, each clock, each parameter of a child and each branch.
using Sources = std::bitset<512>;

inline bool intersects(const Sources& left, const Sources& right) { return (left & right).any(); }

/// Where a value comes from.
struct Flow {
  /// What it is computed from.
  Sources data;
  /// What selects it: conditions, and the keys and the order of the rows that it is read from.
  Sources control;
  /// Those of `data` that have passed through arithmetic.
  Sources addends;
  /// Those of `data` with which it may rise, and those with which it may fall.
  Sources rising;
  Sources falling;
  std::optional<Value> constant;
  /// In DataFlow::graph.
  NodeId node = kNoNode;

  [[nodiscard]] Sources get_sources() const { return data | control; }
  void merge(const Flow& other);
  /// Returns 1 if it rises with `other`, -1 if it falls, and 0 if that is unknown.
  [[nodiscard]] int compare_direction(const Flow& other) const;
};

/// One column in a set of rows.
struct Cell {
  /// Stands for the existence of the row.
  static constexpr std::size_t kRowColumn = SIZE_MAX;

  program::TableId table = 0;
  std::size_t column = 0;
  /// By Table::primary_key. NULL matches every value.
  Row key;
  /// Its value in one scan. Comparisons ignore it.
  NodeId node = kNoNode;

  bool operator==(const Cell& other) const {
    return table == other.table && column == other.column && key == other.key;
  }
  [[nodiscard]] bool overlaps(const Cell& other) const;
};

struct DataFlow {
  struct Read {
    Cell cell;
    Sources source;
    /// The data of the values that it is searched for.
    Sources search_keys;
  };
  struct Write {
    Cell cell;
    /// Cell::kRowColumn has the constant `true` for an insert, and `false` for a delete.
    Flow flow;
    /// The value is computed from the former one by arithmetic.
    bool is_addition = false;
    /// It only names the row of an update or a delete.
    bool is_key = false;
    /// How many iterations of loops with constant bounds it stands for.
    std::size_t repeat_count = 1;
  };
  /// All calls of one procedure by one rule, or by trigger_transaction().
  struct Child {
    /// The site, then the arguments.
    std::vector<Flow> arguments;
    /// The branches that enclose every call.
    Sources branches;
    /// For each call: the nodes of `arguments`.
    std::vector<std::vector<NodeId>> call_nodes;
  };
  /// Trigger::rule, and the procedure.
  using ChildName = std::pair<std::string, std::string>;

  std::vector<Read> reads;
  std::vector<Write> writes;
  /// Only for a root.
  std::map<ChildName, Child> children;
  /// Only for a child: its site, then its parameters.
  std::vector<Flow> parameters;
  ValueGraph graph;
  /// The cell of each node that is read from a table.
  std::map<NodeId, Cell> read_cells;
  /// The nodes of the readings' columns, and of their aggregates.
  std::set<NodeId> reading_nodes;
  /// Those of now(), event_time() and the times of samples.
  std::set<NodeId> time_nodes;
  NodeId transaction_id_node = kNoNode;
  Sources readings;
  /// Those of `readings` outside the key that are doubles or bigints, or are used as numbers.
  Sources measurements;
  /// Those that are in arithmetic, or are compared by magnitude.
  Sources numeric_sources;
  /// These include transaction_id().
  Sources clocks;
  /// For the bit of each branch: the sources of its condition.
  std::map<std::size_t, Sources> conditions;
  /// The code is too large, so nothing else is valid.
  bool is_incomplete = false;

  /// Adds the conditions of its branches to `flow.control`, except for those that enclose every
  /// call of `child`. They were the same in all runs that have triggered it.
  [[nodiscard]] Flow resolve_branches(Flow flow, const Child& child) const;
  [[nodiscard]] Sources find_sources(const Cell& cell) const;
  /// The sources of the cells that it both reads and writes.
  [[nodiscard]] Sources find_written_sources() const;
  /// Whether it adds a value that is computed from `sources` to a column.
  [[nodiscard]] bool has_addition(const Sources& sources) const;
  /// Whether it does more with `sources` than test them for equality.
  [[nodiscard]] bool uses_magnitude(const Sources& sources) const;
};

/// Covers the action of `rule`, or its contingency, without its children. Of the rules on durable
/// tables that fire children, it has those in `child_rules`.
DataFlow trace_root(const program::Catalog& catalog, const program::Rule& rule, bool is_contingency,
                    const std::vector<std::string>& child_rules);

/// Covers `procedure` and its descendants. `constants` is empty, or its site and its arguments.
DataFlow trace_child(const program::Catalog& catalog, std::string_view procedure,
                     const Row& constants = {});

}  // namespace firmdb::txn
