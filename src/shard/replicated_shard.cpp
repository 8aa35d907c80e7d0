#include "shard/replicated_shard.h"

#include "base/assert.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kTypicalRecordBytes = 128;
constexpr int kMaxReplicaPolls = 8;
/// A follower keeps a recovery message for this many failover times.
constexpr int kBufferedFailoverCount = 4;
/// A leader that has had no event for this long may have been stalled.
constexpr Duration kHealthCheckGap = std::chrono::milliseconds(2);
/// The longest time between two steps of freeing a dropped table.
constexpr Duration kDroppedRowsInterval = std::chrono::microseconds(400);

replication::ReplicaOptions make_replica_options(const ShardOptions& options) {
  replication::ReplicaOptions replica_options = options.replication;
  replica_options.max_clock_error = options.engine.max_clock_error;
  return replica_options;
}

void update_replica_delays(site::NodeContext& node, const replication::Replica& replica) {
  node.replica_round_trip = replica.get_shard_round_trip();
  // A wait for a CPU is no stall to tolerate, because shedding shortens it. The result stays above
  // 0, which tells the sites that this leader stalls.
  const Duration stall_time = replica.get_recurring_stall_time();
  node.recurring_stall_time =
      std::max(std::chrono::floor<Duration>(stall_time * (1 - node.network.get_cpu_shortage())),
               std::min(stall_time, Duration(1)));
}

}  // namespace

ReplicatedShard::ReplicatedShard(ShardOptions options, Network& network,
                                 replication::LogStore& log_store, BackgroundExecutor& background)
    : forwarder_(network, options.random_seed),
      node_{options.node, options.engine, std::move(options.topology), forwarder_,
            options.replication.get_local_failover_time()},
      background_(background),
      extend_status_(std::move(options.extend_status)),
      state_(std::make_unique<state::ShardState>(node_.id.get_shard(), node_.options)),
      versions_(node_, log_store, options.versions),
      extension_(std::move(options.extension)),
      predecessor_check_(node_, options.is_new_cluster),
      programs_(background, options.compiler, node_.now),
      clients_(options.hello_interval_per_client),
      replica_(node_.id, node_.get_own_topology().get_replicas(), make_replica_options(options),
               options.random_seed, network, log_store, *this),
      random_seed_(options.random_seed),
      should_clear_rollback_(options.should_clear_rollback),
      accepts_unverified_files_(options.accepts_unverified_files),
      is_added_at_upgrade_(options.is_added_at_upgrade) {
  node_.boot_id = std::move(options.boot_id);
  node_.new_cluster_version = options.new_cluster_version;
  attach_state();
  adopt_voters();
}

// A site's clients and sensors are at its own location.
void ReplicatedShard::adopt_voters() {
  node_.voters = replica_.get_configuration().get_voters();
  const ReplicaSet at_home =
      node_.get_own_topology().list_replicas_at(node_.id.site) & node_.voters;
  replica_.set_preferred_leader(at_home.empty() || at_home.contains(node_.id.replica)
                                    ? std::nullopt
                                    : std::optional(*at_home.begin()));
}

void ReplicatedShard::attach_state() {
  router_.set_incarnations(state_->incarnations);
  router_.get_histories().set_history(state_->history);
  adopt_fences();
}

void ReplicatedShard::update_topology(Topology topology) {
  configured_site_count_ = topology.size();
  configured_layout_ = compute_layout(topology);
  topology.insert(
      topology.end(),
      node_.topology.begin() + std::min(std::ssize(topology), std::ssize(node_.topology)),
      node_.topology.end());
  node_.topology = std::move(topology);
  replica_.set_listed_replicas(node_.get_own_topology().get_replicas());
  adopt_voters();
  router_.adopt_topology();
}

void ReplicatedShard::complete_topology() {
  while (node_.topology.size() < router_.get_started_site_count()) [[unlikely]] {
    const SiteId site = node_.get_site_count();
    node_.topology.extend_to(get_first_shard(site),
                             {.replica_locations = std::vector(
                                  node_.get_own_topology().replica_locations.size(), site)});
    router_.adopt_topology();
  }
}

void ReplicatedShard::set_time(Instant now) {
  check_suspension(now);
  machine_time_ = now;
  node_.now = {now.monotonic, replica_.get_site_time(now)};
  // A starting replica has only its own clock.
  has_site_time_ = has_site_time_ || replica_.get_leader().has_value();
  if (!has_site_time_) {
    return;
  }
  node_.steps.observe_logged_time(state_->clock.horizon + site::kHorizonLag);
  const Duration step =
      node_.steps.observe_time(node_.now, state_->clock.step_offset, get_step_tolerance());
  if (step != Duration() && leader_) [[unlikely]] {
    node_.metrics.increment(site::Counter::kClockSteps);
    leader_->handle_clock_step(step);
    announce_term();
  }
}

void ReplicatedShard::update_continuity() {
  node_.steps.update_continuity(node_.now, state_->clock.step_offset,
                                state_->clock.horizon + site::kHorizonLag, get_step_tolerance(),
                                has_site_time_ && replica_.is_current_follower());
  node_.steps.check_missed_forward_step(state_->clock.forward_offset, get_step_tolerance());
}

void ReplicatedShard::on_message(PeerId peer, ByteView message, Instant now) {
  if (leader_ && now.monotonic - machine_time_.monotonic > kHealthCheckGap) {
    replica_.check_health(now);
  }
  set_time(now);
  ++node_.work_count;
  const auto channel = static_cast<Channel>(ByteReader(message).read_byte());
  bool is_valid = true;
  if (!is_node(peer)) {
    is_valid = channel == Channel::kClient
                   ? handle_client_message(peer, message)
                   : channel == Channel::kForwarded && forward_client_request(peer, message);
  } else if (const NodeId sender = to_node_id(peer); sender.get_shard() != node_.id.get_shard()) {
    is_valid = channel == Channel::kSite && (!versions_.admit_sender(sender, state_->version) ||
                                             handle_site_message(sender, message));
  } else if (channel == Channel::kForwarded) {
    is_valid = handle_forwarded_message(sender, message);
  } else if (channel == Channel::kVersion) {
    is_valid = versions_.handle_notice(message);
  } else if (channel == Channel::kLinkCheck) {
    is_valid = link_checker_.handle_message(sender, message, leader_ != nullptr);
  } else {
    replica_.on_message(sender.replica, message, now);
  }
  if (!is_valid) {
    node_.metrics.increment(site::Counter::kMalformedMessages);
  }
}

bool ReplicatedShard::handle_site_message(NodeId sender, ByteView message) {
  std::optional<site::Envelope> envelope = decode_bytes<site::Envelope>(message);
  if (!envelope || !node_.topology.contains(sender.get_shard())) {
    return false;
  }
  link_checker_.record_contact(sender.get_shard(), node_.now.monotonic);
  if (state_->history.rollback) {
    return true;
  }
  predecessor_check_.observe_message(*state_, sender.get_shard(), *envelope);
  if (handle_later_generation(sender.get_shard(), *envelope)) [[unlikely]] {
    return true;
  }
  if (!router_.accept_envelope(sender.get_shard(), *envelope)) {
    answer_rejected_envelope(sender.get_shard(), *envelope);
    return true;
  }
  link_checker_.record_envelope(sender.get_shard(), *envelope);
  observe_clock(sender.get_shard(), *envelope);
  complete_topology();
  if (const auto* heartbeat = std::get_if<site::Heartbeat>(&envelope->message);
      heartbeat != nullptr && heartbeat->kind != site::HeartbeatKind::kRegular) {
    // A new site on empty disks has no incarnation at first, and its empty echo confirms nothing.
    const state::PeerIdentity expected = router_.get_identity(sender.get_shard());
    if (expected == 0 || envelope->sender_incarnation == expected) {
      handle_echo(sender.get_shard(), *heartbeat);
    }
    return true;
  }
  if (leader_) {
    record_identities(sender.get_shard(), *envelope);
  }
  // Also a shard that never knew the predecessor finds this one unreachable.
  if (leader_ && predecessor_check_.get_refusal()) [[unlikely]] {
    return true;
  }
  bool is_for_leader = router_.observe_envelope(sender, *envelope);
  if (const auto* relayed = std::get_if<site::Relayed>(&envelope->message)) {
    const NodeId source = relayed->source;
    envelope = router_.handle_relayed(sender, *relayed);
    if (!envelope) {
      return true;
    }
    sender = source;
    is_for_leader = leader_ != nullptr;
    if (is_for_leader) {
      record_identities(sender.get_shard(), *envelope);
    }
  }
  if (predecessor_check_.is_pending(*state_) ||
      (state_->recovery.fence_count != 0 && is_excluded_by_recovery(envelope->message))) {
    return true;
  }
  if (is_for_leader) {
    leader_->queue_site_message(sender.get_shard(), std::move(envelope->message));
  } else if (!leader_ && has_joined_run_) {
    // Before that, the applied state may lack the records that reject the message.
    failover_buffer_.add_entry(
        {sender.get_shard(), std::move(envelope->message),
         node_.now.monotonic +
             (kBufferedFailoverCount * router_.get_failover_time(node_.id.get_shard()))});
  }
  return true;
}

void ReplicatedShard::observe_clock(ShardId sender, const site::Envelope& envelope) {
  const auto* heartbeat = std::get_if<site::Heartbeat>(&envelope.message);
  // The shards of one site run on the same machines, so they are no witnesses of each other's
  // clock.
  if (heartbeat == nullptr || heartbeat->site_time <= WallTime() ||
      get_site(sender) == node_.id.site) {
    return;
  }
  constexpr Duration kMaxTime = Duration::max() / 4;
  node_.neighbor_clocks.observe_time(
      sender,
      std::min(heartbeat->site_time, WallTime(kMaxTime)) + (router_.get_min_round_trip(sender) / 2),
      node_.now.monotonic);
  if (heartbeat->kind != site::HeartbeatKind::kRegular) {
    std::optional<site::ForwardStep> step = heartbeat->forward_step;
    if (step) {
      step->size = std::clamp(step->size, Duration(), kMaxTime);
    }
    node_.neighbor_clocks.observe_step(sender, step);
  }
}

void ReplicatedShard::record_identities(ShardId sender, const site::Envelope& envelope) {
  if (envelope.sender_incarnation != 0) {
    leader_->record_incarnation({sender, state::to_incarnation(envelope.sender_incarnation)});
  }
  for (const state::IncarnationRecord& record : envelope.other_incarnations) {
    if (record.incarnation != 0 && node_.topology.contains(record.shard)) {
      leader_->record_incarnation(record);
    }
    // The sender was upgraded before these sites existed, so they have no data of format 2.
    const bool names_added_sites = record.incarnation == 0 && record.shard > node_.id.get_shard();
    for (SiteId site = get_site(record.shard); names_added_sites && site < node_.get_site_count();
         ++site) {
      const ShardId shard = get_first_shard(site);
      if (state_->incarnations.get_incarnation(shard) == state::kUpgradedIncarnation &&
          state_->history.get_peer_point(shard).entry_count == 0) {
        leader_->record_incarnation({shard, 0});
      }
    }
  }
  if (const auto point = router_.get_histories().take_new_point(sender)) {
    leader_->record_peer_point({sender, *point});
  }
  if (std::holds_alternative<site::Heartbeat>(envelope.message)) {
    check_echo(sender);
    record_acceptance();
  }
}

// A large catalog takes seconds to compile.
bool ReplicatedShard::has_pending_work() const {
  return !programs_.get_catalogs().has_reached(state_->catalog.get_version());
}

MonotonicTime ReplicatedShard::poll(Instant now) {
  const MonotonicTime next_time = poll_components(now);
  const bool has_dropped_rows = state_->rows.free_dropped_rows();
  return std::min({next_time, continue_announcement(),
                   has_dropped_rows ? now.monotonic + kDroppedRowsInterval : MonotonicTime::max()});
}

MonotonicTime ReplicatedShard::poll_components(Instant now) {
  set_time(now);
  MonotonicTime replica_time = replica_.poll(now);
  // Applying entries finishes transactions of every criticality, so it must outpace the new work
  // that one poll of a saturated leader appends.
  for (int count = 1; count < kMaxReplicaPolls && leader_ && replica_time <= now.monotonic;
       ++count) {
    replica_time = replica_.poll(now);
  }
  if (node_.voters != replica_.get_configuration().get_voters()) [[unlikely]] {
    adopt_voters();
  }
  update_replica_delays(node_, replica_);

  programs_.compile_catalog(state_->catalog);
  complete_topology();
  check_majority_restart();
  predecessor_check_.update_refusal(*state_);
  link_checker_.record_poll();
  for (const PeerId peer : forwarder_.remove_idle_connections(now.monotonic)) {
    on_disconnect(peer, now);
  }
  if (takeover_) [[unlikely]] {
    replica_time = std::min(replica_time, advance_takeover());
  }
  if (state_->history.rollback) [[unlikely]] {
    if (leader_) {
      on_leadership_lost();
      announce_term();
    }
    return replica_time;
  }
  // The options apply until the site serves, also in a replica that has not led.
  if ((should_clear_rollback_ || accepts_unverified_files_) && !state_->history.is_run_unverified &&
      (leader_ || (replica_.get_leader().has_value() && replica_.is_current_follower()))) {
    should_clear_rollback_ = accepts_unverified_files_ = false;
  }
  if (!early_requests_.empty() && !is_awaiting_first_commit()) [[unlikely]] {
    handle_early_requests();
  }
  if (!leader_) {
    has_joined_run_ =
        has_joined_run_ || (replica_.get_leader().has_value() && replica_.is_current_follower());
    update_continuity();
    announce_election();
    // The new leader cannot tell a client that has not reconnected since that replica's restart.
    if (announced_term_ < replica_.get_term() &&
        replica_.get_leader().value_or(node_.id.replica) != node_.id.replica) {
      announce_term();
    }
    return std::min(replica_time, router_.send_heartbeats({}));
  }
  // An idle client would otherwise send DDL to the previous writer, which may be lost by then.
  if (announced_writer_ != state_->catalog.get_head().writer) [[unlikely]] {
    announce_term();
  }
  announce_outage();
  if (upgrade_branch_ != 0) [[unlikely]] {
    record_upgrade_branch();
  }
  if (const std::optional<ReplicaIndex> successor = link_checker_.find_successor()) [[unlikely]] {
    replica_.transfer_leadership(successor, "cut_from_sites");
  }
  if (const state::Term min_term = state_->recovery.get_fence(node_.id.get_shard()).min_term;
      replica_.get_term() < min_term) [[unlikely]] {
    replica_.raise_term(min_term);
    return now.monotonic;
  }
  versions_.send_notices();
  if (extension_.encode_records) [[unlikely]] {
    leader_->append_lazy_records(extension_.encode_records(*state_));
  }
  MonotonicTime leader_time = leader_->poll();
  leader_time = std::min(leader_time, router_.poll_relays());
  // The second poll sends and writes what the leader proposed.
  has_replica_progress_ = false;
  const std::uint64_t confirmed_round = replica_.get_confirmed_round();
  const MonotonicTime next_time = std::min(leader_time, replica_.poll(now));
  return has_replica_progress_ || replica_.get_confirmed_round() != confirmed_round ? now.monotonic
                                                                                    : next_time;
}

void ReplicatedShard::apply_entry(ByteView entry) {
  has_replica_progress_ = true;
  // The point of a message that the entry causes must include it.
  state_->history.advance_end(static_cast<std::uint64_t>(replica_.get_applied_index()),
                              replica_.get_applied_term());
  const state::RunId previous_run = state_->history.end.run;
  const state::RetiredLoader apply_other = extension_.apply_record != nullptr
                                               ? extension_.apply_record
                                               : migration::apply_retired_record;
  const std::optional<std::size_t> byte_count =
      leader_ ? leader_->apply_next_entry(apply_other)
              : loader_.apply_entry(*state_, entry, apply_other);
  FIRMDB_ASSERT(byte_count.has_value());
  versions_.observe_applied(state_->version);
  if (state_->recovery.fence_count != failover_buffer_.get_fence_count()) [[unlikely]] {
    adopt_fences();
  }
  const bool is_new_run = state_->history.end.run != previous_run;
  needs_new_run_ = needs_new_run_ && !is_new_run;
  was_suspended_ = was_suspended_ && !is_new_run;
  if (takeover_) {
    takeover_->has_unapplied_entry = false;
  }
  node_.work_count += 1 + (*byte_count / kTypicalRecordBytes);
}

void ReplicatedShard::on_leadership_lost() {
  has_replica_progress_ = true;
  takeover_.reset();
  leader_.reset();
  is_rollback_suspected_ = false;
  router_.set_own_term({});
  state_->rows.sensors.discard_unlogged_samples();
}

bool ReplicatedShard::write_snapshot_chunk(ByteWriter& chunk) {
  const bool is_last = snapshot_->write_chunk(chunk);
  if (is_last) {
    snapshot_.reset();
  }
  return is_last;
}

bool ReplicatedShard::restore_chunk(ByteView chunk) {
  node_.work_count += 1 + (chunk.size() / kTypicalRecordBytes);
  const bool is_valid = loader_.restore_chunk(*state_, chunk);
  versions_.observe_applied(state_->version);
  return is_valid;
}

void ReplicatedShard::finish_restore() {
  loader_.finish_restore(*state_);
  adopt_fences();
}

void ReplicatedShard::begin_restore() {
  loader_.reset();
  state_ = std::make_unique<state::ShardState>(node_.id.get_shard(), node_.options);
  attach_state();
}

}  // namespace firmdb::shard
