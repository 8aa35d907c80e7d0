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
/// A relay and the message that it forwards.
constexpr std::size_t kRelayMessageCount = 2 * kMaxRelayCount;
/// The redundancy budget divided by this is the number of messages in each heartbeat interval that
/// get every hedge although their link seems to work.
constexpr std::size_t kSpeculativeRelayDivisor = 32;
/// The suspicion of a peer that was just heard, for a message below the top class and within it.
constexpr double kLowerClassSuspicion = 1.0 / 16;
constexpr double kTopClassSuspicion = 1.0 / 8;
/// From kMaxBusySilence to this silence, the suspicion grows from kTopClassSuspicion to 1.
constexpr Duration kFullSuspicionSilence = std::chrono::milliseconds(15);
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

Duration SiteRouter::get_stall_allowance(ShardId shard) const {
  return std::max(peers_[shard].recurring_stall_time, node_.recurring_stall_time);
}

Duration SiteRouter::get_link_silence(ShardId shard) const {
  return std::max(get_silence(shard), peers_[shard].reported_silence) - get_stall_allowance(shard);
}

bool SiteRouter::needs_relay(ShardId shard, bool is_near_deadline) const {
  return get_link_silence(shard) >= (is_near_deadline ? kMaxBusySilence : kMaxLiveSilence);
}

// A relayed message can overtake the handshake of a first contact, and so must its reply.
bool SiteRouter::lacks_direct_link(ShardId shard) const {
  return needs_relay(shard, false) || peers_[shard].is_known_only_by_relay;
}

// A silent link can also mean a failed leader, whose successor needs the message just as soon.
void SiteRouter::copy_to_followers(ShardId shard, const SendOptions& options) {
  for (const ReplicaIndex replica : get_voters(shard)) {
    if (replica != peers_[shard].leader) {
      node_.network.send_message(to_peer_id(make_node_id(shard, replica)), envelope_.get_view(),
                                 options);
    }
  }
}

void SiteRouter::hedge_envelope(ShardId shard, const SendOptions& options, bool is_completion) {
  const Peer& peer = peers_[shard];
  const MonotonicTime now = node_.now.monotonic;
  const std::size_t budget = node_.policy.redundancy_budget;
  const double base_suspicion = options.is_redundant ? kTopClassSuspicion : kLowerClassSuspicion;
  // A cut is detected only after it has lost messages, and near a deadline a retry is too late.
  const bool is_speculative = ++near_deadline_count_ <= budget / kSpeculativeRelayDivisor;
  // Until its leader is known, every replica of `shard` gets the message itself.
  bool is_copied = peer.term == state::Term{};
  if (!is_copied &&
      (is_speculative || (near_deadline_count_ <= budget && !peer.path_delay.is_congested(now))) &&
      hedge_budget_.try_spend_tokens(get_voters(shard).size() - 1, base_suspicion)) {
    is_copied = true;
    copy_to_followers(shard, options);
  }
  if (!is_completion) {
    return;
  }
  const bool is_suspected = needs_relay(shard, true) && try_pay_for_hedges(shard, is_copied);
  if (is_suspected && !is_copied) {
    copy_to_followers(shard, options);
  }
  if (is_suspected || lacks_direct_link(shard) ||
      (is_speculative && hedge_budget_.try_spend_tokens(kRelayMessageCount, base_suspicion))) {
    relay_envelope(shard, options.priority, options.deduplication_key);
  } else if (envelope_.size() <= kMaxUnrelayedBytes) {
    if (unrelayed_messages_.size() == kMaxUnrelayedCount) {
      unrelayed_messages_.pop_front();
    }
    unrelayed_messages_.push_back({shard, now, options.priority, options.deduplication_key,
                                   is_copied, Bytes(envelope_.get_view())});
    schedule_relay_check(shard);
  }
}

void SiteRouter::schedule_relay_check(ShardId shard) {
  const Duration delay = std::max(kMaxBusySilence - get_link_silence(shard), kMaxBusySilence / 5);
  next_relay_check_at_ =
      std::min(next_relay_check_at_, node_.now.monotonic + std::min(delay, kMaxBusySilence));
}

bool SiteRouter::try_pay_for_hedges(ShardId shard, bool was_sent_to_followers) {
  const double progress =
      1.0 * (get_link_silence(shard) - kMaxBusySilence) / (kFullSuspicionSilence - kMaxBusySilence);
  const std::size_t copy_count = was_sent_to_followers ? 0 : get_voters(shard).size() - 1;
  return hedge_budget_.try_spend_tokens(
      kRelayMessageCount + copy_count, std::lerp(kTopClassSuspicion, 1.0, std::min(progress, 1.0)));
}

bool SiteRouter::consume_relay_budget() {
  return hedge_budget_.try_spend_tokens(kRelayMessageCount, 1);
}

MonotonicTime SiteRouter::poll_relays() {
  detect_own_stall();
  const MonotonicTime now = node_.now.monotonic;
  if (now < next_relay_check_at_) {
    return next_relay_check_at_;
  }
  next_relay_check_at_ = MonotonicTime::max();
  std::erase_if(unrelayed_messages_, [&](const UnrelayedMessage& message) {
    const ShardId shard = message.destination;
    // The link worked a round trip before the silence began.
    const Duration min_silence =
        now - message.sent_at - peers_[shard].round_trip - get_stall_allowance(shard);
    if (get_link_silence(shard) >= std::max(kMaxBusySilence, min_silence) &&
        try_pay_for_hedges(shard, message.was_sent_to_followers)) {
      envelope_.clear();
      envelope_.write_raw(message.envelope);
      if (!message.was_sent_to_followers) {
        copy_to_followers(shard,
                          make_relay_options({.priority = message.priority,
                                              .deduplication_key = message.deduplication_key}));
      }
      relay_envelope(shard, message.priority, message.deduplication_key);
      return true;
    }
    if (min_silence > kMaxReportDelay) {
      return true;
    }
    schedule_relay_check(shard);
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
    if (peers_[shard].term != state::Term{} && get_site(shard) != node_.id.site) {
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
  if (peers_.get_site_count() <= 3) {
    return;
  }
  const auto get_report = [&](ShardId shard) {
    return LinkReport{peers_[shard].round_trips, peers_[shard].silent_shards};
  };
  for (const ShardId shard : contacts_) {
    // A deadline reserves no time for a cut within a site.
    if (get_site(shard) != node_.id.site) {
      peers_[shard].relayed_round_trip =
          compute_relayed_round_trip({own.round_trips, own.silent_shards}, get_report(shard));
    }
  }
  relayed_witness_round_trip_ = {};
  if (!witnesses_.empty()) {
    const LinkReport first = get_report(witnesses_.front());
    const LinkReport second = get_report(witnesses_.back());
    if (absl::c_linear_search(first.silent_shards, witnesses_.back()) ||
        absl::c_linear_search(second.silent_shards, witnesses_.front())) {
      relayed_witness_round_trip_ = compute_relayed_round_trip(first, second);
    }
  }
}

Duration SiteRouter::get_reported_round_trip(ShardId first, ShardId second) const {
  if (!peers_.contains(first)) {
    return {};
  }
  return find_round_trip(peers_[first].round_trips, second).value_or(Duration());
}

Duration SiteRouter::get_relayed_round_trip(ShardId shard) const {
  return std::max(get_min_round_trip(shard),
                  peers_.contains(shard) ? peers_[shard].relayed_round_trip : Duration());
}

state::ShardList SiteRouter::select_relays(ShardId destination) const {
  state::ShardList relays;
  for (const ShardId shard : contacts_) {
    const Peer& peer = peers_[shard];
    // A shard at either end's site would use the same link.
    if (!is_same_site(shard, destination) && get_site(shard) != node_.id.site &&
        peer.term != state::Term{} && !needs_relay(shard, false) &&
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
           node_.topology[node.get_shard()].get_replicas().contains(node.replica);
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
  Peer& peer = peers_[source];
  peer.is_known_only_by_relay = peer.is_known_only_by_relay || peer.term == state::Term{};
  if (!accept_envelope(source, *envelope) || std::exchange(relayed_ids_[index], id) == id ||
      !observe_term(relayed.source, envelope->term)) {
    return std::nullopt;
  }
  peer.reported_silence = exclude_own_stall(source, relayed.silence);
  return envelope;
}

}  // namespace firmdb::site
