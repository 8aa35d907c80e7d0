// Drives a home's logged attempts to a chosen outcome that every participant has logged, and then
// forgets them (docs/commit-protocol.md).
#pragma once

#include "sched/timer_queue.h"
#include "site/leader_context.h"

namespace firmdb::txn {

class Settler {
 public:
  explicit Settler(site::LeaderContext& context) : context_(context) {}

  /// Aborts and forgets an attempt that no leader has proposed or ever will.
  void drop_attempt(const state::AttemptHeader& header, const state::SiteList& participants);

  /// Starts to abort an attempt that may have been proposed. It can still end in commit.
  void revoke_attempt(const state::AttemptHeader& header);

  void handle_report(SiteId witness, const site::BallotMessage& report);
  void handle_resolved(SiteId participant, const site::Resolved& message);
  /// Returns false if the attempt is not in the replicated state.
  bool answer_inquiry(SiteId inquirer, const state::AttemptId& id);
  void resend_to_site(SiteId site);

  void on_ballot_logged(const state::BallotRecord& record);
  void on_attempt_chosen(const state::HomeAttempt& attempt);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  struct Settlement {
    /// Once the outcome is chosen: the participants that have not acknowledged it.
    state::SiteList unacknowledged;
    state::Ballot highest_ballot = state::kRevokeBallot;
    /// The witness that reported `highest_ballot` before the revocation started.
    std::optional<SiteId> rejecting_witness;
    bool is_revoking = false;
    unsigned retry_count = 0;
    MonotonicTime retry_at;
  };

  struct RepeatedResolution {
    SiteId participant = 0;
    site::Resolve message;
  };

  void schedule_repeat(SiteId participant, const site::Resolve& message);
  void send_repeat(const RepeatedResolution& repeat);
  void start_ballot(const state::AttemptHeader& header, const Settlement& settlement,
                    SiteId witness);
  void forget_attempt(const state::AttemptId& id);
  void retry_settlement(const state::HomeAttempt& attempt, Settlement& settlement);
  void schedule_retry(const state::HomeAttempt& attempt, Settlement& settlement);
  void append_step(const state::AttemptHeader& header, state::BallotStep step,
                   const state::DeciderState& input, SiteId partner);
  void send_ballot(const state::HomeAttempt& attempt, state::BallotStep step, SiteId witness);
  void send_outcome(const state::HomeAttempt& attempt, SiteId participant, Criticality urgency);

  site::LeaderContext& context_;
  state::StableMap<state::AttemptId, Settlement> settlements_;
  sched::TimerQueue<state::AttemptId> retries_;
  sched::TimerQueue<RepeatedResolution> repeats_;
  state::ForgetRecord forgotten_;
  MonotonicTime forget_at_ = MonotonicTime::max();
};

}  // namespace firmdb::txn
