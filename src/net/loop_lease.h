// Lets a worker thread use the state of the event loop's thread while that waits. One wait serves a
// series of calls, because a loop iteration for each would take a hundred times as long.
#pragma once

#include <condition_variable>
#include <mutex>

#include "net/poller.h"

namespace firmdb::net {

class LoopLease {
 public:
  explicit LoopLease(Poller& poller) : poller_(poller) {}

  /// See BackgroundExecutor::run_exclusively(). Not for the loop's thread.
  void run_exclusively(const std::function<void()>& function);
  /// Makes all waiting and later calls return. The loop's thread calls it before it joins a worker.
  void stop_grants();

 private:
  void grant_lease();

  Poller& poller_;
  std::mutex mutex_;
  std::condition_variable granted_;
  /// The loop's thread runs these itself, so a worker that wakes after the lease still progresses.
  std::vector<const std::function<void()>*> waiting_functions_;
  std::uint64_t grant_count_ = 0;
  /// Invariant: before this time, the loop's thread is in grant_lease().
  MonotonicTime expires_at_;
  bool is_stopped_ = false;
};

}  // namespace firmdb::net
