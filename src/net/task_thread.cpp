#include "net/task_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include <csignal>
#include <thread>
#include <tuple>

namespace firmdb::net {

namespace {

/// The threads that `start_threads` creates inherit the signal mask.
void run_with_signals_blocked(const std::function<void()>& start_threads) {
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] {
    ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  start_threads();
}

}  // namespace

void start_detached_task(std::function<void()> task) {
  run_with_signals_blocked([&] { std::thread(std::move(task)).detach(); });
}

TaskThread::TaskThread(const char* name, int nice_increment) {
  run_with_signals_blocked([this] { pool_ = std::make_unique<boost::asio::thread_pool>(1); });
  post_task([name, nice_increment] {
    std::ignore = ::nice(nice_increment);
    ::pthread_setname_np(::pthread_self(), name);
  });
}

TaskThread::~TaskThread() = default;

void TaskThread::post_task(std::function<void()> task) {
  boost::asio::post(*pool_, std::move(task));
}

void TaskThread::post_delayed_task(Duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(*pool_, delay);
  timer->async_wait([timer, task = std::move(task)](const boost::system::error_code&) { task(); });
}

}  // namespace firmdb::net
