// A node's engine counters. They last as long as the process.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <tuple>
#include <vector>

#include "protocol/client_messages.h"
#include "state/records.h"

namespace firmdb::site {

enum class Counter : std::uint8_t {
  kReadingsAccepted,
  kReadingsIgnored,
  kReadingsRejected,
  kReadingsEarly,
  kReadingsCollapsed,
  kPublishesRefused,
  kRuleFirings,
  kEpisodeRetries,
  kAbandonedRetries,
  kEpisodeProbes,
  kSkippedFirings,
  kOrderWaits,
  kUnorderedFirings,
  kAttempts,
  kBlocks,
  kPredictedChildren,
  kAdoptedChildren,
  kRestarts,
  kRestartsDenied,
  kExactFallbacks,
  kMispredictions,
  kForcedWaits,
  kSkippedSites,
  kReadWaits,
  kPrepareWaits,
  kPreemptions,
  kValidations,
  kValidationWaits,
  kTimestampLocks,
  kLateLockGrants,
  kRevocations,
  kHomeBallots,
  kWitnessBallots,
  kInheritedAttempts,
  kInheritedFirings,
  kHandoffs,
  kRelayedMessages,
  kLeaderships,
  kClockSteps,
  kMalformedMessages,
  kLogBytes,
  kMaxValue = kLogBytes,
};

class Metrics {
 public:
  void increment(Counter counter, std::uint64_t amount = 1) {
    counters_[static_cast<std::size_t>(counter)] += amount;
  }
  void count_outcome(const TransactionInfo& info, const state::Verdict& verdict);
  /// Counts a transaction that a rule fired, in addition to count_outcome().
  void count_rule_outcome(Criticality criticality, Reason reason, std::size_t child_count);
  void count_reading_age(Duration age) { reading_age_.add_sample(age); }

  void append_samples(std::vector<protocol::Metric>& samples) const;
  /// See NodeStatus::latest_actions.
  [[nodiscard]] std::vector<NodeStatus::Action> list_latest_actions() const;

 private:
  struct Histogram {
    static constexpr std::array kBoundsMilliseconds{0, 2, 5, 10, 20, 50, 100, 200, 500};

    std::array<std::uint64_t, kBoundsMilliseconds.size() + 1> counts{};
    Duration sum{};

    void add_sample(Duration value);
    void append_samples(const std::string& name, const std::vector<protocol::Metric::Label>& labels,
                        std::vector<protocol::Metric>& samples) const;
  };

  template <typename Enum>
  using Counts = std::array<std::uint64_t, static_cast<std::size_t>(Enum::kMaxValue) + 1>;

  struct RuleCounts {
    Counts<Reason> reasons{};
    std::uint64_t parent_count = 0;
    std::uint64_t child_count = 0;
  };

  Counts<Counter> counters_{};
  std::array<RuleCounts, kMaxCriticality + 1> rule_counts_{};
  std::array<Counts<Reason>, kMaxCriticality + 1> failure_reasons_{};
  std::array<Counts<Status>, kMaxCriticality + 1> outcomes_{};
  std::array<Histogram, kMaxCriticality + 1> commit_slack_{};
  Histogram reading_age_;
  absl::flat_hash_map<std::tuple<Criticality, Reason, bool>, NodeStatus::Action> latest_actions_;
};

}  // namespace firmdb::site
