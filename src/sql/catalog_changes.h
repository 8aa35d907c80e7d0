// Converts between DDL scripts, encoded catalog changes and compiled catalogs. The time of each
// function depends on the rules that change, not on all rules. Thread-safe, and too slow for a
// shard's thread.
#pragma once

#include "base/bytes.h"
#include "program/arming_rights.h"
#include "sql/compiler.h"

namespace firmdb::sql {

struct EncodedChange {
  /// A program::CatalogChange.
  Bytes bytes;
  /// The change is relative to the empty catalog, and so replaces all earlier ones.
  bool is_complete = false;
  program::CatalogVersion version = 0;
  std::uint32_t next_id = 0;
  std::vector<program::TableId> table_ids;
  /// The constant deadline and the name of new and changed rules, shortest first.
  std::vector<std::pair<Duration, std::string>> shortest_deadlines;
  std::vector<program::RuleChange> rule_changes;
  std::vector<program::ArmingRights> changed_rights;
  /// For a cluster with several shards at a site: about new and changed rules.
  std::vector<std::string> shard_warnings;
  /// The program::find_probe_warning() of the rules that it defines, or whose procedure it defines.
  std::vector<std::string> probe_warnings;
};

/// Applies `script` to `catalog`, which `stored_bytes` of changes define. The result is complete if
/// most of those bytes are obsolete.
Compiled<EncodedChange> compile_change(const std::shared_ptr<const program::Catalog>& catalog,
                                       std::string_view script, std::size_t stored_bytes);

/// The same for `definitions`, an encoded std::vector<program::Definition> from a backup.
Compiled<EncodedChange> compile_restore(const std::shared_ptr<const program::Catalog>& catalog,
                                        ByteView definitions, std::size_t stored_bytes);

/// Applies concatenated `changes` to `previous`, or to the empty catalog if the first
/// `is_complete`. Shares the unchanged rules with `previous`, which may be null if `is_complete`.
Compiled<program::Catalog> load_changes(const std::shared_ptr<const program::Catalog>& previous,
                                        ByteView changes, bool is_complete);

}  // namespace firmdb::sql
