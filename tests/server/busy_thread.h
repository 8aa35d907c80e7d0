#pragma once

#include <future>
#include <thread>

#include "base/cpu_affinity.h"

namespace firmdb::server {

/// Returns once the thread spins on `cpu`. Destroying it stops it.
inline std::jthread start_busy_thread(int cpu) {
  std::promise<void> promise;
  const std::future<void> started = promise.get_future();
  std::jthread thread([cpu, promise = std::move(promise)](const std::stop_token& stop) mutable {
    set_allowed_cpus({cpu});
    promise.set_value();
    while (!stop.stop_requested()) {
    }
  });
  started.wait();
  return thread;
}

}  // namespace firmdb::server
