#include "program/arming_rights.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include <boost/hana/functional/overload.hpp>
#include <map>
#include <set>

#include "program/code.h"
#include "program/rule_set.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMaxRevocationCount = 256;

/// The ids of the procedures that call each procedure.
using CallerMap = absl::flat_hash_map<std::uint32_t, std::vector<std::uint32_t>>;
/// Stands for arm_rule() and disarm_rule(). No procedure has this id.
constexpr std::uint32_t kBuiltInId = 0;

// A triggered procedure cannot arm or disarm a rule, so only CALL counts.
void add_calls(const StatementList& statements, std::uint32_t caller, CallerMap& callers) {
  const auto add_body = [&](const StatementList& body) { add_calls(body, caller, callers); };
  const auto add_statement = boost::hana::overload(
      [&](const ArmingCall&) { callers[kBuiltInId].push_back(caller); },
      [&](const Call& call) { callers[call.procedure->id].push_back(caller); },
      [&](const Block& block) { add_body(block.body); },
      [&](const Conditional& conditional) {
        for (const Branch& branch : conditional.branches) {
          add_body(branch.body);
        }
        add_body(conditional.otherwise);
      },
      [&](const auto& node) {
        if constexpr (requires { node.block; }) {
          add_body(node.block.body);
        }
      });
  for (const Statement& statement : statements) {
    std::visit(add_statement, statement.node);
  }
}

std::vector<std::uint32_t> list_arming_procedures(const Catalog& catalog) {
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

std::map<std::string, ArmingRights> list_rights(const Catalog& catalog) {
  const std::vector<std::uint32_t> procedures = list_arming_procedures(catalog);
  std::map<std::string, ArmingRights> rights;
  for (const auto& role : catalog.roles) {
    ArmingRights& entry = rights[role->name];
    entry.is_unrestricted =
        role->is_administrator || absl::c_any_of(role->executable_procedures, [&](auto id) {
          return absl::c_binary_search(procedures, id);
        });
    entry.tables.assign(role->armable_tables.begin(), role->armable_tables.end());
    absl::c_sort(entry.tables);
  }
  return rights;
}

bool precedes(const Revocation& entry, const ArmingChange& change) {
  return change.changed_at > entry.effective_at && entry.role == change.role;
}

}  // namespace

std::vector<ArmingRights> list_changed_rights(const Catalog& previous, const Catalog& catalog) {
  if (previous.roles == catalog.roles && previous.procedures == catalog.procedures) {
    return {};
  }
  std::map<std::string, ArmingRights> old_rights = list_rights(previous);
  std::map<std::string, ArmingRights> new_rights = list_rights(catalog);
  for (const auto& [role, rights] : old_rights) {
    new_rights.try_emplace(role);
  }
  std::vector<ArmingRights> changes;
  for (auto& [role, rights] : new_rights) {
    const ArmingRights& old = old_rights[role];
    if (rights.is_unrestricted != old.is_unrestricted || rights.tables != old.tables) {
      rights.role = role;
      rights.has_loss = old.is_unrestricted || !absl::c_includes(rights.tables, old.tables);
      changes.push_back(std::move(rights));
    }
  }
  return changes;
}

bool RevocationList::has_revocation(const ArmingChange& change) const {
  return absl::c_any_of(entries, [&](const Revocation& entry) { return precedes(entry, change); });
}

bool RevocationList::is_unauthorized(const CheckedChange& checked, const Catalog* catalog,
                                     WallTime adopted_at) const {
  return absl::c_any_of(entries, [&](const Revocation& entry) {
    if (entry.version <= checked.checked_version || adopted_at <= entry.local_effective_at ||
        !precedes(entry, checked.change)) {
      return false;
    }
    const Rule* rule =
        catalog != nullptr ? catalog->rules->find_rule(checked.change.rule) : nullptr;
    return entry.kept_tables.empty() ||
           (rule != nullptr && !absl::c_binary_search(entry.kept_tables, rule->table));
  });
}

// Invariant: since an entry's `effective_at`, its role has had no right beyond `kept_tables`.
void RevocationList::apply_changes(const std::vector<ArmingRights>& changes,
                                   const Revocation& loss) {
  for (const ArmingRights& rights : changes) {
    if (rights.has_loss) {
      entries.push_back(loss);
      entries.back().role = rights.role;
    }
    std::set<std::vector<std::uint32_t>> table_sets;
    std::vector<Revocation> remaining_entries;
    for (Revocation& entry : entries) {
      if (entry.role == rights.role) {
        std::vector<std::uint32_t> tables;
        absl::c_set_union(entry.kept_tables, rights.tables, std::back_inserter(tables));
        // An earlier entry with the same tables rejects all that this one does.
        if (rights.is_unrestricted || !table_sets.insert(tables).second) {
          continue;
        }
        entry.kept_tables = std::move(tables);
      }
      remaining_entries.push_back(std::move(entry));
    }
    entries = std::move(remaining_entries);
  }
  if (entries.size() > kMaxRevocationCount) {
    entries.erase(entries.begin(), entries.end() - kMaxRevocationCount);
  }
}

}  // namespace firmdb::program
