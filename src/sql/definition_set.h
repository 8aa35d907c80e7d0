// An editable, indexed CatalogSource that also has the system tables.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "program/catalog_source.h"
#include "sql/compile_error.h"

namespace firmdb::sql {

/// A pointer to a definition is valid until it is erased.
class DefinitionSet {
 public:
  using Definition = program::Definition;
  using Kind = program::DefinitionKind;

  /// Throws CompileError if two definitions have the same id, or the same kind and name.
  explicit DefinitionSet(const program::CatalogSource& source);

  Definition* find_definition(Kind kind, const std::string& name);
  [[nodiscard]] const Definition* find_definition(std::uint32_t id) const;
  /// Throws CompileError at `position` if there is no such definition.
  Definition& get_definition(Kind kind, const std::string& name, Position position);
  /// In id order.
  [[nodiscard]] std::vector<const Definition*> list_definitions(Kind kind) const;

  /// An earlier release may have `stored` a table under a later system table's name. That system
  /// table has the suffix `_system` until the other is erased.
  void release_system_name(const Definition& stored);
  /// Keeps the definition's id. Throws like the constructor.
  void insert_definition(const Definition& definition);
  /// Adds a definition, or replaces the text of an existing one.
  Definition& put_definition(Kind kind, const std::string& name, std::string sql);
  void erase_definition(Kind kind, const std::string& name);

  /// Omits the system tables.
  [[nodiscard]] program::CatalogSource to_source(program::CatalogVersion version) const;

 private:
  void rename_table(Definition& table, std::string name);

  std::uint32_t next_id_;
  std::map<std::uint32_t, Definition> definitions_;
  absl::flat_hash_map<std::pair<Kind, std::string>, Definition*> names_;
};

}  // namespace firmdb::sql
