// apply_definitions() edits the catalog's text and compiles the result. A definition that refers
// to a dropped object then fails to compile, so no dependency graph is needed.

#include "base/codec.h"
#include "sql/catalog_builder.h"
#include "sql/compiler.h"
#include "sql/roles.h"
#include "sql/scope.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Definition;
using program::DefinitionKind;

class CatalogEditor {
 public:
  explicit CatalogEditor(const Catalog& catalog)
      : version_(catalog.source.version + 1), definitions_(catalog.source), roles_(definitions_) {
    for (const auto& rule : catalog.rules) {
      rules_by_table_[catalog.find_table(rule->table)->name].insert(rule->name);
    }
  }

  void apply_statement(const ParseTree& tree) {
    const Node statement = tree.get_root();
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
      alter_table(statement);
    } else {
      roles_.apply_statement(statement);
    }
  }

  std::shared_ptr<const Catalog> build_next_version() {
    roles_.store_roles();
    program::CatalogSource source = definitions_.to_source(version_);
    check_limit(encode_bytes(source).size(), program::kMaxCatalogBytes, "catalog size in bytes", 0);
    return build_catalog(std::move(source), positions_);
  }

 private:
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
    if (!statement["missing_ok"]) {
      get_rule(statement, table, rule);
    }
    if (rules_by_table_[table].erase(rule) != 0) {
      definitions_.erase_definition(DefinitionKind::kRule, rule);
    }
  }

  Definition& get_rule(const Node& statement, const std::string& table, const std::string& name) {
    if (!rules_by_table_[table].contains(name)) {
      statement.throw_error(R"(rule "{}" for relation "{}" does not exist)", name, table);
    }
    return definitions_.get_definition(DefinitionKind::kRule, name, statement.get_position());
  }

  void alter_table(const Node& statement) {
    statement.check_fields({"relation", "cmds", "objtype"});
    statement.check_value("objtype", {"OBJECT_TABLE"});
    const std::string table(get_relation_name(statement["relation"]));
    for (const Node& command : statement["cmds"].get_items()) {
      command.check_value("subtype", {"AT_EnableRule", "AT_DisableRule"});
      get_rule(statement, table, command["name"].get_literal()).is_enabled =
          command["subtype"].get_text() == "AT_EnableRule";
    }
  }

  program::CatalogVersion version_;
  DefinitionSet definitions_;
  RoleSet roles_;
  absl::flat_hash_map<std::string, absl::flat_hash_set<std::string>> rules_by_table_;
  ScriptPositions positions_;
};

}  // namespace

Compiled<Catalog> apply_definitions(const Catalog& catalog, std::string_view script) {
  return catch_compile_error([&] {
    CatalogEditor editor(catalog);
    const std::vector<Token> tokens = scan_script(script);
    for (const Tokens statement : split_statements(tokens)) {
      editor.apply_statement(ParseTree(statement));
    }
    return editor.build_next_version();
  });
}

}  // namespace firmdb::sql
