// What a site tells other sites and its clients about its backlog.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class AdmissionLevelTest : public EngineTest {
 public:
  AdmissionLevelTest() : EngineTest([](ClusterOptions& options) { options.replica_count = 1; }) {
    EXPECT_THAT(wait_for_answer(call_from_other_site(kMaxCriticality)), is_committed());
    faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
  }

  Submission call_from_other_site(Criticality criticality) {
    return submit_call(1, "shed", {0, 3, -1}, {400ms, criticality});
  }

  /// Site 0 serves about two of these calls in a millisecond.
  std::vector<Submission> submit_calls(Duration duration, int count_per_ms,
                                       Criticality criticality) {
    std::vector<Submission> calls;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (int count = 0; count < count_per_ms; ++count) {
        calls.push_back(submit_call(0, "shed_pair", {count % 3, -1}, {400ms, criticality}));
      }
      run_for(1ms);
    }
    return calls;
  }

  std::ptrdiff_t count_commits(const std::vector<Submission>& calls) {
    return std::ranges::count_if(calls, [&](const Submission& call) {
      return wait_for_answer(call).status == Status::kCommitted;
    });
  }

  /// Both sites run calls of a low class at site 0, at half of its capacity.
  void expect_no_shedding(Duration duration) {
    std::vector<Submission> calls;
    for (Duration elapsed{}; elapsed < duration; elapsed += 2ms) {
      calls.push_back(submit_call(0, "shed_pair", {0, -1}, {400ms, 2}));
      calls.push_back(call_from_other_site(1));
      run_for(2ms);
    }
    EXPECT_EQ(count_commits(calls), calls.size());
  }
};

TEST_F(AdmissionLevelTest, OtherSitesRefuseOnlyTheClassesBelowTheBacklog) {
  submit_calls(200ms, 8, 8);
  const Submission lower_call = call_from_other_site(7);
  const Submission equal_call = call_from_other_site(8);
  submit_calls(100ms, 8, 8);
  EXPECT_THAT(wait_for_answer(lower_call), ends_with(Status::kRefused, Reason::kOverload));
  EXPECT_LT(lower_call.get_latency(), kRoundTrip / 2);
  EXPECT_THAT(wait_for_answer(equal_call), is_committed());
  run_for(500ms);
  EXPECT_THAT(wait_for_answer(call_from_other_site(0)), is_committed());
}

TEST_F(AdmissionLevelTest, ShortStallShedsNothing) {
  expect_no_shedding(100ms);
  faults.pause_nodes({&get_leader(0)}, 40ms);
  expect_no_shedding(300ms);
}

TEST_F(AdmissionLevelTest, RecurringStallsShedNothing) {
  faults.pause_periodically(get_leader(0), 20ms, 60ms, 2s);
  expect_no_shedding(1500ms);
}

TEST_F(AdmissionLevelTest, StalledWitnessesShedNothing) {
  faults.pause_periodically(get_leader(2), 40ms, 40ms, 2s);
  faults.pause_periodically(get_leader(3), 40ms, 40ms, 2s);
  expect_no_shedding(1s);
}

TEST_F(AdmissionLevelTest, ExcessCallsWaitAtTheirClientAndCostTheLeaderNothing) {
  const std::ptrdiff_t peak_count = count_commits(submit_calls(600ms, 4, 1));
  run_for(1s);
  const std::vector<Submission> calls = submit_calls(600ms, 40, 1);
  EXPECT_GT(count_commits(calls), peak_count * 9 / 10);
  for (const Submission& call : calls) {
    ASSERT_LE(call.get_latency(), 400ms + kAnswerGrace);
  }
}

}  // namespace
}  // namespace firmdb::sim
