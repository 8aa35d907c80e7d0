#include "replication/context.h"

#include "base/assert.h"

namespace firmdb::replication {
namespace {

std::vector<ReplicaIndex> list_peers(ReplicaIndex self, ReplicaIndex replica_count) {
  FIRMDB_ASSERT(replica_count % 2 == 1 && replica_count <= kMaxReplicaCount);
  FIRMDB_ASSERT(self < replica_count);
  std::vector<ReplicaIndex> peers;
  for (ReplicaIndex index = 0; index < replica_count; ++index) {
    if (index != self) {
      peers.push_back(index);
    }
  }
  return peers;
}

}  // namespace

Context::Context(NodeId node, ReplicaIndex replica_count, const ReplicaOptions& replica_options,
                 std::uint64_t random_seed, Network& network, LogStore& log_store)
    : self(node.replica),
      peers(list_peers(node.replica, replica_count)),
      quorum_size(replica_count / 2U + 1),
      options(replica_options),
      store(log_store),
      log(log_store, options.max_cached_log_bytes),
      health(options),
      shard_(node.get_shard()),
      network_(network),
      random_(random_seed),
      token_(draw_nonce()),
      restart_epoch_(draw_nonce()) {}

std::size_t Context::get_backlog_bytes(ReplicaIndex peer) const {
  return network_.get_backlog_bytes(to_peer_id(make_node_id(shard_, peer)));
}

void Context::record_round_trip(ReplicaIndex peer, Duration sample, Duration peer_max_round_trip) {
  const Duration least_sample = std::min(sample, round_trips_[peer].value_or(sample));
  round_trips_[peer] =
      network_.get_round_trip(to_peer_id(make_node_id(shard_, peer))).value_or(least_sample);
  const Duration base = base_round_trips_[peer].value_or(sample);
  base_round_trips_[peer] = std::min(sample, base + (base / 4) + std::chrono::microseconds(10));
  max_round_trip_ = **std::max_element(round_trips_.begin(), round_trips_.end());
  peer_max_round_trips_[peer] = std::min(peer_max_round_trip, options.max_election_timeout);
  shard_round_trip_ = std::max(max_round_trip_, std::ranges::max(peer_max_round_trips_));
}

Duration Context::get_round_trip(ReplicaIndex peer) const {
  return round_trips_[peer].value_or(max_round_trip_);
}

Duration Context::get_election_timeout() const {
  return health.get_silence_timeout() + max_round_trip_;
}

bool Context::observe_restart_epoch(ReplicaIndex peer, std::uint64_t epoch) {
  if (std::exchange(peer_epochs_[peer], epoch) == epoch) {
    return false;
  }
  epoch_tokens_[peer] = issue_token();
  return true;
}

bool Context::observe_incarnation(ReplicaIndex peer, std::uint64_t incarnation) {
  const std::uint64_t previous = std::exchange(peer_incarnations_[peer], incarnation);
  // One of three replicas recovers only after both peers have seen its new epoch.
  if (previous != incarnation && peers.size() > 2) {
    change_restart_epoch();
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
