// A check's likely children are prepared while its reads are in flight, and adopted only if it then
// triggers exactly those.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PredictionTest : public SensorTest {
 public:
  /// The check reads `far_mw` from site 1 before `body`.
  void define_check(std::string_view body) {
    define_procedure("check_far_end()",
                     fmt::format("SELECT mw INTO far_mw FROM far_flow WHERE site = 1; {}", body));
    define_rule("overload", "WHERE NEW.mw >= 1000",
                "check_far_end(), criticality => 15, deadline => '200ms', repeat => 'once'");
  }

  void fire_check(double far_mw, Duration run_time = 250ms) {
    publish_flow(0, 0, 500);
    publish_far_end(far_mw);
    run_for(5ms);
    submit_flow(0, 0, 1100);
    run_for(run_time);
  }

  void expect_prediction_counts(std::uint64_t predicted_count, std::uint64_t adopted_count) {
    EXPECT_EQ(get_counter("predicted_children"), predicted_count);
    EXPECT_EQ(get_counter("adopted_children"), adopted_count);
  }

  static constexpr std::string_view kShedIfHigh =
      "IF far_mw > 900 THEN PERFORM trigger_transaction(shed_pair(0, 10)); END IF;";
};

TEST_F(PredictionTest, VotesOverlapTheReadsOfTheCheck) {
  define_check(kShedIfHigh);
  fire_check(1000);
  const Outcome check = get_only_outcome("check_far_end");
  const Outcome child = get_only_outcome("shed_pair");
  ASSERT_THAT(child.decision, is_committed());
  expect_prediction_counts(1, 1);
  EXPECT_GT(child.decision.timestamp, check.decision.timestamp);
  // Only the witness's round trip remains after the check.
  EXPECT_LT(child.decision.decided_at - check.decision.decided_at, 2 * kRoundTrip);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(PredictionTest, ChildWithoutWitnessesDoesNotWaitForTheLogWriteOfTheCheck) {
  define_check("IF far_mw > 900 THEN PERFORM trigger_transaction(shed(0, 0, 10)); END IF;");
  fire_check(1000);
  const Decision check = get_only_outcome("check_far_end").decision;
  const Decision child = get_only_outcome("shed").decision;
  ASSERT_THAT(child, is_committed());
  expect_prediction_counts(1, 1);
  EXPECT_GT(child.timestamp, check.timestamp);
  EXPECT_LT(child.decided_at - check.decided_at, cluster.get_options().sync_delay);
}

TEST_F(PredictionTest, CheckAtAnotherSiteIsPredictedToo) {
  define_procedure(
      "check_far_end()",
      fmt::format("SELECT mw INTO far_mw FROM far_flow WHERE site = 1; {}", kShedIfHigh));
  define_rule(
      "overload", "WHERE NEW.mw >= 1000",
      "check_far_end(), site => 2, criticality => 15, deadline => '200ms', repeat => 'once'");
  fire_check(1000);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  expect_prediction_counts(1, 1);
}

TEST_F(PredictionTest, WrongGuessLeavesNoWriteLockOrOutcome) {
  define_check(kShedIfHigh);
  fire_check(500, 3 * kRoundTrip);
  expect_prediction_counts(1, 0);
  EXPECT_EQ(count_locks(3), 0U);
  run_for(250ms);
  EXPECT_THAT(list_outcomes("shed_pair"), IsEmpty());
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(PredictionTest, RollbackOnARemoteValueDiscardsTheChild) {
  define_check(R"(PERFORM trigger_transaction(shed_pair(0, 10));
                  IF far_mw < 900 THEN RAISE EXCEPTION 'not confirmed'; END IF;)");
  fire_check(500);
  expect_prediction_counts(1, 0);
  EXPECT_THAT(get_only_outcome("check_far_end").decision, is_aborted(Reason::kRaisedException));
  EXPECT_THAT(list_outcomes("shed_pair"), IsEmpty());
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(PredictionTest, OtherArgumentsReplaceThePredictedChild) {
  define_check(R"(IF far_mw > 900 THEN PERFORM trigger_transaction(shed_pair(0, 30));
                  ELSE PERFORM trigger_transaction(shed_pair(0, 10)); END IF;)");
  fire_check(500);
  expect_prediction_counts(1, 0);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(PredictionTest, ArgumentFromARemoteValueIsNotGuessed) {
  define_check("PERFORM trigger_transaction(shed_pair(0, (far_mw / 100)::bigint));");
  fire_check(500);
  expect_prediction_counts(0, 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 5);
}

TEST_F(PredictionTest, ChildGetsTheDeadlineOfTheReadingThatItsCheckReads) {
  define_check(kShedIfHigh);
  const WallTime expires_at = cluster.get_time() + kValidity;
  publish_far_end(1000);
  run_for(150ms);
  submit_flow(0, 0, 1100);
  run_for(250ms);
  expect_prediction_counts(1, 0);
  const Outcome child = get_only_outcome("shed_pair");
  EXPECT_THAT(child.decision, is_committed());
  EXPECT_LE(child.info.deadline, expires_at);
}

TEST_F(PredictionTest, DescendantsOfAnAdoptedChildKeepTheReadingsDeadline) {
  define_procedure("shed_second()", R"(CALL shed(3, 1, 1);
    PERFORM trigger_transaction(shed_pair(2, 1), extension => '1s');)");
  define_procedure("shed_first()",
                   "CALL shed(3, 0, 1); PERFORM trigger_transaction(shed_second());");
  define_check("IF far_mw > 900 THEN PERFORM trigger_transaction(shed_first()); END IF;");
  const WallTime expires_at = cluster.get_time() + kValidity;
  publish_far_end(1000);
  run_for(50ms);
  submit_flow(0, 0, 1100);
  run_for(400ms);
  expect_prediction_counts(1, 1);
  EXPECT_LE(get_only_outcome("shed_pair").info.deadline, expires_at);
}

TEST_F(PredictionTest, SecondReadRoundDoesNotWaitForThePredictedChild) {
  define_check(R"(IF far_mw > 900 THEN
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE;
    PERFORM trigger_transaction(shed_pair(0, 10)); END IF;)");
  fire_check(1000);
  expect_prediction_counts(1, 0);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

// The check waits for the writer's intent at site 2. At site 0, the writer would wait for the
// promise of a predicted child, which waits for the check.
TEST_F(PredictionTest, ReadOfADurableRowDoesNotDeadlockThroughAnotherWriter) {
  define_procedure("shed_elsewhere()", "CALL shed(2, 0, 1); CALL shed(0, 0, 60);");
  define_check(R"(SELECT load_kw INTO load FROM feeder WHERE site = 2 AND id = 0;
    IF load > 0 THEN PERFORM trigger_transaction(shed_pair(0, 60)); END IF;)");
  publish_far_end(1000);
  run_for(5ms);
  const Submission writer = submit_call(2, "shed_elsewhere", {}, {1s, kMaxCriticality});
  run_for(kRoundTrip / 4);
  submit_flow(0, 0, 1100);
  run_for(250ms);
  EXPECT_THAT(get_only_outcome("check_far_end").decision, is_committed());
  EXPECT_THAT(wait_for_answer(writer), is_committed());
  EXPECT_LT(writer.get_latency(), 5 * kRoundTrip);
}

TEST_F(PredictionTest, ChildWithoutTimeForASecondAttemptPreemptsLessCriticalWork) {
  define_check(kShedIfHigh);
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "check_far_end(), criticality => 15, deadline => '38ms'");
  const Submission block = begin_transaction(3, {1s});
  run_statement(block, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
  fire_check(1000);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  expect_prediction_counts(1, 1);
  EXPECT_THAT(commit_transaction(block), is_aborted(Reason::kConflict));
}

TEST_F(PredictionTest, RuleThatFindsNothingToDoStopsPredicting) {
  define_check(kShedIfHigh);
  for (int index = 0; index < 20; ++index) {
    fire_check(500, 40ms);
  }
  EXPECT_THAT(list_outcomes("check_far_end"), SizeIs(20));
  EXPECT_LE(get_counter("predicted_children"), 5U);
}

class PredictionFailoverTest : public PredictionTest, public testing::WithParamInterface<int> {};

TEST_P(PredictionFailoverTest, OnlyTheTriggeredChildCommitsAndOnlyOnce) {
  define_check(R"(IF far_mw > 900 THEN PERFORM trigger_transaction(shed_pair(0, 30));
                  ELSE PERFORM trigger_transaction(shed_pair(0, 10)); END IF;)");
  const bool is_guess_right = GetParam() % 2 == 0;
  fire_check(is_guess_right ? 1000 : 500, GetParam() * 1ms);
  fail_over(0);
  run_for(300ms);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - (is_guess_right ? 30 : 10));
}

INSTANTIATE_TEST_SUITE_P(AfterMilliseconds, PredictionFailoverTest, testing::Range(4, 28));

}  // namespace
}  // namespace firmdb::sim
