// Plans the commit of an executed attempt, and hands one that writes to the Decider.
#include "program/readings.h"
#include "program/rule_shadow.h"
#include "txn/child_timing.h"
#include "txn/coordinator.h"
#include "txn/event_samples.h"
#include "txn/input_writes.h"
#include "txn/outcome_limits.h"
#include "txn/outdated_block.h"
#include "txn/round_trips.h"
#include "txn/row_existence.h"

namespace firmdb::txn {
namespace {
/// Each of these runs at least doubles Run::rerun_margin, unless an estimate has grown.
constexpr std::uint8_t kMaxRerunCount = 16;

WallTime find_earliest_expiry(const program::UsedReadings& readings) {
  return readings.empty()
             ? WallTime::max()
             : std::ranges::min_element(readings, {}, &program::UsedReading::expires_at)
                   ->expires_at;
}

/// A parent runs at the criticality of its most critical child.
void raise_criticality(const program::Effects& effects, Criticality& criticality) {
  criticality = std::max(criticality, effects.inline_criticality.value_or(0));
  for (const program::Trigger& trigger : effects.triggers) {
    criticality =
        std::max(criticality, trigger.is_shadow ? Criticality{0} : trigger.criticality.value_or(0));
  }
}

/// The least times from the control point to two deadlines.
struct ControlLeads {
  /// To the attempt's deadline, which a reading or a contingency can make earlier.
  Duration attempt_lead{};
  /// To the transaction's deadline, and to the expiry of its readings.
  Duration failover_lead{};
};

ControlLeads estimate_control_leads(const site::LeaderContext& context,
                                    const std::vector<program::Trigger>& triggers,
                                    const program::WriteSet& writes, const ParentTimes& parent,
                                    const CommitTiming& timing, const ShardDelays& delays,
                                    bool is_from_client) {
  const Duration child_lead =
      estimate_child_lead(context, triggers, writes, parent, timing.decide_time);
  ControlLeads leads{std::max(timing.control_lead, child_lead),
                     estimate_failover_lead(timing, delays, is_from_client)};
  // Any other child that is too late for a failover is refused in the entry that creates it.
  if (std::ranges::any_of(triggers, [&](const program::Trigger& trigger) {
        return !delays.spans_sites() || find_handoff_shard(context, trigger, writes);
      })) {
    // `child_lead` allows for one failover within a site.
    leads.failover_lead = std::max(leads.failover_lead,
                                   child_lead + delays.reserved_time -
                                       (delays.spans_sites() ? Duration() : site::kFailoverGrace));
  }
  return leads;
}

/// Returns the shard that has all speculative guards of `writes`, if there is one. It checks them
/// before it waits or preempts.
std::optional<ShardId> find_verifying_shard(const program::WriteSet& writes) {
  constexpr auto kHasGuard = &program::WriteSet::Part::has_speculative_guard;
  return std::ranges::count_if(writes.parts, kHasGuard) == 1
             ? std::optional(std::ranges::find_if(writes.parts, kHasGuard)->shard)
             : std::nullopt;
}

/// Adds a planned commit to its rule's statistics, if `child` is a direct child of a rule's check.
void record_child_timing(site::LeaderContext& context, const Transaction& child,
                         Duration needed_time, Duration vote_time, WallTime control_point) {
  if (child.info.depth != 1 || child.lineage.root_rule == 0) {
    return;
  }
  site::RuleStatistics& statistics = context.node.rule_statistics[child.lineage.root_rule];
  const MonotonicTime now = context.node.now.monotonic;
  statistics.child_time.add_sample(needed_time + (2 * context.log.get_latency()), now);
  if (child.has_short_deadline(vote_time, control_point)) {
    statistics.predictor.record_short_deadline(child.ticket.criticality, now);
  }
}

/// Whether `transaction` would add several keys to an episode beyond its share of the budget. The
/// episodes of a burst are admitted before any of them has a key.
bool exceeds_key_budget(const site::MemoryLimit& limit, const Transaction& transaction) {
  return transaction.attempt.run->effects.triggers.size() > 1 && transaction.is_episode_member() &&
         transaction.episode->is_root() && !transaction.episode->is_handed_over() &&
         !limit.admits_episodes(
             0, transaction.to_attempt_criticality(transaction.get_family_criticality()) + 1);
}

/// Returns state::FenceSubject::max_timestamp. A fence can advance a participant's clock to it, so
/// it counts from site time and not from a clock that may lead already.
Timestamp choose_max_timestamp(const site::LeaderContext& context, const Transaction& transaction,
                               const program::WriteSet& writes, bool has_children) {
  // Above the lead of a new leader's timestamps, and below what a site accepts from a client.
  constexpr Duration kMaxTimestampLead = std::chrono::milliseconds(150);
  // Twice the time of its votes and a validation. Children need an unknown part of the rest.
  const Duration needed_time = 4 * (find_max_round_trip(context, list_participants(writes)) +
                                    (2 * context.log.get_latency()));
  const bool prefers_validation = !has_children && transaction.info.criticality < kMaxCriticality &&
                                  context.node.now.wall + needed_time < transaction.control_point;
  return prefers_validation ? Timestamp{} : context.log.get_physical_timestamp(kMaxTimestampLead);
}

std::optional<state::FenceWork> make_fence_work(const site::LeaderContext& context,
                                                const Transaction& transaction,
                                                const program::WriteSet& writes,
                                                bool has_children) {
  const state::LinkExtension* link =
      transaction.episode ? &transaction.episode->extension : nullptr;
  if (link == nullptr || (link->family == 0 && link->fences.empty())) [[likely]] {
    return std::nullopt;
  }
  return state::FenceWork{
      {link->family, transaction.get_family_criticality(),
       link->family != 0 ? choose_max_timestamp(context, transaction, writes, has_children)
                         : Timestamp{}},
      link->fences};
}

bool writes_only_at(const program::WriteSet& writes, SiteId site) {
  return std::ranges::all_of(writes.parts, [site](const program::WriteSet::Part& part) {
    return get_site(part.shard) == site;
  });
}

}  // namespace

void Execution::commit_effects(Transaction& transaction) {
  const std::unique_ptr<SplitWrites> split = std::move(transaction.attempt.run->split_writes);
  if (!prepare_rule_effects(transaction)) {
    return;
  }
  Attempt& attempt = transaction.attempt;
  program::Effects& effects = attempt.run->effects;
  if (transaction.catalog != catalogs_.get_latest()) [[unlikely]] {
    program::shorten_expiries(*transaction.catalog, *catalogs_.get_latest(), effects.readings);
  }
  if (!transaction.lineage.is_shadow()) [[likely]] {
    raise_criticality(effects, attempt.header.criticality);
  }
  transaction.ticket.is_cost_complete = true;
  transaction.ticket.cost.child_count =
      transaction.probe ? 0 : static_cast<float>(effects.triggers.size());
  if (split) [[unlikely]] {
    std::swap(writes_, split->writes);
    attempt.run->written_rows = std::move(split->rows);
    // Freeing them would take milliseconds.
    context_.background.submit_work([writes = std::make_shared<std::vector<program::Write>>(
                                         std::move(effects.writes))] { writes->clear(); },
                                    [] {});
  } else {
    const program::ShardMap map{transaction.catalog.get(), context_.node.shard_counts};
    attempt.run->written_rows = list_written_rows(effects, map);
    program::split_effects(effects, map, attempt.run->reads.empty() && !attempt.header.parent,
                           writes_);
  }
  // Freed while they are in the cache.
  effects.writes = std::vector<program::Write>();
  begin_commit(transaction, effects);
}

// Returns false if `transaction` has ended, or runs again first.
bool Execution::prepare_rule_effects(Transaction& transaction) {
  program::Effects& effects = transaction.attempt.run->effects;
  if (transaction.probe) {
    transaction.probe->result = {
        !effects.writes.empty() || effects.has_skipped_insert ||
            std::ranges::any_of(effects.triggers,
                                [](const program::Trigger& trigger) {
                                  return trigger.delay && !trigger.is_shadow;
                                }),
        firings_.make_children(transaction, transaction.lineage.data_deadline)};
    effects = {.readings = std::move(effects.readings)};
  } else if (transaction.skips_writes() && !effects.writes.empty()) [[unlikely]] {
    // Invariant (rule 4): no leader fires such a root, but data of an earlier format can have one.
    coordinator_.abort_transaction(transaction,
                                   {Reason::kNotNeeded, "its episode has written already"});
    return false;
  } else if (transaction.lineage.is_shadow()) [[unlikely]] {
    transaction.attempt.run->completion.shadow_writes =
        program::extract_shadow_writes(*transaction.catalog, effects.writes);
  } else if (transaction.is_episode_member() && !effects.guards.empty() && effects.writes.empty()) {
    // Invariant: an episode's firing has participants only if it writes. Exact reads need no guard.
    transaction.needs_exact_reads = true;
    effects = {};
    admission_.enqueue_transaction(transaction);
    return false;
  }
  if (exceeds_key_budget(context_.memory_limit, transaction)) [[unlikely]] {
    coordinator_.abort_transaction(
        transaction, {Reason::kLimitExceeded, "the site has no memory for its children's keys"});
    return false;
  }
  return true;
}

void Execution::begin_commit(Transaction& transaction, const program::Effects& effects) {
  static const state::ShardList kNoWitnesses;
  Attempt& attempt = transaction.attempt;
  transaction.timeline.executed = get_time() - transaction.timeline.started_at;
  if ((transaction.is_episode_member() || effects.owns_hold_off) &&
      !transaction.needs_exact_reads && context_.node.options.use_intents) {
    require_changed_row(writes_);
  }
  if (transaction.client) {
    transaction.client->input_shards =
        list_input_shards(*transaction.catalog, writes_, context_.get_shard());
  }
  // An islanded site must commit its own writes, so those need no witness at another site.
  const bool is_local = writes_only_at(writes_, context_.get_site());
  const state::ShardList& witnesses = is_local ? kNoWitnesses : context_.router.get_witnesses();
  const WallTime data_deadline = find_earliest_expiry(effects.readings) -
                                 attempt.get_expiry_lead() - context_.node.options.max_clock_error;
  Duration recovery_lead{};
  if (!plan_commit(transaction, effects, witnesses, data_deadline, recovery_lead) ||
      (attempt.run && !writes_.parts.empty() &&
       (!check_lock_plan(transaction) || speculator_.try_resume_speculation(transaction))) ||
      ((attempt.run || transaction.client) && !build_completion(transaction, data_deadline))) {
    return;
  }
  if (transaction.client) {
    record_written_tables(attempt, writes_);
    if (auto error = check_attempt_catalog(transaction, *catalogs_.get_latest())) {
      coordinator_.abort_transaction(transaction, std::move(*error));
      return;
    }
  }
  if (writes_.parts.empty()) {
    finish_reader(transaction);
    return;
  }
  const state::AttemptHeader& header = attempt.header;
  const Run* run = attempt.run.get();
  const bool has_children = run != nullptr && run->completion.has_children();
  const std::vector<state::ExpectedFiring> remote_children =
      has_children ? list_remote_children(*run, context_.get_shard())
                   : std::vector<state::ExpectedFiring>();
  const bool is_blocked = transaction.parent_state != ParentState::kLogged;
  const bool is_yielding = (transaction.is_guessed_child() || attempt.has_predicted_branch) &&
                           can_yield(transaction, list_participants(writes_));
  context_.node.charge_writes(writes_.parts.size(), writes_.bytes.size());
  coordinator_.record_owner(transaction);
  transaction.stage = Stage::kDeciding;
  attempt.header.id = decider_.add_attempt(
      transaction,
      {.criticality = header.criticality,
       .header = {header.transaction, header.deadline, recovery_lead,
                  is_blocked ? transaction.info.parent : std::nullopt},
       .control_point = transaction.control_point,
       .timestamp = attempt.timestamp,
       .timeline = transaction.timeline,
       .completion =
           run != nullptr ? encode_temporary(run->completion, context_.scratch) : ByteView(),
       .remote_children = remote_children,
       .needs_validation = run != nullptr && !run->reads.empty(),
       .has_children = has_children,
       .is_predicted = is_yielding,
       .verifying_shard = is_yielding && !transaction.is_guessed_child()
                              ? find_verifying_shard(writes_)
                              : std::nullopt,
       .fence_work = make_fence_work(context_, transaction, writes_, has_children),
       .locked_timestamp =
           run != nullptr && run->timestamp_locks ? hand_over_locks(transaction) : std::nullopt},
      witnesses, writes_);
  skipper_.watch_round(transaction);
  if (attempt.has_predicted_branch && writes_.parts.size() > 1) {
    watch_predicted_round(transaction, list_participants(writes_));
  }
  if (has_children && !is_blocked) {
    watch_early_children(transaction, decider_.list_participants(attempt.header.id));
    coordinator_.start_early_children(transaction);
  } else if (run != nullptr && !run->reader) {
    // The block has all that a template's run produced, so that is freed while it is in the cache.
    attempt.run.reset();
  }
}

bool Execution::plan_commit(Transaction& transaction, const program::Effects& effects,
                            const state::ShardList& witnesses, WallTime data_deadline,
                            Duration& recovery_lead) {
  Attempt& attempt = transaction.attempt;
  const TransactionInfo& info = transaction.info;
  Duration round_trip{};
  Duration min_round_trip{};
  Duration relayed_round_trip{};
  DelayCache& cache = decider_.get_delays();
  ShardDelays delays = cache.get_home_delays();
  for (const program::WriteSet::Part& part : writes_.parts) {
    if (part.shard == context_.get_shard()) {
      continue;
    }
    if (!admission_.check_shard(transaction, part.shard, true)) {
      return false;
    }
    const ParticipantDelays& participant = cache.get_participant_delays(part.shard);
    round_trip = std::max(round_trip, participant.round_trip);
    min_round_trip = std::max(min_round_trip, participant.min_round_trip);
    relayed_round_trip = std::max(relayed_round_trip, participant.relayed_round_trip);
    delays.merge(participant.shards);
  }
  const ParentTimes parent{info.event_time, info.deadline,
                           std::min(data_deadline, transaction.lineage.data_deadline)};
  add_child_delays(context_, cache, effects.triggers, writes_, parent, delays);
  if (transaction.is_declared_read_only()) {
    delays.ignore_failovers();
  }
  const WallTime deadline =
      effects.inline_deadline
          ? std::min(attempt.header.deadline, info.event_time + *effects.inline_deadline)
          : attempt.header.deadline;
  const DeciderDelays& deciders = cache.get_decider_delays(witnesses);
  CommitTiming timing = estimate_timing(deciders, min_round_trip, relayed_round_trip);

  const bool is_top_class = context_.node.policy.is_top(attempt.header.criticality);
  waive_reserve_under_stalls(is_top_class, timing, delays);
  ControlLeads leads = estimate_control_leads(context_, effects.triggers, writes_, parent, timing,
                                              delays, info.id.is_from_client());
  leads.attempt_lead = add_queueing_delay(deciders, leads.attempt_lead, is_top_class);
  leads.failover_lead = add_queueing_delay(deciders, leads.failover_lead, is_top_class);
  WallTime control_point =
      std::min(deadline - leads.attempt_lead, info.deadline - leads.failover_lead);
  control_point -=
      compute_fault_reserve(control_point - (2 * timing.vote_time) - info.event_time, delays);
  const Duration data_lead = std::max(leads.attempt_lead, leads.failover_lead);
  // A participant whose shard spans sites votes after a round trip to a follower.
  const Duration vote_time =
      round_trip +
      (writes_.parts.empty() ? Duration() : std::min(delays.replica_round_trip, deciders.log_time));
  const Duration needed_time = vote_time + data_lead;
  const Duration min_deadline =
      get_time() + vote_time + (deadline - control_point) - info.event_time;
  // The queueing in a measured round trip has often ended, so the top class tries anyway.
  const Duration min_vote_time = is_top_class ? vote_time - round_trip + min_round_trip : vote_time;
  const bool is_infeasible = get_time() + min_vote_time > control_point;
  if (is_infeasible && speculator_.try_rerun_exactly(transaction)) {
    return false;
  }
  if (is_infeasible || !writes_.parts.empty()) {
    context_.node.record_min_deadline(transaction.lineage.root_rule, min_deadline, is_infeasible);
  }
  // The next check must wait for a sample that leaves such a child its time.
  if (!is_infeasible || info.deadline_source == DeadlineSource::kData) {
    record_child_timing(context_, transaction, needed_time, vote_time, control_point);
  }
  if (is_infeasible) {
    coordinator_.refuse_transaction(
        transaction, {Reason::kDeadlineMissed, site::describe_min_deadline(min_deadline)});
    return false;
  }
  if (!check_freshness(transaction, effects, needed_time, data_deadline)) {
    return false;
  }
  const WallTime attempt_deadline = std::min(deadline, data_deadline);
  const Duration lead = attempt_deadline - std::min(control_point, data_deadline - data_lead);
  // Recovery starts as soon as it cannot disturb a commit, even if a later start would suffice.
  recovery_lead =
      std::max(timing.recovery_lead, witnesses.empty() ? lead - timing.decide_time : lead);
  set_control_point(transaction, attempt_deadline, lead);
  return true;
}

bool Execution::check_freshness(Transaction& transaction, const program::Effects& effects,
                                Duration needed_time, WallTime data_deadline) {
  if (get_time() + needed_time > data_deadline) {
    // The margins outlast the attempt, so only the right branch may set them.
    if (speculator_.try_rerun_exactly(transaction)) {
      return false;
    }
    // The run took this much longer than its margin allowed for, and so may the next one.
    const Duration excess = get_time() + transaction.freshness_margin - data_deadline;
    if (excess > Duration()) {
      Duration& margin = transaction.attempt.get_run().rerun_margin;
      margin = 2 * (margin + excess);
    }
    transaction.freshness_margin = needed_time;
  } else if (const Duration child_time = estimate_child_freshness(
                 context_, decider_.get_delays(), transaction, effects, writes_, data_deadline);
             transaction.child_freshness_margin == Duration() &&
             child_time > transaction.freshness_margin && get_time() + child_time > data_deadline) {
    transaction.child_freshness_margin = child_time - transaction.freshness_margin;
  } else {
    return true;
  }
  if (transaction.is_interactive() ||
      ++transaction.attempt.get_run().rerun_count > kMaxRerunCount) {
    coordinator_.abort_transaction(transaction,
                                   {Reason::kStaleReading, "a reading expires before the commit"});
    return false;
  }
  // The next run uses the same rows. With its larger margin, it waits for the next sample.
  transaction.attempt.get_run().effects = {};
  admission_.enqueue_transaction(transaction);
  return false;
}

bool Execution::build_completion(Transaction& transaction, WallTime data_deadline) {
  Run& run = transaction.attempt.get_run();
  state::Completion& completion = run.completion;
  completion.returned_cell_count = writes_.returned.cell_count;
  completion.batches.clear();
  completion.unpacked_children = firings_.make_children(
      transaction, std::min(data_deadline, transaction.lineage.data_deadline), writes_.parts,
      &completion.batches);
  completion.arming_changes = std::move(run.effects.arming_changes);
  if (transaction.client && writes_.parts.empty() && !completion.has_effects()) {
    return true;
  }
  if (transaction.client) {
    // A state::Description, without a copy of the arguments.
    encode_temporary(transaction.info, context_.scratch);
    encode_to(context_.scratch, std::optional<ReadingUse>());
    completion.description = context_.scratch.get_view();
  }
  if (transaction.client || !run.effects.readings.empty() || !run.result.columns.empty() ||
      !run.result.skipped_sites.empty()) {
    run.encode_output(context_.scratch);
  }
  if (std::optional<Error> error = check_completion_size(completion, context_.scratch)) {
    coordinator_.abort_transaction(transaction, std::move(*error));
    return false;
  }
  attach_event_samples(context_, transaction, completion);
  return true;
}

}  // namespace firmdb::txn
