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

/// A sensor at site 0 fires an action at site 3, which writes at site 0.
class HandoffNoticeTimeTest : public SensorTest {
 public:
  HandoffNoticeTimeTest() {
    define_rule("overload", "WHERE NEW.mw >= 1000",
                "shed(0, 0, 10), site => 3, deadline => '200ms'");
    query_rows(0, "SELECT count(*) FROM feeder");
  }

  /// Returns the deadline of the action.
  WallTime fire_rule() {
    submit_flow(0, 0, 1100);
    return cluster.get_time() + 200ms;
  }

  /// The same, but site 3 never receives the handoff.
  WallTime fire_rule_in_split() {
    faults.isolate_sites({3}, Direction::kBoth, 1s);
    return fire_rule();
  }

  std::vector<Node*> list_replicas(SiteId site) {
    return {&cluster.get_node({site, 0}), &cluster.get_node({site, 1}),
            &cluster.get_node({site, 2})};
  }

  [[nodiscard]] std::ptrdiff_t count_notices() const {
    return std::ranges::count_if(list_outcomes("shed"), [](const Outcome& outcome) {
      return outcome.decision.status == Status::kOutcomeUnknown;
    });
  }
};

TEST_F(HandoffNoticeTimeTest, SlowLogDoesNotMakeTheNoticeLate) {
  faults.slow_disks(list_replicas(0), 12ms, 2s);
  publish_series(std::vector<double>(20, 500));
  run_until(fire_rule_in_split() + kAnswerGrace);
  EXPECT_EQ(count_notices(), 1);
}

TEST_F(HandoffNoticeTimeTest, LeaderElectedAfterTheDeadlineReportsOnTime) {
  const WallTime deadline = fire_rule_in_split();
  run_until(deadline + 9ms);
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_until(deadline + kAnswerGrace);
  EXPECT_EQ(count_notices(), 1);
}

TEST_F(HandoffNoticeTimeTest, NewLeaderDoesNotRepeatANotice) {
  run_until(fire_rule_in_split() + 30ms);
  faults.transfer_leadership(get_leader(0));
  run_for(200ms);
  EXPECT_EQ(count_notices(), 1);
}

TEST_F(HandoffNoticeTimeTest, NewLeaderDoesNotReportAConfirmedHandoffLate) {
  const WallTime deadline = fire_rule();
  run_until_sent<site::HandoffLogged>(3);
  run_for(1ms);
  faults.pause_nodes(list_replicas(3), 1s);
  run_until(deadline + 30ms);
  faults.transfer_leadership(get_leader(0));
  run_for(200ms);
  EXPECT_EQ(count_notices(), 0);
}

TEST_F(HandoffNoticeTimeTest, SiteWithoutALeaderAtTheTimeLimitStillReports) {
  const WallTime deadline = fire_rule_in_split();
  run_until(deadline - 5ms);
  std::vector<Node*> followers = list_replicas(0);
  std::erase(followers, &get_leader(0));
  faults.kill_nodes({&get_leader(0)}, 300ms);
  faults.pause_nodes(followers, 40ms);
  run_for(200ms);
  EXPECT_EQ(count_notices(), 1);
}

}  // namespace
}  // namespace firmdb::sim
