// The engine serves work by its rank among the criticalities in use.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

/// A cluster of its own, whose site 0 gets more calls than its CPUs can serve.
class OverloadedCluster : public EngineTest {
 public:
  /// Returns the latencies of the calls of criticality `top`, sorted. All must commit.
  std::vector<Duration> measure_latencies(Criticality top) {
    constexpr Duration kStormDuration = 500ms;
    faults.slow_cpus(cluster.list_replicas(0), 30us, kStormDuration + 100ms);
    std::vector<Submission> top_calls;
    std::vector<Submission> low_calls;
    for (int step = 0; step < kStormDuration / 1ms; ++step) {
      for (const Criticality criticality : {1, 1, 8, 1, 8, 1, 8}) {
        low_calls.push_back(submit_call(0, "shed_pair", {step % 4, -1}, {150ms, criticality}));
      }
      top_calls.push_back(submit_call(0, "shed_pair", {step % 4, -1}, {150ms, top}));
      run_for(1ms);
    }
    std::vector<Duration> latencies;
    for (const Submission& call : top_calls) {
      EXPECT_THAT(wait_for_answer(call), is_committed());
      latencies.push_back(call.get_latency());
    }
    EXPECT_TRUE(std::ranges::any_of(low_calls, [&](const Submission& call) {
      return wait_for_answer(call).error.reason == Reason::kOverload;
    }));
    std::ranges::sort(latencies);
    return latencies;
  }

 private:
  void TestBody() override {}
};

TEST(TopCriticalityTest, TwelveIsServedLikeFifteenIfNothingIsHigher) {
  EXPECT_EQ(OverloadedCluster().measure_latencies(12),
            OverloadedCluster().measure_latencies(kMaxCriticality));
}

using TopClassHoldTest = EngineTest;

TEST_F(TopClassHoldTest, OneMoreCriticalCallDoesNotSlowAClassForLong) {
  // Open blocks raise the batch interval.
  for (int count = 0; count < 400; ++count) {
    run_statement(begin_transaction(0, {50s, 0}), "SELECT 1");
  }
  const auto measure_latency = [&] {
    Duration latency{};
    for (int count = 0; count < 3; ++count) {
      const Submission call = submit_call(0, "shed_pair", {0, 1}, {300ms, kMaxCriticality - 1});
      EXPECT_THAT(wait_for_answer(call), is_committed());
      latency = call.get_latency();
      run_for(50ms);
    }
    return latency;
  };
  const Duration top_latency = measure_latency();
  ASSERT_THAT(run_sql(0, "CALL shed_pair(1, 1)", {300ms, kMaxCriticality}), is_committed());
  EXPECT_GT(measure_latency(), top_latency + 3ms);
  run_for(1s);
  EXPECT_LT(measure_latency(), top_latency + 2ms);
}

}  // namespace
}  // namespace firmdb::sim
