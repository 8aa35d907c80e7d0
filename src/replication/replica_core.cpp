#include "replication/replica_core.h"

#include "base/assert.h"

namespace firmdb::replication {
namespace {

constexpr Duration kTransferRequestLifetime = std::chrono::seconds(1);
/// A leader with a wrong clock or a stalled disk still commits. It first settles the transactions
/// that its election has delayed.
constexpr Duration kMinTermDuration = std::chrono::milliseconds(100);
constexpr std::string_view kClockWrong = "clock_wrong";
constexpr std::string_view kCpuStarved = "cpu_starved";

}  // namespace

ReplicaCore::ReplicaCore(NodeId node, ReplicaSet listed_replicas, const ReplicaOptions& options,
                         std::uint64_t random_seed, Network& network, LogStore& store,
                         StateMachine& state_machine)
    : context_(node, listed_replicas, options, random_seed, network, store),
      state_machine_(state_machine),
      site_clock_(context_),
      home_link_(context_),
      recovery_(context_),
      election_(context_),
      applier_(context_, state_machine),
      checkpointer_(context_, state_machine, applier_),
      copy_sender_(context_) {
  if (recovery_.has_floor()) {
    context_.log.release_writes();
  }
}

MonotonicTime ReplicaCore::poll(Instant now) {
  now_ = now;
  context_.health.advance_time(now.monotonic);
  // A stall is visible only as a late poll, so a replica never sleeps through an election timeout.
  context_.next_poll = context_.get_time() + context_.options.heartbeat_interval * 3 / 2;
  if (!std::holds_alternative<Failed>(role_)) {
    run_steps();
  }
  return context_.health.schedule_poll(context_.next_poll);
}

void ReplicaCore::check_health(Instant now) {
  now_ = now;
  context_.health.advance_time(now.monotonic);
  auto* const leader = std::get_if<Leader>(&role_);
  if (leader != nullptr && !leader->is_handing_over() && context_.health.is_cpu_starved()) {
    consider_handover(*leader);
    leader->send_messages();
  }
}

void ReplicaCore::send_heartbeats(Instant now) {
  if (auto* const leader = std::get_if<Leader>(&role_)) {
    now_ = now;
    context_.health.advance_time(now.monotonic);
    leader->send_messages();
  }
}

void ReplicaCore::run_steps() {
  EntryLog& log = context_.log;
  log.poll_store();
  if (log.get_progress().has_failed) {
    enter_failed_state("storage failure: " + context_.store.get_failure());
    return;
  }
  recovery_.check_progress();
  if (recovery_.is_caught_up()) {
    log.remove_discarded_data();
    file_statuses_.on_caught_up();
  }
  site_clock_.send_probes(now_, !recovery_.has_floor(), recovery_.get_promised_respondents());
  poll_copies();
  if (auto* follower = std::get_if<Follower>(&role_)) {
    follower->poll(get_readiness());
    if (follower->is_successor() && recovery_.is_caught_up()) {
      start_election();
    }
  }
  poll_election();
  flush_writes();

  auto* const leader = std::get_if<Leader>(&role_);
  std::size_t apply_budget = context_.options.max_apply_bytes;
  if (leader != nullptr) {
    leader->advance_commit_index();
    apply_budget += leader->get_proposed_bytes();
  }
  const bool is_applied = applier_.apply_committed(apply_budget);
  if (const std::optional<std::string> failure = state_machine_.find_failure();
      failure || !is_applied) {
    enter_failed_state(
        failure.value_or("storage failure: the state machine rejected a checkpoint chunk"));
    return;
  }
  log.set_site_incarnation(state_machine_.get_site_incarnation());
  if (is_serving_ || is_current_follower()) {
    file_statuses_.observe_applied_state(state_machine_.get_file_state(), is_serving_);
  }
  applier_.measure_backlog(recovery_.is_caught_up());
  is_lagging_ = applier_.has_backlog() && (is_lagging_ || !is_serving_);
  checkpointer_.poll(leader != nullptr ? leader->is_serving_catch_up() : copy_sender_.has_copies());
  if (leader != nullptr) {
    poll_leader(*leader);
  }
  flush_writes();  // The state machine's callbacks may have proposed entries.
  context_.health.record_disk_progress(log.get_flushed_sequence(),
                                       log.get_progress().durable_sequence);
}

void ReplicaCore::flush_writes() {
  if (auto* leader = std::get_if<Leader>(&role_)) {
    leader->flush_writes();
  } else {
    context_.log.flush_writes();
  }
}

void ReplicaCore::poll_copies() {
  if (auto* receiver = std::get_if<CopyReceiver>(&role_)) {
    if (!recovery_.needs_entries() || receiver->has_timed_out()) {
      leave_role();
    } else {
      receiver->poll();
    }
  }
  if (copy_sender_.has_copies()) {
    copy_sender_.send_messages(!election_.is_leader_silent());
  }
}

void ReplicaCore::poll_election() {
  if (!recovery_.is_caught_up() || std::holds_alternative<Leader>(role_)) {
    return;
  }
  election_.set_impaired(is_impaired() || applier_.has_backlog());
  election_.set_eligible(may_campaign());
  const Election::Outcome outcome = election_.poll();
  if (outcome == Election::Outcome::kWonPreVote) {
    start_election();
  } else if (outcome == Election::Outcome::kGrantsEarlyVote) {
    enter_term(get_next_term(get_term()));
    election_.grant_early_vote();
  } else if (outcome == Election::Outcome::kWonVote) {
    copy_sender_.cancel_copies();
    role_.emplace<Leader>(context_, rounds_, state_machine_.make_first_entry());
    elected_at_ = context_.get_time();
    applied_at_election_ = applier_.get_applied_index();
  }
}

void ReplicaCore::poll_leader(Leader& leader) {
  if (leader.must_step_down()) {
    ++context_.counters.step_downs;
    stop_serving("no_quorum");
    leave_role();
    return;
  }
  if (!leader.is_handing_over()) {
    consider_handover(leader);
  }
  leader.advance_membership_change();
  if (!is_serving_ && !leader.is_handing_over() &&
      applier_.get_applied_index() >= leader.get_first_index()) {
    is_serving_ = true;
    state_machine_.on_leadership_gained(get_term());
  }
  leader.send_messages();
}

void ReplicaCore::consider_handover(Leader& leader) {
  const RunningTime now = context_.get_time();
  std::optional<ReplicaIndex> successor;
  std::string_view cause = "transfer_requested";
  if (is_stopping_ || now < transfer_request_.expiry) {
    cause = is_stopping_ ? cause : transfer_request_.cause;
    successor = leader.find_successor(is_stopping_ ? std::nullopt : transfer_request_.target,
                                      Readiness::kImpaired);
  } else if (!get_configuration().get_voters().contains(context_.self)) {
    cause = "removed";
    if (leader.is_configuration_committed()) {
      successor = leader.find_successor(std::nullopt, Readiness::kImpaired);
    }
  } else if (is_lagging_ && is_handover_faster(leader)) {
    cause = "lagging";
    successor = leader.find_successor(std::nullopt, Readiness::kImpaired);
  } else if (now >= next_health_handover_ && is_impaired()) {
    cause = *find_impairment();
    if ((!context_.health.is_cpu_starved() && now < elected_at_ + kMinTermDuration) ||
        (cause == kClockWrong && site_clock_.may_peers_follow_step())) {
      return;
    }
    successor = leader.find_successor(
        std::nullopt, cause == kCpuStarved ? Readiness::kUncontended : Readiness::kHealthy);
    if (successor) {
      next_health_handover_ = now + context_.options.min_handover_interval;
    }
  } else if (const std::optional<ReplicaIndex> peer = home_link_.find_connected_peer();
             peer && now >= next_cut_link_handover_) {
    cause = "cut_from_home";
    successor = select_cut_link_successor(leader, *peer);
  } else if (const std::optional<ReplicaIndex> preferred = home_link_.get_home_replica();
             preferred && now >= elected_at_ + context_.options.min_handover_interval) {
    cause = "away_from_home";
    successor = leader.find_successor(preferred, Readiness::kHealthy);
  } else if (preferred && now >= next_cut_link_handover_ && state_machine_.has_cut_link()) {
    cause = "away_from_home";
    successor = select_cut_link_successor(leader, *preferred);
  }
  if (successor) {
    stop_serving(cause);
    leader.start_handover(*successor);
  }
}

bool ReplicaCore::is_handover_faster(const Leader& leader) const {
  const LogIndex applied_index = applier_.get_applied_index();
  if (state_machine_.has_pending_work() || applied_index >= leader.get_first_index()) {
    return state_machine_.has_pending_work();
  }
  // The request, the vote and the successor's first entry.
  const Duration handover_time =
      (5 * context_.get_shard_round_trip() / 2) + context_.options.heartbeat_interval;
  // A backlog is assumed to shrink as fast as it has since the election.
  return (context_.get_time() - elected_at_) * (leader.get_first_index() - applied_index) >
         handover_time * (applied_index - applied_at_election_);
}

std::optional<ReplicaIndex> ReplicaCore::select_cut_link_successor(const Leader& leader,
                                                                   ReplicaIndex target) {
  const std::optional<ReplicaIndex> successor = leader.find_successor(target, Readiness::kHealthy);
  if (successor) {
    next_cut_link_handover_ = context_.get_time() + context_.options.min_handover_interval;
  }
  return successor;
}

void ReplicaCore::propose_entry(ByteView entry) {
  FIRMDB_ASSERT(is_serving_ && !entry.empty() && entry.size() <= kMaxEntryBytes);
  std::get<Leader>(role_).propose_entry(entry);
}

void ReplicaCore::transfer_leadership(std::optional<ReplicaIndex> target, std::string_view cause) {
  if (std::holds_alternative<Leader>(role_) && target != context_.self) {
    transfer_request_ = {target, context_.get_time() + kTransferRequestLifetime, cause};
  }
}

std::optional<std::string> ReplicaCore::change_members(const MembershipChange& change) {
  auto* const leader = std::get_if<Leader>(&role_);
  return leader != nullptr ? leader->change_members(change) : std::nullopt;
}

bool ReplicaCore::is_excluded() const {
  return context_.get_time() < exclusion_.expiry &&
         context_.log.get_last_position() < exclusion_.position;
}

// Until the entry that removes a voter is committed, its log may be the only one that can win.
bool ReplicaCore::may_campaign() const {
  const Configuration& configuration = get_configuration();
  const bool is_committed =
      context_.log.get_commit_index() >= context_.log.get_configuration_index();
  return (configuration.get_voters().contains(context_.self) ||
          (configuration.old_voters.contains(context_.self) && !is_committed)) &&
         !is_excluded();
}

void ReplicaCore::enter_term(Term term) {
  stop_serving("higher_term");
  leave_role();
  copy_sender_.cancel_copies();
  election_.on_term_ending(recovery_.has_floor());
  context_.log.set_term(term);
}

void ReplicaCore::start_election() {
  enter_term(get_next_term(get_term()));
  election_.start_vote();
}

void ReplicaCore::raise_term(Term term) {
  if (std::holds_alternative<Leader>(role_) && get_term() < term) {
    enter_term(term);
    election_.start_vote();
  }
}

void ReplicaCore::leave_role() {
  FIRMDB_ASSERT(!is_serving_);
  if (std::holds_alternative<Leader>(role_)) {
    election_.on_leader_contact(context_.self);
  }
  role_.emplace<Leaderless>();
  transfer_request_ = {};
  checkpointer_.cancel_transfer();
}

void ReplicaCore::stop_serving(std::string_view cause) {
  if (std::exchange(is_serving_, false)) {
    leadership_loss_cause_ = cause;
    state_machine_.on_leadership_lost();
  }
}

void ReplicaCore::enter_failed_state(std::string cause) {
  stop_serving("storage_failed");
  if (auto* const leader = std::get_if<Leader>(&role_)) {
    if (const auto successor = leader->find_successor(std::nullopt, Readiness::kLagging)) {
      leader->start_handover(*successor);
      leader->send_messages();
    }
  }
  leave_role();
  checkpointer_.cancel_snapshot();
  role_.emplace<Failed>(Failed{std::move(cause)});
}

Readiness ReplicaCore::get_readiness() const {
  if (!recovery_.is_caught_up()) {
    return Readiness::kRecovering;
  }
  // A backlog shows only after a heartbeat interval, and a learner may have applied nothing yet.
  const bool is_learner = !get_configuration().get_voters().contains(context_.self);
  if (applier_.has_backlog() || is_stopping_ || (is_learner && !is_current_follower())) {
    return Readiness::kLagging;
  }
  if (is_impaired() || context_.health.is_disk_slow()) {
    return Readiness::kImpaired;
  }
  return context_.health.has_recent_stalls() ? Readiness::kHealthy : Readiness::kUncontended;
}

std::optional<std::string_view> ReplicaCore::find_impairment() const {
  if (site_clock_.is_local_clock_wrong(now_)) {
    return kClockWrong;
  }
  if (context_.health.is_disk_stalled()) {
    return "disk_stalled";
  }
  return context_.health.is_cpu_starved() ? std::optional(kCpuStarved) : std::nullopt;
}

}  // namespace firmdb::replication
