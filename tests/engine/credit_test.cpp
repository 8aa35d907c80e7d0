// New work waits for a credit, so that goodput stays near its peak at any load.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kFanOut = 10;

std::ptrdiff_t count_commits(EngineTest& test, const std::vector<Submission>& calls) {
  return std::ranges::count_if(calls, [&](const Submission& call) {
    return test.wait_for_answer(call).status == Status::kCommitted;
  });
}

class CreditTest : public SensorTest {
 public:
  explicit CreditTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : SensorTest(edit_options) {
    faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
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
  EXPECT_EQ(count_commits(*this, calls), calls.size());
}

class FloodTest : public CreditTest {
 public:
  /// Unlike a server, a simulated node reads all messages before it sends a heartbeat. On this slow
  /// CPU, the flood's resent requests would look like a failure, so there is no other replica.
  FloodTest() : CreditTest([](ClusterOptions& options) { options.replica_count = 1; }) {}
};

TEST_F(FloodTest, FloodDoesNotStarveAnotherClientOfItsCriticality) {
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
  EXPECT_LT(count_commits(*this, flood_calls), flood_calls.size() * 3 / 4);
  for (const Submission& call : other_calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
  }
}

TEST_F(CreditTest, TransactionsThatOnlyWaitHoldNoCredit) {
  for (int count = 0; count < 1500; ++count) {
    run_statement(begin_transaction(0, {50s, kMaxCriticality}), "SELECT 1");
  }
  run_for(50ms);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)", {100ms, 1}), is_committed());
}

/// A cluster of its own, whose background threads take about 5 ms for each run or compilation.
class SlowBackground : public SensorTest {
 public:
  /// Submits a statement each `interval`, and a short call in every tenth. Returns the statements
  /// that commit.
  std::ptrdiff_t run_load(Duration interval,
                          const std::function<std::string(int)>& make_statement) {
    // It runs twice, before and after its read.
    define_procedure("compute_and_read()",
                     "load := 0; FOR i IN 1..70000 LOOP load := load + i; END LOOP;"
                     "SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 3;");
    ClientProcess& other_client = connect_client(0, "admin");
    const auto submit_short_call = [&] {
      return submit_sql(other_client, "CALL shed(0, 3, -1)", {100ms, 1});
    };
    EXPECT_THAT(wait_for_answer(submit_short_call()), is_committed());
    get_leader(0).get_process().set_extra_background_delay(4ms);
    std::vector<Submission> statements;
    std::vector<Submission> short_calls;
    for (int index = 0; index < 1s / interval; ++index) {
      statements.push_back(submit_sql(0, make_statement(index), {100ms, 1}));
      if (index % 10 == 0) {
        short_calls.push_back(submit_short_call());
      }
      run_for(interval);
    }
    EXPECT_EQ(count_commits(*this, short_calls), short_calls.size());
    for (const Submission& statement : statements) {
      EXPECT_NE(wait_for_answer(statement).status, Status::kOutcomeUnknown);
    }
    return count_commits(*this, statements);
  }

 private:
  void TestBody() override {}
};

// Two runs of 5 ms each allow 100 a second.
TEST(SlowBackgroundTest, LongChecksKeepTheirGoodputAtTenTimesTheCapacity) {
  const auto make_statement = [](int) { return "CALL compute_and_read()"; };
  for (const Duration interval : {3333us, 1000us}) {
    EXPECT_THAT(SlowBackground().run_load(interval, make_statement),
                testing::AllOf(testing::Gt(80), testing::Lt(130)));
  }
}

// Two compilations of 5 ms at a time allow 400 a second.
TEST(SlowBackgroundTest, DistinctStatementsKeepTheirGoodputAtTenTimesTheCapacity) {
  const auto make_statement = [](int index) {
    return fmt::format("UPDATE feeder SET load_kw = load_kw + {} WHERE site = 3 AND id = 0", index);
  };
  for (const Duration interval : {833us, 250us}) {
    EXPECT_GT(SlowBackground().run_load(interval, make_statement), 320) << interval.count();
  }
}

class SharedCpuTest : public EngineTest {
 public:
  SharedCpuTest() {
    for (Node& node : cluster.get_nodes()) {
      node.get_endpoint().set_cpu_shortage(1);
    }
  }
};

TEST_F(SharedCpuTest, LeaderThatWaitsForACpuIsKeptAndOneThatFailsIsReplaced) {
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.pause_nodes({&get_leader(0)}, 22ms);
  run_for(100ms);
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
  faults.pause_nodes({&get_leader(0)}, 1s);
  run_for(45ms);
  EXPECT_EQ(get_counter("leaderships"), leadership_count + 1);
}

TEST_F(SharedCpuTest, IdleSiteGivesNoCreditToAClassThatItsContactSheds) {
  const auto call_other_site = [&](Criticality criticality) {
    return submit_call(1, "shed", {1, 0, -1}, {100ms, criticality});
  };
  ASSERT_THAT(wait_for_answer(call_other_site(8)), is_committed());
  faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
  std::vector<Submission> equal_calls;
  std::vector<Submission> lower_calls;
  for (int step = 0; step < 400; ++step) {
    for (int count = 0; count < 8; ++count) {
      submit_call(0, "shed_pair", {count % 3, -1}, {400ms, 8});
    }
    if (step == 200) {
      equal_calls.push_back(call_other_site(8));
      lower_calls.push_back(call_other_site(1));
    }
    run_for(1ms);
  }
  EXPECT_EQ(count_commits(*this, equal_calls), 1);
  EXPECT_EQ(count_commits(*this, lower_calls), 0);
  run_for(1s);
  EXPECT_THAT(wait_for_answer(call_other_site(1)), is_committed());
}

using SilentSensorTest = SensorTest;

TEST_F(SilentSensorTest, RecurringExpiriesTakeABoundedShareAndDelayNoOtherRule) {
  constexpr int kLineCount = 6000;
  define_procedure("report_line()", "");
  define_procedure("check_main_line()", "");
  define(R"(
    CREATE RULE silent AS ON DELETE TO flow DO ALSO
      SELECT trigger_transaction(report_line(), criticality => 1);
    CREATE RULE main_silent AS ON DELETE TO flow WHERE OLD.line = 7 DO ALSO
      SELECT trigger_transaction(check_main_line(), criticality => 9);)");
  publish_batch({1}, kLineCount);
  faults.slow_cpus(cluster.list_replicas(0), 3us, 10s);
  run_for(2 * kValidity - 20ms);
  const std::size_t first_count = list_outcomes("report_line").size();
  EXPECT_EQ(first_count, kLineCount);
  run_for(5 * kValidity);
  // Without a bound, each line fires 5 more times.
  const std::size_t repeat_count = list_outcomes("report_line").size() - first_count;
  EXPECT_GT(repeat_count, kLineCount);
  EXPECT_LT(repeat_count, 2 * kLineCount);
  EXPECT_EQ(list_outcomes("check_main_line").size(), 6);
}

class ExpiryStormTest : public SensorTest {
 public:
  void expire_lines(int line_count, Duration extra_work_time) {
    define(R"(CREATE RULE silent AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(
                shed_pair(1, -1), criticality => 1, deadline => '100ms', repeat => 'once');)");
    publish_batch({1}, line_count);
    faults.slow_cpus(cluster.list_replicas(0), extra_work_time, 20s);
    for (int count = 0; count < 40; ++count) {
      EXPECT_THAT(run_sql(0, "CALL shed(0, 3, -1)", {100ms, kMaxCriticality}), is_committed());
      run_for(40ms);
    }
  }
};

TEST_F(ExpiryStormTest, ExpiriesWithoutACreditWait) {
  constexpr int kLineCount = 6000;
  expire_lines(kLineCount, 3us);
  EXPECT_EQ(get_counter("skipped_firings"), 0);
  EXPECT_EQ(get_load(3, 1) - kInitialLoad, kLineCount);
}

// The site cannot serve the burst that EventThrottle passes.
TEST_F(ExpiryStormTest, ExpiriesWithoutACreditAreSkippedAndRecur) {
  constexpr int kLineCount = 3000;
  expire_lines(kLineCount, 12us);
  EXPECT_GT(get_counter("skipped_firings"), 0);
  EXPECT_GT(get_load(3, 1) - kInitialLoad, kLineCount * 8 / 10);
  EXPECT_LE(get_load(3, 1) - kInitialLoad, kLineCount);
}

}  // namespace
}  // namespace firmdb::sim
