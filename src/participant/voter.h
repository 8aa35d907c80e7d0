// A site's part in commits that write its rows: votes on the slots of a block, and logs and
// acknowledges their outcomes (docs/commit-protocol.md).
#pragma once

#include <absl/container/btree_map.h>

#include "participant/active_requests.h"
#include "participant/delayed_write_monitor.h"
#include "participant/fence_enforcer.h"
#include "participant/outcome_requester.h"
#include "participant/vote_checker.h"
#include "participant/vote_pacer.h"

namespace firmdb::participant {

class Voter {
 public:
  /// The references must outlive the voter.
  struct Dependencies {
    site::LeaderPort& port;
    /// These two are replicated.
    state::VoteStore& votes;
    const state::WatermarkTable& watermarks;
    FenceEnforcer& fences;
    IntentIndex& intents;
    VoteChecker& checker;
    ConflictManager& conflicts;
  };

  explicit Voter(const Dependencies& dependencies);

  /// `locked` is as in site::LockedPrepare.
  void handle_prepare(site::Prepare request,
                      const std::optional<site::LockedTimestamp>& locked = {});
  void prefetch_resolve(const site::Resolve& message, PrefetchStage stage) const;
  void handle_resolve(const site::Resolve& message);
  void handle_shard_event(const site::ShardEvent& event);

  void on_vote_logged(const state::VoteRecord& record);
  void on_resolution_logged(const state::ResolveRecord& record);

  /// Logs the ready writes, and sends acknowledgements and requests for overdue outcomes. Returns
  /// when to call it again.
  MonotonicTime poll();

 private:
  /// A slot that waits, or whose next vote is scheduled.
  struct WaitingSlot {
    ConflictManager::WaitHandle waiter;
  };

  /// The last of these waits that a slot has had. It does not repeat that one or an earlier one.
  enum class PastWait : std::uint8_t { kNone, kBacklog, kMemory };

  void serve_prepare(site::Prepare request, PastWait past_wait,
                     const std::optional<site::LockedTimestamp>& locked = {});
  /// Repeats the logged votes on the slots of `request`. Returns those that need no vote.
  SlotMask skip_known_slots(const site::Prepare& request);
  /// Hands those of `slots` that must wait to the VotePacer, and returns them.
  SlotMask delay_bulk_slots(PreparedVote& vote, SlotMask slots,
                            const std::optional<site::LockedTimestamp>& locked);
  /// `snapshot` precedes the proposal. Returns true for a yes vote.
  bool vote_on_slot(PreparedAttempt& attempt, Timestamp snapshot, PastWait past_wait);
  void raise_fences(PreparedVote& vote, SlotMask slots);
  void delay_vote(const PreparedAttempt& attempt, const VoteCheck& check);
  /// Returns a task that votes on `attempt` alone, with a new proposal.
  sched::RunQueue::Task make_retry_task(const PreparedAttempt& attempt, PastWait past_wait,
                                        const std::optional<site::LockedTimestamp>& locked = {});
  void release_slots(const state::ResolveRecord& resolution);
  void acknowledge_slots(state::BlockSlots slots);

  site::LeaderPort& port_;
  state::VoteStore& votes_;
  const state::WatermarkTable& watermarks_;
  FenceEnforcer& fences_;
  IntentIndex& intents_;
  VoteChecker& checker_;
  ConflictManager& conflicts_;
  OutcomeRequester requester_{port_, intents_, watermarks_};
  DelayedWriteMonitor delayed_writes_{port_, intents_, conflicts_};
  VotePacer pacer_{port_, intents_, conflicts_};
  ActiveRequests<AttemptId, WaitingSlot> waiting_slots_;
  /// Logged outcomes to acknowledge, by home site.
  absl::btree_map<ShardId, site::Resolved> acknowledgements_;
  MonotonicTime acknowledge_at_ = MonotonicTime::max();
};

}  // namespace firmdb::participant
