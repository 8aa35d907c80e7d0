#include "program/table_uses.h"

#include <absl/algorithm/container.h>

#include "program/rule_index.h"

namespace firmdb::program {
namespace {

/// Its functions return true at the first other use. `is_repeated`: the code can run several times.
class UseFinder {
 public:
  UseFinder(const Catalog& catalog, const Query& modification)
      : catalog_(catalog), modification_(modification) {}

  bool search_code(const Code& code, bool is_repeated) {
    return absl::c_linear_search(code.selected_tables, modification_.scan.table->id) ||
           search_statements(code.body, is_repeated);
  }

 private:
  bool search_statements(const StatementList& statements, bool is_repeated) {
    return absl::c_any_of(statements, [&](const Statement& statement) {
      return std::visit([&](const auto& node) { return search_node(node, is_repeated); },
                        statement.node);
    });
  }

  template <typename Node>
  bool search_node(const Node& node, bool is_repeated) {
    if constexpr (std::is_same_v<Node, Conditional>) {
      return absl::c_any_of(node.branches,
                            [&](const Branch& branch) {
                              return search_statements(branch.body, is_repeated);
                            }) ||
             search_statements(node.otherwise, is_repeated);
    } else if constexpr (std::is_same_v<Node, Block>) {
      return search_statements(node.body, is_repeated);
    } else if constexpr (std::is_same_v<Node, WhileLoop> || std::is_same_v<Node, RangeLoop>) {
      return search_statements(node.block.body, true);
    } else if constexpr (std::is_same_v<Node, QueryLoop>) {
      return search_query(*node.query, is_repeated) || search_statements(node.block.body, true);
    } else if constexpr (std::is_same_v<Node, RunQuery>) {
      return search_query(*node.query, is_repeated);
    } else if constexpr (std::is_same_v<Node, Call>) {
      return search_procedure(node.procedure, is_repeated);
    } else if constexpr (std::is_same_v<Node, TriggerCall>) {
      return node.is_inline() && search_procedure(node.action.procedure, is_repeated);
    } else {
      return false;
    }
  }

  bool search_query(const Query& query, bool is_repeated) {
    if (query.kind == QueryKind::kSelect) {
      return false;
    }
    const Table& table = *query.scan.table;
    if (table.id == modification_.scan.table->id && (&query != &modification_ || is_repeated)) {
      return true;
    }
    return table.rule_index != nullptr &&
           absl::c_any_of(table.rule_index->get_action_counts(), [&](const auto& action) {
             return search_procedure(catalog_.find_procedure(action.first.first), true);
           });
  }

  bool search_procedure(const Program* procedure, bool is_repeated) {
    if (procedure == nullptr) {
      return false;
    }
    const auto [entry, is_new] = searched_procedures_.emplace(procedure, is_repeated);
    return (is_new || !std::exchange(entry->second, true)) &&
           search_code(*procedure->code, is_repeated || !is_new);
  }

  const Catalog& catalog_;
  const Query& modification_;
  /// The value is true once the procedure has been searched as a repeated one.
  absl::flat_hash_map<const Program*, bool> searched_procedures_;
};

}  // namespace

bool is_only_table_use(const Catalog& catalog, const Code& root, const Query& modification) {
  return !modification.reads_own_table &&
         !UseFinder(catalog, modification).search_code(root, false);
}

}  // namespace firmdb::program
