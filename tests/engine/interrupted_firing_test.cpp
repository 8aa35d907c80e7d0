// A `once` rule whose firing a restart of its site has aborted.
#include <cmath>

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class InterruptedFiringTest : public SensorTest {
 public:
  /// The update of feeder 0 waits for a lock until the site restarts.
  void run_overload_with_restart(std::string_view body, std::string_view options = "") {
    define_procedure("relieve()", body);
    define_rule("overload", "WHERE NEW.mw >= 1000",
                fmt::format("relieve(), repeat => 'once'{}", options));
    interrupt_firing();
  }

  /// A child of the first episode, with `child_options`, proposes commit and stays undecided.
  void run_second_episode_with_restart(std::string_view child_options) {
    define_procedure("relieve(p_mw float8)",
                     fmt::format("IF p_mw < 2000 THEN CALL shed(0, 0, 1); "
                                 "ELSE PERFORM trigger_transaction(shed(3, 0, 1), {}); END IF;",
                                 child_options));
    define_rule("overload", "WHERE NEW.mw >= 1000",
                "relieve(NEW.mw), repeat => 'once', deadline => '300ms'");
    submit_flow(0, 0, 2000);
    run_until_sent<site::BallotMessage>(0);
    faults.isolate_sites({0}, Direction::kIncoming, 20s);
    publish_series({2000, 0}, 200ms);
    interrupt_firing();
  }

 private:
  void interrupt_firing() {
    const Submission holder = begin_transaction(0, {1s, 15});
    run_statement(holder, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE");
    publish_series({1100});
    faults.kill_nodes(cluster.list_replicas(0), 100ms);
    run_for(2s);
    ASSERT_EQ(get_load(0, 0), kInitialLoad);
    publish_series({1100, 1100, 1100}, 100ms);
  }
};

TEST_F(InterruptedFiringTest, ActionFiresOnceMore) {
  run_overload_with_restart("CALL shed(0, 0, 1);");
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, CheckFiresOnceMoreForItsChild) {
  run_overload_with_restart("PERFORM trigger_transaction(shed(0, 0, 1));");
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, ChildOfAnActionWithAnotherHomeFiresOnceMore) {
  run_overload_with_restart("PERFORM trigger_transaction(shed(0, 0, 1), site => 0);",
                            ", site => 1");
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, FiringThatHasWrittenIsNotRepeated) {
  run_overload_with_restart("CALL shed(0, 1, 1); PERFORM trigger_transaction(shed(0, 0, 1));");
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, RepeatThatFailsByItselfIsNotRepeated) {
  run_overload_with_restart(
      "CALL shed(0, 0, 1); CALL shed(0, 0, (SELECT load_kw FROM feeder WHERE site = 0 AND id = "
      "1));");
  EXPECT_THAT(list_outcomes("relieve"), testing::SizeIs(2));
}

TEST_F(InterruptedFiringTest, OverdueChildOfAnEarlierEpisodeDoesNotBlockTheRepeat) {
  run_second_episode_with_restart("deadline => '100ms'");
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, MoreCriticalChildOfAnEarlierEpisodeDoesNotBlockTheRepeat) {
  define("ALTER TABLE flow SET (valid_for = '10s');");
  run_second_episode_with_restart("extension => '9s', criticality => 15");
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(InterruptedFiringTest, RepeatDoesNotSupersedeAMoreCriticalFiringOfAnotherRule) {
  define("ALTER TABLE flow SET (valid_for = '10s');");
  define_rule("report", "WHERE NEW.mw >= 100",
              "shed(0, 0, 1), criticality => 3, deadline => '300ms', repeat => 'once'");
  define_procedure("trip_line()",
                   "SELECT mw INTO far_mw FROM far_flow WHERE site = 1; CALL shed(1, 0, 1);");
  define_rule("trip", "WHERE NEW.mw >= 1000", "trip_line(), site => 1, criticality => 15");
  define("ALTER TABLE far_flow SET (valid_for = '10s');");
  publish_far_end(std::nan(""));
  const Submission holder = begin_transaction(0, {1s, 15});
  run_statement(holder, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE");
  publish_series({1100});
  faults.kill_nodes(cluster.list_replicas(0), 100ms);
  run_for(2s);
  publish_series({500}, 500ms);
  publish_far_end(1);
  run_for(200ms);
  EXPECT_THAT(get_only_outcome("trip_line").decision, is_committed());
}

}  // namespace
}  // namespace firmdb::sim
