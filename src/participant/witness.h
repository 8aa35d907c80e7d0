// A site's part as a decider of other sites' blocks (docs/commit-protocol.md). Every step covers a
// mask of slots, each of which is its own instance of the protocol.
#pragma once

#include <absl/container/btree_map.h>

#include "sched/timer_queue.h"
#include "site/leader_port.h"
#include "state/block_map.h"
#include "state/decided_blocks.h"

namespace firmdb::participant {

class Witness {
 public:
  using Blocks = state::BlockMap<state::WitnessedBlock>;

  /// `blocks` and `watermarks` are replicated. The references must outlive the witness.
  Witness(site::LeaderPort& port, const Blocks& blocks, const state::WatermarkTable& watermarks)
      : port_(port), blocks_(blocks), watermarks_(watermarks) {}

  void handle_ballot(ShardId sender, const site::BallotMessage& message);
  void handle_recover(ShardId sender, const site::Recover& request);
  void on_ballot_logged(const state::BallotRecord& record, state::SlotMask slots,
                        const state::DeciderState& decider);
  /// Acts on a step that the entry which started the term has logged.
  void resume_ballot(const state::BallotRecord& record);
  void resend_to_shard(ShardId shard);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// Invariant: the slots that share one have the same logged state.
  struct Recovery {
    WallTime deadline;
    /// The second witness, if this site is the first.
    std::optional<ShardId> partner;
    state::ShardList requesters;
    state::Ballot highest_ballot = 0;
    state::Ballot sent_ballot = 0;
    MonotonicTime next_ballot_at;
    /// When the reply to kRecoveryBallot is overdue, if that ballot carried an acceptance.
    MonotonicTime reply_due_at;
    /// The input of home's revocation, which waits for that reply.
    std::optional<state::DeciderState> deferred_revocation;
    MonotonicTime expires_at;
    /// Set once home has reported the commit, which makes a ballot needless.
    std::optional<Timestamp> commit_timestamp;
    unsigned ballot_count = 0;
    /// The promise of a new ballot is appended, but not yet logged.
    bool is_starting = false;
    /// The first ballot waits for home's proposal or outcome, at most until `next_ballot_at`.
    bool is_awaiting_home = false;
  };

  /// Calls `update(const BlockSlots&, Recovery&)` for the recoveries of `slots`, and ends those for
  /// which it returns true.
  template <typename Updater>
  void update_recoveries(const state::BlockSlots& slots, Updater update);
  [[nodiscard]] state::BlockBallots::List list_states(const state::BlockSlots& slots) const;
  void accept_proposal(ShardId sender, const site::BallotMessage& proposal);
  /// Returns the slots of a partner's reply that this site can use.
  state::SlotMask observe_reply(ShardId sender, const state::BallotRequest& reply);
  /// Until when a revocation may wait for the reply of `recovery.partner`, which must be set.
  [[nodiscard]] MonotonicTime find_deferral_end(ShardId home, const Recovery& recovery) const;
  /// Returns the slots of `revocation` that wait for the partner's reply to a ballot in flight.
  state::SlotMask defer_revocation(const state::BallotRequest& revocation);
  void append_step(const state::BallotRecord& record);
  Recovery make_recovery(const state::BlockId& block, WallTime deadline);
  Recovery start_recovery(const site::Recover& request, const state::DeciderState& decider);
  void answer_query(const state::BallotRequest& query);
  void adopt_commit(const state::BallotRequest& outcome);
  /// Requires Recovery::commit_timestamp.
  void forward_commit(const state::BlockSlots& slots, Recovery& recovery);
  void run_ballot(const state::BlockSlots& slots, Recovery& recovery);
  void send_ballot(const state::BlockSlots& slots, Recovery& recovery,
                   const state::DeciderState& decider);
  void report_to_home(const state::BlockSlots& slots, WallTime deadline,
                      const state::DeciderState& decider);
  /// If `decider` proves the outcome of a recovery, announces it and returns true.
  bool finish_recovery(const state::BlockSlots& slots, const Recovery& recovery,
                       const state::DeciderState& decider);

  site::LeaderPort& port_;
  const Blocks& blocks_;
  const state::WatermarkTable& watermarks_;
  absl::btree_map<state::BlockId, state::SlotGroups<Recovery>> recoveries_;
  sched::TimerQueue<state::BlockId> timers_;
};

}  // namespace firmdb::participant
