// Which rules a role may arm and disarm, and since when it has lacked the right for the others.
#pragma once

#include <algorithm>
#include <vector>

#include "program/arming_change.h"

namespace firmdb::program {

struct Catalog;

/// The rights of a role after a catalog change that has altered them.
struct ArmingRights {
  std::string role;
  /// It is an administrator, or may execute a procedure that arms or disarms.
  bool is_unrestricted = false;
  /// The sorted ids of the tables with ARM granted.
  std::vector<std::uint32_t> tables;
  /// The change has taken a right away.
  bool has_loss = false;
};

std::vector<ArmingRights> list_changed_rights(const Catalog& previous, const Catalog& catalog);

struct Revocation {
  std::string role;
  /// A later change of a rule on another table than `kept_tables` is unauthorized.
  WallTime effective_at;
  std::vector<std::uint32_t> kept_tables;

  bool operator==(const Revocation&) const = default;
};

/// The roles that have lost a right to arm, oldest first. Only site 0 makes a new version.
struct RevocationList {
  /// The catalog version that last changed it.
  std::uint64_t version = 0;
  std::vector<Revocation> entries;

  /// Returns the entry of the role of `change`, if that took effect before the change.
  [[nodiscard]] const Revocation* find_revocation(const ArmingChange& change) const;
  /// False if that is uncertain. `catalog` may be null.
  [[nodiscard]] bool is_unauthorized(const ArmingChange& change, const Catalog* catalog) const;
  /// A loss takes effect at `effective_at`.
  void apply_changes(const std::vector<ArmingRights>& changes, WallTime effective_at);
};

}  // namespace firmdb::program
