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
  /// Whether the record that chooses abort for a revoked attempt is appended.
  [[nodiscard]] bool has_learned_abort(const state::AttemptId& id) const;
  void handle_resolved(SiteId participant, const site::Resolved& message);
  /// Returns false if the attempt is not in the replicated state.
  bool answer_inquiry(SiteId inquirer, const state::AttemptId& id);
  void resend_to_site(SiteId site);

  void on_ballot_logged(const state::BallotRecord& record);
  void on_attempt_chosen(const state::HomeAttempt& attempt);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  enum class Stage : std::uint8_t {
    /// No leader of home has sent a revocation, so home can still accept commit.
    kUnrevoked,
    /// Home uses kRevokeBallot and kOverrideBallot.
    kRevoking,
    /// Home may have sent a higher ballot.
    kRecovering,
    /// Home has appended the outcome.
    kLearned,
  };

  struct Settlement {
    /// Once the outcome is chosen: the participants that have not acknowledged it.
    state::SiteList unacknowledged;
    state::Ballot highest_ballot = state::kOverrideBallot;
    Stage stage = Stage::kUnrevoked;
    /// The witness of the latest ballot above kOverrideBallot whose promise home has appended.
    std::optional<SiteId> partner;
    bool has_learned_abort = false;
    unsigned retry_count = 0;
    MonotonicTime retry_at;
  };

  void start_revocations();
  void send_first_revocations(const state::HomeAttempt& attempt, Settlement& settlement);
  void send_revocation(const state::HomeAttempt& attempt, SiteId witness);
  void start_ballot(const state::AttemptHeader& header, Settlement& settlement, SiteId witness);
  void send_join(const state::HomeAttempt& attempt, Settlement& settlement, SiteId witness);
  void advance_revocation(const state::HomeAttempt& attempt, Settlement& settlement, SiteId witness,
                          const state::DeciderState& other);
  /// Near the deadline, sends the participants an outcome that does not depend on home's log.
  void announce_outcome(const state::HomeAttempt& attempt, const state::DeciderState& proof);
  void learn_outcome(const state::AttemptHeader& header, state::DeciderState proof, SiteId witness);
  void forget_attempt(const state::AttemptId& id);
  void retry_settlement(const state::HomeAttempt& attempt, Settlement& settlement);
  void schedule_retry(const state::HomeAttempt& attempt, Settlement& settlement);
  void append_step(const state::AttemptHeader& header, state::BallotStep step,
                   const state::DeciderState& input, SiteId partner);
  void send_resolve(SiteId participant, const site::Resolve& message, Criticality urgency);

  site::LeaderContext& context_;
  state::StableMap<state::AttemptId, Settlement> settlements_;
  sched::TimerQueue<state::AttemptId> retries_;
  std::vector<state::AttemptId> new_revocations_;
  state::ForgetRecord forgotten_;
  MonotonicTime forget_at_ = MonotonicTime::max();
};

}  // namespace firmdb::txn
