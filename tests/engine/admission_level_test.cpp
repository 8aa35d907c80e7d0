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

class RestartUnderOverloadTest : public AdmissionLevelTest {
 public:
  /// Starts a call whose validation fails. Site 0 then gets a backlog of `backlog_criticality`
  /// while the validation is delayed.
  Decision run_conflicting_call(Criticality criticality, Criticality backlog_criticality) {
    const Submission call = submit_sql(
        0,
        "UPDATE feeder SET load_kw = (SELECT load_kw FROM feeder WHERE site = 1 AND id = 0) "
        "WHERE site = 0 AND id = 3",
        {2s, criticality});
    run_until_sent<site::ReadBatch<site::ReadReply>>(1);
    submit_call(1, "shed", {1, 0, 1}, {400ms, criticality});
    run_for(1ms);
    faults.pause_nodes({&get_leader(1)}, 200ms);
    submit_calls(300ms, 8, backlog_criticality);
    return wait_for_answer(call);
  }
};

TEST_F(RestartUnderOverloadTest, ClassBelowTheAdmissionLevelDoesNotRestart) {
  EXPECT_THAT(run_conflicting_call(7, 8), is_aborted(Reason::kConflict));
  EXPECT_EQ(get_counter("restarts_denied"), 1);
}

TEST_F(RestartUnderOverloadTest, ClassAboveTheBacklogRestarts) {
  const Decision decision = run_conflicting_call(9, 8);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
}

TEST_F(RestartUnderOverloadTest, TopClassRestartsInItsOwnBacklog) {
  const Decision decision = run_conflicting_call(kMaxCriticality, kMaxCriticality);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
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
