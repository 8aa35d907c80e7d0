// Blocks the loop thread until a time, a readable descriptor or a signal from another thread.
// post_function() and wake_loop() are thread-safe; the rest is for the loop thread.
#pragma once

#include <poll.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/actor.h"
#include "net/descriptor.h"

namespace firmdb::net {

class Poller {
 public:
  Poller();

  void post_function(std::function<void()> function);
  void wake_loop();
  /// Consumes the wake-up, and runs the functions that were posted before this call.
  void run_posted_functions();

  void watch_descriptor(int descriptor, std::function<void()> on_readable);
  void unwatch_descriptor(int descriptor);

  /// Returns at `deadline`, on a wake-up, or when one of `sockets` (ignored if -1) or a watched
  /// descriptor is readable. Calls the handlers of the readable ones. Returns how long it blocked,
  /// if it did.
  std::optional<Duration> wait_until(MonotonicTime deadline, std::span<const int> sockets);

  /// For a caller that blocks elsewhere. Between these two calls, a wake-up makes
  /// get_wake_descriptor() readable. The first returns false if one is already pending.
  bool begin_external_wait();
  void end_external_wait();
  [[nodiscard]] int get_wake_descriptor() const { return event_.get(); }

 private:
  void dispatch_events();
  void consume_event();

  Descriptor event_;
  std::atomic<bool> is_signaled_ = false;
  std::atomic<bool> is_blocked_ = false;
  /// Writes to event_ that have started and were not yet read.
  std::atomic<std::uint64_t> unread_event_count_ = 0;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  std::vector<std::function<void()>> running_;
  std::map<int, std::function<void()>> handlers_;
  std::vector<pollfd> requests_;
  MonotonicTime last_poll_time_;
};

}  // namespace firmdb::net
