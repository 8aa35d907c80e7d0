// Turns a transaction's effects into work for each site, and measured delays into time limits.
#pragma once

#include "txn/failover_time.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// Returns one entry for each site that `effects` writes or guards. A guard on one site is decisive
/// only if `is_unconditional`: the effects depend on no read and on no undecided parent.
std::vector<SiteProgress> split_effects(const program::Effects& effects, bool is_unconditional,
                                        ByteWriter& payloads, ByteWriter& scratch);

struct GuardEvaluation {
  bool do_all_hold = true;
  /// The first guard that certainly fails.
  const program::GuardedError* failed_guard = nullptr;
};

/// Requires the share bounds of every participant.
GuardEvaluation evaluate_guards(const Attempt& attempt);

struct CommitTiming {
  /// The least time from the prepares to the last vote.
  Duration vote_time{};
  /// Recovery must start this long before the deadline to end within kAnswerGrace after it.
  Duration recovery_lead{};
  /// The time from the control point to the deadline.
  Duration control_lead{};
  /// The time from the control point to the logged decision.
  Duration decide_time{};
  /// With witnesses, home must revoke a proposal this long before the deadline.
  Duration revocation_lead{};
  /// The revocation by home's next leader, if a witness is silent. Otherwise the witnesses'
  /// recovery decides during the failover, and this is 0.
  Duration takeover_time{};
};

/// `round_trip` is the longest to any participant.
CommitTiming estimate_timing(const site::LeaderContext& context, Duration round_trip,
                             const state::SiteList& witnesses);

/// The control lead with which every child in `triggers` has a recorded outcome within kAnswerGrace
/// after its parent's deadline. `decide_time` is CommitTiming::decide_time.
Duration estimate_child_lead(const site::LeaderContext& context,
                             const std::vector<program::Trigger>& triggers, Duration decide_time);

/// The delays of the shards whose failover `transaction` must allow for.
ShardDelays collect_shard_delays(const site::LeaderContext& context,
                                 const Transaction& transaction);

/// The control lead with which the answer and the lock release come within kAnswerGrace after the
/// transaction's deadline, although one of the leaders of `shards` fails.
Duration estimate_failover_lead(const CommitTiming& timing, const ShardDelays& shards);

/// The further control lead, for a second fault or a slow leader, of a transaction that has
/// `usable_time` from its event to its control point. It is 0 if that is little more than a commit
/// takes.
Duration compute_fault_reserve(Duration usable_time, const ShardDelays& shards);

}  // namespace firmdb::txn
