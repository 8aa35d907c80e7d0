// Measures how late a thread wakes while busy threads share its CPUs (journal/process-tuning.md).
// Usage: taskset -c CPU wakeup_latency SLEEPER_SLICE_US BUSY_SLICE_US
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <thread>
#include <vector>

#include "server/process_tuning.h"

int main(int argc, char** argv) {
  using firmdb::Duration;
  using Clock = std::chrono::steady_clock;
  constexpr Duration kSleepTime{1000};
  constexpr Duration kWorkTime{100};
  if (argc != 3) {
    fmt::print(stderr, "usage: wakeup_latency SLEEPER_SLICE_US BUSY_SLICE_US\n");
    return 2;
  }
  firmdb::server::set_time_slice(Duration(std::stoi(argv[2])));
  const auto run_busy_loop = [](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
    }
  };
  const std::jthread first_busy_thread(run_busy_loop);
  const std::jthread second_busy_thread(run_busy_loop);
  firmdb::server::set_time_slice(Duration(std::stoi(argv[1])));

  std::vector<std::int64_t> delays_us(2000);
  for (std::int64_t& delay_us : delays_us) {
    const Clock::time_point due_at = Clock::now() + kSleepTime;
    std::this_thread::sleep_until(due_at);
    const Clock::time_point woke_at = Clock::now();
    delay_us = std::chrono::duration_cast<Duration>(woke_at - due_at).count();
    while (Clock::now() < woke_at + kWorkTime) {
    }
  }
  std::ranges::sort(delays_us);
  for (const std::size_t percentile : {50, 90, 99}) {
    fmt::print("p{} {} us\n", percentile, delays_us[delays_us.size() * percentile / 100]);
  }
}
