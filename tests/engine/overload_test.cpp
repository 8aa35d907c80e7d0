// Shedding under more load than the CPU can serve.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

struct CpuOverload {
  /// Factor by which the CPUs of the home site are slower than normal.
  int slowdown;
  Duration batch_interval;
};

void PrintTo(const CpuOverload& overload, std::ostream* stream) {
  *stream << "Slowdown" << overload.slowdown;
}

class OverloadTest : public EngineTest, public testing::WithParamInterface<CpuOverload> {};

TEST_P(OverloadTest, ShedsLowestCriticalityFirstAndRecovers) {
  constexpr Duration kStormDuration = 500ms;
  const auto [slowdown, batch_interval] = GetParam();
  constexpr std::array<Criticality, 8> kMix{1, 1, 8, 1, 8, 1, 8, kMaxCriticality};
  faults.slow_cpus(cluster.list_replicas(0), (slowdown - 1) * 1us, kStormDuration + 100ms);
  std::map<Criticality, std::vector<Submission>> calls;
  for (Duration elapsed{}; elapsed < kStormDuration; elapsed += batch_interval) {
    for (const Criticality criticality : kMix) {
      calls[criticality].push_back(
          submit_call(0, "shed_pair", {elapsed / batch_interval % 4, -1}, {150ms, criticality}));
    }
    run_for(batch_interval);
  }

  std::map<Criticality, double> commit_shares;
  std::int64_t total_commit_count = 0;
  int unknown_count = 0;
  for (const auto& [criticality, submissions] : calls) {
    const auto commit_count = std::ranges::count_if(submissions, [&](const Submission& call) {
      const Status status = wait_for_answer(call).status;
      unknown_count += status == Status::kOutcomeUnknown ? 1 : 0;
      return status == Status::kCommitted;
    });
    commit_shares[criticality] = static_cast<double>(commit_count) / submissions.size();
    total_commit_count += commit_count;
  }
  EXPECT_EQ(unknown_count, 0);
  EXPECT_EQ(commit_shares[kMaxCriticality], 1.0);
  EXPECT_GT(commit_shares[8], commit_shares[1]);
  EXPECT_LT(commit_shares[1], 0.5);

  run_for(200ms);
  EXPECT_EQ(query_rows(3, "SELECT sum(load_kw) FROM feeder WHERE site = 3"),
            std::vector<Row>{{4 * kInitialLoad + total_commit_count}});
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)", {50ms, 0}), is_committed());
}

INSTANTIATE_TEST_SUITE_P(CpuSpeeds, OverloadTest,
                         testing::Values(CpuOverload{5, 200us}, CpuOverload{31, 1ms}));

class QueueExpiryTest : public EngineTest {
 public:
  QueueExpiryTest() : EngineTest([](ClusterOptions& options) { options.replica_count = 1; }) {}
};

// The top class's backlog is already older than the wait that the last call can afford.
TEST_F(QueueExpiryTest, ShedTransactionThatExpiresInTheQueueIsRefused) {
  faults.slow_cpus(cluster.list_replicas(0), 30us, 500ms);
  for (int count = 0; count < 400; ++count) {
    submit_call(0, "shed_pair", {0, -1}, {500ms, kMaxCriticality});
  }
  run_for(5ms);
  const Submission call = submit_call(0, "shed_pair", {0, -1}, {60ms, 1});
  run_for(10ms);
  const Submission last_call = submit_call(0, "shed_pair", {0, -1}, {22ms, 1});
  EXPECT_THAT(wait_for_answer(call), ends_with(Status::kRefused, Reason::kOverload));
  EXPECT_GT(call.get_latency(), 30ms);
  EXPECT_THAT(wait_for_answer(last_call), ends_with(Status::kRefused, Reason::kOverload));
  EXPECT_LT(last_call.get_latency(), 3ms);
}

// The backlog is still young, so the call waits.
TEST_F(QueueExpiryTest, ShedTransactionWithAShortTimeoutIsRefusedAfterItsWait) {
  faults.slow_cpus(cluster.list_replicas(0), 30us, 500ms);
  for (int count = 0; count < 400; ++count) {
    submit_call(0, "shed_pair", {0, -1}, {500ms, kMaxCriticality});
  }
  run_for(2ms);
  const Submission call = submit_call(0, "shed_pair", {0, -1}, {22ms, 1});
  EXPECT_THAT(wait_for_answer(call), ends_with(Status::kRefused, Reason::kOverload));
  EXPECT_GT(call.get_latency(), 5ms);
}

}  // namespace
}  // namespace firmdb::sim
