// Rules and branches on busy rows, which the home predicts instead of reading.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;

class SpeculativeGuardTest : public EngineTest {
 protected:
  SpeculativeGuardTest() {
    plain_latency_ = measure_latency("CALL shed(3, 0, 0)");
    define(R"(
      CREATE PROCEDURE alarm(p_old bigint, p_new bigint) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
      CREATE RULE low_load AS ON UPDATE TO feeder WHERE NEW.load_kw < 50 AND OLD.load_kw >= 50
      DO ALSO SELECT trigger_transaction(alarm(OLD.load_kw, NEW.load_kw));
      CREATE PROCEDURE top_up(p_id integer) LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
        SELECT load_kw INTO v FROM feeder WHERE site = 3 AND id = p_id;
        IF v >= 100 THEN
          UPDATE feeder SET load_kw = v + 1 WHERE site = 3 AND id = p_id;
        ELSE
          UPDATE feeder SET load_kw = load_kw - 1000 WHERE site = 2 AND id = p_id;
        END IF;
      END $$)");
    run_for(100ms);
  }

  Duration measure_latency(const std::string& statement) {
    const Submission submission = submit_sql(0, statement);
    EXPECT_THAT(wait_for_answer(submission), is_committed());
    return submission.get_latency();
  }

  Duration plain_latency_{};
};

TEST_F(SpeculativeGuardTest, RuleThatDoesNotFireAddsNoRoundTrip) {
  EXPECT_LT(measure_latency("CALL shed(3, 0, 1)"), plain_latency_ + kRoundTrip / 2);
  EXPECT_EQ(get_counter("mispredictions"), 0);
}

TEST_F(SpeculativeGuardTest, BusyRowCrossesItsThresholdOnce) {
  std::vector<Submission> submissions;
  for (int index = 0; index < 90; ++index) {
    submissions.push_back(submit_sql(index % 3, "CALL shed(3, 0, 1)", {.timeout = 400ms}));
    run_for(4ms);
  }
  for (const Submission& submission : submissions) {
    EXPECT_THAT(wait_for_answer(submission), is_committed());
  }
  run_for(100ms);
  EXPECT_EQ(get_load(3, 0), 10);
  EXPECT_THAT(get_only_outcome("alarm").info.arguments, ElementsAre(Value(50), Value(49)));
  EXPECT_LT(measure_latency("CALL shed(3, 0, 1)"), plain_latency_ + kRoundTrip / 2);
}

// The predicted branch violates a constraint at site 2, which is not the transaction's error.
TEST_F(SpeculativeGuardTest, WrongPredictionCostsOneRoundTripOnce) {
  EXPECT_LT(measure_latency("CALL top_up(1)"), plain_latency_ + kRoundTrip * 3 / 2);
  EXPECT_LT(measure_latency("CALL top_up(1)"), plain_latency_ + kRoundTrip / 2);
  EXPECT_EQ(get_counter("mispredictions"), 1);
  EXPECT_EQ(get_load(3, 1), 102);
}

TEST_F(SpeculativeGuardTest, GuardInTheRightBranchIsTheError) {
  ASSERT_THAT(run_sql(0, "CALL shed(3, 1, 1)"), is_committed());
  EXPECT_THAT(run_sql(0, "CALL top_up(1)"), is_aborted(Reason::kConstraintViolation));
}

// Only the share of site 2 is negative, but the next prediction needs the cells of both sites.
TEST_F(SpeculativeGuardTest, ConditionOnTwoSitesIsMispredictedOnce) {
  ASSERT_THAT(run_sql(0, "CALL shed(3, 2, 10)"), is_committed());
  EXPECT_THAT(run_sql(0, R"(DO $$ DECLARE a bigint; b bigint; BEGIN
      SELECT load_kw INTO a FROM feeder WHERE site = 2 AND id = 2;
      SELECT load_kw INTO b FROM feeder WHERE site = 3 AND id = 2;
      UPDATE feeder SET load_kw = CASE WHEN a > b THEN 70 ELSE 80 END WHERE site = 1 AND id = 2;
      END $$)"),
              is_committed());
  EXPECT_EQ(get_load(1, 2), 70);
  EXPECT_EQ(get_counter("mispredictions"), 1);
}

TEST_F(SpeculativeGuardTest, MissingRowNeitherFiresNorFails) {
  EXPECT_THAT(run_sql(0, "CALL shed(3, 77, 60)"), is_committed());
  run_for(100ms);
  EXPECT_THAT(list_outcomes("alarm"), testing::IsEmpty());
}

}  // namespace
}  // namespace firmdb::sim
