#include "sql/catalog_builder.h"

#include "sql/compiler.h"
#include "sql/procedure_compiler.h"
#include "sql/roles.h"
#include "sql/rule_compiler.h"
#include "sql/table_compiler.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Definition;
using program::DefinitionKind;
using program::Program;

class CatalogBuilder {
 public:
  CatalogBuilder(Catalog& catalog, const ScriptPositions& positions)
      : catalog_(catalog), positions_(positions), definitions_(catalog.source) {}

  /// Rules need the signatures of procedures, whose bodies need the rules of their tables.
  void compile_definitions() {
    visit_definitions(DefinitionKind::kTable, &CatalogBuilder::add_table);
    visit_definitions(DefinitionKind::kProcedure, &CatalogBuilder::add_signature);
    visit_definitions(DefinitionKind::kRule, &CatalogBuilder::add_rule);
    visit_definitions(DefinitionKind::kProcedure, &CatalogBuilder::add_body);
    propagate_effects();
    catalog_.roles = RoleSet(definitions_).list_roles();
    for (const auto& role : catalog_.roles) {
      catalog_.roles_by_name.emplace(role->name, role.get());
    }
  }

 private:
  void visit_definitions(DefinitionKind kind, void (CatalogBuilder::*visit)(const Definition&)) {
    for (const Definition* definition : definitions_.list_definitions(kind)) {
      try {
        (this->*visit)(*definition);
      } catch (CompileError& failure) {
        attribute_error(*definition, failure.error);
        throw;
      }
    }
  }

  void attribute_error(const Definition& definition, Error& error) const {
    if (const auto entry = positions_.find(definition.id); entry != positions_.end()) {
      error.position += entry->second - 1;
    } else {
      error.position = 0;
      error.message = fmt::format("{} {} depends on a dropped or changed object: {}",
                                  get_kind_name(definition.kind), definition.name, error.message);
    }
  }

  template <typename Object>
  static Object& add_object(std::vector<std::unique_ptr<Object>>& objects,
                            const Definition& definition) {
    Object& object = *objects.emplace_back(std::make_unique<Object>());
    object.id = definition.id;
    object.name = definition.name;
    return object;
  }

  void add_table(const Definition& definition) {
    Table& table = add_object(catalog_.tables, definition);
    compile_table(catalog_, ParseTree(definition.sql, 1).get_root(), table);
    if (table.id < program::kFirstDefinitionId) {
      table.kind = program::TableKind::kSystem;
    }
    catalog_.tables_by_name.emplace(table.name, &table);
    catalog_.tables_by_id.emplace(table.id, &table);
  }

  void add_signature(const Definition& definition) {
    Program& procedure = add_object(catalog_.procedures, definition);
    compilers_.try_emplace(definition.id, catalog_, definition.sql, procedure);
    catalog_.procedures_by_name.emplace(procedure.name, &procedure);
  }

  void add_rule(const Definition& definition) {
    program::Rule& rule = add_object(catalog_.rules, definition);
    rule.is_enabled = definition.is_enabled;
    compile_rule(catalog_, ParseTree(definition.sql, 1).get_root(), rule);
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
  DefinitionSet definitions_;
  std::map<std::uint32_t, ProcedureCompiler> compilers_;
  absl::flat_hash_map<const Program*, std::vector<Program*>> callers_;
};

}  // namespace

std::shared_ptr<const Catalog> build_catalog(program::CatalogSource source,
                                             const ScriptPositions& positions) {
  auto catalog = std::make_shared<Catalog>();
  catalog->source = std::move(source);
  CatalogBuilder(*catalog, positions).compile_definitions();
  return catalog;
}

Compiled<Catalog> compile_catalog(const program::CatalogSource& source) {
  return catch_compile_error([&] { return build_catalog(source, {}); });
}

}  // namespace firmdb::sql
