#include "sql/roles.h"

#include <absl/strings/numbers.h>

#include <set>

#include "sql/scope.h"
#include "sql/scram.h"
#include "sql/script.h"

namespace firmdb::sql {
namespace {

using program::DefinitionKind;
using program::kAdministratorRole;
using program::Role;

struct Privilege {
  std::string_view name;
  DefinitionKind kind;
  program::PrivilegeSet objects;
  bool is_in_all = true;
};

constexpr Privilege kPrivileges[] = {
    {"select", DefinitionKind::kTable, &Role::readable_tables},
    {"insert", DefinitionKind::kTable, &Role::insertable_tables},
    {"update", DefinitionKind::kTable, &Role::updatable_tables},
    {"delete", DefinitionKind::kTable, &Role::deletable_tables},
    {"arm", DefinitionKind::kTable, &Role::armable_tables, false},
    {"execute", DefinitionKind::kProcedure, &Role::executable_procedures},
};

/// A stored definition has Role::dropped_objects in this setting. Scripts cannot change it, since
/// ids have another meaning in another cluster.
constexpr std::string_view kDroppedObjectsSetting = "dropped_object_ids";
constexpr std::size_t kMaxDroppedObjectCount = 256;

bool sets_dropped_objects(const Node& statement) {
  return statement.get_type() == "AlterRoleSetStmt" &&
         statement["setstmt"]["name"].get_text() == kDroppedObjectsSetting;
}

/// An absent `list` means ALL. That revokes ARM, but does not grant it.
std::vector<program::PrivilegeSet> get_privileges(const Node& list, DefinitionKind kind,
                                                  bool is_grant) {
  std::set<std::string_view> names;
  for (const Node& item : list.get_items()) {
    item.check_fields({"priv_name"});
    names.insert(item["priv_name"].get_text());
  }
  std::vector<program::PrivilegeSet> privileges;
  for (const Privilege& privilege : kPrivileges) {
    if (privilege.kind == kind &&
        (list ? names.erase(privilege.name) != 0 : privilege.is_in_all || !is_grant)) {
      privileges.push_back(privilege.objects);
    }
  }
  if (!names.empty()) {
    list.throw_error("privilege {} does not apply to a {}", *names.begin(), get_kind_name(kind));
  }
  return privileges;
}

/// Without a verifier, kAdministratorRole logs in with the gateway's initial password. So removing
/// its password stores the verifier of a password that nobody knows.
void set_password(const Node& options, const std::string& password, Role& role) {
  if (!password.empty()) {
    role.password_verifier =
        parse_scram_verifier(password) ? password : make_scram_verifier(password);
    return;
  }
  // format_role() writes this for an administrator that still has the initial password.
  const std::vector<Node> items = options.get_items();
  const bool is_stored_form = role.password_verifier.empty() && items.size() == 2 &&
                              items[0]["defname"].get_text() == "superuser" && items[1]["arg"];
  role.password_verifier =
      role.name == kAdministratorRole && !is_stored_form
          ? make_scram_verifier(generate_random_bytes(ScramVerifier::kKeyBytes))
          : "";
}

void apply_role_options(const Node& options, Role& role) {
  for (const Node& option : options.get_items()) {
    const std::string_view name = option["defname"].get_text();
    const Node value = option["arg"];
    if (name == "password") {
      set_password(options, value.get_literal(), role);
    } else if (name == "superuser" && (value.is_true() || role.name != kAdministratorRole)) {
      if (std::exchange(role.is_administrator, value.is_true()) != value.is_true()) {
        role.max_criticality = role.is_administrator ? kMaxCriticality : 0;
      }
    } else if (name != "canlogin" || !value.is_true()) {
      option.throw_error("this option is not supported for role {}", role.name);
    }
  }
}

void apply_role_setting(const Node& setting, Role& role) {
  const std::vector<Node> values = setting["args"].get_items();
  unsigned criticality = role.is_administrator ? kMaxCriticality : 0;
  if (setting["name"].get_text() != "max_criticality" || values.size() > 1 ||
      (values.size() == 1 && !absl::SimpleAtoi(values[0].get_literal(), &criticality)) ||
      criticality > kMaxCriticality || setting["kind"].get_text() == "VAR_SET_CURRENT") {
    setting.throw_error("the only role setting is max_criticality, from 0 to {}", kMaxCriticality);
  }
  role.max_criticality = criticality;
}

}  // namespace

std::string remove_dropped_objects(std::string_view sql) {
  std::vector<std::string_view> statements;
  visit_statements(sql, [&](Tokens statement) {
    if (!sets_dropped_objects(ParseTree(statement).get_root())) {
      statements.push_back(get_source_text(statement));
    }
  });
  return fmt::to_string(fmt::join(statements, ";\n"));
}

RoleSet::RoleSet(DefinitionSet& definitions) : definitions_(definitions) {
  roles_.emplace(kAdministratorRole, Role{std::string(kAdministratorRole), true, kMaxCriticality});
  for (const program::Definition* definition :
       definitions.list_definitions(DefinitionKind::kRole)) {
    const std::vector<Token> tokens = scan_script(definition->sql);
    for (const Tokens statement : split_statements(tokens)) {
      const ParseTree tree(statement);
      if (tree.get_root().get_type() == "DropRoleStmt") {
        tree.get_root().throw_unsupported("DROP ROLE in a stored definition");
      }
      if (sets_dropped_objects(tree.get_root())) {
        load_dropped_objects(tree.get_root());
      }
      apply_statement(tree.get_root());
    }
  }
}

void RoleSet::apply_statement(const Node& statement) {
  const std::string_view type = statement.get_type();
  if (sets_dropped_objects(statement)) {
    return;
  }
  if (type == "CreateRoleStmt") {
    create_role(statement);
  } else if (type == "AlterRoleStmt") {
    apply_role_options(statement["options"], get_role(statement["role"]));
  } else if (type == "AlterRoleSetStmt") {
    statement.check_fields({"role", "setstmt"});
    apply_role_setting(statement["setstmt"], get_role(statement["role"]));
  } else if (type == "DropRoleStmt") {
    drop_roles(statement);
  } else {
    statement.check_type("GrantStmt");
    apply_grant(statement);
  }
}

Role& RoleSet::get_role(const Node& specification) {
  specification.check_value("roletype", {"ROLESPEC_CSTRING"});
  const auto entry = roles_.find(specification["rolename"].get_text());
  if (entry == roles_.end()) {
    specification.throw_error("role \"{}\" does not exist", specification["rolename"].get_text());
  }
  return entry->second;
}

void RoleSet::create_role(const Node& statement) {
  const std::string name = statement["role"].get_literal();
  const auto [entry, is_new] = roles_.emplace(name, Role{name});
  if (!is_new) {
    statement.throw_error("role \"{}\" already exists", name);
  }
  apply_role_options(statement["options"], entry->second);
}

void RoleSet::drop_roles(const Node& statement) {
  for (const Node& specification : statement["roles"].get_items()) {
    if (statement["missing_ok"] && !roles_.contains(specification["rolename"].get_text())) {
      continue;
    }
    const std::string name = get_role(specification).name;
    if (name == kAdministratorRole) {
      specification.throw_error("role {} is built in and cannot be dropped", name);
    }
    roles_.erase(name);
    definitions_.erase_definition(DefinitionKind::kRole, name);
  }
}

void RoleSet::load_dropped_objects(const Node& statement) {
  for (const Node& value : statement["setstmt"]["args"].get_items()) {
    if (const auto id = static_cast<std::uint32_t>(value.get_integer());
        id != 0 && definitions_.find_definition(id) == nullptr) {
      Role& role = get_role(statement["role"]);
      role.dropped_objects.insert(id);
      drop_orders_[role.name].push_back(id);
    }
  }
}

std::vector<std::uint32_t> RoleSet::list_dropped_objects(const Role& role) const {
  std::set<std::uint32_t> ids;
  for (const auto* objects : {&role.readable_tables, &role.executable_procedures}) {
    std::ranges::copy_if(*objects, std::inserter(ids, ids.end()), [&](std::uint32_t id) {
      return definitions_.find_definition(id) == nullptr;
    });
  }
  std::vector<std::uint32_t> newest_first(ids.begin(), ids.end());
  // Only the objects of earlier scripts are left out.
  if (!role.dropped_objects.empty()) {
    for (const std::uint32_t id : drop_orders_.at(role.name)) {
      if (newest_first.size() < kMaxDroppedObjectCount) {
        newest_first.push_back(id);
      }
    }
  }
  return newest_first;
}

void RoleSet::apply_grant(const Node& statement) {
  statement.check_fields(
      {"is_grant", "targtype", "objtype", "objects", "privileges", "grantees", "behavior"});
  statement.check_value("targtype", {"ACL_TARGET_OBJECT"});
  statement.check_value("objtype", {"OBJECT_TABLE", "OBJECT_PROCEDURE"});
  const bool is_table = statement["objtype"].get_text() == "OBJECT_TABLE";
  const DefinitionKind kind = is_table ? DefinitionKind::kTable : DefinitionKind::kProcedure;
  std::set<std::uint32_t> ids;
  for (const Node& object : statement["objects"].get_items()) {
    const std::string name(is_table ? get_relation_name(object) : object["objname"].get_name());
    ids.insert(definitions_.get_definition(kind, name, object.get_position()).id);
  }
  for (const program::PrivilegeSet privilege :
       get_privileges(statement["privileges"], kind, statement["is_grant"].is_true())) {
    for (const Node& grantee : statement["grantees"].get_items()) {
      auto& objects = get_role(grantee).*privilege;
      if (statement["is_grant"]) {
        objects.insert(ids.begin(), ids.end());
      } else {
        std::ranges::for_each(ids, [&](std::uint32_t id) { objects.erase(id); });
      }
    }
  }
}

std::string RoleSet::format_role(const Role& role) const {
  const std::string name = quote_identifier(role.name);
  std::string sql =
      fmt::format("{0} ROLE {1} {2} PASSWORD '{3}';\nALTER ROLE {1} SET max_criticality = {4}",
                  role.name == kAdministratorRole ? "ALTER" : "CREATE", name,
                  role.is_administrator ? "SUPERUSER" : "NOSUPERUSER", role.password_verifier,
                  role.max_criticality);
  for (const Privilege& privilege : kPrivileges) {
    const auto& objects = role.*privilege.objects;
    for (const std::uint32_t id : std::set(objects.begin(), objects.end())) {
      if (const program::Definition* object = definitions_.find_definition(id)) {
        sql += fmt::format(";\nGRANT {} ON {} {} TO {}", privilege.name,
                           get_kind_name(object->kind), quote_identifier(object->name), name);
      }
    }
  }
  if (const std::vector<std::uint32_t> ids = list_dropped_objects(role); !ids.empty()) {
    sql += fmt::format(";\nALTER ROLE {} SET {} = {}", name, kDroppedObjectsSetting,
                       fmt::join(ids, ", "));
  }
  return sql;
}

void RoleSet::store_roles() {
  for (const auto& [name, role] : roles_) {
    if (name == kAdministratorRole && role.password_verifier.empty() &&
        role.max_criticality == kMaxCriticality) {
      definitions_.erase_definition(DefinitionKind::kRole, name);
    } else {
      definitions_.put_definition(DefinitionKind::kRole, name, format_role(role));
    }
  }
}

std::vector<std::unique_ptr<Role>> RoleSet::list_roles() const {
  std::vector<std::unique_ptr<Role>> roles;
  roles.reserve(roles_.size());
  for (const auto& [name, role] : roles_) {
    roles.push_back(std::make_unique<Role>(role));
    if (name != kAdministratorRole) {
      roles.back()->id = definitions_.get_definition(DefinitionKind::kRole, name, 0).id;
    }
  }
  std::ranges::sort(roles, {}, &Role::id);
  return roles;
}

}  // namespace firmdb::sql
