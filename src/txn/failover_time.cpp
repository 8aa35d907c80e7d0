#include "txn/failover_time.h"

namespace firmdb::txn {
namespace {

/// SiteRouter::get_failover_time() covers syncs of up to this time.
constexpr Duration kSyncTime = std::chrono::milliseconds(2);

Duration measure_successor_delay(const site::LeaderPort& port) {
  const Duration max_round_trip = port.router.get_replica_round_trip(port.get_shard());
  if (max_round_trip == Duration()) {
    return {};
  }
  Duration round_trip{};
  for (const ReplicaIndex replica : port.node.voters) {
    if (replica != port.node.id.replica) {
      const PeerId follower = to_peer_id(make_node_id(port.get_shard(), replica));
      round_trip =
          std::max(round_trip, port.node.network.get_round_trip(follower).value_or(max_round_trip));
    }
  }
  return std::min(round_trip, max_round_trip) / 2;
}

}  // namespace

ShardDelays::ShardDelays(const site::LeaderPort& port, ShardId home)
    : successor_delay(measure_successor_delay(port)) {
  add_shard(port, home);
}

void ShardDelays::add_shard(const site::LeaderPort& port, ShardId shard) {
  if (!port.node.topology.contains(shard)) {
    return;
  }
  const Duration round_trip = port.router.get_replica_round_trip(shard);
  replica_round_trip = std::max(replica_round_trip, round_trip);
  if (const Duration election_time = port.router.get_failover_time(shard);
      election_time > Duration()) {
    // An election writes the term and then the first entry, and each can wait for a running sync.
    const Duration extra_time = 4 * std::max(port.log.get_disk_time() - kSyncTime, Duration());
    // `election_time` has half of `round_trip` for the last heartbeat.
    const Duration saved_time = successor_delay > Duration()
                                    ? std::max((round_trip / 2) - successor_delay, Duration())
                                    : Duration();
    failover_time = std::max(failover_time, election_time + extra_time - saved_time);
  }
  has_recurring_stalls =
      has_recurring_stalls || port.router.get_stall_allowance(shard) > Duration();
  reserved_time = failover_time * port.node.options.reserved_failover_count;
  write_time = std::max(port.log.get_base_latency(),
                        spans_sites() ? replica_round_trip + kSyncTime : Duration());
}

Duration estimate_min_timeout(const site::NodeContext& node, const site::SiteRouter& router) {
  const Duration round_trip = router.get_replica_round_trip(node.id.get_shard());
  // The lost request, the new leader's announcement, the repeated request and its refusal take two
  // round trips.
  return std::max(
      (router.get_failover_time(node.id.get_shard()) * node.options.reserved_failover_count) +
          (2 * round_trip) - site::kFailoverGrace,
      Duration());
}

}  // namespace firmdb::txn
