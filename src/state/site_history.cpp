#include "state/site_history.h"

#include <algorithm>

namespace firmdb::state {

bool SiteHistory::contains(const HistoryPoint& point) const {
  return point.entry_count <= evicted_entry_count || end.includes(point) ||
         std::ranges::any_of(run_ends,
                             [&](const HistoryPoint& run_end) { return run_end.includes(point); });
}

void SiteHistory::apply_record(const RunRecord& record) {
  if (record.run == kResumeRunRecord.run) {
    rollback.reset();
    return;
  }
  if (run_ends.size() >= kMaxRunCount) {
    evicted_entry_count = run_ends.front().entry_count;
    run_ends.erase(run_ends.begin());
  }
  run_ends.push_back({end.run, end.entry_count - 1, previous_term});
  end.run = record.run;
  is_run_unverified = true;
}

void SiteHistory::apply_record(const PeerPointRecord& record) {
  peer_points.resize(std::max(peer_points.size(), std::size_t{record.site} + 1));
  peer_points[record.site] = record.point;
}

SiteHistory Format3History::convert_history() const {
  SiteHistory history{
      .end = end.convert_point(), .evicted_entry_count = evicted_entry_count, .rollback = rollback};
  std::ranges::transform(run_ends, std::back_inserter(history.run_ends),
                         &Format3Point::convert_point);
  std::ranges::transform(peer_points, std::back_inserter(history.peer_points),
                         &Format3Point::convert_point);
  return history;
}

}  // namespace firmdb::state
