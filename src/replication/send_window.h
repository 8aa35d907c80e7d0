// Flow control and loss detection for one stream of numbered entries or chunks.
#pragma once

#include <deque>

#include "replication/health_monitor.h"

namespace firmdb::replication {

class SendWindow {
 public:
  /// Records a message that is acknowledged when the receiver's count reaches `end`.
  void record_send(std::uint64_t end, std::size_t byte_count, RunningTime now) {
    if (messages_.empty()) {
      last_progress_ = now;
    }
    messages_.push_back({end, byte_count});
    byte_count_ += byte_count;
  }

  void record_ack(std::uint64_t count, RunningTime now) {
    while (!messages_.empty() && messages_.front().end <= count) {
      byte_count_ -= messages_.front().byte_count;
      messages_.pop_front();
      last_progress_ = now;
      backoff_factor_ = 1;
    }
  }

  /// Forgets the messages in flight, and doubles the timeout until the next progress.
  void discard_messages() {
    messages_.clear();
    byte_count_ = 0;
    backoff_factor_ = std::min(2 * backoff_factor_, kMaxBackoffFactor);
  }

  [[nodiscard]] bool is_overdue(RunningTime now, Duration timeout) const {
    return !messages_.empty() && now - last_progress_ > backoff_factor_ * timeout;
  }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr int kMaxBackoffFactor = 16;

  struct SentMessage {
    std::uint64_t end = 0;
    std::size_t byte_count = 0;
  };

  std::deque<SentMessage> messages_;
  std::size_t byte_count_ = 0;
  RunningTime last_progress_;
  int backoff_factor_ = 1;
};

}  // namespace firmdb::replication
