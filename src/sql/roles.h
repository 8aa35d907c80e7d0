// Role statements, and the SQL text in which a role is stored. The functions throw CompileError.
#pragma once

#include <map>

#include "program/catalog.h"
#include "sql/definition_set.h"
#include "sql/parse_tree.h"

namespace firmdb::sql {

/// Returns a role's stored definition without its Role::dropped_objects, for another cluster.
std::string remove_dropped_objects(std::string_view sql);

class RoleSet {
 public:
  /// Loads the roles of `definitions`, which must outlive this object, and the administrator.
  explicit RoleSet(DefinitionSet& definitions);

  /// Applies CREATE, ALTER or DROP ROLE, GRANT or REVOKE, and rejects any other statement.
  void apply_statement(const Node& statement);

  /// Rewrites the role definitions, without grants on objects that no longer exist.
  void store_roles();

  /// In id order, after the administrator. Every other role must have a definition.
  [[nodiscard]] std::vector<std::unique_ptr<program::Role>> list_roles() const;

 private:
  program::Role& get_role(const Node& specification);
  void create_role(const Node& statement);
  void drop_roles(const Node& statement);
  /// Ignores the ids of existing objects.
  void load_dropped_objects(const Node& statement);
  void apply_grant(const Node& statement);
  [[nodiscard]] std::string format_role(const program::Role& role) const;

  /// Returns the newest of the role's Role::dropped_objects, including those that this script
  /// drops.
  [[nodiscard]] std::vector<std::uint32_t> list_dropped_objects(const program::Role& role) const;

  DefinitionSet& definitions_;
  std::map<std::string, program::Role, std::less<>> roles_;
  /// The stored Role::dropped_objects by role name, the last dropped one first.
  std::map<std::string, std::vector<std::uint32_t>> drop_orders_;
};

}  // namespace firmdb::sql
