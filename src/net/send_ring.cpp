#include "net/send_ring.h"

#include <thread>

#include "net/clocks.h"

namespace firmdb::net {
namespace {

/// Waking the helper costs a busy loop about as much as sending a batch. So after a batch, the
/// helper polls for the next one for several of the loop's iterations.
constexpr Duration kPollInterval = std::chrono::microseconds(60);
constexpr int kMaxEmptyPollCount = 16;
/// A helper that has left a batch unsent this long may have no CPU. Heartbeats must not wait for
/// it.
constexpr Duration kMaxHelperDelay = std::chrono::microseconds(300);

}  // namespace

SendRing::~SendRing() {
  thread_.reset();
  send_submitted_batches();
}

std::span<char> SendRing::reserve_datagram() {
  if (get_open_batch().is_full()) {
    submit_batch();
  }
  return get_open_batch().get_free_space();
}

void SendRing::commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                               std::size_t max_run_bytes) {
  get_open_batch().add_datagram(destination, byte_count, max_run_bytes);
}

void SendRing::submit_batch() {
  if (get_open_batch().empty()) {
    return;
  }
  if (!is_offloaded_ && sent_count_ == submitted_count_) {
    get_open_batch().send_datagrams(sockets_);
    return;
  }
  const MonotonicTime now = submitted_at_[submitted_count_ % kBatchCount] = read_monotonic_clock();
  const MonotonicTime oldest_submitted_at = submitted_at_[sent_count_ % kBatchCount];
  ++submitted_count_;
  if (!is_offloaded_ || now - oldest_submitted_at > kMaxHelperDelay ||
      submitted_count_ - sent_count_ == kBatchCount) {
    send_submitted_batches();
  } else if (!is_helper_polling_.exchange(true)) {
    if (!thread_) {
      thread_.emplace("firmdb-send");
    }
    thread_->post_task([this] { poll_batches(); });
  }
  sent_count_.wait(submitted_count_ - kBatchCount);
}

void SendRing::poll_batches() {
  for (int empty_count = 0; empty_count < kMaxEmptyPollCount;) {
    empty_count = sent_count_ == submitted_count_ ? empty_count + 1 : 0;
    send_submitted_batches();
    std::this_thread::sleep_for(kPollInterval);
  }
  is_helper_polling_ = false;
  send_submitted_batches();
}

void SendRing::send_submitted_batches() {
  while (sent_count_ != submitted_count_ && !is_sending_.exchange(true)) {
    if (sent_count_ != submitted_count_) {
      batches_[sent_count_ % kBatchCount].send_datagrams(sockets_);
      ++sent_count_;
      sent_count_.notify_one();
    }
    is_sending_ = false;
  }
}

}  // namespace firmdb::net
