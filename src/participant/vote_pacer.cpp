#include "participant/vote_pacer.h"

namespace firmdb::participant {
namespace {

/// The backlog may take this long to apply, and at least one and at most this many log writes.
constexpr Duration kMaxBacklogTime = std::chrono::milliseconds(20);
constexpr std::int64_t kMaxBacklogRecordCount = 16;
constexpr std::size_t kMaxWaitingBytes = std::size_t{64} << 20U;

}  // namespace

bool VotePacer::has_waiter(Criticality criticality) const {
  return !waiters_.empty() && waiters_.begin()->second.header.criticality >= criticality;
}

bool VotePacer::has_backlog(Criticality criticality) const {
  const auto record_count = std::clamp<std::int64_t>(
      kMaxBacklogTime / std::max(port_.log.get_latency(), Duration(1)), 1, kMaxBacklogRecordCount);
  return intents_.count_backlog(criticality) > record_count * kMaxWideWritesPerRecord;
}

VotePacer::Waiter VotePacer::take_waiter(Waiters::iterator waiter) {
  waiting_bytes_ -= waiter->second.byte_count;
  return std::move(waiters_.extract(waiter).mapped());
}

void VotePacer::delay_vote(const PreparedAttempt& attempt, sched::RunQueue::Task vote) {
  const AttemptHeader& header = attempt.header;
  Waiter waiter{header, attempt.intents.size(), attempt.bytes.size(), std::move(vote)};
  if (waiters_.try_emplace({-header.criticality, header.deadline, header.id}, std::move(waiter))
          .second) {
    port_.node.metrics.increment(site::Counter::kPrepareWaits);
    waiting_bytes_ += attempt.bytes.size();
  }
  while (waiting_bytes_ > kMaxWaitingBytes) {
    const AttemptHeader last = take_waiter(std::prev(waiters_.end())).header;
    conflicts_.reject_attempt(last.id, Cause::kOverload, last.criticality);
  }
}

MonotonicTime VotePacer::poll() {
  while (!waiters_.empty() && !conflicts_.check_deadline(waiters_.begin()->second.header)) {
    take_waiter(waiters_.begin());
  }
  if (waiters_.empty() || has_backlog(waiters_.begin()->second.header.criticality)) [[likely]] {
    return MonotonicTime::max();
  }
  const MonotonicTime now = port_.node.now.monotonic;
  if (now < next_resume_at_ && !has_waiter(resumed_criticality_ + 1)) {
    return next_resume_at_;
  }
  Waiter waiter = take_waiter(waiters_.begin());
  // Its first record of writes waits for no other.
  const auto record_count =
      static_cast<std::int64_t>((waiter.write_count - 1) / kMaxWideWritesPerRecord);
  next_resume_at_ = now + (record_count * port_.log.get_latency());
  resumed_criticality_ = waiter.header.criticality;
  conflicts_.push_task(waiter.header.criticality, waiter.header.deadline, std::move(waiter.vote));
  return now;
}

}  // namespace firmdb::participant
