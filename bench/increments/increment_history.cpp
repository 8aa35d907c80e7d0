#include "bench/increments/increment_history.h"

#include <fmt/format.h>

#include <algorithm>

namespace firmdb::bench {
namespace {

constexpr std::size_t kMaxViolationCount = 10;

/// An increment can only fail for a lack of time or capacity.
bool is_expected_failure(const Increment& increment) {
  constexpr std::array kReasons{Reason::kDeadlineMissed, Reason::kOverload,
                                Reason::kSiteUnreachable, Reason::kLeaderChanged,
                                Reason::kNoEffect};
  return increment.status != Status::kOutcomeUnknown &&
         std::ranges::count(kReasons, increment.reason) > 0;
}

}  // namespace

std::vector<std::string> replay_increments(std::span<Increment> increments, Counters& counters) {
  std::ranges::sort(increments, {}, [](const Increment& increment) {
    return std::pair(increment.timestamp, increment.id);
  });
  std::vector<std::string> violations;
  const auto add_violation = [&](const Increment& increment, const std::string& description) {
    if (violations.size() < kMaxViolationCount) {
      violations.push_back(fmt::format("{} {}", to_string(increment.id), description));
    }
  };
  for (const Increment& increment : increments) {
    if (increment.status != Status::kCommitted) {
      if (!is_expected_failure(increment)) {
        add_violation(increment, fmt::format("ended as {} with {}", to_string(increment.status),
                                             to_string(increment.reason)));
      }
      continue;
    }
    for (SiteId site = 0; site < kIncrementSiteCount; ++site) {
      const std::int64_t expected = ++counters.at(site).at(increment.row_ids.at(site));
      if (increment.returned_values && increment.returned_values->at(site) != expected) {
        add_violation(increment, fmt::format("returned {} for site {}, expected {}",
                                             increment.returned_values->at(site), site, expected));
      }
    }
  }
  return violations;
}

}  // namespace firmdb::bench
