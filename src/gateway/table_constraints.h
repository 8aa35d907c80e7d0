// Recovers the source text of a table's defaults and CHECK constraints, which compilation discards.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace firmdb::gateway {

struct TableConstraints {
  /// Expressions by column name.
  std::map<std::string, std::string> defaults;
  /// Pairs of a name, which may be empty, and "CHECK (...)".
  std::vector<std::pair<std::string, std::string>> checks;
};

/// `definition` is the SQL of a table in a compiled catalog.
TableConstraints extract_table_constraints(const std::string& definition);

}  // namespace firmdb::gateway
