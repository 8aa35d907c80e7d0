#include "sql/from_clause.h"

#include <absl/algorithm/container.h>

#include "sql/compile_limits.h"
#include "sql/derived_table.h"

namespace firmdb::sql {
namespace {

/// The cells that * selects from a table or join.
using Cells = std::vector<std::size_t>;

class FromBinder {
 public:
  FromBinder(Scope& scope, FromClause& result)
      : scope_(scope), sources_(scope.row_sources), result_(result) {}

  Cells bind_item(const Node& item) {
    return item.get_type() == "JoinExpr" ? bind_join(item) : bind_table(item);
  }

 private:
  /// One side of a join.
  struct Side {
    std::size_t first_source = 0;
    Cells cells;
  };

  const Table& add_stored_source(const Node& relation) {
    relation.check_type("RangeVar");
    const Table& table = add_row_source(scope_, relation);
    require_privilege(scope_, &program::Role::readable_tables, table);
    scope_.selected_tables.push_back(&table);
    return table;
  }

  Cells bind_table(const Node& relation) {
    const Table& table =
        relation.get_type() == "RangeSubselect" || relation.get_type() == "RangeFunction"
            ? add_derived_source(scope_, relation)
            : add_stored_source(relation);
    check_limit(sources_.size(), kMaxJoinedTables, "number of tables in FROM",
                relation.get_position());
    if (std::ranges::count(sources_, sources_.back().name, &RowSource::name) > 1) {
      relation.throw_error("table name \"{}\" specified more than once", sources_.back().name);
    }
    result_.left_join_conditions.emplace_back();
    sources_.back().first_cell = std::exchange(cell_count_, cell_count_ + table.columns.size());
    return sources_.back().list_cells();
  }

  Cells bind_join(const Node& join) {
    join.check_value("jointype", {"JOIN_INNER", "JOIN_LEFT"});
    if (join["alias"] || join["join_using_alias"]) {
      join.throw_unsupported("an alias for a join");
    }
    Side left{sources_.size(), bind_item(join["larg"])};
    Side right{sources_.size(), bind_item(join["rarg"])};
    const bool is_left = join["jointype"].get_text() == "JOIN_LEFT";
    if (is_left && right.first_source + 1 < sources_.size()) {
      join["rarg"]["larg"].throw_unsupported("a join on the right side of LEFT JOIN");
    }
    Conditions& conditions =
        is_left ? result_.left_join_conditions.back().emplace() : result_.conditions;

    // The condition sees only the tables of this join.
    const auto hidden_end = sources_.begin() + left.first_source;
    const std::vector<RowSource> hidden(sources_.begin(), hidden_end);
    sources_.erase(sources_.begin(), hidden_end);
    bind_conditions(scope_, join["quals"], conditions);
    sources_.insert(sources_.begin(), hidden.begin(), hidden.end());

    Cells cells;
    for (const std::string_view name : list_merged_names(join, left, right)) {
      merge_column(join["rarg"], name, left, right, conditions, cells);
    }
    absl::c_copy(left.cells, std::back_inserter(cells));
    absl::c_copy(right.cells, std::back_inserter(cells));
    return cells;
  }

  [[nodiscard]] std::string_view get_name(std::size_t cell_index) const {
    return get_cell_column(sources_, cell_index).name;
  }

  [[nodiscard]] Cells find_cells(const Side& side, std::string_view name) const {
    Cells cells;
    absl::c_copy_if(side.cells, std::back_inserter(cells),
                    [&](std::size_t cell_index) { return get_name(cell_index) == name; });
    return cells;
  }

  [[nodiscard]] std::vector<std::string_view> list_merged_names(const Node& join, const Side& left,
                                                                const Side& right) const {
    std::vector<std::string_view> names;
    for (const Node& name : join["usingClause"].get_items()) {
      names.push_back(name.get_text());
    }
    for (const std::size_t cell_index : join["isNatural"] ? left.cells : Cells()) {
      if (!find_cells(right, get_name(cell_index)).empty()) {
        names.push_back(get_name(cell_index));
      }
    }
    return names;
  }

  /// Removes the column `name` from `side` and returns a reference to it.
  const Expression* take_column(const Node& node, std::string_view name, Side& side) {
    const Cells cells = find_cells(side, name);
    if (cells.size() != 1) {
      node.throw_error("column \"{}\" of USING must appear once on each side of the join", name);
    }
    std::erase(side.cells, cells[0]);
    return make_cell_reference(scope_, sources_, cells[0], node.get_position());
  }

  /// In an inner or left join, the merged column has the value of the left one.
  void merge_column(const Node& node, std::string_view name, Side& left, Side& right,
                    Conditions& conditions, Cells& merged_cells) {
    const Expression* const left_column = take_column(node, name, left);
    const Expression* const right_column = take_column(node, name, right);
    conditions.conjuncts.push_back(
        make_binary(scope_, node.get_position(), "=", left_column, right_column));
    merged_cells.push_back(left_column->index);
    RowSource& source = sources_[get_source_index(sources_, right_column->index)];
    source.merged_columns.push_back(right_column->index - source.first_cell);
  }

  Scope& scope_;
  std::vector<RowSource>& sources_;
  FromClause& result_;
  std::size_t cell_count_ = 0;
};

}  // namespace

FromClause bind_from_clause(Scope& scope, const Node& statement) {
  FromClause result;
  FromBinder binder(scope, result);
  for (const Node& item : statement["fromClause"].get_items()) {
    absl::c_copy(binder.bind_item(item), std::back_inserter(scope.star_cells));
  }
  return result;
}

}  // namespace firmdb::sql
