// The time that deadlines reserve for a failover.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class LongElectionTimeoutTest : public EngineTest {
 protected:
  LongElectionTimeoutTest()
      : EngineTest(
            [](ClusterOptions& options) { options.replication.min_election_timeout = 50ms; }) {}
};

TEST_F(LongElectionTimeoutTest, EveryAnswerIsKnownInTimeAlthoughTheLeaderFails) {
  cluster.get_scheduler().schedule_after(50ms,
                                         [this] { faults.kill_nodes({&get_leader(0)}, 300ms); });
  std::vector<Submission> calls;
  for (int count = 0; count < 60; ++count) {
    for (const Duration timeout : {20ms, 30ms, 50ms, 150ms}) {
      calls.push_back(submit_call(0, "shed", {3, 0, -1}, {timeout, kMaxCriticality}));
    }
    run_for(1ms);
  }
  for (const Submission& call : calls) {
    EXPECT_NE(wait_for_answer(call).status, Status::kOutcomeUnknown);
  }
  EXPECT_THAT(wait_for_answer(calls.front()), ends_with(Status::kRefused, Reason::kDeadlineMissed));
  EXPECT_THAT(wait_for_answer(calls.back()), is_committed());
}

class WideAreaFailoverTest : public EngineTest {
 protected:
  WideAreaFailoverTest()
      : EngineTest([](ClusterOptions& options) {
          options.placement = Placement::kNearestSites;
          options.links.base_round_trip = 14ms;
        }) {}
};

TEST_F(WideAreaFailoverTest, EveryAnswerIsKnownInTimeAlthoughTheLeaderCannotReceive) {
  cluster.get_scheduler().schedule_after(
      74ms, [this] { faults.isolate_node(get_leader(0), Direction::kIncoming, true, 300ms); });
  // This is nearly the shortest timeout that can commit, so it has no reserve for a second fault.
  const TransactionOptions options{87ms, kMaxCriticality};
  std::vector<Submission> calls;
  for (; calls.size() < 160; run_for(500us)) {
    calls.push_back(submit_call(0, "shed", {3, 0, -1}, options));
  }
  EXPECT_THAT(wait_for_answer(calls.front()), is_committed());
  for (const Submission& call : calls) {
    EXPECT_NE(wait_for_answer(call).status, Status::kOutcomeUnknown);
  }
}

TEST_F(WideAreaFailoverTest, RequestsBeyondTheBufferOfAnElectedLeaderAreRepeatedAtOnce) {
  faults.kill_nodes({&get_leader(0)}, 1s);
  std::vector<Submission> calls;
  while (calls.size() < 1100) {
    calls.push_back(submit_call(0, "shed", {0, 0, -1}, {2s, kMaxCriticality}));
  }
  for (const Submission& call : calls) {
    ASSERT_THAT(wait_for_answer(call), is_committed());
    ASSERT_LT(call.get_latency(), 150ms);
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad + std::ssize(calls));
}

}  // namespace
}  // namespace firmdb::sim
