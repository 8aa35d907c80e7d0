// The reading backlogs of a site's tables. Each table has its own, so a flood delays only itself.
#pragma once

#include <map>

#include "rules/reading_backlog.h"

namespace firmdb::rules {

/// Of every this many bytes or entries, one goes to the waiting tables in equal shares, whatever
/// their ranks, because a client's critical check may read any of them.
inline constexpr std::size_t kUnrankedShareDivisor = 8;

class TableBacklogs {
 public:
  /// Returns nullptr if no reading of `table` waits.
  [[nodiscard]] const ReadingBacklog* find_backlog(program::TableId table) const {
    const auto found = tables_.find(table);
    return found != tables_.end() ? &found->second.backlog : nullptr;
  }
  [[nodiscard]] const ReadingBacklog::Entry* find_newest(program::TableId table,
                                                         ByteView key) const {
    const ReadingBacklog* backlog = find_backlog(table);
    return backlog != nullptr ? backlog->find_newest(key) : nullptr;
  }
  /// The caller adds a reading to the result. `rank` replaces the table's earlier one.
  ReadingBacklog& open_backlog(program::TableId table, Criticality rank);
  /// Returns the backlog whose turn it is, among those with at least `min_rank`, or nullptr. Tables
  /// of the highest rank take turns.
  ReadingBacklog* select_backlog(Criticality min_rank);
  /// Call it after removing entries, before any other function.
  void erase_empty_backlogs() {
    std::erase_if(tables_, [](const auto& table) { return table.second.backlog.empty(); });
  }

  [[nodiscard]] bool empty() const { return tables_.empty(); }
  [[nodiscard]] bool has_backlog(Criticality min_rank) const {
    return std::ranges::any_of(tables_,
                               [&](const auto& table) { return table.second.rank >= min_rank; });
  }
  /// How long the oldest entry has waited.
  [[nodiscard]] Duration get_delay(MonotonicTime now) const;

 private:
  struct TableBacklog {
    ReadingBacklog backlog;
    Criticality rank = 0;
    /// The `turn_count_` of its last turn.
    std::uint64_t last_turn = 0;
  };

  std::map<program::TableId, TableBacklog> tables_;
  std::uint64_t turn_count_ = 0;
};

}  // namespace firmdb::rules
