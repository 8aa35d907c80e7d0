// The outcomes of shadow firings that admission control holds and sheds.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using ShedShadowTest = SensorTest;

TEST_F(ShedShadowTest, FiringThatIsShedIsAbortedLikeEveryOther) {
  define_rule("trial", "WHERE NEW.mw >= 1000",
              "shed(0, 0, 1), shadow => true, criticality => 1, deadline => '60ms'");
  faults.slow_cpus(cluster.list_replicas(0), 30us, 600ms);
  for (int line = 0; line < 400; ++line) {
    for (int count = 0; count < 8; ++count) {
      submit_call(0, "shed_pair", {count % 4, -1}, {150ms, 8});
    }
    submit_flow(0, line, 1100);
    run_for(1ms);
  }
  run_for(1s);
  int shed_count = 0;
  for (const Outcome& outcome : list_outcomes("shed")) {
    ASSERT_EQ(outcome.decision.status, Status::kAborted);
    shed_count += outcome.decision.error.reason == Reason::kOverload ? 1 : 0;
  }
  EXPECT_GT(shed_count, 0);
}

}  // namespace
}  // namespace firmdb::sim
