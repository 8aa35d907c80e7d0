#include "replication/context.h"

#include "base/assert.h"

namespace firmdb::replication {

Context::Context(NodeId node, ReplicaSet listed, const ReplicaOptions& replica_options,
                 std::uint64_t random_seed, Network& network, LogStore& log_store)
    : self(node.replica),
      listed_replicas(listed),
      options(replica_options),
      store(log_store),
      log(log_store, options.max_cached_log_bytes, listed),
      health(options),
      shard_(node.get_shard()),
      network_(network),
      random_(random_seed),
      token_(draw_nonce()),
      restart_epoch_(draw_nonce()) {
  FIRMDB_ASSERT(listed.contains(self));
}

std::size_t Context::get_backlog_bytes(ReplicaIndex peer) const {
  return network_.get_backlog_bytes(to_peer_id(make_node_id(shard_, peer)));
}

void Context::record_round_trip(ReplicaIndex peer, Duration sample, Duration peer_max_round_trip) {
  const Duration least_sample = std::min(sample, round_trips_[peer].value_or(sample));
  round_trips_[peer] =
      network_.get_round_trip(to_peer_id(make_node_id(shard_, peer))).value_or(least_sample);
  const Duration base = base_round_trips_[peer].value_or(sample);
  base_round_trips_[peer] = std::min(sample, base + (base / 4) + std::chrono::microseconds(10));
  peer_max_round_trips_[peer] = std::min(peer_max_round_trip, options.max_election_timeout);
  max_round_trip_ = max_base_round_trip_ = shard_round_trip_ = {};
  for (const ReplicaIndex voter : get_other_voters()) {
    max_round_trip_ = std::max(max_round_trip_, round_trips_[voter].value_or(Duration()));
    max_base_round_trip_ =
        std::max(max_base_round_trip_, base_round_trips_[voter].value_or(Duration()));
    shard_round_trip_ =
        std::max({shard_round_trip_, max_round_trip_, peer_max_round_trips_[voter]});
  }
}

Duration Context::get_round_trip(ReplicaIndex peer) const {
  return round_trips_[peer].value_or(max_round_trip_);
}

// A follower reports a shortage only if it shares its CPUs with leaders. A silent leader then most
// likely waits for one too, and its successor would as well: journal/credits.md.
Duration Context::get_silence_timeout() const {
  constexpr double kShortageFactor = 2;
  const auto timeout = std::chrono::floor<Duration>(
      options.min_election_timeout * (1 + (kShortageFactor * network_.get_cpu_shortage())));
  return std::max(health.get_silence_timeout(), std::min(timeout, options.max_election_timeout));
}

Duration Context::get_election_timeout() const { return get_silence_timeout() + max_round_trip_; }

bool Context::observe_restart_epoch(ReplicaIndex peer, std::uint64_t epoch) {
  const std::uint64_t previous = std::exchange(peer_epochs_[peer], epoch);
  if (previous == epoch) {
    return false;
  }
  epoch_tokens_[peer] = issue_token();
  if (!is_restart_epoch_outdated(peer, previous)) {
    process_tokens_[peer] = epoch_tokens_[peer];
  }
  return true;
}

// Invariant: whoever gets a later message of this replica knows of the restart, or sees a new
// epoch. Even among three voters, the leader may be a removed replica that `peer` never asks.
bool Context::observe_probe(ReplicaIndex peer, const Probe& probe) {
  const std::uint64_t incarnation = probe.incarnation;
  const std::uint64_t previous = std::exchange(peer_incarnations_[peer], incarnation);
  const ReplicaSet promise = probe.promised_respondents;
  if (std::exchange(peer_promises_[peer], promise) != promise || previous != incarnation) {
    epoch_recipients_ = epoch_recipients_ & promise;
  }
  return previous != incarnation && previous != 0;
}

bool Context::check_deadline(RunningTime deadline) {
  if (deadline <= get_time()) {
    return true;
  }
  request_poll_at(deadline);
  return false;
}

}  // namespace firmdb::replication
