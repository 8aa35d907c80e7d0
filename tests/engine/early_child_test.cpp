// A parallel child that starts before its parent's commit must end as one that starts after it.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::SizeIs;

class EarlyChildTest : public SensorTest {
 public:
  EarlyChildTest() {
    define_procedure("trip()", "CALL shed(0, 3, 1);");
    define_procedure("use_setting()", "RETURN;");
    // Each parent needs a round trip to site 1, during which its child runs.
    define_procedure("replace_setting(p_value bigint)",
                     "UPDATE feeder SET load_kw = p_value WHERE site = 0 AND id = 0;"
                     "CALL shed(1, 0, 1);"
                     "PERFORM trigger_transaction(use_setting(), contingency => trip());");
  }

  /// `body` runs after `load` is read from feeder 0 of site 0, which is `old_value` at first.
  void define_child(std::string_view body, int old_value) {
    define(
        fmt::format("CREATE OR REPLACE PROCEDURE use_setting() LANGUAGE plpgsql AS $$ "
                    "DECLARE load bigint; far_mw float8; BEGIN "
                    "SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 0; {} END $$;",
                    body));
    query_rows(0,
               fmt::format("UPDATE feeder SET load_kw = {} WHERE site = 0 AND id = 0", old_value));
  }

  void expect_child_commits(std::int64_t new_value) {
    EXPECT_THAT(wait_for_answer(submit_call(0, "replace_setting", {new_value}, {200ms})),
                is_committed());
    run_for(400ms);
    EXPECT_THAT(get_only_outcome("use_setting").decision, is_committed());
    EXPECT_THAT(get_only_outcome("trip").decision, is_aborted(Reason::kNotNeeded));
  }

  /// Sensor 1 has been silent for too long to wait for, and sensor 2 is fresh.
  void publish_sensors() {
    publish_flow(0, 1, 50);
    run_for(3 * kValidity);
    publish_flow(0, 2, 50);
  }

  /// Keeps criticality 8 out of the top class, which always restarts.
  void run_critical_query() { EXPECT_THAT(run_sql(0, "SELECT 1", {1s, 15}), is_committed()); }

  void expect_commits(std::string_view procedure, std::size_t expected_count) {
    run_for(500ms);
    const std::vector<Outcome> outcomes = list_outcomes(procedure);
    EXPECT_THAT(outcomes, SizeIs(expected_count));
    EXPECT_EQ(std::ranges::count(outcomes, Status::kCommitted,
                                 [](const Outcome& outcome) { return outcome.decision.status; }),
              expected_count);
  }
};

TEST_F(EarlyChildTest, WaitForAReadingUntilTheControlPointEndsWithItsOwnReason) {
  define_procedure("read_sensor()", "SELECT mw INTO far_mw FROM flow WHERE site = 0 AND line = 1;");
  define_procedure("delegate()", "CALL shed(1, 0, 1); PERFORM trigger_transaction(read_sensor());");
  publish_flow(0, 1, 50);
  run_for(kValidity);
  wait_for_answer(submit_call(0, "delegate", {}, {200ms}));
  run_for(400ms);
  EXPECT_THAT(get_only_outcome("read_sensor").decision, is_aborted(Reason::kStaleReading));
}

constexpr const char* kReadSensor =
    "SELECT mw INTO far_mw FROM flow WHERE site = 0 AND line = load; CALL shed(0, 1, 1);";

TEST_F(EarlyChildTest, DoesNotFailOnTheSensorThatItsParentReplaced) {
  define_child(kReadSensor, 1);
  publish_sensors();
  expect_child_commits(2);
}

TEST_F(EarlyChildTest, DoesNotWaitForTheSensorThatItsParentReplaced) {
  define_child(kReadSensor, 1);
  publish_flow(0, 1, 50);
  run_for(kValidity);
  publish_flow(0, 2, 50);
  expect_child_commits(2);
}

TEST_F(EarlyChildTest, DoesNotFailOnTheLostSiteThatItsParentReplaced) {
  define_child("CALL shed(load::integer, 1, 1);", 3);
  faults.kill_nodes(cluster.list_nodes_at(3), 10s);
  run_for(2s);
  expect_child_commits(2);
}

TEST_F(EarlyChildTest, DoesNotWaitForTheVoteOfTheSiteThatItsParentReplaced) {
  define_child("CALL shed(load::integer, 1, 1);", 3);
  faults.kill_nodes(cluster.list_nodes_at(3), 10s);
  expect_child_commits(2);
}

TEST_F(EarlyChildTest, SeesItsParentsRowInARoundOfReadsAfterTheCommit) {
  define(R"(CREATE OR REPLACE PROCEDURE use_setting() LANGUAGE plpgsql AS $$
            DECLARE load bigint := 100; far_mw float8; BEGIN
              FOR i IN 1..3 LOOP
                SELECT load_kw INTO load FROM feeder WHERE site = 2 AND id = i + load - 100;
              END LOOP;
              SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = load - 100;
              SELECT mw INTO far_mw FROM flow WHERE site = 0 AND line = load;
            END $$;)");
  query_rows(0, "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 0");
  publish_sensors();
  expect_child_commits(2);
}

TEST_F(EarlyChildTest, FailsOnTheRowThatItsParentWrote) {
  define_child(kReadSensor, 1);
  publish_flow(0, 1, 50);
  EXPECT_THAT(wait_for_answer(submit_call(0, "replace_setting", {2}, {200ms})), is_committed());
  run_for(400ms);
  EXPECT_THAT(get_only_outcome("use_setting").decision, is_aborted(Reason::kStaleReading));
  EXPECT_THAT(get_only_outcome("trip").decision, is_committed());
}

TEST_F(EarlyChildTest, SeesTheRowOfATransactionThatItsParentWaitedFor) {
  define_child(kReadSensor, 1);
  define_procedure("follow()",
                   "CALL shed(0, 2, 1); CALL shed(1, 0, 1);"
                   "PERFORM trigger_transaction(use_setting(), contingency => trip());");
  publish_sensors();
  const Submission block = begin_transaction(0, {1s, 15});
  run_statement(block, "UPDATE feeder SET load_kw = 2 WHERE site = 0 AND id IN (0, 2)");
  const Submission parent = submit_call(0, "follow", {}, {200ms, 1});
  run_for(3ms);
  EXPECT_THAT(commit_transaction(block), is_committed());
  EXPECT_THAT(wait_for_answer(parent), is_committed());
  run_for(400ms);
  EXPECT_THAT(get_only_outcome("use_setting").decision, is_committed());
}

TEST_F(EarlyChildTest, ReadersOfTheParentsRowsRunOnce) {
  define_procedure("copy_load(p_id integer)",
                   "SELECT load_kw INTO load FROM feeder WHERE site = 2 AND id = p_id;"
                   "UPDATE feeder SET load_kw = load WHERE site = 1 AND id = p_id;");
  define(R"(CREATE RULE copy AS ON UPDATE TO feeder WHERE NEW.site = 2
            DO ALSO SELECT trigger_transaction(copy_load(NEW.id));)");
  EXPECT_THAT(run_sql(0, "UPDATE feeder SET load_kw = 7 WHERE site = 2"), is_committed());
  expect_commits("copy_load", 4);
  EXPECT_EQ(get_load(1, 3), 7);
  EXPECT_EQ(get_counter("restarts"), 0);
}

TEST_F(EarlyChildTest, ChildrenUnderAHoldOffAllCommitOnAnIdleSite) {
  constexpr int kFiringCount = 250;
  constexpr int kChildCount = 24;
  define(
      "CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = site);");
  define_procedure("send_command(p_id integer)", "INSERT INTO command VALUES (1, p_id);");
  define_procedure("send_commands(p_line integer)",
                   fmt::format("FOR i IN 1..{0} LOOP PERFORM trigger_transaction("
                               "send_command(p_line * {0} + i)); END LOOP;",
                               kChildCount));
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "send_commands(NEW.line), criticality => 8, hold_off => '1s'");
  for (int line = 0; line < kFiringCount; ++line) {
    run_critical_query();
    publish_flow(0, line, 1100);
    run_for(100ms);
  }
  expect_commits("send_command", std::size_t{kFiringCount} * kChildCount);
}

}  // namespace
}  // namespace firmdb::sim
