// Collects violations from many threads.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "bench/checker/checker.h"

namespace firmdb::checker {

class ViolationLog {
 public:
  /// Thread-safe. Formats the message only for the first kMaxExamplesPerKind of each kind.
  template <typename... Arguments>
  void add_violation(ViolationKind kind, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    if (counts_[static_cast<std::size_t>(kind)]++ < kMaxExamplesPerKind) {
      const std::scoped_lock lock(mutex_);
      examples_.push_back({kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
    }
  }

  /// Requires that no other thread uses the log.
  void move_to(CheckResult& result) {
    std::ranges::copy(counts_, result.violation_counts.begin());
    std::ranges::sort(examples_, {}, &Violation::kind);
    result.examples = std::move(examples_);
  }

 private:
  std::array<std::atomic<std::uint64_t>, kViolationNames.size()> counts_{};
  std::mutex mutex_;
  std::vector<Violation> examples_;
};

}  // namespace firmdb::checker
