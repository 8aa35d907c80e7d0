#include "sim/checks/checks.h"

namespace firmdb::sim {

void check_shedding_order(const Audit& audit) {
  struct Tally {
    double offered_count = 0;
    double refused_count = 0;
    /// Each of these may have been a refusal whose answer was lost.
    double unknown_count = 0;

    [[nodiscard]] double get_known_count() const { return offered_count - unknown_count; }
  };
  // Admission depends on the arrival order, which is random, so small classes differ by chance.
  constexpr double kMinOfferedCount = 20;
  constexpr double kTolerance = 0.25;

  std::map<int, std::map<Criticality, Tally>> bursts;
  for (const ClientTransaction& transaction : audit.history.transactions) {
    if (!transaction.burst) {
      continue;
    }
    Tally& tally = bursts[*transaction.burst][transaction.criticality];
    const std::optional<Decision>& answer = transaction.answer.value;
    ++tally.offered_count;
    if (!answer || answer->status == Status::kOutcomeUnknown) {
      ++tally.unknown_count;
    } else if (answer->error.reason == Reason::kOverload) {
      ++tally.refused_count;
    }
  }
  for (const auto& [burst, classes] : bursts) {
    const Tally& lowest = classes.begin()->second;
    const Tally& highest = classes.rbegin()->second;
    const auto compare_shares = [&audit, burst_number = burst](double highest_share,
                                                               double lowest_share) {
      audit.findings.expect(highest_share <= lowest_share + kTolerance, "P5.shedding_order",
                            "burst {}: refused share is {} in the top class and {} in the lowest",
                            burst_number, highest_share, lowest_share);
    };
    if (std::min(lowest.offered_count, highest.offered_count) < kMinOfferedCount ||
        lowest.refused_count + highest.refused_count == 0) {
      continue;
    }
    compare_shares(highest.refused_count / highest.offered_count,
                   (lowest.refused_count + lowest.unknown_count) / lowest.offered_count);
    if (std::min(lowest.get_known_count(), highest.get_known_count()) >= kMinOfferedCount) {
      compare_shares(highest.refused_count / highest.get_known_count(),
                     lowest.refused_count / lowest.get_known_count());
    }
  }
}

}  // namespace firmdb::sim
