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

/// One loss of a right.
struct Revocation {
  std::string role;
  /// The catalog version of the loss.
  std::uint64_t version = 0;
  /// A later change of a rule on another table than `kept_tables` is unauthorized.
  WallTime effective_at;
  /// The same instant in the step-free time of the site that stores this entry.
  WallTime local_effective_at;
  /// The sorted ids of the tables on which the role has had ARM at any time since the loss.
  std::vector<std::uint32_t> kept_tables;

  bool operator==(const Revocation&) const = default;
};

struct CheckedChange {
  ArmingChange change;
  /// A site has found that no Revocation up to this version applies to `change`.
  std::uint64_t checked_version = 0;
};

/// The losses of a right to arm, oldest first. Only the CatalogWriter makes a new version.
struct RevocationList {
  /// The catalog version that last changed it.
  std::uint64_t version = 0;
  std::vector<Revocation> entries;

  /// True if `change` is dated after a loss of its role, on any table.
  [[nodiscard]] bool has_revocation(const ArmingChange& change) const;
  /// False if that is uncertain. `catalog` may be null. `adopted_at` is the step-free time since
  /// which this site has had the change.
  [[nodiscard]] bool is_unauthorized(const CheckedChange& checked, const Catalog* catalog,
                                     WallTime adopted_at = WallTime::max()) const;
  /// Each loss gets the version and the times of `loss`.
  void apply_changes(const std::vector<ArmingRights>& changes, const Revocation& loss);
};

}  // namespace firmdb::program
