// The site at which a triggered transaction runs, and its current_site().
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class ChildSiteTest : public SensorTest {
 public:
  ChildSiteTest() { define_procedure("shed_here()", "CALL shed(current_site(), 0, 10);"); }
};

TEST_F(ChildSiteTest, ActionForAnUnreachableSiteDoesNotActOnItsHome) {
  define_procedure("delegate()", "PERFORM trigger_transaction(shed_here());");
  define_rule("direct", "WHERE NEW.mw >= 1000", "shed_here(), site => 3");
  define_rule("nested", "WHERE NEW.mw >= 1000", "delegate(), site => 3");
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  run_for(500ms);
  publish_series(std::vector<double>(15, 1100), 100ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 20);
}

TEST_F(ChildSiteTest, ProbeOfAChildHasTheSiteOfItsParent) {
  query_rows(0, "DELETE FROM feeder WHERE site = 0");
  define_procedure("check_flow(mw float8)",
                   "IF mw > 1000 THEN PERFORM trigger_transaction(shed_here()); END IF;");
  define_rule("overload", "", "check_flow(NEW.mw), site => 1");
  publish_series(std::vector<double>(6, 1100), 100ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
}

class FirstContactTest : public SensorTest {
 public:
  FirstContactTest()
      : SensorTest([](ClusterOptions& options) {
          options.neighbor_count = 2;
          options.site_count = 8;
        }) {}
};

TEST_F(FirstContactTest, ChildRunsAtASiteThatIsNoContactYet) {
  define_procedure("report()", "RETURN;");
  define_rule("overload", "WHERE NEW.mw >= 1000", "report(), site => NEW.line, deadline => '90ms'");
  run_for(500ms);
  for (int line = 0; line < 8; ++line) {
    publish_flow(5, line, 1100);
  }
  run_for(200ms);
  const std::vector<Outcome> outcomes = list_outcomes("report");
  EXPECT_THAT(outcomes, testing::SizeIs(8));
  for (const Outcome& outcome : outcomes) {
    EXPECT_EQ(outcome.firing_reading.value().key[1],
              Value(std::int64_t{outcome.info.id.get_home()}));
    EXPECT_THAT(outcome.decision, is_committed());
  }
}

class HandoffNoticeTest : public FirstContactTest {
 public:
  /// Fires a child with a deadline of 8 ms from site 5 to each site.
  void expect_known_outcomes() {
    define_procedure("report()", "RETURN;");
    define_rule("overload", "WHERE NEW.mw >= 1000",
                "report(), site => NEW.line, deadline => '8ms'");
    run_for(500ms);
    for (int line = 0; line < 8; ++line) {
      publish_flow(5, line, 1100);
    }
    run_for(200ms);
    ASSERT_THAT(list_outcomes("report"), testing::Not(testing::IsEmpty()));
    for (const Outcome& outcome : list_outcomes("report")) {
      EXPECT_NE(outcome.decision.status, Status::kOutcomeUnknown);
    }
  }
};

TEST_F(HandoffNoticeTest, ShortDeadlineHasAKnownOutcomeAtAContact) {
  query_rows(5, "SELECT count(*) FROM feeder");
  expect_known_outcomes();
}

// tests/repro/rules_first_contact_reports_unknown.py runs this known issue.
TEST_F(HandoffNoticeTest, DISABLED_ShortDeadlineHasAKnownOutcomeAtTheFirstContact) {
  expect_known_outcomes();
}

}  // namespace
}  // namespace firmdb::sim
