// From a replica's election until it serves, and the rules that start a run:
// docs/commit-protocol.md#rollback-detection.
#include <random>

#include "replication/branch_id.h"
#include "shard/history_check.h"
#include "shard/replicated_shard.h"
#include "shard/stream_access.h"

namespace firmdb::shard {
namespace {

/// How long a site that restarts from its own files waits for its neighbors. It must also run in
/// isolation.
constexpr Duration kEchoTimeout = std::chrono::milliseconds(500);
constexpr Duration kEchoRequestInterval = std::chrono::milliseconds(20);
/// No machine is saved, run on and restored with its memory in less time.
constexpr Duration kMinSuspension = std::chrono::seconds(1);
/// Above the delay of an echo, which makes its sender's clock look late.
constexpr Duration kMinUnseenStep = std::chrono::milliseconds(100);

state::BranchRecord make_confirmed_branch(const state::BranchRecord& parent,
                                          replication::BranchId id) {
  state::BranchRecord record{id, true, parent.lineage};
  if (record.lineage.size() == replication::kMaxLineageLength) {
    record.lineage.erase(record.lineage.begin());
  }
  record.lineage.push_back(id);
  return record;
}

}  // namespace

// Takes four bytes in a message. Two runs collide with a probability of 2^-28.
state::RunRecord ReplicatedShard::draw_run() const {
  constexpr std::uint64_t kMaxRunId = (1U << 28U) - 1;
  const std::uint64_t seed =
      random_seed_ + static_cast<std::uint64_t>(replica_.get_term()) +
      (state_->history.end.entry_count << 32U) +
      static_cast<std::uint64_t>(machine_time_.wall.time_since_epoch().count());
  return {static_cast<state::RunId>(1 + (std::mt19937_64(seed)() % kMaxRunId))};
}

replication::BranchId ReplicatedShard::draw_branch(std::uint32_t generation_increment) const {
  return replication::make_branch_id(
      replication::get_generation(state_->history.branch.id) + generation_increment,
      draw_run().run);
}

void ReplicatedShard::check_majority_restart() {
  needs_new_run_ = replica_.take_majority_restart() || needs_new_run_;
}

// A site that is restored with its memory sees nothing but a jump of its clocks. In the same run,
// its new entries would take the indexes and the term of the lost ones.
void ReplicatedShard::check_suspension(Instant now) {
  if (has_joined_run_ && now.wall - machine_time_.wall > kMinSuspension) [[unlikely]] {
    machine_time_ = now;
    was_suspended_ = true;
    if (leader_) {
      leader_->record_run(draw_run());
    }
  }
}

Bytes ReplicatedShard::make_first_entry() {
  node_.elected_at = node_.now.monotonic;
  update_continuity();
  check_majority_restart();
  needs_new_run_ = needs_new_run_ || replica_.has_unverified_majority();
  std::optional<state::RunRecord> new_run;
  if ((!has_joined_run_ || needs_new_run_) && !replica_.has_empty_log()) {
    new_run = draw_run();
  }
  return failover_buffer_.encode_records(node_.id.get_shard(), node_.now.monotonic,
                                         !node_.steps.is_continuous() && !replica_.has_empty_log(),
                                         new_run);
}

void ReplicatedShard::on_leadership_gained(state::Term /*term*/) {
  has_replica_progress_ = true;
  elected_term_.reset();
  has_joined_run_ = true;
  loader_.reset();
  set_time(machine_time_);
  complete_topology();
  takeover_ = Takeover{.echo_deadline = node_.now.monotonic + kEchoTimeout};
  if (state_->history.is_run_unverified) {
    takeover_->awaited_shards = node_.get_own_topology().neighbors;
    std::ranges::remove_copy(node_.topology.list_site_shards(node_.id.site),
                             std::back_inserter(takeover_->awaited_shards), node_.id.get_shard());
    takeover_->has_unverified_files =
        !state_->history.branch.is_confirmed ||
        (state_->clock.horizon != WallTime() && replica_.has_unverified_majority());
  }
  if (takeover_->has_unverified_files) {
    takeover_->new_branch = draw_branch(1);
    if (!accepts_unverified_files_) {
      takeover_->echo_deadline = MonotonicTime::max();
    }
  }
  // Invariant: a shard that is added to a started site, whose rows it lacks, never serves. The
  // first shard answers only a sender with the shard count of its own files.
  takeover_->awaits_first_shard = node_.id.shard_index > 0 && state_->history.branch.id == 0;
  advance_takeover();
}

MonotonicTime ReplicatedShard::advance_takeover() {
  const MonotonicTime now = node_.now.monotonic;
  if (takeover_->has_unapplied_entry) {
    return MonotonicTime::max();
  }
  if (const replication::BranchId next_branch = get_next_branch();
      next_branch != 0 && !replica_.is_branch_announced(next_branch, false)) {
    return MonotonicTime::max();  // The replica requests a poll for each heartbeat.
  }
  if (const std::vector<state::Record> records = take_takeover_records(); !records.empty()) {
    ByteWriter encoded;
    for (const state::Record& record : records) {
      encode_to(encoded, record);
    }
    Bytes buffer;
    replica_.propose_entry(state::compress_entry(encoded.get_view(), buffer));
    takeover_->has_unapplied_entry = true;
    return now;
  }
  if (state_->history.rollback) {
    takeover_.reset();
    return MonotonicTime::max();
  }
  if (!takeover_->is_waiting(now)) {
    takeover_.reset();
    create_leader();
    return now;
  }
  if (now >= takeover_->next_request_at) {
    takeover_->next_request_at = now + kEchoRequestInterval;
    for (const ShardId shard : takeover_->awaited_shards) {
      router_.send_echo(shard, site::HeartbeatKind::kEchoRequest);
    }
    if (takeover_->awaits_first_shard) {
      router_.send_echo(get_first_shard(node_.id.site), site::HeartbeatKind::kEchoRequest);
    }
  }
  return takeover_->next_request_at;
}

std::vector<state::Record> ReplicatedShard::take_takeover_records() {
  std::vector<state::Record> records;
  if (state_->history.rollback) {
    if (should_clear_rollback_) {
      records.emplace_back(state::kResumeRunRecord);
    }
    return records;
  }
  should_clear_rollback_ = false;
  const bool is_upgraded = lacks_incarnation(*state_);
  for (const ShardId shard : node_.topology.list_shards()) {
    if (is_upgraded) {
      records.emplace_back(state::IncarnationRecord{shard, state::kUpgradedIncarnation});
    } else if (state_->history.is_run_unverified &&
               router_.get_histories().has_unknown_echo(shard)) {
      return {state::RollbackRecord{shard}};
    }
  }
  if (is_added_at_upgrade_ && get_site_incarnation() == 0) {
    records.emplace_back(
        state::IncarnationRecord{node_.id.get_shard(), state::kUpgradedIncarnation});
  }
  // The elections of a waiting site raise its terms above those of the files that it may lack.
  if (takeover_->has_unverified_files && state_->history.branch.is_confirmed) {
    records.emplace_back(
        state::BranchRecord{draw_branch(0), false, state_->history.branch.lineage});
  }
  // No neighbor can rule out that the whole cluster has returned to older copies.
  if (!takeover_->is_waiting(node_.now.monotonic) &&
      std::exchange(takeover_->has_unverified_files, false)) {
    records.emplace_back(
        state::StreamRenumberRecord{draw_origins(node_.id.get_shard(), node_.now.wall)});
    records.emplace_back(make_confirmed_branch(state_->history.branch, takeover_->new_branch));
  }
  // The correction of that step may be unlogged, and the stored expiries then too late.
  if (node_.steps.check_missed_forward_step(state_->clock.forward_offset, get_step_tolerance())) {
    node_.steps.adopt_missed_forward_step(state_->clock.forward_offset, node_.now.monotonic);
    records.emplace_back(state::TimeGapRecord{});
  }
  return records;
}

void ReplicatedShard::create_leader() {
  const state::Term term = replica_.get_term();
  set_time(machine_time_);
  if (state_->history.is_run_unverified && state_->clock.horizon != WallTime()) {
    // Otherwise a step during the downtime would count toward the hold-offs.
    const Duration step = node_.measure_unseen_step(state_->clock, state_->boot);
    if (step > kMinUnseenStep) {
      // The tracker has not adopted the logged step offset yet.
      const Duration missing_offset =
          std::max(state_->clock.step_offset - node_.steps.get_offset(), Duration());
      node_.steps.add_forward_step(step, node_.now.wall + missing_offset);
    }
  }
  node_.steps.adopt_log(node_.now, state_->clock.step_offset,
                        state_->clock.horizon + site::kHorizonLag, get_step_tolerance());
  node_.steps.adopt_forward_offset(state_->clock.forward_offset);
  node_.metrics.increment(site::Counter::kLeaderships);
  router_.set_own_term(term);
  predecessor_check_.update_refusal(*state_);
  predecessor_check_.start_timeout();
  leader_ = std::make_unique<Leader>(LeaderDependencies{node_, *state_, router_, replica_,
                                                        programs_, background_, predecessor_check_},
                                     term);
  if (const auto record = versions_.make_initial_record(state_->version)) {
    leader_->record_version(*record);
  }
  upgrade_branch_ = 0;
  is_upgrade_branch_appended_ = false;
  if (state_->history.branch.id == 0 && state_->clock.horizon == WallTime()) {
    // The replicas of a new site have no branch that could separate them.
    leader_->record_branch(make_confirmed_branch({}, draw_branch(1)));
  } else if (state_->history.branch.id == 0) {
    // Two upgrades of copies of one directory thus get different branches.
    upgrade_branch_ = draw_branch(1);
  }
  if (was_suspended_) {
    leader_->record_run(draw_run());
  }
  for (const state::PeerPointRecord& record : router_.get_histories().begin_term()) {
    leader_->record_peer_point(record);
  }
  for (const ShardId shard : node_.topology.list_shards()) {
    check_echo(shard);
  }
  if (fence_report_) {
    handle_fence_report(*fence_report_);
  }
  accepted_run_.reset();
  record_acceptance();
  if (!is_log_accepted()) {
    clients_.visit_logins([this](const Login& login) { check_client_history(login); });
  }
  for (site::FailoverBuffer::Entry& entry : failover_buffer_.take_entries(node_.now.monotonic)) {
    if (!predecessor_check_.get_refusal()) {
      leader_->handle_buffered_message(std::move(entry));
    }
  }
  announce_term();
}

// The site serves meanwhile. A replica that is down would not recognize the branch at its return.
void ReplicatedShard::record_upgrade_branch() {
  if (!is_upgrade_branch_appended_ && replica_.is_branch_announced(upgrade_branch_, true)) {
    is_upgrade_branch_appended_ = true;
    leader_->record_branch(make_confirmed_branch({}, upgrade_branch_));
  }
}

replication::BranchId ReplicatedShard::get_next_branch() const {
  if (!takeover_) {
    return state_->history.branch.id == 0 && !state_->history.rollback ? upgrade_branch_ : 0;
  }
  if (state_->history.rollback) {
    return should_clear_rollback_ ? state_->history.branch.id : 0;
  }
  return takeover_->new_branch;
}

replication::FileState ReplicatedShard::get_file_state() const {
  using enum replication::FileStatus;
  const state::SiteHistory& history = state_->history;
  // Rolled-back files must not replace the current ones either.
  return {history.rollback || history.is_run_unverified ? kUnverified : kVerified,
          history.branch.id | (history.rollback ? replication::kRolledBackBranchBit : 0),
          get_next_branch(),
          {history.branch.lineage.begin(), history.branch.lineage.end()}};
}

// The sender has had more runs since the last contact than a message names. The echo lets it name
// the point that this site knows, or shows it that it is rolled back.
void ReplicatedShard::answer_rejected_envelope(ShardId sender, const site::Envelope& envelope) {
  const auto* heartbeat = std::get_if<site::Heartbeat>(&envelope.message);
  // A site that was added after this one's recovery learns its generation from the echo.
  const bool lacks_generation = state_->recovery.disk_incarnation != 0 &&
                                state::to_generation(envelope.receiver_incarnation) == 0 &&
                                router_.get_identity(sender) == 0;
  if (leader_ && heartbeat != nullptr && heartbeat->kind == site::HeartbeatKind::kRegular &&
      (envelope.sender_incarnation == router_.get_identity(sender) || lacks_generation)) {
    router_.send_echo(sender, site::HeartbeatKind::kEchoReply);
  }
}

void ReplicatedShard::handle_echo(ShardId shard, const site::Heartbeat& heartbeat) {
  if (!leader_ && !takeover_) {
    return;
  }
  router_.get_histories().observe_echo(shard, heartbeat.echo);
  if (heartbeat.kind == site::HeartbeatKind::kEchoRequest) {
    router_.send_echo(shard, site::HeartbeatKind::kEchoReply);
  }
  if (leader_) {
    check_echo(shard);
    record_acceptance();
  } else {
    std::erase(takeover_->awaited_shards, shard);
    takeover_->awaits_first_shard &= shard != get_first_shard(node_.id.site);
  }
}

// Invariant: the record commits only after a rollback. A leader has applied every point of its own
// and earlier terms. Any other point was committed in a later term, before this record existed.
void ReplicatedShard::check_echo(ShardId shard) {
  if (!is_rollback_suspected_ && router_.get_histories().has_unknown_echo(shard)) [[unlikely]] {
    is_rollback_suspected_ = true;
    leader_->record_rollback({shard});
  }
}

bool ReplicatedShard::is_log_accepted() {
  const auto has_echo = [&](ShardId shard) { return router_.get_histories().has_echo(shard); };
  return has_accepted_files_ || std::ranges::any_of(node_.get_own_topology().neighbors, has_echo);
}

void ReplicatedShard::record_acceptance() {
  const state::SiteHistory& history = state_->history;
  // Without an id, the record of the first branch is not applied yet.
  if (history.branch.accepted_run == history.end.run || accepted_run_ == history.end.run ||
      history.branch.id == 0 || is_rollback_suspected_ || !is_log_accepted()) {
    return;
  }
  accepted_run_ = history.end.run;
  state::BranchRecord record = history.branch;
  record.accepted_run = history.end.run;
  record.accepted_at = node_.get_steady_time() - site::kHorizonLag;
  leader_->record_branch(record);
}

// The invariant of check_echo() holds. The whole cluster may have returned to older files, so an
// acceptance covers the loss of every earlier point, and the client continues with this log. A
// point that continues the accepted log never has an earlier horizon.
void ReplicatedShard::check_client_history(const Login& login) {
  if (!lacks_history(*state_, login.history) || is_rollback_suspected_ || is_log_accepted() ||
      login.history->incarnation != get_site_incarnation() ||
      login.history->horizon < state_->history.branch.accepted_at) {
    return;
  }
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  const program::Role* role =
      catalogs.has_reached(0) ? login.find_role(*catalogs.get_latest()) : nullptr;
  if ((is_administrator(login.identity) || (role != nullptr && role->can_write())) &&
      !node_.get_own_topology().neighbors.empty()) {
    is_rollback_suspected_ = true;
    leader_->record_rollback({node_.id.get_shard()});
  }
}

}  // namespace firmdb::shard
