#include "txn/outdated_block.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "program/code.h"
#include "program/key.h"

namespace firmdb::txn {
namespace {

using program::Catalog;

Error make_error(std::string_view object) {
  return {Reason::kCatalogChanged,
          fmt::format("{} changed while the transaction was open; run it again", object)};
}

Error make_rule_error(const program::Table& table) {
  return make_error("a rule of table " + table.name);
}

/// Returns a procedure of `earlier` that `latest` has replaced or dropped, or nullptr.
const program::Definition* find_changed_procedure(const Catalog& earlier, const Catalog& latest) {
  absl::flat_hash_map<std::uint32_t, std::string_view> texts;
  for (const program::Definition& definition : latest.source.definitions) {
    texts.emplace(definition.id, definition.sql);
  }
  const auto changed =
      std::ranges::find_if(earlier.source.definitions, [&](const program::Definition& definition) {
        return definition.kind == program::DefinitionKind::kProcedure &&
               texts[definition.id] != definition.sql;
      });
  return changed != earlier.source.definitions.end() ? &*changed : nullptr;
}

bool calls_procedure(const program::Program* statement) {
  return statement != nullptr && std::ranges::count(statement->code->required_privileges,
                                                    &program::Role::executable_procedures,
                                                    &program::RequiredPrivilege::privilege) > 0;
}

std::optional<Error> check_written_rules(const Transaction& transaction, const Catalog& latest) {
  for (const program::TableId table : transaction.attempt.rule_checked_tables) {
    const Catalog& earlier = *transaction.catalog;
    if (earlier.rules->get_digest(table) != latest.rules->get_digest(table)) {
      return make_rule_error(*earlier.find_table(table));
    }
  }
  return std::nullopt;
}

}  // namespace

void record_written_tables(Attempt& attempt, const program::WriteSet& writes) {
  for (const program::WriteSet::Part& part : writes.parts) {
    ByteReader work(writes.get_work(part));
    for (std::uint64_t count = work.read_varint(); count > 0; --count) {
      const program::RowOperation row = program::read_row_operation(work);
      const program::TableId table = program::get_table_id(row.key);
      if (row.kind && std::ranges::count(attempt.rule_checked_tables, table) == 0) {
        attempt.rule_checked_tables.push_back(table);
      }
    }
  }
}

std::optional<Error> check_attempt_catalog(const Transaction& transaction, const Catalog& latest) {
  if (transaction.catalog.get() == &latest) [[likely]] {
    return std::nullopt;
  }
  const Run* run = transaction.attempt.run.get();
  // Otherwise it has read no write that follows the change.
  const bool may_follow_change = run != nullptr && !run->reads.empty() &&
                                 (run->has_outdated_catalog || run->reads.has_locks());
  return transaction.client && may_follow_change ? check_block_catalog(transaction, nullptr, latest)
                                                 : check_written_rules(transaction, latest);
}

std::optional<Error> check_block_catalog(const Transaction& block,
                                         const program::Program* next_statement,
                                         const Catalog& latest) {
  const Catalog& earlier = *block.catalog;
  if (&earlier == &latest) [[likely]] {
    return std::nullopt;
  }
  const program::Effects no_effects;
  const Run* run = block.attempt.run.get();
  const program::Effects& effects = run != nullptr ? run->effects : no_effects;
  for (const program::ArmingChange& change : effects.arming_changes) {
    if (latest.rules->find_rule(change.rule) == nullptr) {
      return make_error("rule " + change.rule_name);
    }
  }
  // A child that has not run yet uses its parent's catalog, and can write any table.
  const bool can_write_any_table = !effects.deferred.empty() || !effects.triggers.empty() ||
                                   (run != nullptr && run->completion.has_children());
  bool uses_procedure = can_write_any_table || calls_procedure(next_statement);
  absl::flat_hash_set<program::TableId> written_tables(block.attempt.rule_checked_tables.begin(),
                                                       block.attempt.rule_checked_tables.end());
  for (const program::Write& write : effects.writes) {
    written_tables.insert(program::get_table_id(write.key));
  }
  for (const auto& table : earlier.tables) {
    if (table->kind != program::TableKind::kDurable ||
        (!can_write_any_table && !written_tables.contains(table->id))) {
      continue;
    }
    const std::uint64_t digest = earlier.rules->get_digest(table->id);
    if (digest != latest.rules->get_digest(table->id)) {
      return make_rule_error(*table);
    }
    uses_procedure = uses_procedure || digest != 0;
  }
  const program::Definition* procedure =
      uses_procedure ? find_changed_procedure(earlier, latest) : nullptr;
  return procedure != nullptr ? std::optional(make_error("procedure " + procedure->name))
                              : std::nullopt;
}

}  // namespace firmdb::txn
