// The rows that a parent writes, which its early children must not have read.
#pragma once

#include "program/executor.h"

namespace firmdb::txn {

/// Sorted.
using WrittenRows = std::vector<std::pair<ShardId, program::Key>>;

/// Returns none unless `effects` trigger a child.
inline WrittenRows list_written_rows(const program::Effects& effects,
                                     const program::ShardMap& map) {
  WrittenRows rows;
  if (!effects.triggers.empty()) {
    for (const program::Write& write : effects.writes) {
      rows.emplace_back(map.find_owner(write.site, write.key), write.key);
    }
    std::ranges::sort(rows);
  }
  return rows;
}

}  // namespace firmdb::txn
