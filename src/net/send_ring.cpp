#include "net/send_ring.h"

#include <algorithm>
#include <thread>

#include "net/clocks.h"

namespace firmdb::net {
namespace {

/// Waking the helper costs a busy loop about as much as sending a datagram. So the helper polls,
/// until there has been no batch for several of the loop's iterations.
constexpr Duration kPollInterval = std::chrono::microseconds(60);
constexpr Duration kMaxIdleTime = std::chrono::milliseconds(3);
/// Each poll costs a wake-up, and a busy loop rarely has its next batch sooner than this.
constexpr Duration kMinBatchInterval = std::chrono::microseconds(350);
/// A helper that is this late is waiting for a CPU.
constexpr Duration kMaxHelperLateness = std::chrono::microseconds(300);

}  // namespace

SendRing::~SendRing() {
  helper_needed_at_ = MonotonicTime();
  thread_.reset();
  send_offered_batches();
}

std::span<char> SendRing::reserve_datagram() {
  if (get_batch(open_index_).is_full()) {
    submit_batch();
  }
  return get_batch(open_index_).get_free_space();
}

void SendRing::commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                               std::size_t max_run_bytes,
                               const std::shared_ptr<const RecordKey>& key) {
  get_batch(open_index_).add_datagram(destination, byte_count, max_run_bytes, key);
}

void SendRing::submit_batch() {
  SendBatch& batch = get_batch(open_index_);
  const MonotonicTime now = is_offloaded_ ? read_monotonic_clock() : MonotonicTime();
  const bool use_helper = is_offloaded_ && prepare_helper(now);
  first_index_ = find_first_offered();
  // Invariant: of the next two batches, none has offered runs. The helper can be in one of them.
  if (!use_helper || now >= get_next_time() || open_index_ - first_index_ + 2 >= kBatchCount) {
    send_offered_batches();
  }
  if (!use_helper) {
    batch.send_datagrams(sockets_);
  } else if (!batch.empty()) {
    offered_at_[open_index_ % kBatchCount] = read_monotonic_clock();
    batch.offer_runs();
    ++open_index_;
  }
  while (!get_batch(open_index_).try_clear()) {
    ++open_index_;
  }
}

std::uint32_t SendRing::find_first_offered() const {
  std::uint32_t index = first_index_;
  while (index != open_index_ && !batches_[index % kBatchCount].has_offered_runs()) {
    ++index;
  }
  return index;
}

MonotonicTime SendRing::get_next_time() const {
  const std::uint32_t index = find_first_offered();
  return index == open_index_ ? kNever : offered_at_[index % kBatchCount] + kMaxHelperDelay;
}

bool SendRing::prepare_helper(MonotonicTime now) {
  helper_needed_at_ = now;
  if (!is_helper_polling_.exchange(true)) {
    if (!thread_) {
      thread_.emplace("firmdb-send");
    }
    thread_->post_task([this] { poll_batches(); });
  }
  return now - helper_due_at_.load() < kMaxHelperLateness;
}

// All offers end before the first send, or the helper would overtake with a later batch.
void SendRing::send_offered_batches() {
  for (std::uint32_t index = open_index_; index != first_index_; --index) {
    get_batch(index - 1).withdraw_offer();
  }
  for (; first_index_ != open_index_; ++first_index_) {
    get_batch(first_index_).send_datagrams(sockets_);
  }
}

void SendRing::poll_batches() {
  while (read_monotonic_clock() - helper_needed_at_.load() < kMaxIdleTime) {
    MonotonicTime next_batch_at;
    while (get_batch(find_first_offered()).send_offered_run(sockets_)) {
      helper_due_at_ = read_monotonic_clock();
      next_batch_at = helper_needed_at_.load() + kMinBatchInterval;
    }
    const MonotonicTime now = read_monotonic_clock();
    const Duration sleep_time = std::max(kPollInterval, next_batch_at - now);
    helper_due_at_ = now + sleep_time;
    std::this_thread::sleep_for(sleep_time);
  }
  is_helper_polling_ = false;
}

}  // namespace firmdb::net
