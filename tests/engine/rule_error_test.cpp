// Rules whose condition, arguments or options cannot be evaluated.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::SizeIs;

/// Holds from 1,000 MW, and divides by zero at 0 MW.
constexpr const char* kFallible = "WHERE 1000 / NEW.mw <= 1";

class RuleErrorTest : public SensorTest {
 public:
  /// Inserts more rows than a transaction may have children.
  void insert_feeders() {
    std::vector<std::string> rows;
    for (int id = 10; id < 310; ++id) {
      rows.push_back(fmt::format("(0, {}, 0)", id));
    }
    query_rows(0, fmt::format("INSERT INTO feeder VALUES {}", fmt::join(rows, ", ")));
    run_for(200ms);
  }

  [[nodiscard]] std::ptrdiff_t count_errors() const {
    return std::ranges::count_if(list_outcomes("shed"), [](const Outcome& outcome) {
      return outcome.decision.error.reason == Reason::kDataError;
    });
  }
};

TEST_F(RuleErrorTest, InvalidHoldOffOfARuleWithAnotherHomeAbortsTheFiring) {
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "shed(1, 0, 1), site => 1, hold_off => '1s', hold_off_site => nullif(NEW.line, 0)");
  publish_series({1100}, 500ms);
  EXPECT_THAT(get_only_outcome("shed").decision, is_aborted(Reason::kDataError));
  EXPECT_EQ(get_load(1, 0), kInitialLoad);
}

TEST_F(RuleErrorTest, ConditionErrorStartsNoEpisodeAndIsRecordedOnceForASeries) {
  define_rule("overload", kFallible, "shed(0, 0, 1), repeat => 'once'");
  publish_series({0, 0, 0, 1100, 1100, 500, 0, 0});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(count_errors(), 2);
}

TEST_F(RuleErrorTest, ConditionErrorEndsTheEpisode) {
  define_rule("overload", kFallible, "shed(0, 0, 1)");
  publish_series({1100, 0, 1100});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 2);
}

TEST_F(RuleErrorTest, ConditionErrorStopsThePickupDelay) {
  define_rule("overload", kFallible, "shed(0, 0, 1), pickup_delay => '100ms'");
  publish_series({1100, 0, 0, 0, 1100, 500});
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
  EXPECT_EQ(count_errors(), 1);
}

TEST_F(RuleErrorTest, BacklogKeepsTheSampleWhoseConditionFails) {
  constexpr int kLineCount = 600;
  define_procedure("report()", "RETURN;");
  define_rule("overload", kFallible, "report(), repeat => 'once'");
  publish_batch({1100, 1100, 1100, 0, 1100}, kLineCount);
  run_for(300ms);
  EXPECT_THAT(list_outcomes("report"), SizeIs(3 * kLineCount));
}

TEST_F(RuleErrorTest, ContingencyOfAnInvalidFiringKeepsItsSite) {
  define_procedure("shed_here()", "CALL shed(current_site(), 0, 1);");
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "shed(0, 0, 1 / NEW.line), site => 2, contingency => shed_here()");
  publish_series({1100}, 100ms);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

TEST_F(RuleErrorTest, ErrorsOfAShadowRuleDoNotAbortTheWriter) {
  define(R"(CREATE RULE bad_condition AS ON UPDATE TO feeder WHERE 1 / NEW.id > 0
            DO ALSO SELECT trigger_transaction(shed(1, 1, 1), shadow => true);
            CREATE RULE bad_argument AS ON UPDATE TO feeder WHERE NEW.site = 0
            DO ALSO SELECT trigger_transaction(shed(1, 1, 1 / NEW.id), shadow => true);)");
  query_rows(0, "UPDATE feeder SET load_kw = 7 WHERE site = 0 AND id = 0");
  run_for(100ms);
  EXPECT_EQ(count_errors(), 2);
}

TEST_F(RuleErrorTest, ChildrenOfAShadowRuleDoNotCountAgainstTheWriter) {
  define_procedure("report()", "RETURN;");
  define(R"(CREATE RULE trial AS ON INSERT TO feeder
            DO ALSO SELECT trigger_transaction(report(), shadow => true);
            CREATE RULE live AS ON INSERT TO feeder WHERE NEW.id >= 300
            DO ALSO SELECT trigger_transaction(shed(1, 0, 1));)");
  insert_feeders();
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
}

TEST_F(RuleErrorTest, ConditionErrorOnManyRowsIsRecordedOnce) {
  define(R"(CREATE RULE invalid AS ON INSERT TO feeder WHERE 1 / NEW.load_kw > 0
            DO ALSO SELECT trigger_transaction(shed(1, 0, 1));)");
  insert_feeders();
  EXPECT_EQ(count_errors(), 1);
}

TEST_F(RuleErrorTest, InvalidArgumentOfADurableRuleRunsItsContingency) {
  define(R"(CREATE RULE follow AS ON UPDATE TO feeder WHERE NEW.site = 0 DO ALSO
            SELECT trigger_transaction(shed(1, 0, 1 / NEW.id), contingency => shed(2, 0, 1));)");
  query_rows(0, "UPDATE feeder SET load_kw = 7 WHERE site = 0 AND id = 0");
  run_for(100ms);
  EXPECT_EQ(count_errors(), 1);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

TEST_F(RuleErrorTest, ShadowFiringThatCannotStartIsAborted) {
  define_rule("trial", "WHERE NEW.mw >= 1000", "shed(0, 0, 1), shadow => true, deadline => '1us'");
  publish_series({1100});
  EXPECT_THAT(get_only_outcome("shed").decision, is_aborted(Reason::kDeadlineMissed));
}

}  // namespace
}  // namespace firmdb::sim
