#include "site/site_router.h"

#include <fmt/format.h>

#include "sched/run_queue.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 20ms;
/// Interval between heartbeats to and from the replicas that do not lead.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kContactLifetime = 60s;
/// After a reply or a step of recovery. A home requests heartbeats from the sites that it uses.
constexpr Duration kCompletionActiveTime = 500ms;
constexpr Duration kSilenceTimeout = 100ms;
/// Time that a new contact gets for its handshake before its silence counts.
constexpr Duration kHandshakeAllowance = 400ms;
constexpr Duration kUnmeasuredRoundTrip = 10ms;
/// A site whose clock is further off than this is ignored, so it cannot advance other sites'
/// clocks.
constexpr Duration kMaxClockOffset = 2s;

}  // namespace

void SiteRouter::adopt_topology() {
  for (const ShardId shard : node_.topology.list_shards()) {
    peers_.extend_to(shard, Peer{.round_trip = kUnmeasuredRoundTrip});
    histories_.add_peer(shard);
    if (get_shard_index(shard) > 0) {
      node_.shard_counts.resize(
          std::max<std::size_t>(node_.shard_counts.size(), get_site(shard) + 1U), 1);
      node_.shard_counts[get_site(shard)] = get_shard_index(shard) + 1;
    }
  }
  peers_[node_.id.get_shard()].round_trip = {};
  next_heartbeat_at_ = {};
}

constinit const state::RecoveryState SiteRouter::kNoRecovery;

void SiteRouter::adopt_fences(const state::RecoveryState& recovery) {
  recovery_ = &recovery;
  for (const ShardId shard : recovery.fences.list_shards()) {
    const state::Generation generation = recovery.get_generation(shard);
    if (peers_.contains(shard) && std::exchange(generations_[shard], generation) != generation) {
      peers_[shard].term = {};
      peers_[shard].voters = {};
      histories_.forget_peer(shard);
    }
  }
}

void SiteRouter::set_own_term(state::Term term) {
  own_term_ = term;
  node_.policy = {};
  next_heartbeat_at_ = {};
  local_messages_.clear();
  unrelayed_messages_.clear();
  last_event_at_ = node_.now.monotonic;
  events_.clear();
  for (const ShardId shard : contacts_) {
    Peer& peer = peers_[shard];
    peer.is_reachable = true;
    peer.admission_level = 0;
    peer.reported_silence = {};
    peer.silent_shards.clear();
    peer.last_heard_at = node_.now.monotonic;
    peer.last_exchange_at = std::max(peer.last_exchange_at, node_.now.monotonic);
    peer.next_probe_at = {};
  }
}

void SiteRouter::transmit_envelope(ShardId shard, const SendOptions& options,
                                   bool is_for_all_replicas) {
  const Peer& peer = peers_[shard];
  // A loading shard sends no heartbeats, so a peer's next leader may not announce itself to it.
  if (peer.term != state::Term{} && !is_for_all_replicas && !recovery_->is_loading) {
    node_.network.send_message(to_peer_id(make_node_id(shard, peer.leader)), envelope_.get_view(),
                               options);
    return;
  }
  for (const ReplicaIndex replica : node_.topology[shard].get_replicas()) {
    node_.network.send_message(to_peer_id(make_node_id(shard, replica)), envelope_.get_view(),
                               options);
  }
}

std::uint64_t SiteRouter::qualify_key(std::uint64_t deduplication_key) const {
  if (deduplication_key == kContentKey) {
    deduplication_key = hash_bytes(envelope_.get_view().substr(body_offset_));
  }
  return deduplication_key == 0
             ? 0
             : extend_key(deduplication_key, static_cast<std::uint64_t>(own_term_));
}

void SiteRouter::send_envelope(ShardId shard, SendOptions options, bool is_for_all_replicas,
                               bool is_completion) {
  mark_needed(shard, is_completion ? kCompletionActiveTime : kContactLifetime);
  options.deduplication_key = qualify_key(options.deduplication_key);
  const std::size_t budget = node_.policy.redundancy_budget;
  // A deadline reserves no time for a linger.
  options.is_urgent = options.is_urgent || (is_for_all_replicas && near_deadline_count_ < budget);
  options.is_redundant = options.is_redundant && redundant_count_++ < budget;
  hedge_budget_.count_message();
  transmit_envelope(shard, options, false);
  if (is_for_all_replicas) {
    hedge_envelope(shard, options, is_completion);
  } else if (is_completion && lacks_direct_link(shard)) {
    relay_envelope(shard, options.priority, options.deduplication_key);
  }
}

bool SiteRouter::prepare_contact(ShardId shard) {
  if (shard != node_.id.get_shard() && peers_.contains(shard)) {
    mark_needed(shard, kContactLifetime);
  }
  return prepare_standby_contact(shard);
}

bool SiteRouter::prepare_standby_contact(ShardId shard) {
  if (shard == node_.id.get_shard() || !peers_.contains(shard)) {
    return shard == node_.id.get_shard();
  }
  mark_needed(shard, Duration());
  return peers_[shard].term != state::Term{};
}

void SiteRouter::on_session_closed(ShardId shard) {
  if (peers_.contains(shard) && peers_[shard].is_contact) {
    peers_[shard].next_probe_at = {};
    next_heartbeat_at_ = std::min(next_heartbeat_at_, node_.now.monotonic + kHeartbeatInterval);
  }
}

void SiteRouter::mark_needed(ShardId shard, Duration active_time) {
  Peer& peer = peers_[shard];
  peer.needed_until = std::max(peer.needed_until, node_.now.monotonic + active_time);
  peer.sessions_needed_until = node_.now.monotonic + kContactLifetime;
  add_contact(shard);
}

void SiteRouter::add_contact(ShardId shard) {
  Peer& peer = peers_[shard];
  if (!peer.is_contact) {
    peer.is_contact = true;
    peer.last_heard_at = node_.now.monotonic;
    peer.last_exchange_at = node_.now.monotonic + kHandshakeAllowance;
    contacts_.push_back(shard);
    next_heartbeat_at_ = {};
  }
}

// A replica that is catching up knows no incarnation yet, but every leader has its predecessors'.
bool SiteRouter::check_incarnations(ShardId sender, const Envelope& envelope) {
  const state::PeerIdentity own = get_identity(node_.id.get_shard());
  const state::PeerIdentity expected = get_identity(sender);
  // Invariant: a successor handles no message that may have been meant for an earlier generation.
  if (envelope.receiver_incarnation == 0 && state::to_generation(own) != 0) [[unlikely]] {
    return false;
  }
  const bool is_for_other =
      envelope.receiver_incarnation != 0 && envelope.receiver_incarnation != own;
  const bool is_from_other = expected != 0 && envelope.sender_incarnation != expected &&
                             (envelope.sender_incarnation != 0 || envelope.term != state::Term{});
  for (const auto& [shard, incarnation] : envelope.other_incarnations) {
    if (incarnation != 0 && get_incarnation(shard) != 0 && get_incarnation(shard) != incarnation) {
      conflict_times_[{sender, shard}] = node_.now.monotonic;
      return false;
    }
  }
  if ((is_for_other && own != 0) || (is_from_other && envelope.sender_incarnation != 0)) {
    conflict_times_[{sender, is_for_other && own != 0 ? node_.id.get_shard() : sender}] =
        node_.now.monotonic;
  }
  return !is_for_other && !is_from_other;
}

// A site that was added at the upgrade has gaps in its table, but only added sites follow it.
std::optional<ShardId> SiteRouter::find_first_added_site() const {
  SiteId site = 0;
  while (get_incarnation(get_first_shard(site)) == state::kUpgradedIncarnation) {
    ++site;
  }
  return site > node_.id.site ? std::optional(get_first_shard(site)) : std::nullopt;
}

// Without `receiver_incarnation`, a successor on empty disks would take the echo for a rollback.
state::HistoryPoint SiteRouter::make_echo(ShardId shard) const {
  return get_incarnation(shard) != 0 ? histories_.make_echo(shard) : state::HistoryPoint{};
}

void SiteRouter::send_echo(ShardId shard, HeartbeatKind kind) {
  encode_envelope(shard, Heartbeat{.site_time = node_.now.wall,
                                   .echo = make_echo(shard),
                                   .kind = kind,
                                   .forward_step = node_.steps.get_last_forward_step()});
  transmit_envelope(shard, {kControlPriority, kSilenceTimeout, true}, true);
}

bool SiteRouter::accept_envelope(ShardId sender, const Envelope& envelope) {
  // Such a sender would look for rows at shards that do not own them.
  if (envelope.receiver_shard_count != node_.topology.get_shard_count(node_.id.site)) [[unlikely]] {
    layout_conflict_times_[sender] = node_.now.monotonic;
    return false;
  }
  if (!check_incarnations(sender, envelope)) {
    return false;
  }
  heard_site_count_ =
      std::clamp<std::uint16_t>(envelope.started_site_count, heard_site_count_, kMaxSiteCount);
  // Two sites that reject each other's points must still exchange echoes.
  const auto* heartbeat = std::get_if<Heartbeat>(&envelope.message);
  if (heartbeat != nullptr && heartbeat->kind != HeartbeatKind::kRegular) {
    return true;
  }
  // A follower's state may be old, and its heartbeat only keeps a session open. A replica that has
  // not applied the sender's incarnation may hear the points of another one.
  if (envelope.term == state::Term{} ||
      (own_term_ == state::Term{} && get_incarnation(sender) == 0)) {
    return true;
  }
  if (heartbeat != nullptr) {
    histories_.observe_echo(sender, heartbeat->echo);
  }
  return histories_.accept_point(sender, envelope.point, envelope.ancestors);
}

bool SiteRouter::observe_envelope(NodeId sender, const Envelope& envelope) {
  Peer& peer = peers_[sender.get_shard()];
  const auto* heartbeat = std::get_if<Heartbeat>(&envelope.message);
  const bool is_leading = own_term_ != state::Term{};
  if (sender.replica < kMaxReplicaCount) {
    peer.replica_heard_at[sender.replica] = node_.now.monotonic;
  }
  // A follower adopts its leader's contacts, so that it can announce itself after a failover.
  if (heartbeat != nullptr && (heartbeat->is_needed || heartbeat->needs_sessions ||
                               (!is_leading && envelope.term != state::Term{}))) {
    peer.sessions_requested_until = node_.now.monotonic + (3 * kProbeInterval);
    if (heartbeat->is_needed || !is_leading) {
      peer.requested_until = node_.now.monotonic + (2 * kProbeInterval);
    }
    add_contact(sender.get_shard());
  }
  if (!observe_term(sender, envelope.term)) {
    return false;
  }
  peer.last_heard_at = node_.now.monotonic;
  peer.is_known_only_by_relay = false;
  // A follower keeps these too, so that its first control points as a leader are no earlier.
  if (heartbeat != nullptr) {
    peer.recovery_partner = heartbeat->recovery_partner;
    peer.partner_round_trip = heartbeat->partner_round_trip;
    if (heartbeat->kind == HeartbeatKind::kRegular) {
      peer.round_trips = heartbeat->round_trips;
      peer.voters = heartbeat->voters;
    }
  }
  return is_leading && (heartbeat == nullptr || observe_heartbeat(sender.get_shard(), *heartbeat));
}

bool SiteRouter::observe_term(NodeId sender, state::Term term) {
  Peer& peer = peers_[sender.get_shard()];
  if (term == state::Term{} || term < peer.term) {
    return false;
  }
  if (term > peer.term && own_term_ != state::Term{}) {
    events_.push_back({sender.get_shard(), true, term});
  }
  peer.term = term;
  if (std::exchange(peer.leader, sender.replica) != sender.replica) {
    peer.path_delay = {};
  }
  return true;
}

bool SiteRouter::observe_heartbeat(ShardId shard, const Heartbeat& heartbeat) {
  Peer& peer = peers_[shard];
  const WallTime site_time =
      std::clamp(heartbeat.site_time, WallTime(), WallTime(Duration::max() / 2));
  peer.clock_offset = site_time + (peer.round_trip / 2) - node_.now.wall;
  const Duration error = abs(peer.clock_offset) - (2 * node_.options.max_clock_error);
  if (error <= peer.round_trip / 2) {
    peer.clock_wrong_since.reset();
  } else if (!peer.clock_wrong_since) {
    peer.clock_wrong_since = node_.now.monotonic;
  }
  if (error > kMaxClockOffset) {
    return false;
  }
  const Duration silence = std::clamp(heartbeat.silence, Duration(), kContactLifetime);
  peer.last_exchange_at = node_.now.monotonic - silence;
  const Duration link_silence = exclude_own_stall(shard, silence);
  peer.reported_silence = link_silence >= kMaxLiveSilence ? link_silence : Duration();
  peer.silent_shards = heartbeat.silent_shards;
  peer.admission_level = heartbeat.admission_level;
  peer.recurring_stall_time =
      std::clamp(heartbeat.recurring_stall_time, Duration(), kSilenceTimeout);
  peer.replica_round_trip = std::clamp(heartbeat.replica_round_trip, Duration(), kProbeInterval);
  if (heartbeat.recovery_partner) {
    prepare_standby_contact(*heartbeat.recovery_partner);
  }
  update_reachability(shard);
  return true;
}

void SiteRouter::update_reachability(ShardId shard) {
  Peer& peer = peers_[shard];
  if (node_.now.monotonic >= peer.needed_until) {
    // Its leader has not been asked for heartbeats. Only one of its followers may need this site.
    peer.last_exchange_at = std::max(peer.last_exchange_at, node_.now.monotonic);
  }
  const bool is_responding =
      node_.now.monotonic - peer.last_exchange_at < kSilenceTimeout + (2 * peer.round_trip);
  if (std::exchange(peer.is_reachable, is_responding) != is_responding) {
    events_.push_back({shard, is_responding, peer.term});
  }
}

MonotonicTime SiteRouter::send_heartbeats(Heartbeat own) {
  const MonotonicTime now = node_.now.monotonic;
  if (now < get_heartbeat_time()) {
    return next_heartbeat_at_;
  }
  if (recovery_->is_loading) [[unlikely]] {
    // The other shards then treat this one as unreachable.
    announced_level_ = node_.policy.remote_level;
    return next_heartbeat_at_ = now + kHeartbeatInterval;
  }
  announced_level_ = own.admission_level = node_.policy.remote_level;
  near_deadline_count_ = redundant_count_ = 0;
  hedge_budget_.refill_tokens(static_cast<double>(node_.policy.redundancy_budget) /
                              sched::LoadPolicy::kMaxRedundancyBudget);
  for (const ShardId shard : node_.get_own_topology().neighbors) {
    mark_needed(shard, kContactLifetime);
  }
  for (const ShardId shard : node_.topology.list_site_shards(node_.id.site)) {
    prepare_contact(shard);
  }
  for (const ShardId shard : witnesses_) {
    mark_needed(shard, kContactLifetime);
  }
  std::erase_if(contacts_, [&](ShardId shard) {
    Peer& peer = peers_[shard];
    peer.is_contact = now < std::max(peer.sessions_needed_until, peer.sessions_requested_until);
    if (!peer.is_contact) {
      peer = {.round_trip = peer.round_trip};
    }
    return !peer.is_contact;
  });
  if (own_term_ != state::Term{}) {
    own.silent_shards = list_silent_shards();
  }
  own.round_trips = list_round_trips();
  for (const ShardId shard : contacts_) {
    send_heartbeat(shard, own);
  }
  select_witnesses();
  update_relayed_round_trips(own);
  next_heartbeat_at_ = now + (own_term_ != state::Term{} ? kHeartbeatInterval : kProbeInterval / 4);
  return next_heartbeat_at_;
}

void SiteRouter::update_link_level(ShardId shard) {
  constexpr Duration kBacklogHoldTime = std::chrono::seconds(1);
  Peer& peer = peers_[shard];
  peer.link_level =
      std::min(node_.network.get_min_prompt_priority(to_peer_id(make_node_id(shard, peer.leader)),
                                                     sched::kMaxQueueDelay),
               node_.policy.top_criticality);
  if (peer.link_level > 0) {
    link_backlog_until_ = node_.now.monotonic + kBacklogHoldTime;
  }
}

void SiteRouter::update_link_levels() {
  if (node_.now.monotonic < link_backlog_until_) {
    for (const ShardId shard : contacts_) {
      update_link_level(shard);
    }
  }
}

void SiteRouter::send_heartbeat(ShardId shard, Heartbeat& own) {
  const MonotonicTime now = node_.now.monotonic;
  Peer& peer = peers_[shard];
  if (const auto round_trip =
          node_.network.get_round_trip(to_peer_id(make_node_id(shard, peer.leader)))) {
    peer.round_trip = *round_trip;
    peer.path_delay.add_sample(*round_trip, now);
  }
  update_link_level(shard);
  peer.inquiry_lead = (2 * get_failover_time(shard)) + (3 * peer.round_trip / 2) - kAnswerGrace;
  own.is_needed = now < peer.needed_until;
  own.needs_sessions = now < peer.sessions_needed_until;
  const bool is_active = own.is_needed || now < peer.requested_until;
  if (!is_active) {
    peer.last_standby_at = now;
    peer.admission_level = 0;
  }
  own.recovery_partner = find_recovery_partner(shard);
  own.partner_round_trip.reset();
  if (const std::optional<ShardId> partner = peer.recovery_partner;
      partner && has_heard_recently(*partner)) {
    own.partner_round_trip = {*partner, get_min_round_trip(*partner)};
  }
  own.recurring_stall_time = node_.recurring_stall_time;
  own.voters = node_.voters;
  own.replica_round_trip = node_.replica_round_trip;
  own.silence = now - std::max(peer.last_heard_at, peer.last_standby_at);
  own.replica_silences_ms.clear();
  for (const MonotonicTime heard_at :
       std::span(peer.replica_heard_at).first(node_.topology[shard].replica_locations.size())) {
    own.replica_silences_ms.push_back(
        static_cast<std::uint16_t>(std::min(now - heard_at, kContactLifetime) / 1ms));
  }
  own.echo = make_echo(shard);
  encode_envelope(shard, own);
  const bool is_leading = own_term_ != state::Term{};
  if (now >= peer.next_probe_at) {
    peer.next_probe_at = now + kProbeInterval;
    transmit_envelope(shard, {kControlPriority, kSilenceTimeout, true}, true);
  } else if (is_leading && is_active) {
    // The site may have a new leader that has no session with this one. A lasting silence is normal
    // for a leader that is not asked for heartbeats.
    const bool is_reply_expected = own.is_needed || own.silence < kProbeInterval;
    transmit_envelope(shard, {kControlPriority},
                      is_reply_expected && own.silence > 2 * kHeartbeatInterval);
  }
  if (is_leading) {
    update_reachability(shard);
  }
}

std::optional<ShardId> SiteRouter::find_recovery_partner(ShardId shard) const {
  if (witnesses_.empty()) {
    return std::nullopt;
  }
  if (shard == witnesses_.front()) {
    return witnesses_.back();
  }
  const bool is_neighbor = std::ranges::count(node_.get_own_topology().neighbors, shard) > 0;
  return is_neighbor ? std::optional(witnesses_.front()) : std::nullopt;
}

void SiteRouter::select_witnesses() {
  witnesses_.clear();
  // A majority survives the loss of any one location.
  if (const ReplicaSet voters = get_voters(node_.id.get_shard());
      2 * node_.get_own_topology().count_colocated(voters) < voters.size()) {
    return;
  }
  // A witness is announced to the neighbors, which contact it. If any contact could become one,
  // sites with similar round trips would form a full mesh. Homes prefer different shards of a site.
  const std::vector<ShardId>& neighbors = node_.get_own_topology().neighbors;
  const auto get_health = [&](ShardId shard) {
    return std::tuple(!peers_[shard].is_reachable, std::ranges::count(neighbors, shard) == 0,
                      !has_heard_recently(shard));
  };
  const auto get_rank = [&](ShardId shard) {
    return std::tuple(get_health(shard), get_min_round_trip(shard), shard);
  };
  const auto get_rank_in_site = [&](ShardId shard) {
    const int preferred_index =
        (node_.id.site + node_.id.shard_index) % node_.topology.get_shard_count(get_site(shard));
    return std::tuple(get_health(shard), get_shard_index(shard) != preferred_index,
                      get_min_round_trip(shard), shard);
  };
  // The three deciders are at three sites, so that any one site can be lost.
  std::vector<ShardId> candidates = contacts_;
  std::erase_if(candidates, [&](ShardId shard) { return node_.topology[shard].is_control; });
  // Invariant: the preference selects among the shards of one site, and never a farther site.
  std::ranges::sort(candidates, [&](ShardId left, ShardId right) {
    return is_same_site(left, right) ? get_rank_in_site(left) < get_rank_in_site(right)
                                     : get_site(left) < get_site(right);
  });
  candidates.erase(std::ranges::unique(candidates, is_same_site).begin(), candidates.end());
  for (ShardId decider = node_.id.get_shard(); witnesses_.size() < 2;) {
    std::erase_if(candidates, [&](ShardId shard) { return is_same_site(shard, decider); });
    if (candidates.empty()) {
      witnesses_.clear();
      return;
    }
    decider = witnesses_.emplace_back(*std::ranges::min_element(candidates, {}, get_rank));
  }
}

Duration SiteRouter::get_round_trip(ShardId shard) const {
  return peers_.contains(shard) ? peers_[shard].round_trip : kUnmeasuredRoundTrip;
}

Duration SiteRouter::get_min_round_trip(ShardId shard) const {
  if (!peers_.contains(shard)) {
    return kUnmeasuredRoundTrip;
  }
  const Peer& peer = peers_[shard];
  return std::min(peer.round_trip, peer.path_delay.get_lasting_delay(get_stall_allowance(shard)));
}

Duration SiteRouter::get_witness_round_trip(ShardId first, ShardId second) const {
  const Duration bound = get_min_round_trip(first) + get_min_round_trip(second);
  // Among equally near sites the second witness changes often, and its own report is then newer.
  for (const auto& [reporter, partner] : {std::pair(first, second), std::pair(second, first)}) {
    const auto report =
        has_heard_recently(reporter) ? peers_[reporter].partner_round_trip : std::nullopt;
    if (report && report->partner == partner) {
      // The quarter is a margin for jitter, and for the age of the report.
      return std::min(bound, std::clamp(report->round_trip, Duration(), bound) * 5 / 4);
    }
  }
  return bound;
}

ReplicaSet SiteRouter::get_voters(ShardId shard) const {
  const ReplicaSet voters = shard == node_.id.get_shard() ? node_.voters : peers_[shard].voters;
  return voters.empty() ? node_.topology[shard].get_replicas() : voters;
}

Duration SiteRouter::get_replica_round_trip(ShardId shard) const {
  const ShardTopology& topology = node_.topology[shard];
  const ReplicaSet voters = get_voters(shard) & topology.get_replicas();
  if (voters.empty() ||
      topology.list_replicas_at(topology.replica_locations[*voters.begin()]).includes(voters)) {
    return {};
  }
  return peers_[shard].replica_round_trip.value_or(node_.replica_round_trip);
}

// The last heartbeat and the pre-vote request take half a round trip each, and the vote and the
// first entry one each. Among three replicas, the vote answers the pre-vote request in half a round
// trip, which is sent that much before the timeout. A second failed replica can be the successor.
Duration SiteRouter::get_failover_time(ShardId shard) const {
  const auto voter_count = std::ssize(get_voters(shard));
  // One of two voters can still hand over.
  const auto max_failed_count = voter_count == 2 ? 1 : (voter_count - 1) / 2;
  const int round_trip_count = voter_count <= 3 ? 2 : 3;
  return max_failed_count *
         (node_.local_failover_time + (round_trip_count * get_replica_round_trip(shard)));
}

bool SiteRouter::is_reachable(ShardId shard) const {
  return peers_.contains(shard) && peers_[shard].is_reachable;
}

Duration SiteRouter::get_silence(ShardId shard) const {
  return peers_.contains(shard) ? node_.now.monotonic - peers_[shard].last_heard_at
                                : Duration::max();
}

Duration SiteRouter::get_unexplained_silence(ShardId shard) const {
  return peers_.contains(shard)
             ? std::max(get_silence(shard) - get_stall_allowance(shard), Duration())
             : Duration::max();
}

bool SiteRouter::has_heard_recently(ShardId shard) const {
  return get_unexplained_silence(shard) < kMaxLiveSilence;
}

sched::AdmissionLevel SiteRouter::get_max_admission_level() const {
  sched::AdmissionLevel level = 0;
  for (const ShardId shard : contacts_) {
    if (peers_[shard].is_reachable) {
      level = std::max(level, peers_[shard].admission_level);
    }
  }
  return level;
}

Duration SiteRouter::get_outage(ShardId shard) const {
  const Peer& peer = peers_[shard];
  return peer.is_reachable ? Duration() : node_.now.monotonic - peer.last_exchange_at;
}

void SiteRouter::describe_peers(protocol::StatusReply& status) const {
  for (const ShardId shard : contacts_) {
    const Peer& peer = peers_[shard];
    if (!peer.is_reachable) {
      status.unreachable_sites.push_back(get_site(shard));
    }
    if (peer.clock_wrong_since && peer.last_heard_at - *peer.clock_wrong_since > kProbeInterval) {
      status.warnings.push_back(
          fmt::format("the clock of site {} is {} this site's by more than 2 x max_clock_error",
                      shard, peer.clock_offset > Duration() ? "ahead of" : "behind"));
    }
  }
  for (const auto& [shards, time] : conflict_times_) {
    if (node_.now.monotonic - time < 3 * kProbeInterval) {
      status.warnings.push_back(fmt::format(
          "site {} is ignored: it and this site know different incarnations of site {}, "
          "which has started on empty disks and needs `firmdb site recover`",
          shards.first, shards.second));
    }
  }
  for (const auto& [shard, time] : layout_conflict_times_) {
    if (node_.now.monotonic - time < 3 * kProbeInterval) {
      status.warnings.push_back(
          fmt::format("site {} is ignored: its cluster file has another shard count for site {}",
                      shard, node_.id.site));
    }
  }
  std::ranges::sort(status.unreachable_sites);
  const auto duplicates = std::ranges::unique(status.unreachable_sites);
  status.unreachable_sites.erase(duplicates.begin(), duplicates.end());
}

}  // namespace firmdb::site
