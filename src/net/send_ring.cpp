#include "net/send_ring.h"

namespace firmdb::net {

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

void SendRing::commit_datagram(const SocketAddress& destination, std::size_t byte_count) {
  get_open_batch().add_datagram(destination, byte_count);
}

void SendRing::submit_batch() {
  if (get_open_batch().empty()) {
    return;
  }
  if (!is_offloaded_ && sent_count_ == submitted_count_) {
    get_open_batch().send_datagrams(socket_);
    return;
  }
  ++submitted_count_;
  if (is_offloaded_ && !is_task_queued_.exchange(true)) {
    if (!thread_) {
      thread_.emplace("firmdb-send");
    }
    thread_->post_task([this] {
      is_task_queued_ = false;
      send_submitted_batches();
    });
  } else {
    // A helper that has not started since the previous batch may have no CPU. Heartbeats must not
    // wait for it.
    send_submitted_batches();
  }
  sent_count_.wait(submitted_count_ - kBatchCount);
}

void SendRing::send_submitted_batches() {
  while (sent_count_ != submitted_count_ && !is_sending_.exchange(true)) {
    if (sent_count_ != submitted_count_) {
      batches_[sent_count_ % kBatchCount].send_datagrams(socket_);
      ++sent_count_;
      sent_count_.notify_one();
    }
    is_sending_ = false;
  }
}

}  // namespace firmdb::net
