// Cross-site commits, guards and errors without faults.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using CommitTest = EngineTest;

TEST_F(CommitTest, CrossSiteCommitTakesTwoRoundTrips) {
  const Submission call = submit_call(0, "shed_pair", {0, 10});
  EXPECT_THAT(wait_for_answer(call), is_committed());
  EXPECT_LT(call.get_latency(), 2 * kRoundTrip + 4ms);
  EXPECT_EQ(get_load(0, 0), 90);
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(CommitTest, SingleSiteCommitNeedsNoOtherSite) {
  const Submission call = submit_call(0, "shed", {0, 0, 10});
  EXPECT_THAT(wait_for_answer(call), is_committed());
  EXPECT_LT(call.get_latency(), 3ms);
}

TEST_F(CommitTest, ConstraintViolationAtOneSiteAbortsEverywhere) {
  query_rows(3, "CALL shed(3, 0, 95)");
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_aborted(Reason::kConstraintViolation));
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

TEST_F(CommitTest, UpdatesOfABusyRowDoNotWaitForEachOther) {
  std::vector<Submission> calls(100);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    calls[index] = submit_call(index % 4, "shed_pair", {0, 1}, {80ms});
  }
  for (const Submission& call : calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
    EXPECT_LT(call.get_latency(), 3 * kRoundTrip);
  }
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(CommitTest, GuardAtItsBoundAdmitsExactlyWhatFits) {
  std::vector<Submission> calls(16);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    calls[index] = submit_call(index % 4, "shed_pair", {0, 10});
  }
  const auto commit_count = std::ranges::count_if(calls, [&](const Submission& call) {
    return wait_for_answer(call).status == Status::kCommitted;
  });
  EXPECT_EQ(commit_count, kInitialLoad / 10);
  EXPECT_EQ(get_load(0, 0), 0);
}

TEST_F(CommitTest, SumGuardHoldsWhenSitesPrepareInOppositeOrder) {
  define(R"(
    CREATE PROCEDURE shed_with_reserve(p_site integer) LANGUAGE plpgsql AS $$
    DECLARE total bigint;
    BEGIN
      SELECT sum(load_kw) INTO total FROM feeder WHERE site IN (0, 3) AND id = 0;
      IF total < 150 THEN RAISE EXCEPTION 'no reserve'; END IF;
      CALL shed(p_site, 0, 60);
    END $$;)");
  const Submission first = submit_call(0, "shed_with_reserve", {0});
  const Submission second = submit_call(3, "shed_with_reserve", {3});
  const std::vector decisions{wait_for_answer(first), wait_for_answer(second)};
  EXPECT_THAT(decisions,
              testing::UnorderedElementsAre(is_committed(), is_aborted(Reason::kRaisedException)));
  EXPECT_EQ(get_load(0, 0) + get_load(3, 0), 140);
}

TEST_F(CommitTest, InfeasibleDeadlineIsRefusedAtOnce) {
  const Submission call = submit_call(0, "shed_pair", {0, 10}, {15ms});
  EXPECT_THAT(wait_for_answer(call), ends_with(Status::kRefused, Reason::kDeadlineMissed));
  EXPECT_LT(call.get_latency(), 1ms);
}

TEST_F(CommitTest, OverflowAndDivisionByZeroAbort) {
  const std::int64_t huge_increase = -std::numeric_limits<std::int64_t>::max();
  EXPECT_THAT(wait_for_answer(submit_call(0, "shed_pair", {0, huge_increase})),
              is_aborted(Reason::kDataError));
  EXPECT_THAT(run_sql(0, "UPDATE feeder SET load_kw = 1 / id WHERE site = 3"),
              is_aborted(Reason::kDataError));
  EXPECT_EQ(query_rows(0, "SELECT sum(load_kw) FROM feeder"),
            std::vector<Row>{{16 * kInitialLoad}});
}

TEST_F(CommitTest, CrossSiteReadTakesOneRoundTrip) {
  const Submission query = submit_sql(0, "SELECT count(*) FROM feeder WHERE id BETWEEN 1 AND 2");
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{8}});
  EXPECT_LT(query.get_latency(), kRoundTrip + 5ms);
}

}  // namespace
}  // namespace firmdb::sim
