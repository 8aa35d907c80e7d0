// Sends a socket's batches on the caller's thread, or offers them to a helper thread. The caller
// never waits for the helper: it sends what the helper has left for too long, so a helper without a
// CPU holds back at most one run. One thread calls the methods.
#pragma once

#include <atomic>

#include "net/send_batch.h"
#include "net/task_thread.h"

namespace firmdb::net {

class SendRing {
 public:
  /// How long a batch waits for the helper.
  static constexpr Duration kMaxHelperDelay = std::chrono::microseconds(500);

  explicit SendRing(const SocketGroup& sockets) : sockets_(sockets) {}
  /// Sends the submitted batches.
  ~SendRing();

  /// Returns kMaxDatagramBytes of space for the next datagram.
  std::span<char> reserve_datagram();
  void commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                       std::size_t max_run_bytes, const std::shared_ptr<const RecordKey>& key);
  /// Call it again by get_next_time(), even without a new datagram.
  void submit_batch();
  [[nodiscard]] MonotonicTime get_next_time() const;
  /// Selects whether later batches are offered to the helper.
  void set_offloaded(bool is_offloaded) { is_offloaded_ = is_offloaded; }

 private:
  static constexpr std::uint32_t kBatchCount = 8;

  SendBatch& get_batch(std::uint32_t index) { return batches_[index % kBatchCount]; }
  /// Returns the index of the oldest batch with offered runs, or `open_index_`.
  [[nodiscard]] std::uint32_t find_first_offered() const;
  /// Starts the helper if it has stopped. Returns false if it seems to wait for a CPU.
  bool prepare_helper(MonotonicTime now);
  void send_offered_batches();
  /// Runs on the helper thread.
  void poll_batches();

  const SocketGroup& sockets_;
  bool is_offloaded_ = false;
  std::array<SendBatch, kBatchCount> batches_;
  std::array<MonotonicTime, kBatchCount> offered_at_{};
  /// Only the batches from `first_index_` to before `open_index_` can have offered runs.
  std::atomic<std::uint32_t> first_index_ = 0;
  std::atomic<std::uint32_t> open_index_ = 0;
  /// When the caller last had a use for the helper, and when that should next run.
  std::atomic<MonotonicTime> helper_needed_at_{};
  std::atomic<MonotonicTime> helper_due_at_{};
  std::atomic<bool> is_helper_polling_ = false;
  std::optional<TaskThread> thread_;
};

}  // namespace firmdb::net
