// Sends a socket's batches in order, on the caller's thread or on a helper thread.
// One thread calls the methods.
#pragma once

#include <atomic>

#include "net/send_batch.h"
#include "net/task_thread.h"

namespace firmdb::net {

class SendRing {
 public:
  explicit SendRing(const SocketGroup& sockets) : sockets_(sockets) {}
  /// Sends the submitted batches.
  ~SendRing();

  /// Returns kMaxDatagramBytes of space for the next datagram.
  std::span<char> reserve_datagram();
  void commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                       std::size_t max_run_bytes);
  /// Blocks only if the helper thread is in a system call and the ring is full.
  void submit_batch();
  /// Selects the thread for later batches.
  void set_offloaded(bool is_offloaded) { is_offloaded_ = is_offloaded; }

 private:
  static constexpr std::uint32_t kBatchCount = 32;

  SendBatch& get_open_batch() { return batches_[submitted_count_ % kBatchCount]; }
  /// Runs on the helper thread.
  void poll_batches();
  /// Either thread. Returns at once if the other is sending, which then sends these batches too.
  void send_submitted_batches();

  const SocketGroup& sockets_;
  bool is_offloaded_ = false;
  std::array<SendBatch, kBatchCount> batches_;
  std::array<MonotonicTime, kBatchCount> submitted_at_{};
  std::atomic<std::uint32_t> submitted_count_ = 0;
  std::atomic<std::uint32_t> sent_count_ = 0;
  std::atomic<bool> is_sending_ = false;
  std::atomic<bool> is_helper_polling_ = false;
  std::optional<TaskThread> thread_;
};

}  // namespace firmdb::net
