#include "sim/checks/checks.h"

namespace firmdb::sim {

void check_shedding_order(const Audit& audit) {
  struct Tally {
    double offered_count = 0;
    double refused_count = 0;

    [[nodiscard]] double get_refused_share() const { return refused_count / offered_count; }
  };
  // Admission depends on the arrival order, which is random, so small classes differ by chance.
  constexpr double kMinOfferedCount = 20;
  constexpr double kTolerance = 0.25;

  std::map<int, std::map<Criticality, Tally>> bursts;
  for (const ClientTransaction& transaction : audit.history.transactions) {
    // A lost answer may have been a refusal.
    if (transaction.burst && transaction.answer.value &&
        transaction.answer.value->status != Status::kOutcomeUnknown) {
      Tally& tally = bursts[*transaction.burst][transaction.criticality];
      ++tally.offered_count;
      tally.refused_count += transaction.answer.value->error.reason == Reason::kOverload ? 1 : 0;
    }
  }
  for (const auto& [burst, classes] : bursts) {
    const Tally& lowest = classes.begin()->second;
    const Tally& highest = classes.rbegin()->second;
    if (std::min(lowest.offered_count, highest.offered_count) >= kMinOfferedCount &&
        lowest.refused_count + highest.refused_count > 0) {
      audit.findings.expect(highest.get_refused_share() <= lowest.get_refused_share() + kTolerance,
                            "P5.shedding_order",
                            "burst {}: refused share is {} in the top class and {} in the lowest",
                            burst, highest.get_refused_share(), lowest.get_refused_share());
    }
  }
}

}  // namespace firmdb::sim
