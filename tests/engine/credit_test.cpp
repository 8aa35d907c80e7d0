// New work waits for a credit, so that goodput stays near its peak at any load.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kFanOut = 10;

class CreditTest : public SensorTest {
 public:
  CreditTest() { faults.slow_cpus(cluster.list_replicas(0), 30us, 10s); }

  std::ptrdiff_t count_commits(const std::vector<Submission>& calls) {
    return std::ranges::count_if(calls, [&](const Submission& call) {
      return wait_for_answer(call).status == Status::kCommitted;
    });
  }
};

/// A cluster of its own, in which each sample fires a check with kFanOut actions of the top class.
class TopClassStorm : public CreditTest {
 public:
  /// Returns the actions that commit. Each must have its outcome in time.
  std::ptrdiff_t run_storm(Duration firing_interval) {
    define_procedure("check_line()",
                     fmt::format("SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 3;"
                                 "FOR i IN 1..{} LOOP PERFORM trigger_transaction("
                                 "shed_pair(i % 3, -1), coupling => 'parallel'); END LOOP;",
                                 kFanOut));
    define_rule("trip", "WHERE NEW.mw > 100",
                "check_line(), criticality => 15, deadline => '150ms', repeat => 'once'");
    publish_flow(0, -1, 900);
    run_for(200ms);
    for (int line = 0; line < 600ms / firing_interval; ++line) {
      submit_flow(0, line, 900);
      run_for(firing_interval);
    }
    run_for(300ms);
    EXPECT_EQ(list_outcomes("check_line").size(), 1 + (600ms / firing_interval));
    return std::ranges::count(list_outcomes("shed_pair"), Status::kCommitted,
                              [](const Outcome& outcome) { return outcome.decision.status; });
  }

 private:
  void TestBody() override {}
};

TEST(TopClassStormTest, GoodputStaysNearItsPeakAtSeveralTimesTheCapacity) {
  const std::ptrdiff_t peak_count = TopClassStorm().run_storm(3ms);
  EXPECT_GT(TopClassStorm().run_storm(1ms), peak_count * 8 / 10);
}

TEST_F(CreditTest, BurstThatFitsItsDeadlinesWaitsInsteadOfBeingRefused) {
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 1)", {300ms, kMaxCriticality}), is_committed());
  std::vector<Submission> calls;
  for (int count = 0; count < 1200; ++count) {
    calls.push_back(submit_call(0, "shed_pair", {count % 4, -1}, {2s, 1}));
    run_for(100us);
  }
  EXPECT_EQ(count_commits(calls), calls.size());
}

TEST_F(CreditTest, FloodDoesNotStarveAnotherClientOfItsCriticality) {
  ClientProcess& other_client = connect_client(0, "admin");
  ASSERT_THAT(wait_for_answer(submit_sql(other_client, "CALL shed(0, 3, -1)", {1s, 15})),
              is_committed());
  std::vector<Submission> flood_calls;
  std::vector<Submission> other_calls;
  for (int step = 0; step < 500; ++step) {
    for (int count = 0; count < 8; ++count) {
      flood_calls.push_back(submit_call(0, "shed_pair", {count % 3, -1}, {150ms, 8}));
    }
    if (step % 10 == 0) {
      other_calls.push_back(submit_sql(other_client, "CALL shed(0, 3, -1)", {150ms, 8}));
    }
    run_for(1ms);
  }
  EXPECT_LT(count_commits(flood_calls), flood_calls.size() * 3 / 4);
  EXPECT_EQ(count_commits(other_calls), other_calls.size());
}

TEST_F(CreditTest, TransactionsThatOnlyWaitHoldNoCredit) {
  for (int count = 0; count < 1500; ++count) {
    run_statement(begin_transaction(0, {50s, kMaxCriticality}), "SELECT 1");
  }
  run_for(50ms);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)", {100ms, 1}), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
