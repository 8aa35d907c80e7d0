// The log records that say what a site holds for its cursors. The field order of these structs is
// part of the disk format (docs/formats/shard-state.md).
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace firmdb::state {

/// A leader's option. It is logged, so that every replica holds the same records.
struct CursorPolicy {
  /// For the HeldRecords of each stream. 0: none are held.
  std::uint64_t max_bytes = 0;
};

struct NamedTable {
  std::string name;
  /// The tables that have had this name since the cursor named it, oldest first.
  std::vector<std::uint32_t> ids;

  bool operator==(const NamedTable&) const = default;
};

/// The tables whose changes a cursor or a subscription follows. Empty: all.
using TableFilter = std::vector<NamedTable>;

struct CursorTablesRecord {
  std::string cursor;
  TableFilter tables;
};

/// No cursor needs the held records of one group before `end_sequence`.
struct StreamReleaseRecord {
  bool is_outcomes = false;
  Bytes group_key;
  std::uint64_t end_sequence = 0;
};

}  // namespace firmdb::state
