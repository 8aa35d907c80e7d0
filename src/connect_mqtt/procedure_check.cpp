#include "connect_mqtt/procedure_check.h"

#include <fmt/format.h>
#include <boost/hana/functional/overload.hpp>

#include "program/code.h"

namespace firmdb::connect::mqtt {
namespace {

/// The statements on command tables that one run can execute, counted up to 2.
struct WriteCount {
  int total_count = 0;
  /// One of them is no DELETE.
  bool has_command = false;
};

WriteCount add_counts(WriteCount left, WriteCount right) {
  return {std::min(left.total_count + right.total_count, 2), left.has_command || right.has_command};
}

class WriteCounter {
 public:
  explicit WriteCounter(const Mapping& mapping) : mapping_(mapping) {}

  WriteCount count_procedure(const program::Program& procedure) {
    // A recursive call finds the empty count.
    const auto [entry, is_new] = counts_.try_emplace(&procedure);
    if (is_new && procedure.can_write) {
      entry->second = count_statements(procedure.code->body);
    }
    return entry->second;
  }

 private:
  [[nodiscard]] WriteCount count_query(const program::Query& query) const {
    const auto is_target = [&](const CommandMapping& command) {
      return command.table->id == query.scan.table->id;
    };
    return query.kind != program::QueryKind::kSelect &&
                   std::ranges::any_of(mapping_.commands, is_target)
               ? WriteCount{1, query.kind != program::QueryKind::kDelete}
               : WriteCount();
  }

  WriteCount count_loop(const program::Block& block) {
    const WriteCount count = count_statements(block.body);
    return add_counts(count, count);
  }

  WriteCount count_branches(const program::Conditional& conditional) {
    WriteCount count = count_statements(conditional.otherwise);
    for (const program::Branch& branch : conditional.branches) {
      const WriteCount other = count_statements(branch.body);
      count = {std::max(count.total_count, other.total_count),
               count.has_command || other.has_command};
    }
    return count;
  }

  WriteCount count_call(const program::Call& call) {
    return call.procedure != nullptr ? count_procedure(*call.procedure) : WriteCount();
  }

  WriteCount count_statements(const program::StatementList& statements) {
    const auto count_node = boost::hana::overload(
        [&](const program::Conditional& node) { return count_branches(node); },
        [&](const program::Block& node) { return count_statements(node.body); },
        [&](const program::WhileLoop& node) { return count_loop(node.block); },
        [&](const program::RangeLoop& node) { return count_loop(node.block); },
        [&](const program::QueryLoop& node) {
          return add_counts(count_query(*node.query), count_loop(node.block));
        },
        [&](const program::RunQuery& node) { return count_query(*node.query); },
        [&](const program::Call& node) { return count_call(node); },
        [&](const program::TriggerCall& node) {
          return node.is_inline() ? count_call(node.action) : WriteCount();
        },
        [](const auto&) { return WriteCount(); });
    WriteCount count;
    for (const program::Statement& statement : statements) {
      count = add_counts(count, std::visit(count_node, statement.node));
    }
    return count;
  }

  const Mapping& mapping_;
  std::map<const program::Program*, WriteCount> counts_;
};

}  // namespace

std::vector<std::string> list_procedure_warnings(const Mapping& mapping,
                                                 const program::Catalog& catalog) {
  WriteCounter counter(mapping);
  std::vector<std::string> warnings;
  for (const auto& procedure : catalog.procedures) {
    if (const WriteCount count = counter.count_procedure(*procedure);
        count.total_count > 1 && count.has_command) {
      warnings.push_back(fmt::format(
          "procedure {} can write command tables with several statements: their commands do not "
          "leave in statement order, and only the last write of each row counts",
          procedure->name));
    }
  }
  for (const CommandMapping& command : mapping.commands) {
    const auto is_in_topic = [&](std::size_t column) {
      return std::ranges::count(command.topic_levels,
                                decltype(command.topic_levels)::value_type(column)) > 0;
    };
    if (!std::ranges::all_of(command.table->key_columns, is_in_topic)) {
      warnings.push_back(fmt::format(
          "the topic of table {} lacks a column of its primary key: commands of different rows can "
          "leave in another order than their transactions committed",
          command.table->name));
    }
  }
  return warnings;
}

}  // namespace firmdb::connect::mqtt
