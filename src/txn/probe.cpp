#include "txn/probe.h"

namespace firmdb::txn {
namespace {

/// A site can answer a read this long after the last heartbeat that this shard has seen.
constexpr Duration kHeartbeatMargin = std::chrono::milliseconds(100);

/// Returns until when a transaction may have read `site`, which a probe has skipped.
WallTime find_reachable_until(const site::LeaderContext& context, SiteId site) {
  Duration outage{};
  for (unsigned index = 0; index < context.node.topology.get_shard_count(site); ++index) {
    outage = std::max(outage, context.router.get_outage(make_shard_id(site, index)));
  }
  return context.node.now.wall - outage + kHeartbeatMargin;
}

}  // namespace

void extend_probe_deadline(const site::LeaderContext& context, Transaction& probe) {
  const ShardId home = get_home_shard(probe.info.id);
  if (home == context.get_shard() || probe.probe->extension >= kMaxTimeout / 4) {
    return;
  }
  const Duration time = context.router.get_round_trip(home) + (2 * context.log.get_latency());
  probe.probe->extension += time;
  probe.info.deadline += time;
  probe.attempt.header.deadline += time;
  probe.control_point += time;
}

ProbeResult take_probe_result(const site::LeaderContext& context, Transaction& probe) {
  ProbeResult result = std::move(probe.probe->result);
  if (probe.attempt.run) {
    result.skipped_until = probe.attempt.run->effects.readings.get_skipped_until();
  }
  for (const SiteId site : probe.skipped_sites) {
    result.skipped_until = std::max(result.skipped_until, find_reachable_until(context, site));
  }
  result.extension = probe.probe->extension;
  return result;
}

}  // namespace firmdb::txn
