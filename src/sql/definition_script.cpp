// apply_definitions() edits the catalog's text and compiles the result. A definition that refers
// to a dropped object then fails to compile, so no dependency graph is needed. Only the rules
// that a statement names are loaded into the editable text.

#include <set>

#include "base/codec.h"
#include "program/rule_set.h"
#include "sql/catalog_builder.h"
#include "sql/compiler.h"
#include "sql/roles.h"
#include "sql/scope.h"
#include "sql/statement_class.h"
#include "sql/table_editor.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Definition;
using program::DefinitionKind;

class CatalogEditor {
 public:
  explicit CatalogEditor(const Catalog& catalog)
      : catalog_(catalog), definitions_(catalog.source), roles_(definitions_) {}

  void apply_statement(const ParseTree& tree) {
    const Node statement = tree.get_root();
    check_statement_kind(statement, StatementKind::kDefinition);
    const std::string_view type = statement.get_type();
    if (type == "CreateStmt") {
      create_object(tree, DefinitionKind::kTable, get_relation_name(statement["relation"]));
    } else if (type == "CreateFunctionStmt") {
      create_object(tree, DefinitionKind::kProcedure, statement["funcname"].get_name());
    } else if (type == "RuleStmt") {
      create_rule(tree);
    } else if (type == "DropStmt") {
      drop_objects(statement);
    } else if (type == "AlterTableStmt") {
      alter_table(tree);
    } else {
      roles_.apply_statement(statement);
    }
  }

  void restore_definition(const Definition& definition) {
    definitions_.release_system_name(definition);
    if (definition.kind == DefinitionKind::kRule) {
      load_rule(catalog_.rules->find_rule(definition.name));
    } else if (definitions_.find_definition(definition.kind, definition.name) != nullptr) {
      throw_error(0, "{} \"{}\" already exists", get_kind_name(definition.kind), definition.name);
    }
    std::string sql = definition.kind == DefinitionKind::kRole
                          ? remove_dropped_objects(definition.sql)
                          : definition.sql;
    definitions_.put_definition(definition.kind, definition.name, std::move(sql)).is_enabled =
        definition.is_enabled;
  }

  /// Call it after the last apply_statement().
  void store_roles() { roles_.store_roles(); }

  AppliedScript build_next_version() {
    program::CatalogSource source = definitions_.to_source(catalog_.source.version + 1);
    program::CatalogChange change = make_change(source);
    auto next = build_catalog(
        std::move(source), positions_,
        {&catalog_, {loaded_rule_ids_.begin(), loaded_rule_ids_.end()}, enabled_rule_ids_});
    check_limit(encode_bytes(next->source).size(), program::kMaxSchemaBytes,
                "the size of all tables, procedures and roles in bytes", 0);
    check_limit(next->rules->get_byte_count(), program::kMaxRuleSetBytes,
                "the size of all rules in bytes", 0);
    return {std::move(next), std::move(change)};
  }

 private:
  [[nodiscard]] program::CatalogChange make_change(const program::CatalogSource& source) const {
    program::CatalogChange change{source};
    absl::flat_hash_set<std::uint32_t> unchanged_ids;
    for (const Definition& previous : catalog_.source.definitions) {
      if (const Definition* current = definitions_.find_definition(previous.id);
          current == nullptr) {
        change.dropped_ids.push_back(previous.id);
      } else if (*current == previous) {
        unchanged_ids.insert(previous.id);
      }
    }
    std::erase_if(change.source.definitions, [&](const Definition& definition) {
      return unchanged_ids.contains(definition.id);
    });
    std::ranges::copy_if(
        loaded_rule_ids_, std::back_inserter(change.dropped_ids),
        [&](program::RuleId id) { return definitions_.find_definition(id) == nullptr; });
    return change;
  }

  /// Accepts nullptr.
  void load_rule(const program::Rule* rule) {
    if (rule != nullptr && loaded_rule_ids_.insert(rule->id).second) {
      definitions_.insert_definition(rule->to_definition());
      rules_by_table_[catalog_.find_table(rule->table)->name].insert(rule->name);
    }
  }

  void create_object(const ParseTree& tree, DefinitionKind kind, std::string_view object_name) {
    const Node statement = tree.get_root();
    const std::string name(object_name);
    if (definitions_.find_definition(kind, name) == nullptr || statement["replace"]) {
      const std::string sql(get_source_text(tree.get_tokens()));
      positions_[definitions_.put_definition(kind, name, sql).id] = statement.get_position();
    } else if (!statement["if_not_exists"]) {
      statement.throw_error("{} \"{}\" already exists", get_kind_name(kind), name);
    }
  }

  void create_rule(const ParseTree& tree) {
    const Node statement = tree.get_root();
    const std::string name = statement["rulename"].get_literal();
    const std::string table(get_relation_name(statement["relation"]));
    load_rule(catalog_.rules->find_rule(name));
    if (rules_by_table_[table].insert(name).second &&
        definitions_.find_definition(DefinitionKind::kRule, name) != nullptr) {
      statement.throw_error("rule \"{}\" already exists on another table", name);
    }
    create_object(tree, DefinitionKind::kRule, name);
  }

  void drop_objects(const Node& statement) {
    statement.check_value("removeType", {"OBJECT_TABLE", "OBJECT_PROCEDURE", "OBJECT_RULE"});
    statement.check_value("behavior", {"DROP_RESTRICT"});
    const std::string_view type = statement["removeType"].get_text();
    for (const Node& object : statement["objects"].get_items()) {
      if (type == "OBJECT_PROCEDURE") {
        drop_object(statement, DefinitionKind::kProcedure,
                    std::string(object["objname"].get_name()));
      } else if (type == "OBJECT_TABLE") {
        drop_table(statement, std::string(object.get_name()));
      } else {
        drop_rule(statement, object.get_items());
      }
    }
  }

  void drop_object(const Node& statement, DefinitionKind kind, const std::string& name) {
    if (statement["missing_ok"] && definitions_.find_definition(kind, name) == nullptr) {
      return;
    }
    const Definition& definition =
        definitions_.get_definition(kind, name, statement.get_position());
    if (definition.id < program::kFirstDefinitionId) {
      statement.throw_error("system table {} cannot be dropped", name);
    }
    definitions_.erase_definition(kind, name);
  }

  void drop_table(const Node& statement, const std::string& name) {
    drop_object(statement, DefinitionKind::kTable, name);
    if (const Table* table = catalog_.find_table(name)) {
      for (const program::Rule* rule : catalog_.rules->list_rules()) {
        load_rule(rule->table == table->id ? rule : nullptr);
      }
    }
    for (const std::string& rule : std::exchange(rules_by_table_[name], {})) {
      definitions_.erase_definition(DefinitionKind::kRule, rule);
    }
  }

  /// `names` is the table's name followed by the rule's.
  void drop_rule(const Node& statement, const std::vector<Node>& names) {
    if (names.size() != 2) {
      statement.throw_unsupported("a qualified table name in DROP RULE");
    }
    const std::string table = names[0].get_literal();
    const std::string rule = names[1].get_literal();
    load_rule(catalog_.rules->find_rule(rule));
    if (!statement["missing_ok"]) {
      get_rule(statement, table, rule);
    }
    if (rules_by_table_[table].erase(rule) != 0) {
      definitions_.erase_definition(DefinitionKind::kRule, rule);
    }
  }

  Definition& get_rule(const Node& statement, const std::string& table, const std::string& name) {
    load_rule(catalog_.rules->find_rule(name));
    if (!rules_by_table_[table].contains(name)) {
      statement.throw_error(R"(rule "{}" for relation "{}" does not exist)", name, table);
    }
    return definitions_.get_definition(DefinitionKind::kRule, name, statement.get_position());
  }

  void alter_table(const ParseTree& tree) {
    const Node statement = tree.get_root();
    statement.check_fields({"relation", "cmds", "objtype", "missing_ok"});
    statement.check_value("objtype", {"OBJECT_TABLE"});
    const std::string table(get_relation_name(statement["relation"]));
    if (statement["missing_ok"] &&
        definitions_.find_definition(DefinitionKind::kTable, table) == nullptr) {
      return;
    }
    for (const Node& command : statement["cmds"].get_items()) {
      const std::string_view kind = command["subtype"].get_text();
      if (kind == "AT_EnableRule" || kind == "AT_DisableRule") {
        Definition& rule = get_rule(statement, table, command["name"].get_literal());
        if (!std::exchange(rule.is_enabled, kind == "AT_EnableRule") && rule.is_enabled) {
          enabled_rule_ids_.insert(rule.id);
        }
      } else {
        edit_table(statement["relation"], command, tree.get_tokens());
      }
    }
  }

  void edit_table(const Node& relation, const Node& command, Tokens tokens) {
    Definition& definition = definitions_.get_definition(
        DefinitionKind::kTable, std::string(get_relation_name(relation)), relation.get_position());
    if (definition.id < program::kFirstDefinitionId) {
      relation.throw_error("system table {} cannot be altered", definition.name);
    }
    const auto created = positions_.find(definition.id);
    const auto position =
        created == positions_.end() ? std::nullopt : std::optional(created->second);
    TableEditor& editor =
        table_editors_.try_emplace(definition.id, definition, position).first->second;
    editor.apply_command(command, tokens);
    definition.sql = editor.format_definition();
  }

  const Catalog& catalog_;
  DefinitionSet definitions_;
  RoleSet roles_;
  absl::flat_hash_map<std::string, absl::flat_hash_set<std::string>> rules_by_table_;
  std::set<program::RuleId> loaded_rule_ids_;
  absl::flat_hash_set<program::RuleId> enabled_rule_ids_;
  std::map<program::TableId, TableEditor> table_editors_;
  ScriptPositions positions_;
};

}  // namespace

AppliedScript apply_script(const Catalog& catalog, std::string_view script) {
  CatalogEditor editor(catalog);
  const std::vector<Token> tokens = scan_script(script);
  for (const Tokens statement : split_statements(tokens)) {
    check_token_count(statement);
    editor.apply_statement(ParseTree(statement));
  }
  editor.store_roles();
  return editor.build_next_version();
}

AppliedScript apply_restored_definitions(const Catalog& catalog,
                                         const std::vector<Definition>& definitions) {
  CatalogEditor editor(catalog);
  for (const Definition& definition : definitions) {
    editor.restore_definition(definition);
  }
  return editor.build_next_version();
}

Compiled<Catalog> apply_definitions(const Catalog& catalog, std::string_view script) {
  return catch_compile_error([&] { return apply_script(catalog, script).catalog; });
}

}  // namespace firmdb::sql
