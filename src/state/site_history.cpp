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
  peer_points.extend_to(record.shard);
  peer_points[record.shard] = record.point;
}

}  // namespace firmdb::state
