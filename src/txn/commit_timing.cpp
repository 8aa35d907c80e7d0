#include "txn/commit_timing.h"

#include "protocol/client_messages.h"

namespace firmdb::txn {

DeciderDelays measure_decider_delays(const site::LeaderPort& port,
                                     const state::ShardList& witnesses) {
  const site::SiteRouter& router = port.router;
  const Duration clock_error = port.node.options.max_clock_error;
  const Duration present_log_time = port.log.get_latency();
  const Duration log_time = port.log.get_base_latency();
  if (witnesses.empty()) {
    return {clock_error, present_log_time, present_log_time, log_time, log_time};
  }
  const ShardId first = witnesses.front();
  const ShardId second = witnesses.back();
  const Duration farther = router.get_min_round_trip(second);
  return {.clock_error = clock_error,
          .present_log_time = present_log_time,
          .present_decide_time = router.get_round_trip(second) + (2 * present_log_time),
          .log_time = log_time,
          .decide_time = farther + (2 * log_time),
          .nearer = router.get_min_round_trip(first),
          .farther = farther,
          .ballot_round_trip = std::max(router.get_witness_round_trip(first, second),
                                        router.get_relayed_witness_round_trip()),
          .relayed_revocation_time = std::max(router.get_relayed_round_trip(first),
                                              router.get_relayed_round_trip(second)) +
                                     (2 * log_time),
          .has_witnesses = true,
          .can_recover = router.has_heard_recently(first) && router.has_heard_recently(second)};
}

CommitTiming estimate_timing(const DeciderDelays& deciders, Duration round_trip,
                             Duration relayed_round_trip) {
  const auto& [clock_error, present_log_time, present_decide_time, log_time, decide_time, nearer,
               farther, ballot_round_trip, relayed_revocation_time, has_witnesses, can_recover] =
      deciders;
  const Duration release_lead = (round_trip / 2) + log_time + clock_error - kAnswerGrace;
  // A participant that a cut link has kept from the outcome asks for it through a relay.
  const Duration inquiry_lead = relayed_round_trip + log_time + clock_error - kAnswerGrace;
  if (!has_witnesses) {
    const Duration control_lead = log_time + std::max({clock_error, release_lead, inquiry_lead});
    return {round_trip, control_lead - log_time, control_lead, control_lead, log_time};
  }
  // The first witness waits half of `nearer` for a proposal, runs a ballot with the second, and
  // tells a participant. The path through home bounds that last leg.
  const Duration recovery_lead =
      std::max(nearer + ballot_round_trip + (3 * log_time) + release_lead, inquiry_lead);
  const Duration revocation_lead = farther + (2 * log_time) + release_lead;
  // Witnesses that can recover tell the participants, so only home's answer waits for the relay.
  const Duration answer_lead = protocol::kAnswerMargin - kAnswerGrace;
  const Duration relay_lead =
      relayed_revocation_time + (can_recover ? answer_lead : std::max(answer_lead, release_lead));
  // The second witness accepts a proposal until the first one has logged its ballot.
  const Duration fault_free_lead = std::max(decide_time, recovery_lead - log_time);
  // A revocation can collide with that ballot, so it must not be due before both acceptances are
  // overdue.
  const Duration control_lead =
      std::max({fault_free_lead, revocation_lead + (7 * farther / 4) + log_time,
                relay_lead + log_time + decide_time});
  return {round_trip,
          recovery_lead,
          control_lead,
          fault_free_lead,
          decide_time,
          revocation_lead,
          relayed_revocation_time + std::max(answer_lead, release_lead),
          can_recover ? Duration() : farther + log_time,
          true};
}

void waive_reserve_under_stalls(bool is_top_class, CommitTiming& timing, ShardDelays& delays) {
  // A failover between sites takes longer than most stalls.
  if (is_top_class && delays.has_recurring_stalls && !delays.spans_sites()) {
    timing.control_lead = timing.fault_free_lead;
    delays.ignore_failovers();
  }
}

Duration add_queueing_delay(const DeciderDelays& deciders, Duration base_lead, bool is_top_class) {
  // The queueing has often ended, so the top class tries while its answer would be in time.
  return is_top_class
             ? std::max(base_lead, deciders.present_decide_time + deciders.present_log_time +
                                       protocol::kAnswerMargin - kAnswerGrace)
             : base_lead + deciders.present_decide_time - deciders.decide_time;
}

Duration estimate_failover_lead(const CommitTiming& timing, const ShardDelays& delays,
                                bool is_from_client) {
  if (!timing.has_witnesses && delays.successor_delay > Duration()) {
    // A leader that fails before it has sent its decision leaves its successor an abort to log. One
    // that fails later, by at most a log write, leaves the decision itself. It never leaves both.
    // The answer takes six hops, each of which has jitter.
    constexpr Duration kJitterMargin = std::chrono::microseconds(3500);
    const Duration answer_time =
        delays.write_time + kJitterMargin + (is_from_client ? protocol::kAnswerMargin : Duration());
    const Duration release_time = timing.decide_time + (timing.vote_time / 2);
    return delays.reserved_time + delays.successor_delay + std::max(answer_time, release_time) -
           kAnswerGrace;
  }
  // Home's leader fails just before the decision is logged, or earlier, and its successor logs it.
  const Duration decide_time = std::max(timing.decide_time, delays.write_time);
  const Duration release_time =
      timing.has_witnesses ? Duration() : (timing.vote_time + delays.replica_round_trip) / 2;
  const Duration takeover_time =
      delays.reserved_time > Duration() ? timing.takeover_time : Duration();
  const Duration answer_time = delays.replica_round_trip + protocol::kAnswerMargin;
  const Duration sync_time = delays.write_time - delays.replica_round_trip;
  return decide_time + delays.reserved_time + takeover_time + sync_time +
         std::max(release_time, answer_time) - kAnswerGrace;
}

Duration compute_fault_reserve(Duration usable_time, const ShardDelays& delays) {
  constexpr Duration kUnreservedTime = std::chrono::milliseconds(40);
  constexpr int kReserveDivisor = 4;
  return std::clamp((usable_time - kUnreservedTime) / kReserveDivisor, Duration(),
                    2 * delays.failover_time);
}

}  // namespace firmdb::txn
