// Runs a measurement on several threads and prints its latency percentiles.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <vector>

namespace firmdb::experiments {

using Clock = std::chrono::steady_clock;
using Latencies = std::vector<Clock::duration>;

/// `measure` takes the thread's index and returns Latencies.
template <typename Measure>
void print_percentiles(std::string_view label, int thread_count, Measure measure) {
  std::vector<std::future<Latencies>> results;
  results.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, measure, index));
  }
  Latencies all;
  for (std::future<Latencies>& result : results) {
    const Latencies latencies = result.get();
    all.insert(all.end(), latencies.begin(), latencies.end());
  }
  std::sort(all.begin(), all.end());
  fmt::print("{:24} samples {:7}", label, all.size());
  for (const double percent : {50.0, 99.0, 99.9, 99.99, 100.0}) {
    const auto rank = static_cast<std::size_t>(percent / 100 * static_cast<double>(all.size() - 1));
    fmt::print("  p{} {:.2f}", percent,
               std::chrono::duration<double, std::milli>(all[rank]).count());
  }
  fmt::print(" ms\n");
}

}  // namespace firmdb::experiments
