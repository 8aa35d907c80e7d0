#include "participant/read_service.h"

#include "participant/hold_off_validation.h"
#include "participant/speculated_cells.h"
#include "site/client_timestamp.h"

namespace firmdb::participant {
namespace {

constexpr long kBasePausedReadCount = 64;
constexpr long kPausedReadsPerCriticality = 8;
/// How long a page or a step of a validation keeps its snapshot readable for the next one.
constexpr Duration kPageRetention = std::chrono::seconds(10);
constexpr Duration kValidationRetention = std::chrono::seconds(1);
/// The same for a reply that a narrow link may take long to carry.
constexpr Duration kReplyRetention = std::chrono::seconds(2);
constexpr std::size_t kMaxPromptReplyBytes = std::size_t{32} << 10U;
/// A more critical transaction can wait for a step of a large request in each of its polls.
constexpr std::size_t kMaxLaterStepCost = kMaxStepCost / 2;
/// Taking a lock, in units of get_row_cost().
constexpr std::size_t kLockCost = 4;
/// A validation that has waited this long may be part of a deadlock.
constexpr Duration kDeadlockTimeout = std::chrono::milliseconds(50);

bool is_locking(const site::Read& request) {
  return std::ranges::any_of(
      request.items, [](const site::ReadItem& item) { return item.lock != LockMode::kNone; });
}

/// Which timestamp locks `request` takes away.
Preemption select_preemption(const site::Read& request) {
  if (request.is_predicted) {
    return Preemption::kNone;
  }
  return request.has_locks ? Preemption::kOutranked : Preemption::kLessCritical;
}

/// Such a read has the size limits for each range, and a reply whenever a range is complete.
bool is_local_snapshot(const site::Read& request, ShardId shard) {
  return request.header.get_home() == shard && !is_locking(request);
}

std::optional<site::ShareBounds> narrow_interval(std::uint32_t guard_index,
                                                 const std::optional<Interval>& interval) {
  if (!interval || interval->low < std::numeric_limits<std::int64_t>::min() ||
      interval->high > std::numeric_limits<std::int64_t>::max()) {
    return std::nullopt;
  }
  return site::ShareBounds{guard_index, static_cast<std::int64_t>(interval->low),
                           static_cast<std::int64_t>(interval->high)};
}

/// Returns ReadReply::newer_validities. `catalog` may be nullptr.
std::vector<program::TableValidity> list_newer_validities(const program::Catalog* catalog,
                                                          const site::Read& request) {
  std::vector<program::TableValidity> validities;
  if (catalog == nullptr || catalog->source.version <= request.catalog_version) [[likely]] {
    return validities;
  }
  for (const site::ReadItem& item : request.items) {
    const program::Table* table = catalog->find_table(program::get_table_id(item.range.begin));
    if (table != nullptr && table->kind == program::TableKind::kReading &&
        std::ranges::count(validities, table->id, &program::TableValidity::table) == 0) {
      validities.push_back({table->id, table->valid_for});
    }
  }
  return validities;
}

/// `catalog` may be nullptr.
ByteView find_row_padding(const program::Catalog* catalog, ByteView key) {
  const program::Table* table =
      catalog != nullptr ? catalog->find_table(program::get_table_id(key)) : nullptr;
  return table != nullptr ? ByteView(table->row_padding) : ByteView();
}

/// The columns on which the lock of `item` conflicts with other locks. Every reader uses the
/// primary key, which no update changes. A vote meets the locks on the other columns that it
/// writes.
program::ColumnMask select_contested_columns(const CatalogGetter& get_catalog,
                                             const site::ReadItem& item) {
  program::ColumnMask columns = get_used_columns(item.sample_filter);
  const program::Catalog* const catalog = columns != program::kAllColumns ? get_catalog() : nullptr;
  const program::Table* const table =
      catalog != nullptr ? catalog->find_table(program::get_table_id(item.range.begin)) : nullptr;
  if (table == nullptr) {
    return program::kAllColumns;
  }
  for (const program::ColumnIndex column : table->primary_key) {
    columns &= column < program::kLastMaskBit ? ~program::get_column_bit(column) : columns;
  }
  return columns == 0 && item.lock == LockMode::kExclusive ? program::kAllColumns : columns;
}

/// Appends the site::ReadResult of an item whose `rows` follow `earlier_rows`.
void encode_result(ByteWriter& writer, std::uint32_t index, const program::StoredRows& earlier_rows,
                   const program::StoredRows& rows) {
  const std::size_t byte_count = earlier_rows.bytes.size() + rows.bytes.size();
  char* output = writer.reserve_tail(byte_count + rows.next_key.size() + (4 * kMaxVarintBytes));
  output = store_varint(store_varint(output, index), byte_count);
  output = store_raw(store_raw(output, earlier_rows.bytes), rows.bytes);
  output = store_varint(output, earlier_rows.row_count + rows.row_count);
  writer.set_end(store_raw(store_varint(output, rows.next_key.size()), rows.next_key));
}

/// Equal for the replies to the copies of one request, whose `items` they answer.
std::uint64_t compute_deduplication_key(const AttemptId& attempt,
                                        std::span<const site::ReadItem> items,
                                        ByteWriter& scratch) {
  std::uint64_t key = site::make_deduplication_key(scratch, attempt);
  for (const site::ReadItem& item : items) {
    key = site::extend_key(key, item.index);
  }
  return key;
}

/// True if `validated` can have returned no other row than the `found_count` unchanged ones that
/// its validation has found. Any freed row is then absent at both timestamps.
bool has_all_read_rows(const site::ValidatedRead& validated, std::size_t found_count,
                       bool is_reading_table) {
  if (validated.row_count == 0U || (validated.range.is_point() && found_count > 0)) {
    return true;
  }
  // At the limit, a later row can replace a freed one. A filter on samples changes both counts.
  return validated.row_count == found_count && found_count != validated.row_limit &&
         !is_reading_table;
}

}  // namespace

site::Barrier make_read_barrier(site::LogWriter& log, const RangeRead& read, std::uint64_t round) {
  std::uint64_t entry_count = log.protect_timestamp(read.reader.position.first);
  if (read.newest_unlogged_sample != Timestamp{}) {
    entry_count = std::max(entry_count, log.protect_samples(read.newest_unlogged_sample));
  }
  return {round, read.needs_appended_records ? log.get_appended_entry_count() : entry_count};
}

// Invariant: a step without blockers is final, because no later intent precedes its reader.
template <typename Request>
struct ReadService::Progress {
  /// The keys of `request` point into it.
  Bytes encoded;
  Request request;
  bool can_share_reply = false;
  /// The first range that is not complete.
  std::size_t next_index = 0;
  /// The state after the last step without blockers; nullptr before the first.
  std::unique_ptr<RangeRead> paused_read;
  ConflictManager::WaitHandle waiter;

  void save_step(const RangeRead& read, std::size_t index) {
    next_index = index;
    paused_read = std::make_unique<RangeRead>(read);
    paused_read->cost = 0;
    paused_read->max_cost = kMaxLaterStepCost;
    paused_read->checked_table.reset();
  }
};

struct ReadService::PendingValidation : Progress<site::Validate> {
  std::optional<MonotonicTime> waiting_since;
};

struct ReadService::PendingRead : Progress<site::Read> {
  /// The leading items whose locks are taken.
  std::size_t locked_count = 0;
  bool has_queued_for_lock = false;
  /// The leading items whose results have been sent.
  std::size_t sent_count = 0;
  /// As in site::ReadReply, for the other items before `next_index`.
  Bytes results;
  /// The rows so far of the item at `next_index`.
  program::StoredRowBuffer open_rows;
  std::size_t total_bytes = 0;
  std::shared_ptr<std::monostate> token;
  /// Of the item at `next_index`.
  std::unique_ptr<SystemScan> system_scan;

  /// Discards all progress but the locks.
  void restart() {
    next_index = sent_count = total_bytes = 0;
    paused_read.reset();
    results = {};
    open_rows = {};
    token.reset();
    system_scan.reset();
  }
};

template <typename Pending>
std::shared_ptr<Pending> ReadService::decode_request(ByteView encoded, bool can_share_reply) {
  auto pending = std::make_shared_for_overwrite<Pending>();
  pending->encoded = encoded;
  pending->can_share_reply = can_share_reply;
  ByteReader reader(pending->encoded);
  decode_from(reader, pending->request);
  if (reader.has_failed() || !reader.is_at_end()) {
    context_.node.metrics.increment(site::Counter::kMalformedMessages);
    pending.reset();
  }
  return pending;
}

template <typename Reply>
void ReadService::send_reply(const Reply& reply, const site::Barrier& barrier,
                             const site::ReadBatcher::Route& route) {
  const ByteView encoded = encode_temporary(reply, context_.scratch);
  if (context_.log.is_passed(barrier)) {
    context_.read_batches.send_body<Reply>(encoded, route);
  } else {
    context_.log.run_after(barrier, [this, body = Bytes(encoded), route] {
      context_.read_batches.send_body<Reply>(body, route);
    });
  }
}

void ReadService::handle_reads(const site::ReadBatch<site::Read>& batch) {
  batch.visit_bodies([&](ByteView body) {
    auto pending = decode_request<PendingRead>(body, batch.is_shared);
    if (!pending) {
      return;
    }
    if (const site::Read& request = pending->request; request.commit_lead) [[unlikely]] {
      const Instant now = context_.node.now;
      const Duration delay =
          std::min(*request.commit_lead, context_.log.to_site_time(request.snapshot) - now.wall);
      if (delay > Duration() && request.snapshot > context_.log.get_clock()) {
        future_reads_.add_timer(now.monotonic + delay, std::move(pending));
        return;
      }
    }
    handle_read(std::move(pending));
  });
}

MonotonicTime ReadService::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  delete_retention_.poll(conflicts_.get_locks(), now);
  future_reads_.run_due_timers(
      now, [&](std::shared_ptr<PendingRead>& pending) { handle_read(std::move(pending)); });
  return future_reads_.get_next_time();
}

void ReadService::handle_read(std::shared_ptr<PendingRead> pending) {
  site::Read& request = pending->request;
  sent_pages_.remove_sent_items(request, context_.node.now.monotonic);
  if (request.items.empty()) {
    return;
  }
  if (const auto active =
          active_reads_.find_request({request.header.id, request.items.back().index})) {
    // The next step repeats a lost preemption, at the attempt's present criticality.
    Criticality& criticality = active->request.header.criticality;
    criticality = std::max(criticality, request.header.criticality);
    if (!request.lock_deadline) {
      active->request.lock_deadline.reset();
    }
    conflicts_.resume_waiter(active->waiter);
  } else if (request.header.criticality >=
                 context_.router.get_link_level(request.header.get_home()) ||
             is_locking(request)) {
    schedule_read(std::move(pending));
  } else {
    // The reply would only wait for the link. Home repeats the request, which needs its snapshot.
    const WallTime now = context_.node.now.wall;
    context_.log.retain_snapshot(
        request.snapshot, std::clamp(request.header.deadline, now, now + kReplyRetention) - now);
  }
}

void ReadService::prefetch_items(const site::Read& request, PrefetchStage stage) const {
  for (const site::ReadItem& item : request.items) {
    const std::uint32_t key_hash = state::hash_key(item.range.begin);
    context_.state.rows.prefetch_row(key_hash, stage);
    context_.state.rows.sensors.prefetch_sensor(key_hash, stage);
  }
}

void ReadService::schedule_read(std::shared_ptr<PendingRead> pending) {
  const site::Read& request = pending->request;
  if (request.has_optional_reads) {
    conflicts_.report_waits(request.header);
  }
  // From now on no new intent can precede the snapshot, so the read waits for fewer of them.
  context_.log.observe_timestamp(request.snapshot);
  fences_.raise_fences(request.fences);
  prefetch_items(request, PrefetchStage::kBucket);
  // A triggered transaction's children may be due before it is, so its first step does not wait for
  // earlier deadlines of the same criticality.
  const WallTime due_at =
      request.header.transaction.is_from_client() ? WallTime::max() : context_.node.now.wall;
  conflicts_.schedule_request(
      request.header,
      [this, pending = std::move(pending)] {
        prefetch_items(pending->request, PrefetchStage::kNode);
        serve_read(pending);
      },
      due_at);
}

bool ReadService::try_suspend(const std::shared_ptr<PendingRead>& pending) {
  const site::Read& request = pending->request;
  return active_reads_.try_add_request({request.header.id, request.items.back().index}, pending);
}

bool ReadService::try_suspend(const std::shared_ptr<PendingValidation>& pending) {
  const site::Validate& request = pending->request;
  return active_validations_.try_add_request(
      {request.header.id, request.timestamp, request.first_read}, pending);
}

// Invariant: a request that does not preempt all lower-ranked holders has no lock, so no wait for
// it can close a cycle. Its home reports a lock at another site with the next copy of the request.
bool ReadService::can_queue_for_lock(const PendingRead& pending) const {
  const site::Read& request = pending.request;
  return request.lock_deadline && request.items[pending.locked_count].range.is_point() &&
         !conflicts_.get_locks().get_holders().contains(request.header.id);
}

bool ReadService::acquire_locks(const std::shared_ptr<PendingRead>& pending) {
  const site::Read& request = pending->request;
  std::size_t& index = pending->locked_count;
  std::size_t cost = 0;
  Blockers blockers;
  for (; index < request.items.size() && cost < kMaxStepCost; ++index) {
    const site::ReadItem& item = request.items[index];
    // A later page locks its range too, because another leader may have served the earlier ones.
    if (item.lock == LockMode::kNone || is_system_key(item.range.begin)) {
      continue;
    }
    const bool is_contended =
        can_queue_for_lock(*pending) &&
        (pending->has_queued_for_lock || conflicts_.has_lock_queue(item.range.begin));
    const Preemption preemption = is_contended ? Preemption::kLessUrgent : Preemption::kOutranked;
    cost +=
        (kLockCost * get_row_cost(item.range.begin)) +
        conflicts_.clear_lock_conflicts(request.header, item.range.begin, item.range.end, item.lock,
                                        request.is_predicted ? Preemption::kNone : preemption,
                                        blockers, select_contested_columns(get_catalog_, item));
    if (!blockers.empty()) {
      break;
    }
    conflicts_.add_lock(request.header, program::KeyRange::copy_view(item.range), item.lock,
                        get_used_columns(item.sample_filter));
  }
  context_.node.charge_rows(cost, 0);
  if (index == request.items.size()) {
    return true;
  }
  if (request.is_predicted && !blockers.empty()) {
    conflicts_.reject_attempt(request.header.id, Cause::kPredictionBlocked,
                              request.header.criticality);
    return false;
  }
  if (!try_suspend(pending)) {
    return false;
  }
  auto retry = [this, pending] { serve_read(pending); };
  if (blockers.empty()) {
    conflicts_.schedule_request(request.header, std::move(retry));
    return false;
  }
  context_.node.metrics.increment(site::Counter::kReadWaits);
  pending->has_queued_for_lock = can_queue_for_lock(*pending);
  pending->waiter =
      pending->has_queued_for_lock
          ? conflicts_.wait_for_lock(request.header, request.items[index].range.begin,
                                     *request.lock_deadline, blockers, std::move(retry))
          : conflicts_.wait_for(request.header, blockers, Preemption::kNone, std::move(retry));
  return false;
}

bool ReadService::scan_system_table(PendingRead& pending, const site::ReadItem& item,
                                    RangeRead& read, program::StoredRowBuffer& rows) {
  if (!pending.system_scan) {
    const auto range = program::KeyRange::copy_view(item.range);
    SystemScan::Generator generator = make_system_generator_(range);
    if (!generator) {
      read.failure = Cause::kOverload;
      return false;
    }
    pending.system_scan = std::make_unique<SystemScan>(std::move(generator), range, item.row_limit);
  }
  if (pending.system_scan->run_step(read, rows)) {
    pending.system_scan.reset();
  }
  return !pending.system_scan;
}

std::size_t ReadService::read_items(PendingRead& pending, RangeRead& read) {
  const site::Read& request = pending.request;
  const std::span<const site::ReadItem> items = request.items;
  const bool has_limits_per_range = is_local_snapshot(request, context_.get_shard());
  program::StoredRowBuffer& rows = context_.row_scratch;
  rows.clear();
  step_results_.clear();
  read.steady_time = context_.node.get_steady_time();
  std::size_t index = pending.next_index;
  for (bool can_continue = true;
       can_continue && index < items.size() && !read.failure && read.cost < read.max_cost;) {
    const site::ReadItem& item = items[index];
    if (has_limits_per_range || item.page_columns != 0 || read.is_page_end()) {
      read.reset_size_limits();
      read.set_page_columns(item.page_columns);
      read.is_truncated = false;
    }
    if (is_system_key(item.range.begin)) {
      // A step with blockers is repeated, but a scan's step cannot be, so no step has both.
      if (!read.blockers.empty() || !scan_system_table(pending, item, read, rows)) {
        break;
      }
      can_continue = false;
    } else {
      const std::size_t earlier_cost = read.cost;
      read.sample_filter = item.sample_filter;
      conflicts_.revoke_timestamp_locks(request.header, item.range, read.reader.position.first,
                                        select_preemption(request));
      read.read_range(item.range, item.row_limit, &rows);
      if (request.commit_lead && has_tied_write(read)) [[unlikely]] {
        read.failure = Cause::kConflict;
      }
      // A range without rows takes time too.
      read.cost = std::max(read.cost, earlier_cost + 1);
      if (read.continuation) {
        break;
      }
      can_continue = !read.is_page_end();
    }
    encode_result(
        step_results_, item.index,
        index == pending.next_index ? pending.open_rows.get_rows() : program::StoredRows(),
        rows.get_rows());
    rows.clear();
    ++index;
  }
  context_.node.charge_rows(read.cost, 0);
  return index;
}

void ReadService::serve_read(const std::shared_ptr<PendingRead>& pending) {
  const site::Read& request = pending->request;
  const AttemptHeader& header = request.header;
  const bool is_first_step = !pending->paused_read;
  if (!conflicts_.check_active(header) || !conflicts_.check_locks(header) ||
      (is_first_step && !acquire_locks(pending))) {
    return;
  }
  // This follows each wait, because a blocker can commit above the snapshot.
  if (request.client_timestamp &&
      site::may_miss_client_commits(context_.log, request.snapshot, *request.client_timestamp))
      [[unlikely]] {
    conflicts_.reject_attempt(header.id, Cause::kSnapshotBelowClient, header.criticality);
    return;
  }
  const auto begin_read = [&] {
    const Timestamp read_at =
        is_locking(request) ? context_.log.assign_timestamp() : request.snapshot;
    return RangeRead{
        .store = context_.state.rows,
        .locks = conflicts_.get_locks(),
        .reader = Reader::make_snapshot(header.transaction, read_at),
        .can_truncate = true,
        .step_offset = context_.node.steps.get_offset(),
        .forward_offset = context_.log.get_forward_offset(),
        .stable_since = context_.node.steps.get_stable_since(),
        .is_below_fence = !request.fences.empty() && read_at < fences_.get_raise_timestamp(),
        .sample_rate_millihertz =
            request.needs_sample_rate ? std::optional<std::uint64_t>(0) : std::nullopt};
  };
  RangeRead read = is_first_step ? begin_read() : RangeRead(*pending->paused_read);
  const std::size_t next_index = read_items(*pending, read);
  const bool is_last_step = next_index == request.items.size();
  if (read.failure || pending->total_bytes > kMaxAttemptReadBytes) {
    conflicts_.reject_attempt(header.id, read.failure.value_or(Cause::kReadTooLarge),
                              header.criticality);
  } else if (!read.blockers.empty() && request.is_predicted) {
    conflicts_.reject_attempt(header.id, Cause::kPredictionBlocked, header.criticality);
  } else if (!read.blockers.empty()) {
    wait_for_blockers(pending, read);
  } else if (is_first_step && is_last_step) {
    send_rows(*pending, read, step_results_.get_view(), next_index);
  } else if (is_last_step) {
    pending->results += step_results_.get_view();
    send_rows(*pending, read, pending->results, next_index);
  } else {
    if (next_index > pending->next_index) {
      pending->open_rows.clear();
    }
    pending->open_rows.add_rows(context_.row_scratch.get_rows());
    pending->results += step_results_.get_view();
    pending->total_bytes += step_results_.size();
    pending->save_step(read, next_index);
    continue_read(pending);
  }
}

void ReadService::wait_for_blockers(const std::shared_ptr<PendingRead>& pending,
                                    const RangeRead& read) {
  const bool takes_locks = is_locking(pending->request);
  // The row's previous holder is about to commit. A later copy of the request preempts it.
  const Preemption lock_preemption = std::exchange(pending->has_queued_for_lock, false)
                                         ? Preemption::kLessUrgent
                                         : Preemption::kOutranked;
  if (takes_locks) {
    // A locking read returns the latest rows, so it starts again after the blockers' timestamps.
    // Rows without a lock could have new intents each time, so they keep the present timestamp.
    pending->restart();
    if (std::ranges::count(pending->request.items, LockMode::kNone, &site::ReadItem::lock) > 0) {
      split_read(pending->request, read.reader.position.first);
      return;
    }
  }
  if (!try_suspend(pending)) {
    return;
  }
  context_.node.metrics.increment(site::Counter::kReadWaits);
  pending->waiter = conflicts_.wait_for(
      pending->request.header, read.blockers,
      takes_locks || pending->request.has_locks ? lock_preemption : Preemption::kLessCritical,
      [this, pending] { serve_read(pending); }, read.blocker_keys);
}

void ReadService::split_read(const site::Read& request, Timestamp snapshot) {
  site::Read locking{request.header, request.snapshot, {}, true, request.catalog_version};
  site::Read unlocked{request.header, snapshot, {}, true, request.catalog_version};
  locking.fences = unlocked.fences = request.fences;
  locking.needs_sample_rate = unlocked.needs_sample_rate = request.needs_sample_rate;
  for (const site::ReadItem& item : request.items) {
    (item.lock == LockMode::kNone ? unlocked : locking).items.push_back(item);
  }
  schedule_read(decode_request<PendingRead>(encode_bytes(locking), false));
  schedule_read(decode_request<PendingRead>(encode_bytes(unlocked), false));
}

void ReadService::continue_read(const std::shared_ptr<PendingRead>& pending) {
  const AttemptHeader& header = pending->request.header;
  if (!try_suspend(pending)) {
    return;
  }
  if (!pending->token &&
      paused_read_token_.use_count() >
          kBasePausedReadCount + (kPausedReadsPerCriticality * header.criticality)) {
    conflicts_.reject_attempt(header.id, Cause::kOverload, header.criticality);
    return;
  }
  pending->token = paused_read_token_;
  if (!pending->results.empty() && (pending->paused_read->is_page_end() ||
                                    is_local_snapshot(pending->request, context_.get_shard()))) {
    send_rows(*pending, *pending->paused_read, std::exchange(pending->results, {}),
              pending->next_index);
  }
  conflicts_.schedule_request(header, [this, pending] { serve_read(pending); });
}

void ReadService::send_rows(PendingRead& pending, const RangeRead& read, ByteView results,
                            std::size_t end_index) {
  const site::Read& request = pending.request;
  const std::span<const site::ReadItem> items =
      std::span(request.items)
          .first(end_index)
          .subspan(std::exchange(pending.sent_count, end_index));
  // Invariant: no later leader writes at or below the logged ceiling, so a deposed leader returns
  // the same snapshot as its successor. Only a read at the site's own timestamp can be outdated.
  const std::uint64_t round = is_locking(request) ? context_.log.request_confirmation() : 0;
  site::Barrier barrier = make_read_barrier(context_.log, read, round);
  if (!request.fences.empty()) [[unlikely]] {
    barrier.entry_count = std::max(barrier.entry_count, fences_.get_entry_count());
  }
  const site::ReadReply reply{request.header.id,
                              read.reader.position.first,
                              results,
                              context_.node.get_steady_time() - read.step_offset,
                              list_newer_validities(get_catalog_(), request),
                              context_.term,
                              read.sample_rate_millihertz.value_or(0)};
  const AttemptHeader& header = request.header;
  if (read.is_page_end()) [[unlikely]] {
    const Instant now = context_.node.now;
    context_.log.retain_snapshot(request.snapshot,
                                 std::min(header.deadline - now.wall, kPageRetention));
    sent_pages_.add_page(header.id, items.back().index, now.monotonic);
  } else if (!is_locking(request) && header.get_home() != context_.get_shard() &&
             results.size() > kMaxPromptReplyBytes) [[unlikely]] {
    // Home repeats the request until the reply has arrived, and a rejection would restart it.
    context_.log.retain_snapshot(request.snapshot, kReplyRetention);
  }
  site::ReadBatcher::Route route{header.get_home(), header.criticality, header.deadline};
  // Only a reply that cannot share a batch needs its own key.
  if (!pending.can_share_reply || results.size() > site::ReadBatcher::kMaxBatchBytes / 2) {
    route.can_share = false;
    route.deduplication_key = compute_deduplication_key(header.id, items, context_.scratch);
  }
  send_reply(reply, barrier, route);
}

void ReadService::handle_validations(const site::ReadBatch<site::Validate>& batch) {
  batch.visit_bodies([&](ByteView body) {
    if (const auto pending = decode_request<PendingValidation>(body, batch.is_shared)) {
      handle_validate(pending);
    }
  });
}

void ReadService::handle_validate(const std::shared_ptr<PendingValidation>& pending) {
  const site::Validate& request = pending->request;
  // Invariant: every later vote proposes above the commit timestamp, so the attempt needs neither
  // its locks nor its promise any more.
  context_.log.observe_timestamp(request.timestamp);
  if (PreparedAttempt* attempt = intents_.find_undecided(request.header.id)) {
    if (!fences_.admits_timestamp(*attempt, request.timestamp)) [[unlikely]] {
      conflicts_.reject_attempt(request.header.id, Cause::kSuperseded, request.header.criticality);
      return;
    }
    intents_.fix_timestamp(*attempt, request.timestamp);
  }
  if (!request.lock_check) {
    conflicts_.release_attempt(request.header.id);
    if (request.reader) {
      conflicts_.release_attempt(*request.reader);
    }
  }
  if (request.reads.empty() && !request.needs_bounds && !request.lock_check) {
    // It only announces the timestamp, and home awaits no reply.
    return;
  }
  if (const auto active = active_validations_.find_request(
          {request.header.id, request.timestamp, request.first_read})) {
    active->request.should_preempt |= request.should_preempt;
    Criticality& criticality = active->request.header.criticality;
    criticality = std::max(criticality, request.header.criticality);
    conflicts_.resume_waiter(active->waiter);
  } else {
    serve_validation(pending);
  }
}

void ReadService::wait_for_blockers(const std::shared_ptr<PendingValidation>& pending,
                                    const Blockers& blockers, std::span<const ByteView> keys,
                                    Preemption preemption) {
  if (!try_suspend(pending)) {
    return;
  }
  // An earlier attempt can be waiting at another site for this one's intents or locks.
  const MonotonicTime now = context_.node.now.monotonic;
  pending->waiting_since = pending->waiting_since.value_or(now);
  const bool may_be_deadlocked = now - *pending->waiting_since >= kDeadlockTimeout;
  context_.node.metrics.increment(site::Counter::kValidationWaits);
  pending->waiter = conflicts_.wait_for(
      pending->request.header, blockers, may_be_deadlocked ? Preemption::kOutranked : preemption,
      [this, pending] { serve_validation(pending); }, keys);
}

void ReadService::continue_validation(const std::shared_ptr<PendingValidation>& pending) {
  const site::Validate& request = pending->request;
  if (!try_suspend(pending)) {
    return;
  }
  context_.log.retain_snapshot(request.timestamp, kValidationRetention);
  conflicts_.schedule_request(request.header, [this, pending] { serve_validation(pending); });
}

void ReadService::serve_validation(const std::shared_ptr<PendingValidation>& pending) {
  const site::Validate& request = pending->request;
  const AttemptHeader& header = request.header;
  if (!conflicts_.check_active(header) || (request.lock_check && !conflicts_.check_locks(header))) {
    return;
  }
  const Reader reader = header.id.has_slot()
                            ? Reader{header.transaction, {request.timestamp, header.transaction}}
                            : Reader::make_snapshot(header.transaction, request.timestamp);
  RangeRead read = pending->paused_read ? RangeRead(*pending->paused_read)
                                        : RangeRead{.store = context_.state.rows,
                                                    .locks = conflicts_.get_locks(),
                                                    .reader = reader,
                                                    .max_row_count = SIZE_MAX,
                                                    .max_bytes = SIZE_MAX};
  std::size_t index = pending->next_index;
  bool is_valid = true;
  while (index < request.reads.size() && is_valid && read.cost < read.max_cost) {
    const site::ValidatedRead& validated = request.reads[index];
    if (has_only_equal_hold_offs(read, validated, header.id)) [[unlikely]] {
      ++index;
      continue;
    }
    const std::size_t first_row_count =
        read.continuation ? read.continuation->first_row_count : read.row_count;
    read.sample_filter = validated.sample_filter;
    read.earlier_read_at = validated.read_at;
    if (std::holds_alternative<program::UsedColumns>(validated.sample_filter)) {
      read.row_padding = find_row_padding(get_catalog_(), validated.range.begin);
    }
    conflicts_.revoke_timestamp_locks(header, validated.range, request.timestamp,
                                      Preemption::kOutranked);
    read.read_range(validated.range, validated.row_limit, nullptr);
    // A range without rows takes time too.
    ++read.cost;
    is_valid = !read.failure && read.newest_write <= validated.read_at;
    if (is_valid && !read.continuation &&
        !has_all_read_rows(validated, read.row_count - first_row_count,
                           read.sensor_table != nullptr)) {
      is_valid =
          !delete_retention_.may_have_freed_delete(validated.range, validated.read_at, read.cost);
    }
    index += read.continuation ? 0 : 1;
  }
  context_.node.charge_rows(read.cost, 0);
  if (!is_valid) {
    const auto& range = request.reads[index - (read.continuation ? 0 : 1)].range;
    conflicts_.reject_attempt(header.id, read.failure.value_or(Cause::kConflict),
                              header.criticality,
                              read.changed_key.empty() ? program::KeyRange::copy_view(range)
                                                       : program::KeyRange{read.changed_key});
    return;
  }
  site::Validated reply{header.id, {}, request.first_read, request.lock_check, context_.term};
  if (!read.blockers.empty()) {
    wait_for_blockers(pending, read.blockers, read.blocker_keys, Preemption::kLessCritical);
  } else if (index < request.reads.size()) {
    pending->save_step(read, index);
    continue_validation(pending);
  } else if (bound_shares(pending, read.reader, reply)) {
    send_reply(reply, make_read_barrier(context_.log, read, 0),
               {header.get_home(), header.criticality, header.deadline, pending->can_share_reply});
  }
}

bool ReadService::bound_shares(const std::shared_ptr<PendingValidation>& pending,
                               const Reader& reader, site::Validated& reply) {
  const site::Validate& request = pending->request;
  const PreparedAttempt* attempt = intents_.find_undecided(request.header.id);
  if (!request.needs_bounds) {
    return true;
  }
  // Invariant: home takes a reply to cover every share of this site.
  if (attempt == nullptr) {
    return false;
  }
  guards_.begin_for_position(reader);
  for (const program::GuardShare& share : attempt->guards) {
    if (const auto bounds =
            narrow_interval(share.guard_index, guards_.evaluate_share(*attempt, share))) {
      reply.shares.push_back(*bounds);
      // Another site's share can fail the guard, whose next prediction then needs these cells too.
      if (share.is_speculative() && reply.cells.empty() &&
          (bounds->low < 0 || share.kind == program::ShareKind::kSpeculativePartial)) {
        reply.cells = list_speculated_cells(*attempt);
      }
    }
  }
  const bool is_bounded = reply.shares.size() == attempt->guards.size();
  if (!guards_.get_uncertain_attempts().empty()) {
    wait_for_blockers(pending, guards_.get_uncertain_attempts(), guards_.get_uncertain_keys(),
                      request.should_preempt ? Preemption::kLessCritical : Preemption::kNone);
  } else if (!is_bounded) {
    conflicts_.reject_attempt(request.header.id, Cause::kNeedsExactRead,
                              request.header.criticality);
  }
  return is_bounded;
}

}  // namespace firmdb::participant
