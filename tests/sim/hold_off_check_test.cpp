// Which clock steps excuse a write during a hold-off in the simulator's check P4.hold_off.
#include <gmock/gmock.h>

#include "sim/checks/checks.h"
#include "sim/faults/fault_injector.h"
#include "sim/model/scheme_rules.h"

namespace firmdb::sim {
namespace {

/// Two firings write 60 ms apart, which is 60 ms too early. Site 0 is down from 10 to 20 ms.
struct HoldOffCheckTest : testing::Test {
  HoldOffCheckTest() {
    auto& entries = history.subscriptions.emplace_back().outcomes.entries;
    for (const std::uint64_t index : {0, 1}) {
      Outcome& outcome = entries.emplace_back().record;
      outcome.info.id = {0, index + 1};
      outcome.info.rule = kShadowRule;
      outcome.info.event_time = kStartTime + (index == 0 ? 0ms : kHoldOffTime - 60ms);
      outcome.decision = {Status::kAborted, {Reason::kShadow, "writes"}};
    }
  }

  [[nodiscard]] bool is_excused(Duration offset, Duration step) const {
    const ClusterOptions options{.site_count = 1, .replica_count = 3};
    const std::vector<NodeId> nodes{{0, 0}, {0, 1}, {0, 2}};
    FaultLog faults(options.site_count, options.replica_count);
    faults.add_record({"kill", kStartTime + 10ms, kStartTime + 20ms + kRecoveryAllowance, nodes});
    FaultRecord& record = faults.add_record(
        {std::string(kClockStepFault), kStartTime + offset, kStartTime + 1s, nodes});
    record.forward_step_at = record.begin;
    record.forward_step = step;
    Findings findings;
    check_schemes(Audit(history, faults, options, findings));
    return std::ranges::count(findings.violations, "P4.hold_off", &Violation::check) == 0;
  }

  History history;
};

TEST_F(HoldOffCheckTest, ExcusesOnlyTheSizeOfAnUnobservedStep) {
  EXPECT_TRUE(is_excused(15ms, 60ms));
  EXPECT_FALSE(is_excused(15ms, 50ms));
}

TEST_F(HoldOffCheckTest, DoesNotExcuseAStepAfterTheReplicasHaveStarted) {
  EXPECT_TRUE(is_excused(40ms, 8h));
  EXPECT_FALSE(is_excused(41ms, 8h));
}

}  // namespace
}  // namespace firmdb::sim
