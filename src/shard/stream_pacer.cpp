#include "shard/stream_pacer.h"

#include "state/outcome_prefix.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;
using protocol::StreamKind;

constexpr Duration kBatchInterval = 100us;
/// Two batches for each possible subscription are sent at once after a quiet time.
constexpr Duration kMaxCredit = 512 * kBatchInterval;
/// With protocol::kStreamHeartbeatInterval, less than a subscriber waits before it asks again.
constexpr Duration kMaxDelay = 25ms;
constexpr int kSlackDivisor = 4;
constexpr std::array kStreamKinds{StreamKind::kOutcomes, StreamKind::kChanges};

WallTime decode_deadline(StreamKind kind, ByteView record) {
  return kind == StreamKind::kOutcomes
             ? state::peek_outcome_prefix(record).deadline
             : decode_bytes<protocol::ChangeRecord>(record).value().deadline;
}

}  // namespace

MonotonicTime StreamPacer::compute_send_time() {
  const Instant now = context_.node.now;
  for (const StreamKind kind : kStreamKinds) {
    const state::RecordRing& ring = get_stream(context_.state, kind);
    std::optional<std::uint64_t>& next = next_sequences_.at(static_cast<std::size_t>(kind));
    if (!next || std::min(ready_at_, flush_at_) <= now.monotonic) {
      continue;
    }
    for (next = std::max(*next, ring.get_first_sequence()); next < ring.get_end_sequence();
         ++*next) {
      // A record whose deadline has passed gains nothing from haste.
      if (const Duration slack = decode_deadline(kind, ring.get_record(*next)) - now.wall;
          slack > Duration()) {
        flush_at_ = std::min(flush_at_, now.monotonic + (slack / kSlackDivisor));
      }
    }
  }
  return std::min(ready_at_, flush_at_);
}

void StreamPacer::count_batch() {
  const MonotonicTime now = context_.node.now.monotonic;
  ready_at_ = std::min(std::max(ready_at_, now - kMaxCredit) + kBatchInterval, now + kMaxDelay);
}

void StreamPacer::start_round(std::array<bool, 2> has_subscriber) {
  flush_at_ = MonotonicTime::max();
  for (const StreamKind kind : kStreamKinds) {
    const auto index = static_cast<std::size_t>(kind);
    next_sequences_.at(index) =
        has_subscriber.at(index)
            ? std::optional(get_stream(context_.state, kind).get_end_sequence())
            : std::nullopt;
  }
}

}  // namespace firmdb::shard
