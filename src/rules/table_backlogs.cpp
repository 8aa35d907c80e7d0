#include "rules/table_backlogs.h"

namespace firmdb::rules {

ReadingBacklog& TableBacklogs::open_backlog(program::TableId table, Criticality rank) {
  TableBacklog& opened = tables_[table];
  opened.rank = rank;
  return opened.backlog;
}

ReadingBacklog* TableBacklogs::select_backlog(Criticality min_rank) {
  if (!has_backlog(min_rank)) {
    return nullptr;
  }
  const bool is_ranked = ++turn_count_ % kUnrankedShareDivisor != 0;
  TableBacklog& selected =
      std::ranges::min_element(tables_, {}, [&](const auto& entry) {
        const TableBacklog& table = entry.second;
        return std::tuple(table.rank < min_rank, is_ranked ? -int{table.rank} : 0, table.last_turn);
      })->second;
  selected.last_turn = turn_count_;
  return &selected.backlog;
}

Duration TableBacklogs::get_delay(MonotonicTime now) const {
  Duration delay{};
  for (const auto& [id, table] : tables_) {
    delay = std::max(delay, table.backlog.get_delay(now));
  }
  return delay;
}

}  // namespace firmdb::rules
