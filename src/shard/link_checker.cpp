#include "shard/link_checker.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 100ms;
/// Two replicas hear a site's last message, or its first after a repair, up to this far apart.
constexpr Duration kMaxSkew = 200ms;
constexpr Duration kMinEvidenceTime = 300ms;
/// A leader sends a heartbeat to every replica of a neighbor each second.
constexpr Duration kMaxRecentSilence = 1200ms;
constexpr Duration kMaxNormalSilence = 3500ms;
/// Longer than a request for a handover lasts.
constexpr Duration kHandoverInterval = 2s;
constexpr Duration kMaxSilence = 1h;
constexpr Duration kClockReportInterval = 1s;

}  // namespace

void LinkChecker::record_contact(ShardId shard, MonotonicTime now) {
  contacts_.extend_to(shard);
  contacts_[shard].heard_at = now;
}

void LinkChecker::record_envelope(ShardId shard, const site::Envelope& envelope) {
  if (envelope.term == state::Term{}) {
    return;
  }
  contacts_[shard].leader_heard_at = node_.now.monotonic;
  if (const auto* heartbeat = std::get_if<site::Heartbeat>(&envelope.message);
      heartbeat != nullptr && heartbeat->kind == site::HeartbeatKind::kRegular) {
    Contact& contact = contacts_[shard];
    contact.reported_at = node_.now.monotonic;
    contact.reached_at.clear();
    for (const std::uint16_t silence_ms : heartbeat->replica_silences_ms) {
      contact.reached_at.push_back(contact.reported_at - std::chrono::milliseconds(silence_ms));
    }
  }
}

Duration LinkChecker::get_reported_silence(ShardId shard, ReplicaIndex replica) const {
  const Contact contact = get_contact(shard);
  const MonotonicTime now = node_.now.monotonic;
  return contact.reported_at > now - kMaxSkew && replica < contact.reached_at.size()
             ? now - contact.reached_at[replica]
             : Duration();
}

Duration LinkChecker::get_leader_silence(ShardId shard) const {
  const MonotonicTime now = node_.now.monotonic;
  return now - std::max(get_contact(shard).leader_heard_at, now - kMaxSilence);
}

std::vector<ShardId> LinkChecker::list_silent_neighbors() const {
  const MonotonicTime threshold = node_.now.monotonic - kMaxNormalSilence;
  std::vector<ShardId> shards;
  if (started_at_ && *started_at_ < threshold) {
    std::ranges::copy_if(get_neighbors(), std::back_inserter(shards),
                         [&](ShardId shard) { return get_contact(shard).heard_at < threshold; });
  }
  return shards;
}

void LinkChecker::send_message(ReplicaIndex replica, const LinkCheck& message) const {
  node_.network.send_message(to_peer_id(make_node_id(node_.id.get_shard(), replica)),
                             encode_bytes(message),
                             {.priority = kControlPriority, .is_urgent = true});
}

void LinkChecker::send_clock_reports() {
  next_report_at_ = node_.now.monotonic + kClockReportInterval;
  for (const ReplicaIndex replica : node_.get_own_topology().get_replicas()) {
    if (replica != node_.id.replica && !node_.boot_id.empty()) {
      send_message(replica,
                   {.clock = ClockReport{node_.boot_id, node_.now.monotonic.time_since_epoch()}});
    }
  }
}

bool LinkChecker::handle_message(NodeId sender, ByteView message, bool is_leading) {
  std::optional<LinkCheck> decoded = decode_bytes<LinkCheck>(message);
  if (!decoded || sender.replica >= kMaxReplicaCount) {
    return false;
  }
  std::optional<Evidence>& evidence = evidence_[sender.replica];
  const MonotonicTime now = node_.now.monotonic;
  if (const std::optional<ClockReport>& report = decoded->clock) {
    // The report's delay can only make a later step look smaller.
    node_.monotonic_lags[sender.replica] = {
        report->boot_id,
        now.time_since_epoch() - std::clamp(report->uptime, Duration(), Duration::max() / 4)};
  } else if (!decoded->silences) {
    auto& silences = decoded->silences.emplace();
    for (const ShardId shard : get_neighbors()) {
      silences.push_back({shard, get_leader_silence(shard)});
    }
    send_message(sender.replica, *decoded);
  } else if (is_leading && has_better_links(sender.replica, *decoded->silences)) {
    const bool is_continued = evidence && now - evidence->last_at <= kMinEvidenceTime;
    evidence = {is_continued ? evidence->first_at : now, now};
  } else {
    evidence.reset();
  }
  return true;
}

bool LinkChecker::has_better_links(ReplicaIndex follower,
                                   const std::vector<NeighborSilence>& silences) const {
  Duration longest_outage{};
  for (const ShardId shard : get_neighbors()) {
    longest_outage = std::max(longest_outage, router_.get_outage(shard));
  }
  bool is_better = false;
  for (const auto& [shard, incoming_silence] : silences) {
    const Duration silence = std::max(incoming_silence, get_reported_silence(shard, follower));
    if (!router_.is_reachable(shard)) {
      // A former leader has heard a site that has failed later than its followers did.
      // A site is also unreachable while the clocks differ, which no handover changes.
      const Duration own_silence = std::min(
          std::max(get_leader_silence(shard), get_reported_silence(shard, node_.id.replica)),
          router_.get_outage(shard));
      is_better = is_better || silence < std::min(kMaxRecentSilence, own_silence - kMaxSkew);
    } else if (silence > std::min(longest_outage - kMaxSkew, kMaxRecentSilence)) {
      // The same fault may have cut the follower from this site.
      return false;
    }
  }
  return is_better;
}

std::optional<ReplicaIndex> LinkChecker::find_successor() {
  const MonotonicTime now = node_.now.monotonic;
  if (now < next_check_at_) [[likely]] {
    return std::nullopt;
  }
  next_check_at_ = now + kCheckInterval;
  if (std::ranges::all_of(get_neighbors(),
                          [&](ShardId shard) { return router_.is_reachable(shard); })) {
    return std::nullopt;
  }
  const std::vector<SiteId>& locations = node_.get_own_topology().replica_locations;
  for (std::size_t offset = 1; offset < locations.size(); ++offset) {
    const auto replica = static_cast<ReplicaIndex>((node_.id.replica + offset) % locations.size());
    if (locations[replica] != locations[node_.id.replica] || !node_.voters.contains(replica)) {
      continue;
    }
    if (const std::optional<Evidence>& evidence = evidence_[replica];
        evidence && evidence->last_at - evidence->first_at >= kMinEvidenceTime &&
        now - evidence->last_at <= kMinEvidenceTime) {
      next_check_at_ = now + kHandoverInterval;
      return replica;
    }
    send_message(replica, {});
  }
  return std::nullopt;
}

}  // namespace firmdb::shard
