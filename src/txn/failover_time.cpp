#include "txn/failover_time.h"

namespace firmdb::txn {
namespace {

constexpr Duration kSyncTime = std::chrono::milliseconds(2);

// A follower's timeout ends two round trips after the failure, including the last heartbeat and a
// change of candidate. The pre-vote, the vote and the first entry take one each, and so does the
// election slot of a second failed replica.
Duration estimate_failover_time(const SiteTopology& site, Duration replica_round_trip) {
  const auto max_failed_count = std::ssize(site.replica_locations) / 2;
  return max_failed_count == 0 ? Duration()
                               : kLocalFailoverTime + ((4 + max_failed_count) * replica_round_trip);
}

}  // namespace

void ShardDelays::add_site(const site::LeaderContext& context, SiteId site) {
  if (site >= context.node.get_site_count()) {
    return;
  }
  const Duration round_trip = context.router.get_replica_round_trip(site);
  replica_round_trip = std::max(replica_round_trip, round_trip);
  failover_time =
      std::max(failover_time, estimate_failover_time(context.node.topology[site], round_trip));
  write_time = std::max(context.log.get_latency(),
                        spans_sites() ? replica_round_trip + kSyncTime : Duration());
}

Duration estimate_min_timeout(const site::NodeContext& node, const site::SiteRouter& router) {
  const Duration round_trip = router.get_replica_round_trip(node.id.site);
  // The lost request, the new leader's announcement, the repeated request and its refusal take two
  // round trips. kAnswerGrace covers kLocalFailoverTime.
  return std::max(estimate_failover_time(node.topology[node.id.site], round_trip) +
                      (2 * round_trip) - kLocalFailoverTime,
                  Duration());
}

}  // namespace firmdb::txn
