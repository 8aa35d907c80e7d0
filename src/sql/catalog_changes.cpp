#include "sql/catalog_changes.h"

#include "base/codec.h"
#include "program/code.h"
#include "program/retry_shape.h"
#include "program/rule_set.h"
#include "sql/catalog_builder.h"
#include "sql/rule_changes.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::CatalogChange;
using program::Definition;

constexpr std::size_t kMaxListedDeadlines = 20;
constexpr std::size_t kMaxWarningCount = 20;
constexpr std::size_t kMinObsoleteBytes = std::size_t{4} << 10U;

/// Only a check's rows at its own shard can predict its children.
std::vector<std::string> list_shard_warnings(const AppliedScript& applied) {
  const program::Catalog& catalog = *applied.catalog;
  std::vector<std::string> warnings;
  for (const Definition& definition : applied.change.source.definitions) {
    const program::Rule* rule = catalog.rules->find_rule(definition.id);
    if (rule == nullptr || warnings.size() >= kMaxWarningCount) {
      continue;
    }
    const program::Table& sensors = *catalog.find_table(rule->table);
    const program::Program& check = *catalog.find_procedure(rule->procedure);
    if (sensors.kind != program::TableKind::kReading || check.can_write || check.is_read_only) {
      continue;
    }
    for (const program::TableId id : check.code->selected_tables) {
      if (const program::Table* plan = catalog.find_table(id);
          plan != nullptr && plan->kind == program::TableKind::kDurable &&
          plan->shard_range_size != sensors.shard_range_size) {
        warnings.push_back(fmt::format(
            R"(the actions of rule "{}" may start a round trip later: its check reads "{}", which is not split like "{}")",
            rule->name, plan->name, sensors.name));
        break;
      }
    }
  }
  return warnings;
}

std::vector<std::string> list_probe_warnings(const AppliedScript& applied) {
  const program::Catalog& catalog = *applied.catalog;
  absl::flat_hash_set<std::uint32_t> ids;
  for (const Definition& definition : applied.change.source.definitions) {
    ids.insert(definition.id);
  }
  std::vector<std::string> warnings;
  for (const program::RuleId id : catalog.warned_rules) {
    const program::Rule& rule = *catalog.rules->find_rule(id);
    if (const std::string_view warning = find_probe_warning(catalog, rule);
        !warning.empty() && warnings.size() < kMaxWarningCount &&
        (ids.contains(id) || ids.contains(catalog.find_procedure(rule.procedure)->id))) {
      warnings.push_back(fmt::format(R"(rule "{}": {})", rule.name, warning));
    }
  }
  return warnings;
}

std::vector<std::pair<Duration, std::string>> list_shortest_deadlines(
    const AppliedScript& applied) {
  std::vector<std::pair<Duration, std::string>> deadlines;
  for (const Definition& definition : applied.change.source.definitions) {
    const program::Rule* rule = applied.catalog->rules->find_rule(definition.id);
    if (rule != nullptr && rule->constant_deadline) {
      deadlines.emplace_back(*rule->constant_deadline, rule->name);
    }
  }
  std::ranges::sort(deadlines);
  deadlines.resize(std::min(deadlines.size(), kMaxListedDeadlines));
  return deadlines;
}

EncodedChange encode_change(const Catalog& previous, const AppliedScript& applied,
                            std::size_t stored_bytes) {
  const Catalog& catalog = *applied.catalog;
  const std::size_t live_bytes =
      encode_bytes(catalog.source).size() + catalog.rules->get_byte_count();
  EncodedChange encoded{.is_complete = stored_bytes > (2 * live_bytes) + kMinObsoleteBytes,
                        .version = catalog.source.version,
                        .next_id = catalog.source.next_id,
                        .shortest_deadlines = list_shortest_deadlines(applied),
                        .rule_changes = list_rule_changes(previous, applied),
                        .changed_rights = program::list_changed_rights(previous, catalog),
                        .shard_warnings = list_shard_warnings(applied),
                        .probe_warnings = list_probe_warnings(applied)};
  for (const auto& table : catalog.tables) {
    encoded.table_ids.push_back(table->id);
  }
  if (!encoded.is_complete) {
    encoded.bytes = encode_bytes(applied.change);
    return encoded;
  }
  CatalogChange complete{catalog.source};
  for (const program::Rule* rule : catalog.rules->list_rules()) {
    complete.source.definitions.push_back(rule->to_definition());
  }
  encoded.bytes = encode_bytes(complete);
  return encoded;
}

/// Applies `changes` to `merged`. The result's definitions are in id order.
CatalogChange merge_changes(CatalogChange merged, ByteView changes) {
  std::map<std::uint32_t, Definition> definitions;
  const auto take_definitions = [&](program::CatalogSource& source) {
    for (Definition& definition : std::exchange(source.definitions, {})) {
      const std::uint32_t id = definition.id;
      definitions[id] = std::move(definition);
    }
  };
  take_definitions(merged.source);
  for (ByteReader reader(changes); !reader.is_at_end();) {
    CatalogChange change;
    decode_from(reader, change);
    if (reader.has_failed()) {
      throw_error(0, "the change after catalog version {} is malformed", merged.source.version);
    }
    take_definitions(change.source);
    merged.source = std::move(change.source);
    for (const std::uint32_t id : change.dropped_ids) {
      definitions.erase(id);
      merged.dropped_ids.push_back(id);
    }
  }
  for (auto& [id, definition] : definitions) {
    merged.source.definitions.push_back(std::move(definition));
  }
  return merged;
}

/// Removes from `change` the rules that `previous` has unchanged.
Inheritance extract_inheritance(const Catalog& previous, CatalogChange& change, bool is_complete) {
  Inheritance inheritance{&previous, std::move(change.dropped_ids)};
  absl::flat_hash_set<program::RuleId> unchanged_ids;
  for (const Definition& definition : change.source.definitions) {
    const program::Rule* rule = previous.rules->find_rule(definition.id);
    if (rule != nullptr && rule->to_definition() == definition) {
      unchanged_ids.insert(definition.id);
    } else {
      inheritance.excluded_ids.push_back(definition.id);
    }
  }
  std::erase_if(change.source.definitions, [&](const Definition& definition) {
    return unchanged_ids.contains(definition.id);
  });
  if (is_complete) {
    for (const program::Rule* rule : previous.rules->list_rules()) {
      if (!unchanged_ids.contains(rule->id)) {
        inheritance.excluded_ids.push_back(rule->id);
      }
    }
  }
  return inheritance;
}

}  // namespace

Compiled<EncodedChange> compile_change(const std::shared_ptr<const Catalog>& catalog,
                                       std::string_view script, std::size_t stored_bytes) {
  return catch_compile_error([&] {
    return std::make_shared<const EncodedChange>(
        encode_change(*catalog, apply_script(*catalog, script), stored_bytes));
  });
}

Compiled<EncodedChange> compile_restore(const std::shared_ptr<const Catalog>& catalog,
                                        ByteView definitions, std::size_t stored_bytes) {
  return catch_compile_error([&] {
    const auto decoded = decode_bytes<std::vector<Definition>>(definitions);
    if (!decoded) {
      throw_error(0, "the definitions to restore are malformed");
    }
    return std::make_shared<const EncodedChange>(
        encode_change(*catalog, apply_restored_definitions(*catalog, *decoded), stored_bytes));
  });
}

Compiled<Catalog> load_changes(const std::shared_ptr<const Catalog>& previous, ByteView changes,
                               bool is_complete) {
  return catch_compile_error([&] {
    CatalogChange change =
        merge_changes(is_complete ? CatalogChange() : CatalogChange{previous->source}, changes);
    const Inheritance inheritance =
        previous ? extract_inheritance(*previous, change, is_complete) : Inheritance();
    return build_catalog(std::move(change.source), {}, inheritance);
  });
}

}  // namespace firmdb::sql
