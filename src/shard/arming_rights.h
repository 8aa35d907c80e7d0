// Remembers which roles could arm and disarm rules, and since when this leader has known that.
#pragma once

#include <deque>

#include "program/catalog.h"

namespace firmdb::shard {

class ArmingRights {
 public:
  /// Requires ascending versions.
  void adopt_catalog(const program::Catalog& catalog, WallTime now);

  /// Whether `role` has had no right to the rules on `table` in any version adopted or in use
  /// since `time`. False if the versions back to `time` are not known.
  [[nodiscard]] bool is_denied_since(const std::string& role, program::TableId table,
                                     WallTime time) const;

 private:
  struct Rights {
    /// Administrators, and the roles that may execute a procedure with an arming call.
    absl::flat_hash_set<std::string> unrestricted_roles;
    absl::flat_hash_set<std::pair<std::string, program::TableId>> table_grants;

    bool operator==(const Rights&) const = default;
  };

  /// Oldest first, with the time of adoption.
  std::deque<std::pair<WallTime, Rights>> history_;
  std::vector<std::shared_ptr<program::Program>> procedures_;
  /// The ids of those `procedures_` that can reach an arming call.
  std::vector<std::uint32_t> arming_procedures_;
};

}  // namespace firmdb::shard
