#include "server/process_tuning.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace firmdb::server {
namespace {

std::int64_t count_page_faults() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(ProcessTuningTest, PrefaultedHeapStaysMapped) {
#ifndef FIRMDB_USE_MIMALLOC
  GTEST_SKIP() << "a sanitizer supplies the allocator";
#endif
  constexpr std::size_t kPageBytes = 4096;
  constexpr std::int64_t kPageCount = 2048;
  prefault_heap(2 * kPageCount * kPageBytes);
  // Longer than mimalloc's default delay before it returns free memory to the kernel.
  std::this_thread::sleep_for(std::chrono::seconds(1));

  const std::int64_t initial_count = count_page_faults();
  const std::vector<std::string> pages(kPageCount, std::string(kPageBytes - 1, 'x'));
  EXPECT_LT(count_page_faults() - initial_count, kPageCount / 4);
  EXPECT_EQ(pages.back().back(), 'x');
}

}  // namespace
}  // namespace firmdb::server
