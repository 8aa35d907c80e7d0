#include "participant/timestamp_locker.h"

#include "program/key.h"

namespace firmdb::participant {
namespace {

/// See site::LockTimestamp::tables.
constexpr std::size_t kMaxTableRowCount = 256;
/// Taking a lock, in units of get_row_cost().
constexpr std::size_t kLockCost = 4;

/// The requester's own intents are those of an aborted attempt.
bool is_blocker(const RowIntents::Entry& entry, const AttemptHeader& requester) {
  return !entry.is_committed && entry.intent->owner->header.transaction != requester.transaction;
}

}  // namespace

void TimestampLocker::handle_request(site::LockTimestamp request) {
  const AttemptHeader header = request.header;
  if (const auto timestamp = conflicts_.get_locks().find_locked_timestamp(header.id)) {
    // The prepare checks which rows are locked.
    context_.send_completion(
        header.get_home(), site::TimestampLocked{header.id, *timestamp, std::move(request.tables)},
        header.criticality);
  } else if (const auto active = active_requests_.find_request(header.id)) {
    // The next step repeats a lost preemption, at the attempt's present criticality.
    Criticality& criticality = active->request.header.criticality;
    criticality = std::max(criticality, header.criticality);
    conflicts_.resume_waiter(active->waiter);
  } else {
    fences_.raise_fences(request.fences);
    const auto pending = std::make_shared<PendingRequest>(PendingRequest{std::move(request)});
    active_requests_.try_add_request(header.id, pending);
    // A step after the requested timestamp costs the attempt a round trip.
    conflicts_.schedule_request(
        header, [this, pending] { serve_request(pending); }, context_.node.now.wall);
  }
}

// The attempt may never write these rows, so it neither waits nor preempts for them.
bool TimestampLocker::try_lock_free_rows(const AttemptHeader& header, program::TableId table) {
  program::KeyRange range = program::make_table_range(table);
  KeyRangeSet used_keys;
  std::size_t row_count = 0;
  context_.state.rows.visit_range(range, [&](const state::RowEntry& row) {
    if (std::ranges::any_of(list_intents(row),
                            [&](const auto& entry) { return is_blocker(entry, header); })) {
      used_keys.add_range({program::Key(state::RowStore::Map::get_key(row))});
    }
    return ++row_count <= kMaxTableRowCount;
  });
  context_.node.charge_rows(row_count, 0);
  if (row_count > kMaxTableRowCount) {
    return false;
  }
  const LockTable& locks = conflicts_.get_locks();
  Blockers holders;
  locks.find_conflicts(header.transaction, range.begin, range.end, LockMode::kExclusive, holders);
  for (const AttemptHeader* holder : holders) {
    const std::vector<LockTable::Lock>& held_locks = locks.get_holders().at(holder->id).locks;
    context_.node.charge_rows(held_locks.size(), 0);
    for (const LockTable::Lock& lock : held_locks) {
      if (program::get_table_id(lock.range.begin) == table) {
        used_keys.add_range(lock.range);
      }
    }
  }
  for (const program::KeyRange& free_range : used_keys.list_gaps(std::move(range))) {
    conflicts_.add_lock(header, free_range, LockMode::kExclusive);
  }
  return true;
}

// An undecided intent may commit above the lock's timestamp, so the grant waits for its outcome.
// That includes an intent that only guards its row. The lock keeps new intents away meanwhile.
bool TimestampLocker::lock_range(const AttemptHeader& header, program::KeyRange& range,
                                 std::size_t& cost, Blockers& blockers) {
  cost += (kLockCost * get_row_cost(range.begin)) +
          conflicts_.clear_lock_conflicts(header, range.begin, range.end, LockMode::kExclusive,
                                          Preemption::kOutranked, blockers);
  if (!blockers.empty()) {
    return false;
  }
  conflicts_.add_lock(header, range, LockMode::kExclusive);
  conflicts_.set_locked_timestamp(header.id, LockTable::kPendingTimestamp);
  const std::size_t max_cost = std::max(cost + 1, kMaxStepCost);
  std::optional<program::Key> next_key;
  context_.state.rows.visit_range(range, [&](const state::RowEntry& row) {
    for (const RowIntents::Entry& entry : list_intents(row)) {
      if (is_blocker(entry, header)) {
        blockers.push_back(&entry.intent->owner->header);
      }
    }
    if (!blockers.empty() || ++cost > max_cost) {
      next_key = state::RowStore::Map::get_key(row);
    }
    return !next_key;
  });
  if (!next_key) {
    return true;
  }
  range.begin = std::move(*next_key);
  return false;
}

void TimestampLocker::serve_request(const std::shared_ptr<PendingRequest>& pending) {
  site::LockTimestamp& request = pending->request;
  const AttemptHeader& header = request.header;
  if (!conflicts_.check_active(header) || !conflicts_.check_locks(header)) {
    return;
  }
  std::vector<program::KeyRange>& ranges = request.ranges;
  std::size_t cost = 0;
  Blockers blockers;
  while (!ranges.empty() && cost < kMaxStepCost &&
         lock_range(header, ranges.back(), cost, blockers)) {
    ranges.pop_back();
  }
  context_.node.charge_rows(cost, 0);
  auto retry = [this, pending] { serve_request(pending); };
  if (!blockers.empty()) {
    context_.node.metrics.increment(site::Counter::kReadWaits);
    const ByteView key = ranges.back().begin;
    pending->waiter =
        conflicts_.wait_for(header, blockers, Preemption::kOutranked, std::move(retry), {&key, 1});
  } else if (!ranges.empty()) {
    conflicts_.schedule_request(header, std::move(retry));
  } else {
    std::erase_if(request.tables,
                  [&](program::TableId table) { return !try_lock_free_rows(header, table); });
    // Invariant: every read and every commit of these rows so far is at or below the clock. The
    // grant needs no log write, because a later leader has no lock, and so proposes normally.
    const Timestamp timestamp = std::max(request.timestamp, context_.log.assign_timestamp());
    conflicts_.set_locked_timestamp(header.id, timestamp);
    context_.send_completion(header.get_home(),
                             site::TimestampLocked{header.id, timestamp, std::move(request.tables)},
                             header.criticality);
  }
}

}  // namespace firmdb::participant
