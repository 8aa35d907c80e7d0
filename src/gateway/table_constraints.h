// Recovers the source text of a table's defaults and CHECK constraints, which compilation discards.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace firmdb::gateway {

struct TableConstraints {
  /// `name` and `column` may be empty.
  struct Check {
    std::string name;
    std::string column;
    std::string clause;
  };

  /// Expressions by column name.
  std::map<std::string, std::string> defaults;
  std::vector<Check> checks;
};

/// `definition` is the SQL of a table in a compiled catalog.
TableConstraints extract_table_constraints(const std::string& definition);

}  // namespace firmdb::gateway
