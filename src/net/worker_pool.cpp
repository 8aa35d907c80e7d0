#include "net/worker_pool.h"

#include <algorithm>
#include <utility>

namespace firmdb::net {

WorkerPool::Worker& WorkerPool::choose_worker() {
  constexpr std::size_t kMaxThreadCount = 8;
  const auto least_busy = std::ranges::min_element(workers_, {}, &Worker::task_count);
  if (!workers_.empty() && (least_busy->task_count == 0 || workers_.size() == kMaxThreadCount)) {
    return *least_busy;
  }
  return workers_.emplace_back(nice_increment_);
}

void WorkerPool::submit_work(std::function<void()> work, std::function<void()> completion) {
  Worker& worker = choose_worker();
  ++worker.task_count;
  worker.thread.post_task(
      [this, &worker, work = std::move(work), completion = std::move(completion)]() mutable {
        std::exchange(work, {})();
        poller_.post_function([&worker, completion = std::move(completion)] {
          --worker.task_count;
          completion();
        });
      });
}

}  // namespace firmdb::net
