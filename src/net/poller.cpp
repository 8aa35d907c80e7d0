#include "net/poller.h"

#include <sys/eventfd.h>

#include "net/clocks.h"

namespace firmdb::net {
namespace {

/// How often a loop that never blocks checks the watched descriptors.
constexpr Duration kBusyPollInterval = std::chrono::microseconds(250);
/// Below one second, so that it fits timespec::tv_nsec.
constexpr Duration kMaxWait = std::chrono::milliseconds(999);

}  // namespace

Poller::Poller() : event_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd") {}

void Poller::post_function(std::function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(function));
  }
  wake_loop();
}

void Poller::wake_loop() {
  // wait_until() sets is_blocked_ before it reads is_signaled_, so one side sees the other's write.
  is_signaled_ = true;
  if (is_blocked_.exchange(false)) {
    ++unread_event_count_;
    ::eventfd_write(event_.get(), 1);
  }
}

void Poller::run_posted_functions() {
  if (!is_signaled_.exchange(false)) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (const auto& function : running_) {
    function();
  }
  running_.clear();
}

void Poller::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  handlers_[descriptor] = std::move(on_readable);
}

void Poller::unwatch_descriptor(int descriptor) { handlers_.erase(descriptor); }

std::optional<Duration> Poller::wait_until(MonotonicTime deadline, std::span<const int> sockets) {
  const MonotonicTime now = read_monotonic_clock();
  is_blocked_ = deadline > now;
  const bool may_block = deadline > now && !is_signaled_;
  int event_count = 0;
  if (may_block || (!handlers_.empty() && now - last_poll_time_ >= kBusyPollInterval)) {
    last_poll_time_ = now;
    requests_.assign({{event_.get(), POLLIN, 0}});
    for (const int socket : sockets) {
      requests_.push_back({socket, POLLIN, 0});
    }
    for (const auto& [descriptor, handler] : handlers_) {
      requests_.push_back({descriptor, POLLIN, 0});
    }
    const timespec timeout{0, may_block ? std::min(deadline - now, kMaxWait).count() * 1000 : 0};
    event_count = ::ppoll(requests_.data(), requests_.size(), &timeout, nullptr);
  }
  is_blocked_ = false;
  if (event_count > 0) {
    dispatch_events();
  }
  return may_block ? std::optional(read_monotonic_clock() - now) : std::nullopt;
}

bool Poller::begin_external_wait() {
  is_blocked_ = true;
  return !is_signaled_;
}

void Poller::end_external_wait() {
  is_blocked_ = false;
  if (unread_event_count_ > 0) {
    consume_event();
  }
}

void Poller::consume_event() {
  if (eventfd_t count = 0; ::eventfd_read(event_.get(), &count) == 0) {
    unread_event_count_ -= count;
  }
}

void Poller::dispatch_events() {
  for (const pollfd& request : requests_) {
    if (request.revents == 0) {
      continue;
    }
    if (request.fd == event_.get()) {
      consume_event();
    } else if (const auto found = handlers_.find(request.fd); found != handlers_.end()) {
      // A copy, because the handler may unwatch its own descriptor.
      const std::function<void()> handler = found->second;
      handler();
    }
  }
}

}  // namespace firmdb::net
