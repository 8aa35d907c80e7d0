// A site's part as a decider of other sites' attempts (docs/commit-protocol.md).
#pragma once

#include <absl/container/btree_map.h>

#include "sched/timer_queue.h"
#include "site/leader_context.h"

namespace firmdb::participant {

class Witness {
 public:
  explicit Witness(site::LeaderContext& context) : context_(context) {}

  void handle_ballot(SiteId sender, const site::BallotMessage& request);
  void handle_recover(SiteId sender, const site::Recover& request);
  void handle_forgotten(const site::Forgotten& message);
  void on_ballot_logged(const state::BallotRecord& record, const state::DeciderState& decider);
  void resend_to_site(SiteId site);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  struct Recovery {
    WallTime deadline;
    /// The second witness, if this site is the first.
    std::optional<SiteId> partner;
    state::SiteList requesters;
    state::Ballot highest_ballot = 0;
    state::Ballot sent_ballot = 0;
    MonotonicTime next_ballot_at;
    unsigned ballot_count = 0;
    /// The promise of a new ballot is appended, but not yet logged.
    bool is_starting = false;
    /// The first ballot waits for home's proposal, at most until `next_ballot_at`.
    bool is_awaiting_proposal = false;
  };

  void await_proposal(const state::AttemptHeader& header, Recovery& recovery);
  void run_ballot(const state::AttemptId& id, Recovery& recovery);
  void send_ballot(const state::AttemptId& id, Recovery& recovery,
                   const state::DeciderState& decider);
  void report_to_home(const state::AttemptId& id, WallTime deadline,
                      const state::DeciderState& decider);
  /// If `decider` proves the outcome of a recovery, announces it, ends the recovery and returns
  /// true.
  bool finish_recovery(const state::AttemptId& id, const state::DeciderState& decider);
  /// Asks homes which expired attempts they have forgotten. Returns when to call it again.
  MonotonicTime collect_garbage();

  site::LeaderContext& context_;
  absl::btree_map<state::AttemptId, Recovery> recoveries_;
  sched::TimerQueue<state::AttemptId> recovery_expiries_;
  sched::TimerQueue<state::AttemptId> proposal_timeouts_;
  std::size_t collection_cursor_ = 0;
  MonotonicTime next_collection_at_;
};

}  // namespace firmdb::participant
