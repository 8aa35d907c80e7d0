#include "shard/arming_rights.h"

#include <absl/algorithm/container.h>

#include <boost/hana/functional/overload.hpp>
#include <ranges>

#include "program/code.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxHistoryLength = 64;

/// The ids of the procedures that call each procedure.
using CallerMap = absl::flat_hash_map<std::uint32_t, std::vector<std::uint32_t>>;
/// Stands for arm_rule() and disarm_rule(). No procedure has this id.
constexpr std::uint32_t kBuiltInId = 0;

// A triggered procedure cannot arm or disarm a rule, so only CALL counts.
void add_calls(const program::StatementList& statements, std::uint32_t caller, CallerMap& callers) {
  const auto add_body = [&](const program::StatementList& body) {
    add_calls(body, caller, callers);
  };
  const auto add_statement = boost::hana::overload(
      [&](const program::ArmingCall&) { callers[kBuiltInId].push_back(caller); },
      [&](const program::Call& call) { callers[call.procedure->id].push_back(caller); },
      [&](const program::Block& block) { add_body(block.body); },
      [&](const program::Conditional& conditional) {
        for (const program::Branch& branch : conditional.branches) {
          add_body(branch.body);
        }
        add_body(conditional.otherwise);
      },
      [&](const auto& node) {
        if constexpr (requires { node.block; }) {
          add_body(node.block.body);
        }
      });
  for (const program::Statement& statement : statements) {
    std::visit(add_statement, statement.node);
  }
}

std::vector<std::uint32_t> list_arming_procedures(const program::Catalog& catalog) {
  CallerMap callers;
  for (const auto& procedure : catalog.procedures) {
    add_calls(procedure->code->body, procedure->id, callers);
  }
  std::vector<std::uint32_t> ids{kBuiltInId};
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (const auto node = callers.extract(ids[index])) {
      ids.insert(ids.end(), node.mapped().begin(), node.mapped().end());
    }
  }
  absl::c_sort(ids);
  return ids;
}

}  // namespace

void ArmingRights::adopt_catalog(const program::Catalog& catalog, WallTime now) {
  if (procedures_ != catalog.procedures) {
    procedures_ = catalog.procedures;
    arming_procedures_ = list_arming_procedures(catalog);
  }
  Rights rights;
  for (const auto& role : catalog.roles) {
    if (role->is_administrator || absl::c_any_of(role->executable_procedures, [&](auto id) {
          return absl::c_binary_search(arming_procedures_, id);
        })) {
      rights.unrestricted_roles.insert(role->name);
    }
    for (const program::TableId table : role->armable_tables) {
      rights.table_grants.emplace(role->name, table);
    }
  }
  if (history_.empty() || history_.back().second != rights) {
    history_.emplace_back(now, std::move(rights));
  }
  if (history_.size() > kMaxHistoryLength) {
    history_.pop_front();
  }
}

bool ArmingRights::is_denied_since(const std::string& role, program::TableId table,
                                   WallTime time) const {
  for (const auto& [adopted_at, rights] : std::views::reverse(history_)) {
    if (rights.unrestricted_roles.contains(role) ||
        rights.table_grants.contains(std::pair(role, table))) {
      return false;
    }
    if (adopted_at < time) {
      return true;
    }
  }
  return false;
}

}  // namespace firmdb::shard
