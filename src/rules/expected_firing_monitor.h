// Refuses a child that its parent's prepare announced, if no handoff arrives by its control point.
#pragma once

#include "sched/timer_queue.h"
#include "txn/coordinator.h"

namespace firmdb::rules {

/// Returns nullopt unless `description` is the encoded Description of firing `id`, whose home is
/// `home`.
std::optional<TransactionInfo> decode_remote_info(ShardId home, const TransactionId& id,
                                                  ByteView description);

class ExpectedFiringMonitor {
 public:
  /// Watches the expected firings of earlier terms.
  ExpectedFiringMonitor(site::LeaderContext& context, const txn::Coordinator& coordinator);

  void watch_firing(const state::ExpectedFiring& firing);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  void refuse_firing(const state::ExpectedFiring& firing);

  site::LeaderContext& context_;
  const txn::Coordinator& coordinator_;
  sched::TimerQueue<TransactionId> timers_;
};

}  // namespace firmdb::rules
