#include "rules/event_throttle.h"

#include <algorithm>

namespace firmdb::rules {
namespace {

/// A table that has been quiet can raise the events of this time at once.
constexpr Duration kBurstTime = std::chrono::milliseconds(200);
/// Events beyond the minimum rate that found credits delay later ones by at most this.
constexpr Duration kMaxDelay = sched::kMaxQueueDelay / 2;
constexpr Duration kExemptionTime = std::chrono::minutes(1);

}  // namespace

void EventThrottle::count_event(program::TableId table) {
  const MonotonicTime now = context_.node.now.monotonic;
  MonotonicTime& ready_at = tables_[table].ready_at;
  ready_at = std::min(std::max(ready_at, now - kBurstTime) + event_interval_, now + kMaxDelay);
}

void EventThrottle::exempt_table(program::TableId table) {
  if (const auto found = tables_.find(table); found != tables_.end()) {
    found->second.exempt_until = context_.node.now.monotonic + kExemptionTime;
  }
}

bool EventThrottle::is_throttled(program::TableId table, Criticality rank,
                                 std::size_t queued_count) const {
  const MonotonicTime now = context_.node.now.monotonic;
  const txn::Admission& admission = limiter_.get_admission();
  const std::size_t waiter_count = admission.count_waiters(rank);
  // A short queue remains, or less critical work would start in its gaps.
  if ((waiter_count == 0 && !limiter_.is_skipping(rank)) ||
      waiter_count + queued_count <= admission.get_credits().get_limit() / 2) [[likely]] {
    return false;
  }
  // The top class is not delayed in a burst.
  if (context_.node.policy.is_top(rank) && context_.node.policy.admission_level <= rank) {
    return false;
  }
  const auto found = tables_.find(table);
  return found != tables_.end() && now >= found->second.exempt_until &&
         now < found->second.ready_at;
}

}  // namespace firmdb::rules
