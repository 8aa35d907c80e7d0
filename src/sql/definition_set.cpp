#include "sql/definition_set.h"

#include "sql/system_tables.h"

namespace firmdb::sql {

using program::Definition;

constexpr const char* kSystemSuffix = "_system";

DefinitionSet::DefinitionSet(const program::CatalogSource& source) : next_id_(source.next_id) {
  for (const Definition& definition : list_system_tables()) {
    insert_definition(definition);
  }
  for (const Definition& definition : source.definitions) {
    release_system_name(definition);
    insert_definition(definition);
  }
}

void DefinitionSet::rename_table(Definition& table, std::string name) {
  names_.erase(std::pair(Kind::kTable, table.name));
  table.name = std::move(name);
  if (!names_.emplace(std::pair(Kind::kTable, table.name), &table).second) {
    throw_error(0, "definition {} has a duplicate name or id {}", table.name, table.id);
  }
}

void DefinitionSet::release_system_name(const Definition& stored) {
  if (Definition* const table = find_definition(stored.kind, stored.name);
      table != nullptr && table->id < program::kFirstDefinitionId) {
    rename_table(*table, table->name + kSystemSuffix);
  }
}

void DefinitionSet::insert_definition(const Definition& definition) {
  const auto [entry, is_new] = definitions_.emplace(definition.id, definition);
  if (!is_new ||
      !names_.emplace(std::pair(definition.kind, definition.name), &entry->second).second) {
    throw_error(0, "definition {} has a duplicate name or id {}", definition.name, definition.id);
  }
}

Definition* DefinitionSet::find_definition(Kind kind, const std::string& name) {
  const auto entry = names_.find(std::pair(kind, name));
  return entry == names_.end() ? nullptr : entry->second;
}

const Definition* DefinitionSet::find_definition(std::uint32_t id) const {
  const auto entry = definitions_.find(id);
  return entry == definitions_.end() ? nullptr : &entry->second;
}

Definition& DefinitionSet::get_definition(Kind kind, const std::string& name, Position position) {
  Definition* const definition = find_definition(kind, name);
  if (definition == nullptr) {
    throw_error(position, "{} \"{}\" does not exist", get_kind_name(kind), name);
  }
  return *definition;
}

std::vector<const Definition*> DefinitionSet::list_definitions(Kind kind) const {
  std::vector<const Definition*> matches;
  for (const auto& [id, definition] : definitions_) {
    if (definition.kind == kind) {
      matches.push_back(&definition);
    }
  }
  return matches;
}

Definition& DefinitionSet::put_definition(Kind kind, const std::string& name, std::string sql) {
  if (find_definition(kind, name) == nullptr) {
    insert_definition({kind, next_id_++, name});
  }
  Definition& definition = get_definition(kind, name, 0);
  definition.sql = std::move(sql);
  return definition;
}

void DefinitionSet::erase_definition(Kind kind, const std::string& name) {
  if (const auto entry = names_.extract(std::pair(kind, name))) {
    const std::string released_name = entry.key().second;
    definitions_.erase(definitions_.find(entry.mapped()->id));
    if (Definition* const table = find_definition(kind, released_name + kSystemSuffix);
        table != nullptr && table->id < program::kFirstDefinitionId) {
      rename_table(*table, released_name);
    }
  }
}

program::CatalogSource DefinitionSet::to_source(program::CatalogVersion version) const {
  program::CatalogSource source{version, next_id_};
  for (const auto& [id, definition] : definitions_) {
    if (id >= program::kFirstDefinitionId) {
      source.definitions.push_back(definition);
    }
  }
  return source;
}

}  // namespace firmdb::sql
