// Read-then-write transactions that offer one row more than its capacity, and the errors of
// conflicts.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kDefinitions = R"(
CREATE PROCEDURE scramble(p_site integer) LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
  SELECT load_kw INTO v FROM feeder WHERE site = p_site AND id = 0 FOR UPDATE;
  UPDATE feeder SET load_kw = v * v % 1009 WHERE site = p_site AND id = 0;
END $$;
CREATE PROCEDURE scramble_pair(p_site integer) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE feeder SET load_kw = load_kw * load_kw % 1009 WHERE site IN (p_site, 2) AND id = 0;
END $$;
CREATE PROCEDURE scramble_after_test(p_site integer) LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
  SELECT load_kw INTO v FROM feeder WHERE site = p_site AND id = 0;
  IF v * v >= 0 THEN
    UPDATE feeder SET load_kw = load_kw * v % 1009 WHERE site = p_site AND id = 0;
  END IF;
END $$)";

constexpr Duration kLoadTime = 2s;

struct HotLockTest : EngineTest {
  HotLockTest() { define(kDefinitions); }

  /// Calls `procedure` on the row of site 3 for kLoadTime, from the first `home_count` sites in
  /// turn.
  std::vector<Submission> offer_calls(const std::string& procedure, int rate_per_s, int home_count,
                                      const std::function<TransactionOptions(int)>& get_options) {
    std::vector<Submission> calls;
    for (int index = 0; index < rate_per_s * (kLoadTime / 1s); ++index) {
      calls.push_back(
          submit_call(static_cast<SiteId>(index % home_count), procedure, {3}, get_options(index)));
      run_for(Duration(1s) / rate_per_s);
    }
    run_for(1s);
    return calls;
  }

  static std::int64_t get_commit_rate(const std::vector<Submission>& calls) {
    const std::int64_t rate =
        std::ranges::count_if(calls,
                              [](const Submission& call) {
                                return call.answer->value->decision.status == Status::kCommitted;
                              }) /
        (kLoadTime / 1s);
    RecordProperty("commits_per_s", static_cast<int>(rate));
    return rate;
  }

  static TransactionOptions get_fixed_options(int /*index*/) { return {200ms, 8}; }
};

// A transaction of another site holds the row for four round trips and its log writes.
constexpr std::int64_t kRemoteCapacity = 1s / (5 * kRoundTrip);

struct OverloadedLockTest : HotLockTest, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Rates, OverloadedLockTest, testing::Values(300, 3000));

TEST_P(OverloadedLockTest, RemoteCallsCommitAtTheRowsCapacity) {
  EXPECT_GE(get_commit_rate(offer_calls("scramble", GetParam(), 3, get_fixed_options)),
            kRemoteCapacity);
}

TEST_P(OverloadedLockTest, LocalCallsAddToThatAndStarveNoSite) {
  std::vector<Submission> calls = offer_calls("scramble", GetParam(), 4, get_fixed_options);
  std::vector<Submission> remote_calls = calls;
  std::erase_if(remote_calls, [](const Submission& call) { return call.id.get_home() == 3; });
  EXPECT_GE(get_commit_rate(remote_calls), kRemoteCapacity / 2);
  EXPECT_GE(get_commit_rate(calls), 3 * kRemoteCapacity);
}

TEST_P(OverloadedLockTest, EarlierDeadlinesDoNotPreemptEveryHolder) {
  const auto get_options = [](int index) {
    return TransactionOptions{50ms + (index * 37 % 250 * 1ms), 8};
  };
  EXPECT_GE(get_commit_rate(offer_calls("scramble", GetParam(), 3, get_options)),
            kRemoteCapacity * 4 / 5);
}

TEST_P(OverloadedLockTest, MoreCriticalCallsAllCommit) {
  const int period = (GetParam() / 8) + 1;
  const std::vector<Submission> calls = offer_calls("scramble", GetParam(), 4, [&](int index) {
    return TransactionOptions{200ms, static_cast<Criticality>(index % period == 0 ? 12 : 8)};
  });
  for (std::size_t index = 0; index < calls.size(); index += period) {
    EXPECT_THAT(calls[index].answer->value->decision, is_committed());
  }
  EXPECT_GE(get_commit_rate(calls), kRemoteCapacity);
}

TEST_P(OverloadedLockTest, CallsThatLockRowsAtTwoSitesStillCommit) {
  EXPECT_GE(get_commit_rate(offer_calls("scramble_pair", GetParam(), 4, get_fixed_options)),
            kRemoteCapacity / 2);
}

TEST_P(OverloadedLockTest, CallsThatReadBeforeTheyLockStillCommit) {
  EXPECT_GE(get_commit_rate(offer_calls("scramble_after_test", GetParam(), 3, get_fixed_options)),
            kRemoteCapacity * 4 / 5);
}

TEST_F(HotLockTest, BurstThatFitsItsDeadlineCommitsWhole) {
  std::vector<Submission> calls;
  calls.reserve(40);
  for (int index = 0; index < 40; ++index) {
    calls.push_back(submit_call(static_cast<SiteId>(index % 4), "scramble", {3}, {2s}));
  }
  for (const Submission& call : calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
  }
}

TEST_F(HotLockTest, ErrorsNameTheRowThatWasAwaitedOrTaken) {
  const Submission holder = begin_transaction(0, {10s, 8});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id < 2 FOR UPDATE");
  const Decision waiter = wait_for_answer(submit_call(1, "scramble", {3}, {100ms, 0}));
  EXPECT_THAT(waiter, is_aborted(Reason::kDeadlineMissed));
  EXPECT_THAT(waiter.error.message, HasSubstr("lock of row (site, id)=(3, 0) of feeder"));
  EXPECT_THAT(run_sql(1, "CALL shed(3, 1, 1)", {1s, 9}), is_committed());
  const Decision preempted = wait_for_answer(holder);
  EXPECT_THAT(preempted, is_aborted(Reason::kConflict));
  EXPECT_THAT(preempted.error.message, HasSubstr("row (site, id)=(3, 1) of feeder"));
}

TEST_F(HotLockTest, ErrorNamesTheSensorThatChanged) {
  publish_flow(3, 4, 1);
  publish_flow(3, 5, 1);
  const Submission block = begin_transaction(0, {250ms});
  run_statement(block, "SELECT max(mw) FROM flow WHERE site = 3");
  run_statement(block, "CALL shed(3, 1, 1)");
  publish_flow(3, 5, 2);
  const Decision decision = commit_transaction(block);
  EXPECT_THAT(decision, is_aborted(Reason::kConflict));
  EXPECT_THAT(decision.error.message, HasSubstr("sensor (site, line)=(3, 5) of flow has changed"));
}

}  // namespace
}  // namespace firmdb::sim
