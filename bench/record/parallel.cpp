#include "bench/record/parallel.h"

#include <algorithm>
#include <future>
#include <vector>

namespace firmdb::bench {

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  const std::size_t thread_count =
      std::min<std::size_t>(count, std::max(1U, std::thread::hardware_concurrency()));
  std::vector<std::future<void>> threads;
  threads.reserve(thread_count);
  for (std::size_t thread = 0; thread < thread_count; ++thread) {
    threads.push_back(std::async(std::launch::async, [&, thread] {
      const std::size_t end = count * (thread + 1) / thread_count;
      for (std::size_t index = count * thread / thread_count; index < end; ++index) {
        work(index);
      }
    }));
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

}  // namespace firmdb::bench
