// A firing aborts no more critical work of an open episode, and says if it overtakes another.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class SupersessionTest : public SensorTest {
 public:
  SupersessionTest() {
    // It waits for the next sample of site 1.
    define_procedure("trip()", R"(
      SELECT mw INTO far_mw FROM far_flow WHERE site = 1;
      IF far_mw > 0 THEN CALL shed(1, 0, 10); END IF;)");
    define_procedure("check_line()", "PERFORM trigger_transaction(trip(), criticality => 15);");
    define_procedure("raise_alarm()", "CALL shed(0, 1, 1);");
  }

  void expire_far_end() {
    publish_far_end(500);
    run_for(kValidity);
  }
};

TEST_F(SupersessionTest, MinorFiringSparesATripThatIsNotAppliedYet) {
  define_rule("trip", "WHERE NEW.mw > 1000",
              "shed_pair(0, 1), criticality => 15, repeat => 'once'");
  define_rule("alarm", "WHERE NEW.mw > 1500", "raise_alarm(), criticality => 1, deadline => '5ms'");
  faults.slow_disks(cluster.list_replicas(0), 5ms, 100ms);
  publish_batch({1200, 1600});
  run_for(200ms);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
}

TEST_F(SupersessionTest, MinorFiringSparesACriticalChildAtAnotherSite) {
  define_rule("trip", "WHERE NEW.mw > 1000",
              "check_line(), criticality => 4, repeat => 'once', site => 2");
  define_rule("alarm", "WHERE NEW.mw > 1500",
              "raise_alarm(), criticality => 5, repeat => 'once', deadline => '100ms'");
  expire_far_end();
  publish_series({1200}, 20ms);
  publish_series({1600}, 120ms);
  publish_far_end(500);
  run_for(100ms);
  EXPECT_THAT(get_only_outcome("trip").decision, is_committed());
  EXPECT_THAT(get_only_outcome("raise_alarm").decision,
              ends_with(Status::kRefused, Reason::kDeadlineMissed));
}

TEST_F(SupersessionTest, FiringWithAnotherHomeSaysThatItWasUnordered) {
  define_rule("low", "WHERE NEW.mw < 900", "trip(), site => 3");
  define_rule("high", "WHERE NEW.mw > 1000", "raise_alarm(), site => 1, deadline => '200ms'");
  expire_far_end();
  publish_series({850}, 20ms);
  faults.isolate_sites({3}, Direction::kBoth, 300ms);
  publish_series({1100}, 220ms);
  const Decision alarm = get_only_outcome("raise_alarm").decision;
  EXPECT_THAT(alarm, is_committed());
  EXPECT_THAT(alarm.error.message, testing::HasSubstr("earlier firing"));
}

}  // namespace
}  // namespace firmdb::sim
