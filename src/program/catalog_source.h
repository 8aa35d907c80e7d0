// The stored and distributed form of the catalog: SQL text with stable ids.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace firmdb::program {

using CatalogVersion = std::uint64_t;

inline constexpr std::size_t kMaxCatalogBytes = std::size_t{2} << 20U;

enum class DefinitionKind : std::uint8_t { kTable, kProcedure, kRule, kRole, kMaxValue = kRole };

struct Definition {
  DefinitionKind kind = DefinitionKind::kTable;
  /// Unique among all definitions and never reused. CREATE OR REPLACE keeps it.
  std::uint32_t id = 0;
  std::string name;
  /// Statements that recreate the object. A password appears only as a SCRAM verifier.
  std::string sql;
  bool is_enabled = true;
};

/// Lower ids belong to the system tables.
inline constexpr std::uint32_t kFirstDefinitionId = 16;

struct CatalogSource {
  /// 0 is the empty catalog.
  CatalogVersion version = 0;
  std::uint32_t next_id = kFirstDefinitionId;
  std::vector<Definition> definitions;
};

}  // namespace firmdb::program
