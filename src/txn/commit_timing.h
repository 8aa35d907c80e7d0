// Turns measured delays into the time limits of a commit (docs/transactions.md).
#pragma once

#include "program/executor.h"
#include "program/write_set.h"
#include "txn/failover_time.h"

namespace firmdb::txn {

/// All of these are at base delays: without the queueing and the stalls of the last second.
struct CommitTiming {
  /// The least time from the prepares to the last vote.
  Duration vote_time{};
  /// Recovery must start this long before the deadline to end within kAnswerGrace after it.
  Duration recovery_lead{};
  /// The time from the control point to the deadline.
  Duration control_lead{};
  /// The same if no link to a witness is cut, so that no revocation is needed.
  Duration fault_free_lead{};
  /// The time from the control point to the logged decision.
  Duration decide_time{};
  /// With witnesses, home must revoke a proposal this long before the deadline.
  Duration revocation_lead{};
  /// The same if the revocation needs a relay.
  Duration relayed_revocation_lead{};
  /// The revocation by home's next leader, if a witness is silent. Otherwise the witnesses'
  /// recovery decides during the failover, and this is 0.
  Duration takeover_time{};
  /// The witnesses release the locks while home has no leader.
  bool has_witnesses = false;
};

/// The delays of home's log and of its witnesses.
struct DeciderDelays {
  Duration clock_error{};
  /// The present time of a log write, and of a decision.
  Duration present_log_time{};
  Duration present_decide_time{};
  /// The rest are at base delays.
  Duration log_time{};
  Duration decide_time{};
  /// The round trips to the two witnesses, and between them.
  Duration nearer{};
  Duration farther{};
  Duration ballot_round_trip{};
  Duration relayed_revocation_time{};
  bool has_witnesses = false;
  /// Both witnesses have been heard recently.
  bool can_recover = false;
};

DeciderDelays measure_decider_delays(const site::LeaderPort& port,
                                     const state::ShardList& witnesses);

/// `round_trip` is the longest to any participant, and `relayed_round_trip` the longest if its link
/// is cut.
CommitTiming estimate_timing(const DeciderDelays& deciders, Duration round_trip = {},
                             Duration relayed_round_trip = {});

/// Removes the time for a failover or a cut link from `timing` and `delays`, if they are those of a
/// top-class attempt whose leaders have recurring stalls. Such stalls already exceed that time, and
/// it would abort most attempts that they delay: journal/reserve-under-stalls.md.
void waive_reserve_under_stalls(bool is_top_class, CommitTiming& timing, ShardDelays& delays);

/// Extends `base_lead`, a control lead at base delays, for the present delay of a decision.
Duration add_queueing_delay(const DeciderDelays& deciders, Duration base_lead, bool is_top_class);

/// The control lead with which the answer and the lock release come within kAnswerGrace after the
/// transaction's deadline, although one of the leaders of `delays` fails. A client stops waiting
/// for its answer protocol::kAnswerMargin sooner.
Duration estimate_failover_lead(const CommitTiming& timing, const ShardDelays& delays,
                                bool is_from_client = false);

/// The further control lead, for a second fault or a slow leader, of a transaction that has
/// `usable_time` from its event to its control point. It is 0 if that is little more than a commit
/// takes.
Duration compute_fault_reserve(Duration usable_time, const ShardDelays& delays);

}  // namespace firmdb::txn
