// Asks the deciders for the outcomes that a participant still lacks when they are due, when their
// home is silent, or after a failover (docs/commit-protocol.md).
#pragma once

#include "participant/intent_index.h"
#include "sched/timer_queue.h"
#include "site/leader_port.h"
#include "state/watermark.h"

namespace firmdb::participant {

class OutcomeRequester {
 public:
  /// Asks about the votes of earlier terms.
  OutcomeRequester(site::LeaderPort& port, IntentIndex& intents,
                   const state::WatermarkTable& watermarks);

  /// The earliest PreparedAttempt::recovery_time that a request for this block can still meet.
  WallTime get_min_recovery_time(const state::BlockHeader& header);
  /// Starts the one timer of `vote`.
  void watch_vote(const PreparedVote& vote);
  void handle_shard_event(const site::ShardEvent& event);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  struct Timer {
    AttemptId vote;
    /// This site's step offset at the time to which the vote's deadlines may refer.
    Duration step_offset{};
  };

  void schedule_timer(const PreparedVote& vote, Duration step_offset);
  /// The time that a request takes to reach the decider that starts a recovery.
  [[nodiscard]] Duration get_request_delay(const state::BlockHeader& header) const;
  /// How long before the recovery time the request is sent.
  [[nodiscard]] Duration get_request_lead(const state::BlockHeader& header) const;
  [[nodiscard]] bool is_suspected(ShardId home) const;
  /// Also the time for which home has not heard this site, once that makes it unreachable.
  [[nodiscard]] Duration get_home_silence(const PreparedVote& vote) const;
  [[nodiscard]] SlotMask select_due_slots(PreparedVote& vote) const;
  void request_recovery(PreparedVote& vote, SlotMask slots);
  void handle_timer(PreparedVote& vote, Duration step_offset);

  site::LeaderPort& port_;
  IntentIndex& intents_;
  const state::WatermarkTable& watermarks_;
  sched::TimerQueue<Timer> timers_;
};

}  // namespace firmdb::participant
