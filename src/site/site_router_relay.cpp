// Carries the messages that finish work through a third site while the direct link may be cut.
#include <absl/algorithm/container.h>

#include "site/site_router.h"

namespace firmdb::site {
namespace {

/// A busy link is rarely silent for this long, and on an idle one the copies delay nothing.
constexpr Duration kMaxBusySilence = std::chrono::milliseconds(5);
/// Heartbeats report a cut link only later, so the first relay may lie behind one too.
constexpr std::size_t kMaxRelayCount = 3;
constexpr std::size_t kMaxSilentSiteCount = 32;
constexpr std::size_t kMaxRelayedBytes = std::size_t{256} << 10U;
/// The redundancy budget divided by this is the number of messages in each heartbeat interval that
/// are relayed although their link seems to work.
constexpr std::size_t kSpeculativeRelayDivisor = 32;
/// The redundancy budget times this is the number that are relayed after only kMaxBusySilence.
constexpr std::size_t kEarlyRelayFactor = 4;
constexpr std::size_t kMaxUnrelayedCount = 2048;
constexpr std::size_t kMaxUnrelayedBytes = 2048;
/// The report of a cut takes up to this long, in addition to the round trip.
constexpr Duration kMaxReportDelay = SiteRouter::kMaxLiveSilence;
constexpr std::size_t kMaxRoundTripCount = 16;
/// No time is reserved for a slower relay, which would make a distant site refuse the short
/// deadlines of sites that do not use it.
constexpr Duration kMaxReservedRoundTrip = std::chrono::milliseconds(32);
constexpr Duration kMaxReportedRoundTrip = std::chrono::seconds(1);

std::optional<Duration> find_round_trip(const std::vector<PartnerRoundTrip>& round_trips,
                                        ShardId shard) {
  const auto found = std::ranges::find(round_trips, shard, &PartnerRoundTrip::partner);
  if (found == round_trips.end()) {
    return std::nullopt;
  }
  return std::clamp(found->round_trip, Duration(), kMaxReportedRoundTrip);
}

/// One site's links.
struct LinkReport {
  const std::vector<PartnerRoundTrip>& round_trips;
  const state::ShardList& silent_shards;
};

/// The round trip between two sites through the slowest of their kMaxRelayCount best relays, or
/// through the best that works if that is slower. Returns 0 without a relay within
/// kMaxReservedRoundTrip.
Duration compute_relayed_round_trip(const LinkReport& first, const LinkReport& second) {
  absl::InlinedVector<std::pair<Duration, ShardId>, kMaxRoundTripCount> paths;
  for (const auto& [relay, first_leg] : first.round_trips) {
    if (const std::optional<Duration> second_leg = find_round_trip(second.round_trips, relay)) {
      paths.emplace_back(std::clamp(first_leg, Duration(), kMaxReportedRoundTrip) + *second_leg,
                         relay);
    }
  }
  paths.erase(std::ranges::remove_if(
                  paths, [](const auto& path) { return path.first > kMaxReservedRoundTrip; })
                  .begin(),
              paths.end());
  if (paths.empty()) {
    return {};
  }
  std::ranges::sort(paths);
  const auto working = std::ranges::find_if(paths, [&](const auto& path) {
    return !absl::c_linear_search(first.silent_shards, path.second) &&
           !absl::c_linear_search(second.silent_shards, path.second);
  });
  return std::max(paths[std::min(paths.size(), kMaxRelayCount) - 1].first,
                  working != paths.end() ? working->first : Duration());
}

SendOptions make_relay_options(const Relayed& relayed) {
  return {.priority = std::min(relayed.priority, kCompletionPriority),
          .lifetime = std::chrono::milliseconds(100),
          .is_urgent = true,
          .extension = LifetimeExtension::kOnceStarted,
          .deduplication_key = relayed.deduplication_key};
}

}  // namespace

bool SiteRouter::needs_relay(ShardId shard, bool is_near_deadline) const {
  return std::max(get_silence(shard), peers_[shard].reported_silence) >=
         (is_near_deadline ? kMaxBusySilence : kMaxLiveSilence);
}

// A silent link can also mean a failed leader, whose successor needs the message just as soon.
void SiteRouter::copy_to_followers(ShardId shard, Priority priority,
                                   std::uint64_t deduplication_key) {
  const SendOptions options =
      make_relay_options({.priority = priority, .deduplication_key = deduplication_key});
  for (std::size_t index = 0; index < node_.topology[shard].replica_locations.size(); ++index) {
    if (const auto replica = static_cast<ReplicaIndex>(index); replica != peers_[shard].leader) {
      node_.network.send_message(to_peer_id(make_node_id(shard, replica)), envelope_.get_view(),
                                 options);
    }
  }
}

void SiteRouter::protect_envelope(ShardId shard, const SendOptions& options, bool is_near_deadline,
                                  bool was_sent_to_followers) {
  // A cut is detected only after it has lost messages, and near a deadline a retry is too late.
  const bool is_speculative =
      is_near_deadline &&
      broadcast_count_ <= node_.policy.redundancy_budget / kSpeculativeRelayDivisor;
  const bool is_suspected =
      is_near_deadline && !is_speculative && needs_relay(shard, true) && consume_relay_budget();
  if (is_suspected && !was_sent_to_followers) {
    copy_to_followers(shard, options.priority, options.deduplication_key);
  }
  if (is_speculative || is_suspected || needs_relay(shard, false)) {
    relay_envelope(shard, options.priority, options.deduplication_key);
  } else if (is_near_deadline && envelope_.size() <= kMaxUnrelayedBytes) {
    if (unrelayed_messages_.size() == kMaxUnrelayedCount) {
      unrelayed_messages_.pop_front();
    }
    unrelayed_messages_.push_back({shard, node_.now.monotonic, options.priority,
                                   options.deduplication_key, was_sent_to_followers,
                                   Bytes(envelope_.get_view())});
    next_relay_check_at_ =
        std::min(next_relay_check_at_, std::max(peers_[shard].last_heard_at + kMaxBusySilence,
                                                node_.now.monotonic + kMaxBusySilence / 5));
  }
}

// A stalled site is as silent as a cut link, and the copies only add to its backlog.
bool SiteRouter::consume_relay_budget() {
  return early_relay_count_++ < kEarlyRelayFactor * node_.policy.redundancy_budget;
}

MonotonicTime SiteRouter::poll_relays() {
  detect_own_stall();
  const MonotonicTime now = node_.now.monotonic;
  if (now < next_relay_check_at_) {
    return next_relay_check_at_;
  }
  next_relay_check_at_ = MonotonicTime::max();
  std::erase_if(unrelayed_messages_, [&](const UnrelayedMessage& message) {
    const Peer& peer = peers_[message.destination];
    const Duration silence = std::max(get_silence(message.destination), peer.reported_silence);
    // The link worked a round trip before the silence began.
    const Duration min_silence = now - message.sent_at - peer.round_trip;
    if (silence >= std::max(kMaxBusySilence, min_silence) && consume_relay_budget()) {
      envelope_.clear();
      envelope_.write_raw(message.envelope);
      if (!message.was_sent_to_followers) {
        copy_to_followers(message.destination, message.priority, message.deduplication_key);
      }
      relay_envelope(message.destination, message.priority, message.deduplication_key);
      return true;
    }
    if (min_silence > kMaxReportDelay) {
      return true;
    }
    next_relay_check_at_ =
        std::min(next_relay_check_at_,
                 std::max(peer.last_heard_at + kMaxBusySilence, now + (kMaxBusySilence / 5)));
    return false;
  });
  return next_relay_check_at_;
}

// A leader polls at least once in one and a half of its replicas' heartbeat intervals.
void SiteRouter::detect_own_stall() {
  const MonotonicTime now = node_.now.monotonic;
  if (const Duration gap = now - std::exchange(last_event_at_, now);
      gap > std::max(kMaxBusySilence, node_.local_failover_time / 3)) {
    stall_end_ = now;
    stall_duration_ = gap;
  }
}

Duration SiteRouter::exclude_own_stall(ShardId shard, Duration silence) {
  detect_own_stall();
  const bool is_explained =
      node_.now.monotonic - stall_end_ < peers_[shard].round_trip + kMaxReportDelay &&
      silence < stall_duration_ + kMaxReportDelay;
  return is_explained ? Duration() : silence;
}

state::ShardList SiteRouter::list_silent_shards() const {
  state::ShardList shards;
  for (const ShardId shard : contacts_) {
    const Peer& peer = peers_[shard];
    if (node_.now.monotonic < peer.needed_until && shards.size() < kMaxSilentSiteCount &&
        needs_relay(shard, false)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

std::vector<PartnerRoundTrip> SiteRouter::list_round_trips() const {
  std::vector<PartnerRoundTrip> round_trips;
  for (const ShardId shard : contacts_) {
    if (peers_[shard].term != state::Term{}) {
      round_trips.push_back({shard, get_min_round_trip(shard)});
    }
  }
  std::ranges::sort(round_trips, {}, [](const PartnerRoundTrip& entry) {
    return std::pair(entry.round_trip, entry.partner);
  });
  round_trips.resize(std::min(round_trips.size(), kMaxRoundTripCount));
  return round_trips;
}

void SiteRouter::update_relayed_round_trips(const Heartbeat& own) {
  // Among three sites the only relay is a decider, which can decide with either of the others.
  if (peers_.size() <= 3) {
    return;
  }
  const auto get_report = [&](ShardId shard) {
    return LinkReport{peers_[shard].round_trips, peers_[shard].silent_shards};
  };
  for (const ShardId shard : contacts_) {
    peers_[shard].relayed_round_trip =
        compute_relayed_round_trip({own.round_trips, own.silent_shards}, get_report(shard));
  }
  relayed_witness_round_trip_ = witnesses_.empty()
                                    ? Duration()
                                    : compute_relayed_round_trip(get_report(witnesses_.front()),
                                                                 get_report(witnesses_.back()));
}

Duration SiteRouter::get_relayed_round_trip(ShardId shard) const {
  return std::max(get_round_trip(shard),
                  peers_.contains(shard) ? peers_[shard].relayed_round_trip : Duration());
}

state::ShardList SiteRouter::select_relays(ShardId destination) const {
  state::ShardList relays;
  for (const ShardId shard : contacts_) {
    const Peer& peer = peers_[shard];
    if (shard != destination && peer.term != state::Term{} && !needs_relay(shard, false) &&
        !absl::c_linear_search(peer.silent_shards, destination)) {
      relays.push_back(shard);
    }
  }
  const std::vector<ShardId>& neighbors = node_.topology[destination].neighbors;
  const std::size_t count = std::min(relays.size(), kMaxRelayCount);
  std::ranges::partial_sort(relays, relays.begin() + count, {}, [&](ShardId shard) {
    std::optional<Duration> second_leg = find_round_trip(peers_[shard].round_trips, destination);
    if (!second_leg) {
      second_leg = find_round_trip(peers_[destination].round_trips, shard);
    }
    // Without a reported round trip, only the destination's neighbors have sessions with it.
    return std::tuple(!second_leg, !second_leg && !absl::c_linear_search(neighbors, shard),
                      get_min_round_trip(shard) + second_leg.value_or(Duration()), shard);
  });
  relays.resize(count);
  return relays;
}

bool SiteRouter::has_cut_link() const {
  return std::ranges::any_of(contacts_, [&](ShardId shard) {
    return !is_reachable(shard) && !select_relays(shard).empty();
  });
}

void SiteRouter::relay_envelope(ShardId destination, Priority priority,
                                std::uint64_t deduplication_key) {
  const std::uint64_t key = extend_key(
      extend_key(deduplication_key, to_number(node_.id.get_shard())), to_number(destination));
  send_to_relays(select_relays(destination), destination,
                 {.priority = priority, .deduplication_key = deduplication_key == 0 ? 0 : key});
}

void SiteRouter::send_to_relays(const state::ShardList& relays, ShardId destination,
                                Relayed relayed) {
  if (relays.empty() || envelope_.size() > kMaxRelayedBytes) {
    return;
  }
  node_.metrics.increment(Counter::kRelayedMessages);
  const Bytes envelope(envelope_.get_view());
  relayed.source = node_.id;
  relayed.destination = make_node_id(destination, peers_[destination].leader);
  relayed.sequence = ++relayed_count_;
  relayed.silence = get_silence(destination);
  relayed.envelope = envelope;
  for (const ShardId relay : relays) {
    encode_envelope(relay, relayed);
    transmit_envelope(relay, make_relay_options(relayed), false);
  }
  // If only the other direction is cut, a direct copy tells the destination so soonest.
  if (Peer& peer = peers_[destination];
      relayed.silence >= kMaxBusySilence && node_.now.monotonic >= peer.next_silence_report_at) {
    peer.next_silence_report_at = node_.now.monotonic + kMaxBusySilence;
    encode_envelope(destination, relayed);
    transmit_envelope(destination, make_relay_options(relayed), false);
  }
}

void SiteRouter::forward_relayed(const Relayed& relayed) {
  NodeId leader = relayed.destination;
  if (const Peer& peer = peers_[leader.get_shard()];
      peer.is_contact && peer.term != state::Term{}) {
    leader.replica = peer.leader;
  }
  encode_envelope(leader.get_shard(), relayed);
  node_.network.send_message(to_peer_id(leader), envelope_.get_view(), make_relay_options(relayed));
}

std::optional<Envelope> SiteRouter::handle_relayed(NodeId sender, const Relayed& relayed) {
  const ShardId source = relayed.source.get_shard();
  const auto is_known_node = [&](NodeId node) {
    return peers_.contains(node.get_shard()) &&
           node.replica < node_.topology[node.get_shard()].replica_locations.size();
  };
  if (relayed.destination.get_shard() != node_.id.get_shard()) {
    if (sender == relayed.source && is_known_node(relayed.destination)) {
      forward_relayed(relayed);
    }
    return std::nullopt;
  }
  std::optional<Envelope> envelope = decode_bytes<Envelope>(relayed.envelope);
  if (!envelope || !is_known_node(relayed.source) || source == node_.id.get_shard()) {
    node_.metrics.increment(Counter::kMalformedMessages);
    return std::nullopt;
  }
  // Each copy of a request would otherwise cause its own copies of the reply.
  const RelayedId id{source, envelope->term, relayed.sequence};
  const std::size_t index =
      (relayed.sequence + (std::size_t{to_number(source)} * 97)) % relayed_ids_.size();
  if (!accept_envelope(source, *envelope) || std::exchange(relayed_ids_[index], id) == id ||
      !observe_term(relayed.source, envelope->term)) {
    return std::nullopt;
  }
  peers_[source].reported_silence = exclude_own_stall(source, relayed.silence);
  return envelope;
}

}  // namespace firmdb::site
