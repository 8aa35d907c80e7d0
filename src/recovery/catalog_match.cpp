#include "recovery/catalog_match.h"

#include <fmt/format.h>

#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::recovery {
namespace {

/// One of the two may have columns that ALTER TABLE has added.
bool is_same_table(const program::Table& first, const program::Table& second) {
  const auto is_same_column = [](const program::Column& left, const program::Column& right) {
    return left.name == right.name && left.type == right.type;
  };
  const auto [first_end, second_end] =
      std::ranges::mismatch(first.columns, second.columns, is_same_column);
  return first.kind == second.kind && first.primary_key == second.primary_key &&
         first.site_column == second.site_column && first.time_column == second.time_column &&
         first.shard_range_size == second.shard_range_size &&
         first.get_initial_column_count() == second.get_initial_column_count() &&
         (first_end == first.columns.end() || second_end == second.columns.end());
}

}  // namespace

DefinitionMap index_definitions(std::vector<program::Definition> definitions) {
  DefinitionMap map;
  for (program::Definition& definition : definitions) {
    const std::uint32_t id = definition.id;
    map[id] = std::move(definition);
  }
  return map;
}

std::vector<std::string> list_differences(const DefinitionMap& previous,
                                          const DefinitionMap& next) {
  std::vector<std::string> phrases;
  const auto add_phrase = [&](std::string_view verb, const program::Definition& definition) {
    phrases.push_back(
        fmt::format("{} {} {}", verb, get_kind_name(definition.kind), definition.name));
  };
  for (const auto& [id, definition] : previous) {
    if (!next.contains(id)) {
      add_phrase("drop", definition);
    }
  }
  for (const auto& [id, definition] : next) {
    if (const auto earlier = previous.find(id); earlier == previous.end()) {
      add_phrase("create", definition);
    } else if (earlier->second != definition) {
      add_phrase("change", definition);
    }
  }
  return phrases;
}

CatalogMatch::CatalogMatch(const DefinitionMap& source, const DefinitionMap& cluster) {
  program::CatalogSource source_tables;
  program::CatalogSource cluster_tables;
  for (const auto& [id, definition] : cluster) {
    const auto saved = source.find(id);
    if (saved == source.end() || saved->second.kind != definition.kind ||
        saved->second.name != definition.name) {
      continue;
    }
    if (definition.kind == program::DefinitionKind::kRule) {
      rule_names_[id] = definition.name;
    } else if (definition.kind == program::DefinitionKind::kTable) {
      source_tables.definitions.push_back(saved->second);
      cluster_tables.definitions.push_back(definition);
      source_tables.next_id = cluster_tables.next_id = id + 1;
    }
  }
  const auto saved_catalog = session::get_or_throw(sql::compile_catalog(source_tables));
  catalog_ = session::get_or_throw(sql::compile_catalog(cluster_tables));
  for (const auto& table : catalog_->tables) {
    if (table->kind != program::TableKind::kSystem &&
        is_same_table(*table, *saved_catalog->find_table(table->id))) {
      tables_.push_back(table.get());
    }
  }
}

const program::Table* CatalogMatch::find_table(program::TableId id) const {
  if (id == program::kHoldOffsTable) {
    return catalog_->find_table(id);
  }
  const auto table = std::ranges::lower_bound(tables_, id, {}, &program::Table::id);
  return table != tables_.end() && (*table)->id == id ? *table : nullptr;
}

const std::string* CatalogMatch::find_rule_name(std::uint32_t id) const {
  const auto name = rule_names_.find(id);
  return name != rule_names_.end() ? &name->second : nullptr;
}

}  // namespace firmdb::recovery
