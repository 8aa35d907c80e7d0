#include "participant/read_service.h"

namespace firmdb::participant {
namespace {

bool is_locking(const site::Read& request) {
  return std::ranges::any_of(
      request.items, [](const site::ReadItem& item) { return item.lock != LockMode::kNone; });
}

std::optional<site::ShareBounds> narrow_interval(const std::optional<Interval>& interval) {
  if (!interval || interval->low < std::numeric_limits<std::int64_t>::min() ||
      interval->high > std::numeric_limits<std::int64_t>::max()) {
    return std::nullopt;
  }
  return site::ShareBounds{static_cast<std::int64_t>(interval->low),
                           static_cast<std::int64_t>(interval->high)};
}

}  // namespace

site::Barrier make_read_barrier(site::LogWriter& log, const RangeRead& read, std::uint64_t round) {
  const std::uint64_t entry_count = log.protect_timestamp(read.reader.position.first);
  return {round, read.has_unlogged_reading ? log.get_appended_entry_count() : entry_count};
}

template <typename Reply>
void ReadService::send_reply(const site::Barrier& barrier, Reply reply, Criticality criticality) {
  auto send = [this, reply = std::move(reply), criticality] {
    context_.send_completion(reply.attempt.home, reply, criticality);
  };
  if (context_.log.is_passed(barrier)) {
    send();
  } else {
    context_.log.run_after(barrier, std::move(send));
  }
}

void ReadService::handle_read(site::Read request) {
  const auto shared = std::make_shared<const site::Read>(std::move(request));
  // From now on no new intent can precede the snapshot, so the read waits for fewer of them.
  context_.log.observe_timestamp(shared->snapshot);
  conflicts_.schedule_request(shared->header, [this, shared] { serve_read(shared); });
}

bool ReadService::acquire_locks(const std::shared_ptr<const site::Read>& request) {
  for (const site::ReadItem& item : request->items) {
    if (item.lock == LockMode::kNone || is_system_key(item.range.begin)) {
      continue;
    }
    Blockers blockers;
    conflicts_.clear_lock_conflicts(request->header, item.range.begin, item.range.end, item.lock,
                                    blockers);
    if (!blockers.empty()) {
      context_.node.metrics.increment(site::Counter::kReadWaits);
      conflicts_.wait_for(request->header, blockers, Preemption::kNone,
                          [this, request] { serve_read(request); });
      return false;
    }
    conflicts_.add_lock(request->header, item.range, item.lock);
  }
  return true;
}

void ReadService::serve_read(const std::shared_ptr<const site::Read>& request) {
  const AttemptHeader& header = request->header;
  if (!conflicts_.check_active(header) || !acquire_locks(request)) {
    return;
  }
  const bool has_locks = is_locking(*request);
  site::ReadReply reply{header.id, has_locks ? context_.log.assign_timestamp() : request->snapshot};
  RangeRead read{context_.state.rows, Reader::make_snapshot(header.id, reply.read_at)};
  reply.results.reserve(request->items.size());
  for (const site::ReadItem& item : request->items) {
    auto& rows = reply.results.emplace_back(site::ReadResult{item.index}).rows;
    if (is_system_key(item.range.begin)) {
      rows = read_system_table_(item.range);
      rows.resize(item.row_limit == 0 ? rows.size()
                                      : std::min<std::size_t>(rows.size(), item.row_limit));
      std::ranges::for_each(rows, [&](const program::StoredRow& row) { read.count_row(row); });
    } else {
      read.read_range(item.range, item.row_limit, &rows);
    }
    if (read.failure) {
      break;
    }
  }
  context_.node.charge_rows(read.row_count, read.byte_count);
  if (read.failure) {
    conflicts_.reject_attempt(header.id, *read.failure, header.criticality);
    return;
  }
  if (read.blockers.empty()) {
    // Invariant: no later leader writes at or below the logged ceiling, so a deposed leader returns
    // the same snapshot as its successor. Only a read at the site's own timestamp can be outdated.
    const std::uint64_t round = has_locks ? context_.log.request_confirmation() : 0;
    send_reply(make_read_barrier(context_.log, read, round), std::move(reply), header.criticality);
    return;
  }
  context_.node.metrics.increment(site::Counter::kReadWaits);
  conflicts_.wait_for(header, read.blockers,
                      has_locks ? Preemption::kOutranked : Preemption::kLessCritical,
                      [this, request] { serve_read(request); });
}

void ReadService::handle_validate(site::Validate request) {
  // Invariant: every later vote proposes above the commit timestamp, so the attempt needs neither
  // its locks nor its promise any more.
  context_.log.observe_timestamp(request.timestamp);
  if (PreparedAttempt* attempt = context_.state.intents.find_attempt(request.header.id)) {
    attempt->validated_timestamp = request.timestamp;
  }
  conflicts_.release_attempt(request.header.id);
  serve_validation(std::make_shared<const site::Validate>(std::move(request)));
}

void ReadService::serve_validation(const std::shared_ptr<const site::Validate>& request) {
  const AttemptHeader& header = request->header;
  if (!conflicts_.check_active(header)) {
    return;
  }
  RangeRead read{context_.state.rows,
                 request->is_writer ? Reader{header.id, {request->timestamp, header.transaction}}
                                    : Reader::make_snapshot(header.id, request->timestamp)};
  for (const site::ValidatedRead& validated : request->reads) {
    // Each range was within the size limits when it was read; their total need not be.
    read.row_count = read.byte_count = 0;
    read.read_range(validated.range, validated.row_limit, nullptr);
    if (read.failure || read.newest_write > validated.read_at) {
      conflicts_.reject_attempt(header.id, read.failure.value_or(Cause::kConflict),
                                header.criticality);
      return;
    }
  }
  site::Validated reply{header.id};
  if (!read.blockers.empty()) {
    context_.node.metrics.increment(site::Counter::kValidationWaits);
    conflicts_.wait_for(header, read.blockers, Preemption::kLessCritical,
                        [this, request] { serve_validation(request); });
  } else if (bound_shares(request, read.reader, reply)) {
    send_reply(make_read_barrier(context_.log, read, 0), std::move(reply), header.criticality);
  }
}

bool ReadService::bound_shares(const std::shared_ptr<const site::Validate>& request,
                               const Reader& reader, site::Validated& reply) {
  const PreparedAttempt* attempt = context_.state.intents.find_attempt(request->header.id);
  if (!request->needs_bounds || attempt == nullptr || attempt->is_committed) {
    return true;
  }
  guards_.begin_for_position(reader);
  for (const state::GuardShare& share : attempt->work.guards) {
    if (const auto bounds = narrow_interval(guards_.evaluate_share(*attempt, share))) {
      reply.shares.push_back(*bounds);
    }
  }
  const bool is_bounded = reply.shares.size() == attempt->work.guards.size();
  if (!guards_.get_uncertain_attempts().empty()) {
    context_.node.metrics.increment(site::Counter::kValidationWaits);
    conflicts_.wait_for(request->header, guards_.get_uncertain_attempts(),
                        request->should_preempt ? Preemption::kLessCritical : Preemption::kNone,
                        [this, request] { serve_validation(request); });
  } else if (!is_bounded) {
    conflicts_.reject_attempt(request->header.id, Cause::kNeedsExactRead,
                              request->header.criticality);
  }
  return is_bounded;
}

}  // namespace firmdb::participant
