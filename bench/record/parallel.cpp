#include "bench/record/parallel.h"

#include <algorithm>
#include <future>
#include <vector>

namespace firmdb::bench {

void run_concurrently(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::vector<std::future<void>> threads;
  threads.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    threads.push_back(std::async(std::launch::async, std::cref(work), index));
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  const std::size_t thread_count =
      std::min<std::size_t>(count, std::max(1U, std::thread::hardware_concurrency()));
  run_concurrently(thread_count, [&](std::size_t thread) {
    const std::size_t end = count * (thread + 1) / thread_count;
    for (std::size_t index = count * thread / thread_count; index < end; ++index) {
      work(index);
    }
  });
}

}  // namespace firmdb::bench
