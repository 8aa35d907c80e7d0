#include "server/thread_time.h"

#include <gtest/gtest.h>

#include <thread>

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

TEST(ThreadTimeTest, RunnableTimeIncludesWorkAndExcludesSleep) {
  const auto started_at = std::chrono::steady_clock::now();
  const Duration initial_time = read_thread_runnable_time();
  for (const Duration end = read_thread_cpu_time() + 20ms; read_thread_cpu_time() < end;) {
  }
  std::this_thread::sleep_for(100ms);
  const Duration runnable_time = read_thread_runnable_time() - initial_time;
  EXPECT_GE(runnable_time, 20ms);
  EXPECT_LE(runnable_time, std::chrono::steady_clock::now() - started_at - 50ms);
}

}  // namespace
}  // namespace firmdb::server
