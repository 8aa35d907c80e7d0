// Relates the definitions of a recovery's source to the cluster's. An id can name different
// definitions in the two, if a site ordered DDL that no other site has received.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "program/catalog.h"

namespace firmdb::recovery {

using DefinitionMap = absl::btree_map<std::uint32_t, program::Definition>;

DefinitionMap index_definitions(std::vector<program::Definition> definitions);

/// Returns a phrase such as "drop table feeder" for each difference from `previous` to `next`.
std::vector<std::string> list_differences(const DefinitionMap& previous, const DefinitionMap& next);

class CatalogMatch {
 public:
  CatalogMatch() = default;
  /// Throws std::runtime_error if a table does not compile.
  CatalogMatch(const DefinitionMap& source, const DefinitionMap& cluster);

  /// Returns the cluster's table, or nullptr unless it is the one that has `id` in the source.
  [[nodiscard]] const program::Table* find_table(program::TableId id) const;
  /// Returns nullptr unless `id` is the same rule in both.
  [[nodiscard]] const std::string* find_rule_name(std::uint32_t id) const;
  /// The results of find_table(), without the system tables.
  [[nodiscard]] const std::vector<const program::Table*>& get_tables() const { return tables_; }

 private:
  std::shared_ptr<const program::Catalog> catalog_;
  std::vector<const program::Table*> tables_;
  absl::flat_hash_map<std::uint32_t, std::string> rule_names_;
};

}  // namespace firmdb::recovery
