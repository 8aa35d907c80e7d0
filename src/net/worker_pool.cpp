#include "net/worker_pool.h"

#include <utility>

namespace firmdb::net {

void WorkerPool::submit_work(Criticality criticality, std::function<void()> work,
                             std::function<void()> completion) {
  waiting_tasks_.emplace(criticality, Task{std::move(work), std::move(completion)});
  start_tasks();
}

void WorkerPool::start_tasks() {
  while (!waiting_tasks_.empty() &&
         (running_criticalities_.size() < kSharedThreadCount ||
          waiting_tasks_.begin()->first > *running_criticalities_.rbegin())) {
    auto node = waiting_tasks_.extract(waiting_tasks_.begin());
    if (idle_threads_.empty()) {
      idle_threads_.push_back(&threads_.emplace_back("firmdb-worker", nice_increment_));
    }
    TaskThread* const thread = idle_threads_.back();
    idle_threads_.pop_back();
    thread->post_task([this, thread, running = running_criticalities_.insert(node.key()),
                       task = std::move(node.mapped())]() mutable {
      std::exchange(task.work, {})();
      poller_.post_function([this, thread, running, completion = std::move(task.completion)] {
        running_criticalities_.erase(running);
        idle_threads_.push_back(thread);
        start_tasks();
        completion();
      });
    });
  }
}

}  // namespace firmdb::net
