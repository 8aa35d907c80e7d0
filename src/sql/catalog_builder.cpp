#include "sql/catalog_builder.h"

#include "program/read_template.h"
#include "program/rule_inputs.h"
#include "program/rule_set.h"
#include "program/table_ranks.h"
#include "program/write_template.h"
#include "sql/compile_limits.h"
#include "sql/compiler.h"
#include "sql/procedure_compiler.h"
#include "sql/retry_checks.h"
#include "sql/roles.h"
#include "sql/rule_compiler.h"
#include "sql/table_compiler.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Definition;
using program::DefinitionKind;
using program::Program;

/// Returns the ids of the tables, procedures and roles that `previous` defines in the same way.
absl::flat_hash_set<std::uint32_t> list_unchanged_ids(const program::CatalogSource& source,
                                                      const Catalog* previous) {
  if (previous == nullptr) {
    return {};
  }
  absl::flat_hash_map<std::uint32_t, const Definition*> previous_definitions;
  for (const Definition& definition : previous->source.definitions) {
    previous_definitions.emplace(definition.id, &definition);
  }
  absl::flat_hash_set<std::uint32_t> ids;
  for (std::uint32_t system_id = 0; system_id < program::kFirstDefinitionId; ++system_id) {
    ids.insert(system_id);
  }
  for (const Definition& definition : source.definitions) {
    const auto entry = previous_definitions.find(definition.id);
    if (entry != previous_definitions.end() && *entry->second == definition) {
      ids.insert(definition.id);
    }
  }
  return ids;
}

class CatalogBuilder {
 public:
  CatalogBuilder(Catalog& catalog, const ScriptPositions& positions, const Inheritance& inheritance)
      : catalog_(catalog),
        positions_(positions),
        inheritance_(inheritance),
        definitions_(catalog.source),
        unchanged_ids_(list_unchanged_ids(catalog.source, inheritance.catalog)) {}

  /// Rules need the signatures of procedures, whose bodies need the rules of their tables.
  void compile_definitions() {
    visit_definitions(DefinitionKind::kTable, &CatalogBuilder::add_table);
    check_history_names();
    const bool has_inherited_procedures = try_inherit_procedures();
    if (!has_inherited_procedures) {
      compile_signatures();
    }
    inherit_rules();
    precompile_all_rules();
    visit_definitions(DefinitionKind::kRule, &CatalogBuilder::add_rule);
    attach_rules();
    if (!has_inherited_procedures) {
      compile_bodies();
    } else if (!are_procedure_tables_current()) {
      compile_signatures();
      compile_bodies();
    }
    check_retry_shapes(catalog_, added_rule_ids_, positions_, inheritance_);
    catalog_.table_ranks = program::rank_reading_tables(catalog_);
    catalog_.roles = RoleSet(definitions_).list_roles();
    for (const auto& role : catalog_.roles) {
      catalog_.roles_by_name.emplace(role->name, role.get());
    }
  }

 private:
  using Visitor = void (CatalogBuilder::*)(const Definition&);

  void visit_definition(const Definition& definition, Visitor visit) {
    try {
      catalog_.is_compiling_stored_definition = !positions_.contains(definition.id);
      catalog_.script_compiled_bytes = &script_compiled_bytes_;
      (this->*visit)(definition);
      catalog_.is_compiling_stored_definition = false;
      catalog_.script_compiled_bytes = nullptr;
    } catch (CompileError& failure) {
      attribute_error(definition, failure.error);
      throw;
    }
  }

  void visit_definitions(DefinitionKind kind, Visitor visit) {
    for (const Definition* definition : definitions_.list_definitions(kind)) {
      visit_definition(*definition, visit);
    }
  }

  void attribute_error(const Definition& definition, Error& error) const {
    if (const auto entry = positions_.find(definition.id); entry != positions_.end()) {
      error.position += entry->second - 1;
    } else if (inheritance_.enabled_ids.contains(definition.id)) {
      error.position = 0;
      error.message = fmt::format("rule {} cannot be enabled: {}", definition.name, error.message);
    } else {
      error.position = 0;
      error.message = fmt::format("{} {} depends on a dropped or changed object: {}",
                                  get_kind_name(definition.kind), definition.name, error.message);
    }
  }

  template <typename Object>
  static Object& add_object(std::vector<std::shared_ptr<Object>>& objects,
                            const Definition& definition) {
    Object& object = *objects.emplace_back(std::make_shared<Object>());
    object.id = definition.id;
    object.name = definition.name;
    return object;
  }

  void index_table(Table& table) {
    catalog_.tables_by_name.emplace(table.name, &table);
    catalog_.tables_by_id[table.id] = &table;
  }

  void add_table(const Definition& definition) {
    if (unchanged_ids_.contains(definition.id) &&
        inheritance_.catalog->find_table(definition.id) != nullptr &&
        inheritance_.catalog->find_table(definition.id)->name == definition.name) {
      index_table(*catalog_.tables.emplace_back(
          *std::ranges::lower_bound(inheritance_.catalog->tables, definition.id, {}, &Table::id)));
      return;
    }
    Table& table = add_object(catalog_.tables, definition);
    TableCompiler(catalog_, table).compile_definition(definition.sql, 1);
    if (table.id < program::kFirstDefinitionId) {
      table.kind = program::TableKind::kSystem;
    }
    index_table(table);
  }

  void check_history_names() const {
    for (const auto& table : catalog_.tables) {
      if (const Table* owner = catalog_.find_history_table(table->name)) {
        throw_error(0, "relation \"{}\" cannot be both a table and the history of {}", table->name,
                    owner->name);
      }
    }
  }

  /// Procedures point to each other, so they are inherited only if none has changed.
  bool try_inherit_procedures() {
    const Catalog* const previous = inheritance_.catalog;
    const auto is_unchanged = [&](const auto& procedure) {
      return unchanged_ids_.contains(procedure->id);
    };
    if (previous == nullptr ||
        previous->procedures.size() !=
            definitions_.list_definitions(DefinitionKind::kProcedure).size() ||
        !std::ranges::all_of(previous->procedures, is_unchanged)) {
      return false;
    }
    catalog_.procedures = previous->procedures;
    catalog_.procedures_by_name = previous->procedures_by_name;
    catalog_.procedure_tables = previous->procedure_tables;
    return true;
  }

  /// A procedure's body depends on its tables, and on the rules of the durable ones.
  [[nodiscard]] bool are_procedure_tables_current() const {
    return std::ranges::all_of(catalog_.procedure_tables, [&](const std::shared_ptr<Table>& table) {
      return table->kind == program::TableKind::kDurable
                 ? catalog_.find_table(table->id) == table.get()
                 : unchanged_ids_.contains(table->id);
    });
  }

  void compile_signatures() {
    catalog_.procedures_by_name.clear();
    catalog_.procedures.clear();
    visit_definitions(DefinitionKind::kProcedure, &CatalogBuilder::add_signature);
  }

  void compile_bodies() {
    visit_definitions(DefinitionKind::kProcedure, &CatalogBuilder::add_body);
    propagate_effects();
    for (const auto& procedure : catalog_.procedures) {
      procedure->write_template = compile_write_template(*procedure);
      procedure->read_template = compile_read_template(*procedure);
    }
    catalog_.procedure_tables = catalog_.tables;
  }

  void add_signature(const Definition& definition) {
    Program& procedure = add_object(catalog_.procedures, definition);
    compilers_.try_emplace(definition.id, catalog_, definition.sql, procedure);
    catalog_.procedures_by_name.emplace(procedure.name, &procedure);
  }

  /// A compiled rule depends on procedure signatures, on the tables of its settings and, if other
  /// cells follow NEW, on the column count.
  void inherit_rules() {
    const Catalog* const previous = inheritance_.catalog;
    if (previous == nullptr) {
      return;
    }
    rules_ = std::make_shared<program::RuleSet>(*previous->rules);
    for (const program::RuleId id : inheritance_.excluded_ids) {
      rules_->remove_rule(id);
    }
    absl::flat_hash_set<std::string> changed_procedures;
    for (const auto& procedure : previous->procedures) {
      const Program* const current = catalog_.find_procedure(procedure->name);
      if (current == nullptr ||
          !std::ranges::equal(current->code->parameters, procedure->code->parameters, {},
                              &program::Parameter::type, &program::Parameter::type)) {
        changed_procedures.insert(procedure->name);
      }
    }
    absl::flat_hash_set<program::TableId> widened_tables;
    for (const auto& table : catalog_.tables) {
      const Table* const earlier = previous->find_table(table->id);
      if (earlier != nullptr && earlier->columns.size() != table->columns.size()) {
        widened_tables.insert(table->id);
      }
    }
    const auto is_dropped = [&](program::TableId id) { return catalog_.find_table(id) == nullptr; };
    if (changed_procedures.empty() && widened_tables.empty() &&
        std::ranges::none_of(previous->tables, is_dropped, &Table::id)) {
      return;
    }
    for (const program::Rule* rule : rules_->list_rules()) {
      const std::optional<program::Call>& contingency = rule->code->action.contingency;
      const program::RuleInputs* const inputs = rule->code->inputs.get();
      const bool has_two_rows = rule->event == program::RuleEvent::kUpdate ||
                                rule->uses_previous_sample || inputs != nullptr;
      if ((has_two_rows && widened_tables.contains(rule->table)) ||
          (inputs != nullptr &&
           std::ranges::any_of(inputs->lookups, is_dropped, &program::SettingLookup::table)) ||
          changed_procedures.contains(rule->procedure) ||
          (contingency && changed_procedures.contains(contingency->procedure_name))) {
        definitions_.insert_definition(rule->to_definition());
        rules_->remove_rule(rule->id);
      }
    }
  }

  /// Only the rules of the script count toward its limit.
  void precompile_all_rules() {
    std::vector<const Definition*> stored_rules;
    std::vector<const Definition*> new_rules;
    for (const Definition* rule : definitions_.list_definitions(DefinitionKind::kRule)) {
      (positions_.contains(rule->id) ? new_rules : stored_rules).push_back(rule);
    }
    precompiled_rules_ = precompile_rules(catalog_, stored_rules);
    catalog_.script_compiled_bytes = &script_compiled_bytes_;
    precompiled_rules_.merge(precompile_rules(catalog_, new_rules));
    catalog_.script_compiled_bytes = nullptr;
  }

  void add_rule(const Definition& definition) {
    if (rules_->find_rule(definition.id) != nullptr ||
        rules_->find_rule(definition.name) != nullptr) {
      throw_error(0, "definition {} has a duplicate name or id {}", definition.name, definition.id);
    }
    added_rule_ids_.push_back(definition.id);
    const auto precompiled = precompiled_rules_.find(definition.id);
    const std::size_t rule_count = rules_->add_rule(
        precompiled != precompiled_rules_.end() ? precompiled->second
                                                : compile_rule_definition(catalog_, definition));
    if (positions_.contains(definition.id) || inheritance_.enabled_ids.contains(definition.id)) {
      check_limit(rule_count, kMaxRulesPerKey,
                  "the number of rules whose conditions fix the same key values, or none,", 1);
    }
  }

  void attach_rules() {
    catalog_.rules = rules_;
    for (std::shared_ptr<Table>& table : catalog_.tables) {
      rules_->finish_index(*table);
      if (const program::RuleIndex* index = rules_->find_index(table->id);
          index != table->rule_index) {
        // An earlier version may share the table.
        catalog_.tables_by_name.erase(table->name);
        table = std::make_shared<Table>(*table);
        table->rule_index = index;
        index_table(*table);
      }
    }
    std::erase_if(catalog_.source.definitions, [](const Definition& definition) {
      return definition.kind == DefinitionKind::kRule;
    });
    catalog_.source.definitions.shrink_to_fit();
  }

  void add_body(const Definition& definition) {
    for (const Program* callee : compilers_.at(definition.id).compile_body()) {
      callers_[callee].push_back(catalog_.procedures_by_name.at(definition.name));
    }
  }

  void propagate_effects() {
    std::vector<const Program*> changed;
    changed.reserve(catalog_.procedures.size());
    for (const auto& procedure : catalog_.procedures) {
      changed.push_back(procedure.get());
    }
    while (!changed.empty()) {
      const Program* const callee = changed.back();
      changed.pop_back();
      for (Program* caller : callers_[callee]) {
        if (inherit_effects(*caller, *callee)) {
          changed.push_back(caller);
        }
      }
    }
  }

  Catalog& catalog_;
  const ScriptPositions& positions_;
  const Inheritance& inheritance_;
  DefinitionSet definitions_;
  const absl::flat_hash_set<std::uint32_t> unchanged_ids_;
  std::shared_ptr<program::RuleSet> rules_ = std::make_shared<program::RuleSet>();
  std::vector<program::RuleId> added_rule_ids_;
  absl::flat_hash_map<program::RuleId, RulePointer> precompiled_rules_;
  std::atomic<std::size_t> script_compiled_bytes_ = 0;
  std::map<std::uint32_t, ProcedureCompiler> compilers_;
  absl::flat_hash_map<const Program*, std::vector<Program*>> callers_;
};

}  // namespace

std::shared_ptr<const Catalog> build_catalog(program::CatalogSource source,
                                             const ScriptPositions& positions,
                                             const Inheritance& inheritance) {
  auto catalog = std::make_shared<Catalog>();
  catalog->source = std::move(source);
  CatalogBuilder(*catalog, positions, inheritance).compile_definitions();
  return catalog;
}

Compiled<Catalog> compile_catalog(const program::CatalogSource& source) {
  return compile_schema(source, nullptr);
}

Compiled<Catalog> compile_schema(const program::CatalogSource& source, const Catalog* previous) {
  return catch_compile_error([&] { return build_catalog(source, {}, {previous}); });
}

}  // namespace firmdb::sql
