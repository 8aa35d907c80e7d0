#include "shard/leader.h"

#include <boost/hana/functional/overload.hpp>

#include "shard/cursor_lag.h"
#include "shard/system_tables.h"

namespace firmdb::shard {
namespace {

/// A poll with this much NodeContext::work_count ended in a task of a millisecond or more.
constexpr std::uint64_t kLongPollWork = 256;
constexpr Duration kMaxPause = std::chrono::milliseconds(50);

/// Site messages whose cache misses are overlapped.
constexpr std::size_t kMaxQueuedMessages = 16;
/// New work stops while this much of the log is unapplied, which makes the run queue shed load.
constexpr std::size_t kMaxLogBacklogBytes = std::size_t{2} << 20U;
/// The same below the top class, whose records wait behind these bytes: journal/lossy-links.md.
constexpr std::size_t kMaxLowerLogBacklogBytes = std::size_t{256} << 10U;
/// Bytes on their way to a distant replica delay nothing, so that limit grows with the round trip.
constexpr std::size_t kTransitBytesPerMicrosecond = 32;

template <typename Messages, typename Projection>
void prefetch_votes(const participant::IntentIndex& intents, const Messages& messages,
                    Projection get_message) {
  for (const PrefetchStage stage : kPrefetchStages) {
    for (const auto& item : messages) {
      if (const auto* resolve = std::get_if<site::Resolve>(&std::invoke(get_message, item))) {
        intents.prefetch_votes(resolve->resolution.block, stage);
      }
    }
  }
}

}  // namespace

Leader::Leader(const LeaderDependencies& dependencies, state::Term term)
    : context_{{dependencies.node, dependencies.router, term,
                site::LogWriter(dependencies.node, dependencies.log, dependencies.state.clock)},
               dependencies.state,
               dependencies.background,
               sched::RunQueue(dependencies.node.options.scheduling_policy)},
      programs_(dependencies.programs),
      predecessor_check_(dependencies.predecessor_check),
      initial_catalog_version_(dependencies.state.catalog.get_version()),
      link_(dependencies.node, term),
      reads_(
          context_, intents_, conflicts_, fences_,
          [this](const program::KeyRange& range) {
            return catalog_ ? make_system_generator(context_, catalog_, get_locks(), intents_,
                                                    outcomes_, range)
                            : nullptr;
          },
          [this] {
            const txn::CatalogCache& catalogs = programs_.get_catalogs();
            return catalogs.has_reached(0) ? catalogs.get_latest().get() : nullptr;
          }),
      catalog_service_(context_, link_, programs_) {
  record_incarnation({context_.get_shard(), state::make_incarnation(context_.node.now.wall)});
  adopt_compiled_catalog();
}

void Leader::record_incarnation(const state::IncarnationRecord& record) {
  // A record with 0 withdraws kUpgradedIncarnation.
  if (context_.state.incarnations.get_incarnation(record.shard) ==
          (record.incarnation != 0 ? 0 : state::kUpgradedIncarnation) &&
      appended_incarnations_.get_incarnation(record.shard) == 0) {
    appended_incarnations_.apply_record(record);
    context_.log.append_record(record);
  }
}

void Leader::record_peer_point(const state::PeerPointRecord& record) {
  context_.log.set_peer_point(record);
  // A successor trusts only the run that the log names.
  if (record.point.run != context_.state.history.get_peer_point(record.shard).run ||
      context_.router.is_successor_unheard(record.shard)) {
    context_.log.request_entry();
  }
}

void Leader::queue_site_message(ShardId sender, site::Message&& message) {
  queued_messages_.emplace_back(sender, std::move(message));
  if (queued_messages_.size() == kMaxQueuedMessages) {
    handle_queued_messages();
  }
}

void Leader::handle_buffered_message(site::FailoverBuffer::Entry entry) {
  const auto* ballot = std::get_if<site::BallotMessage>(&entry.message);
  if (ballot != nullptr && entry.is_encoded) {
    witness_.resume_ballot({ballot->request, entry.sender});
  } else {
    queue_site_message(entry.sender, std::move(entry.message));
  }
}

void Leader::handle_queued_messages() {
  for (const PrefetchStage stage : kPrefetchStages) {
    for (const auto& [sender, message] : queued_messages_) {
      prefetch_site_message(message, stage);
    }
  }
  prefetch_votes(intents_, queued_messages_, &std::pair<ShardId, site::Message>::second);
  for (auto& [sender, message] : queued_messages_) {
    handle_site_message(sender, message);
  }
  queued_messages_.clear();
}

void Leader::prefetch_records(std::span<const state::Record> records) const {
  absl::InlinedVector<const state::BlockId*, 24> blocks;
  for (const state::Record& record : records) {
    if (const auto* vote = std::get_if<state::VoteRecord>(&record)) {
      blocks.push_back(&vote->header.id);
    } else if (const auto* resolution = std::get_if<state::ResolveRecord>(&record)) {
      blocks.push_back(&resolution->block);
    }
  }
  for (const PrefetchStage stage : kPrefetchStages) {
    for (const state::BlockId* block : blocks) {
      intents_.get_blocks().prefetch(*block, stage);
    }
  }
  for (const state::BlockId* block : blocks) {
    intents_.prefetch_votes(*block, PrefetchStage::kBucket);
  }
}

void Leader::prefetch_site_message(const site::Message& message, PrefetchStage stage) const {
  if (const auto* resolve = std::get_if<site::Resolve>(&message)) {
    voter_.prefetch_resolve(*resolve, stage);
  }
}

std::size_t Leader::apply_next_entry(state::RetiredLoader apply_other) {
  const ByteView records = context_.log.get_next_records();
  const std::size_t byte_count = records.size() - context_.log.get_next_sample_bytes();
  context_.state.apply_records(records, *this, apply_other);
  context_.log.on_entry_applied();
  return byte_count;
}

void Leader::handle_rejection(ShardId sender, const site::Rejection& rejection) {
  txn::Execution& execution = coordinator_.get_execution();
  if (const txn::Transaction* member = rejection.cause == site::Cause::kSuperseded
                                           ? execution.find_attempt(rejection.attempt)
                                           : nullptr) {
    handoffs_.supersede_family(*member);
  }
  execution.handle_rejection(sender, rejection);
}

void Leader::handle_site_message(ShardId sender, site::Message& message) {
  txn::Decider& decider = coordinator_.get_decider();
  txn::Execution& execution = coordinator_.get_execution();
  visit_alternative(
      boost::hana::overload(
          [&](site::Heartbeat& body) {
            context_.log.observe_timestamp(body.clock);
            collector_.handle_watermark(sender, body.watermark);
            arming_.handle_announcement(sender, body.arming_sequence);
            catalog_service_.get_quorum().add_joined_sites(body.joined_sites);
            // A rule without a change is armed, so it must not arrive before its disarming.
            if (arming_.has_received(sender, body.arming_sequence)) {
              catalog_service_.handle_announcement(sender, body.catalog_version);
            }
          },
          [&](state::Watermark& body) { collector_.handle_watermark(sender, body); },
          [&](site::ReadBatch<site::Read>& body) { reads_.handle_reads(body); },
          [&](site::ReadBatch<site::ReadReply>& body) { execution.handle_replies(sender, body); },
          [&](site::LockTimestamp& body) { locker_.handle_request(std::move(body)); },
          [&](site::TimestampLocked& body) { execution.handle_grant(sender, body); },
          [&](site::AwaitReading& body) { ingest_.handle_await(body); },
          [&](site::Prepare& body) {
            catalog_service_.require_role_version(body.role_version);
            voter_.handle_prepare(std::move(body));
          },
          [&](site::LockedPrepare& body) {
            catalog_service_.require_role_version(body.prepare.role_version);
            voter_.handle_prepare(std::move(body.prepare), body.locked_timestamp);
          },
          [&](site::YesVote& body) { decider.handle_vote(sender, body); },
          [&](site::Rejection& body) { handle_rejection(sender, body); },
          [&](site::ReadBatch<site::Validate>& body) { reads_.handle_validations(body); },
          [&](site::ReadBatch<site::Validated>& body) { execution.handle_replies(sender, body); },
          [&](site::Resolve& body) { voter_.handle_resolve(body); },
          [&](site::Resolved& body) { decider.handle_resolved(sender, body); },
          [&](site::Returned& body) {
            coordinator_.get_results().handle_values(sender, body);
            decider.handle_resolved(sender, {{{body.block, body.slots}}});
          },
          [&](site::Inquire& body) { decider.handle_inquiry(sender, body); },
          [&](site::Unlock& body) { conflicts_.handle_unlock(body); },
          [&](site::BallotMessage& body) {
            if (body.request.block.home == context_.get_shard()) {
              decider.handle_report(sender, body.request);
            } else {
              witness_.handle_ballot(sender, body);
            }
          },
          [&](site::Recover& body) { witness_.handle_recover(sender, body); },
          [&](site::Handoff& body) { handoffs_.handle_handoff(sender, body); },
          [](site::Relayed&) { /* The router has unwrapped the only valid layer. */ },
          [&](site::HandoffLogged& body) { handoffs_.handle_logged(sender, body); },
          [&](site::HandoffRelease& body) { handoffs_.handle_release(sender, body); },
          [&](site::ArmingRequest& body) { arming_.handle_request(sender, body); },
          [&](state::ArmingPage& body) { arming_.handle_page(sender, body); },
          [&](site::ArmingReply& body) { confirmer_.handle_reply(sender, body); },
          [&](site::UnchangedSlots& body) { unchanged_slots_.handle_entries(sender, body); },
          [&](site::UnchangedSlotsLogged& body) { unchanged_slots_.handle_logged(sender, body); },
          [&](site::CatalogRequest& body) { catalog_service_.handle_request(sender, body); },
          [&](site::VersionedCatalogChunk& body) { catalog_service_.handle_chunk(sender, body); },
          [&](state::CatalogChunk& body) { catalog_service_.handle_chunk(sender, body); }),
      message);
}

void Leader::on_ballot_logged(const state::BallotRecord& record, state::SlotMask slots,
                              const state::DeciderState& decider) {
  if (record.request.block.home == context_.get_shard()) {
    coordinator_.get_decider().on_ballot_logged(record, slots);
  } else {
    witness_.on_ballot_logged(record, slots, decider);
  }
}

void Leader::on_firing_logged(const state::Firing& firing) {
  if (firing.episode && !firing.episode->is_handed_over()) {
    order_.on_firing_logged(firing);
  } else {
    handoffs_.on_firing_logged(firing);
  }
}

void Leader::on_firing_ended(const state::Firing& firing) {
  if (firing.episode->is_handed_over()) {
    handoffs_.on_firing_ended(firing);
  } else {
    order_.on_firing_ended(firing);
    episodes_.on_firing_ended(firing);
  }
}

void Leader::handle_clock_step(Duration step) {
  context_.log.handle_clock_step(step);
  time_rules_.handle_clock_step();
  if (step < Duration()) {
    coordinator_.handle_backward_step(-step);
  }
}

void Leader::handle_shard_events() {
  for (const site::ShardEvent& event : context_.router.take_events()) {
    voter_.handle_shard_event(event);
    if (event.is_reachable) {
      witness_.resend_to_shard(event.shard);
      coordinator_.resend_to_shard(event.shard);
      handoffs_.resend_to_shard(event.shard);
    }
  }
}

void Leader::deliver_local_messages() {
  std::swap(delivered_messages_, context_.router.get_local_messages());
  prefetch_votes(intents_, delivered_messages_, std::identity());
  for (site::Message& message : delivered_messages_) {
    handle_site_message(context_.get_shard(), message);
  }
  delivered_messages_.clear();
}

MonotonicTime Leader::get_next_task_time() const {
  const auto round_trip_us = static_cast<std::size_t>(context_.node.replica_round_trip.count());
  const std::size_t max_bytes =
      context_.queue.is_next_task_top()
          ? kMaxLogBacklogBytes
          : std::min(kMaxLowerLogBacklogBytes + (kTransitBytesPerMicrosecond * round_trip_us),
                     kMaxLogBacklogBytes);
  return context_.log.get_unapplied_bytes() < max_bytes ? context_.queue.get_ready_time()
                                                        : MonotonicTime::max();
}

// A task cannot be preempted. After a long one, more critical work has the thread to itself for as
// long, so that it does not wait for another long task at each of its steps.
void Leader::run_tasks(bool has_waiting_readings) {
  const MonotonicTime now = context_.node.now.monotonic;
  if (const auto started_at = std::exchange(long_poll_started_at_, std::nullopt)) {
    context_.queue.pause_last_level(now + std::min(now - *started_at, kMaxPause));
  }
  std::uint64_t& work_count = context_.node.work_count;
  const std::uint64_t first_work_count = work_count;
  const std::uint64_t task_limit = poll_budget_.begin_poll(now, work_count);
  episodes_.get_limiter().set_task_limit(task_limit);
  const std::uint64_t work_limit = ingest_.scale_task_limit(task_limit);
  while (work_count - first_work_count < work_limit && get_next_task_time() <= now) {
    context_.queue.pop_task()();
    deliver_local_messages();
    ++work_count;
  }
  poll_budget_.end_poll(get_next_task_time() <= now, has_waiting_readings);
  if (work_count - first_work_count >= kLongPollWork) {
    long_poll_started_at_ = now;
  }
}

void Leader::send_long_watermark() {
  constexpr Duration kInterval = std::chrono::seconds(1);
  if (context_.node.now.monotonic < long_watermark_at_) {
    return;
  }
  long_watermark_at_ = context_.node.now.monotonic + kInterval;
  const state::Watermark watermark = coordinator_.get_decider().make_watermark();
  collector_.handle_watermark(context_.get_shard(), watermark);
  context_.router.send_to_contacts(
      watermark, {.lifetime = kInterval, .extension = LifetimeExtension::kOnceStarted});
}

MonotonicTime Leader::send_heartbeats() {
  // Heartbeats outrank all transactions on a link, so they must be short.
  constexpr std::size_t kMaxExceptionCount = 64;
  const Instant now = context_.node.now;
  if (const MonotonicTime due = context_.router.get_heartbeat_time(); due > now.monotonic) {
    return due;
  }
  // A site also votes on its own blocks, but gets no heartbeat from itself.
  state::Watermark watermark = coordinator_.get_decider().make_watermark(kMaxExceptionCount);
  if (watermark.exceptions.size() == kMaxExceptionCount) {
    send_long_watermark();
  }
  collector_.handle_watermark(context_.get_shard(), watermark);
  return context_.router.send_heartbeats(
      {.clock = context_.log.get_clock(),
       .site_time = now.wall,
       .catalog_version = context_.state.catalog.get_version(),
       .watermark = std::move(watermark),
       .arming_sequence = context_.state.arming.get_last_sequence(),
       .joined_sites = catalog_service_.get_quorum().list_joined_sites()});
}

MonotonicTime Leader::poll() {
  const Instant now = context_.node.now;
  handle_queued_messages();
  adopt_compiled_catalog();
  catalog_service_.update_role_version(catalog_);
  coordinator_.get_admission().update_policy(poll_budget_);
  const MonotonicTime heartbeat_at = send_heartbeats();
  coordinator_.get_decider().get_delays().invalidate();
  handle_shard_events();
  arming_.poll();
  const MonotonicTime retry_at = retry_deferred_requests();
  const MonotonicTime ingest_at = publishes_.poll();
  order_.poll();
  deliver_local_messages();
  run_tasks(ingest_at <= now.monotonic);
  context_.log.run_passed_barriers();
  const MonotonicTime recheck_at = catalog_ ? episodes_.poll(*catalog_) : MonotonicTime::max();
  const MonotonicTime release_at = catalog_ ? release_.poll(*catalog_) : MonotonicTime::max();
  const MonotonicTime rules_at = std::min({release_at, time_rules_.poll(), order_.get_next_time(),
                                           handoffs_.poll(), expected_firings_.poll()});
  const MonotonicTime coordinator_at = coordinator_.poll();
  // This site's own votes share an entry with their block. What else they cause needs another poll.
  const bool has_local_messages = !context_.router.get_local_messages().empty();
  deliver_local_messages();
  const MonotonicTime next_time =
      std::min({heartbeat_at, retry_at, ingest_at, recheck_at, rules_at, coordinator_at,
                conflicts_.expire_locks(), voter_.poll(), witness_.poll(), collector_.poll(),
                streams_.poll(), cursors_.poll(), transactions_.poll(), confirmer_.poll()});
  if (context_.memory_limit.has_excess_versions()) {
    context_.log.release_snapshots();
  }
  events_.poll();
  digests_.poll();
  unchanged_slots_.poll();
  const MonotonicTime read_at = reads_.poll();
  const MonotonicTime seal_at = context_.log.poll();
  context_.read_batches.flush_batches();
  if (long_poll_started_at_ || has_local_messages ||
      !context_.router.get_local_messages().empty()) {
    return now.monotonic;
  }
  return std::min({next_time, read_at, seal_at, std::max(get_next_task_time(), now.monotonic)});
}

void Leader::describe_load(protocol::StatusReply& status) const {
  const auto add_gauge = [&](const char* name, auto value) {
    status.metrics.push_back({name, {}, static_cast<double>(value)});
  };
  add_gauge("firmdb_cpu_shortage_ratio", context_.node.network.get_cpu_shortage());
  add_gauge("firmdb_admission_level", context_.node.policy.admission_level);
  add_gauge("firmdb_queued_tasks", context_.queue.size());
  add_gauge("firmdb_held_firings", coordinator_.get_admission().count_waiting_firings());
  add_gauge("firmdb_credits", coordinator_.get_admission().get_credits().get_limit());
  add_gauge("firmdb_open_transactions", coordinator_.get_transaction_count());
  add_gauge("firmdb_log_latency_seconds",
            std::chrono::duration<double>(context_.log.get_latency()).count());
  context_.router.describe_peers(status);
  if (catalog_) {
    describe_cursors(context_, *catalog_, status);
  }
}

}  // namespace firmdb::shard
