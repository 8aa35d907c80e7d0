// The event logs of firings and of rule changes.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::HasSubstr;
using Rows = std::vector<Row>;

constexpr Criticality kThreshold = 12;

void enable_event_log(ClusterOptions& options) {
  options.engine.event_log_criticality = kThreshold;
  options.engine.outcome_retention_bytes = 20'000;
  options.replication.checkpoint_log_bytes = 20'000;
  options.replication.max_cached_log_bytes = 20'000;
}

class EventLogTest : public SensorTest {
 public:
  explicit EventLogTest(OptionsEditor edit_options = enable_event_log) : SensorTest(edit_options) {
    define_procedure("do_nothing()", "");
  }

  /// Triggers `count`, a multiple of 100, transactions at site 0.
  void add_firings(int count, Criticality criticality) {
    for (int added_count = 0; added_count < count; added_count += 100) {
      query_rows(0, fmt::format("DO $$ BEGIN FOR i IN 1..100 LOOP PERFORM trigger_transaction("
                                "do_nothing(), criticality => {}); END LOOP; END $$",
                                criticality));
      run_for(5ms);
    }
  }

  Rows query_events(std::string_view columns, std::string_view condition = "true") {
    run_for(100ms);
    return query_rows(0, fmt::format("SELECT {} FROM firmdb_events WHERE {}", columns, condition));
  }

  std::string query_text(std::string_view column, std::string_view procedure) {
    const Rows rows = query_events(column, fmt::format("procedure_name = '{}'", procedure));
    const auto* text = rows.size() == 1 ? std::get_if<std::string>(rows[0].data()) : nullptr;
    return text != nullptr ? *text : format_value(rows);
  }

  Row query_totals(std::string_view columns) {
    return query_rows(0, fmt::format("SELECT {} FROM firmdb_event_logs "
                                     "WHERE site = 0 AND name = 'firmdb_events'",
                                     columns))
        .at(0);
  }

  /// Runs `statement` once with each replica of site 0 as the leader.
  void expect_on_every_replica(const std::string& statement, const Rows& expected) {
    for (ReplicaIndex replica = 0; replica < 3; ++replica) {
      get_leader(0).get_shard().transfer_leadership(replica);
      run_for(300ms);
      ASSERT_EQ(get_leader(0).get_id().replica, replica);
      EXPECT_EQ(query_rows(0, statement), expected) << "replica " << int{replica};
    }
  }
};

TEST_F(EventLogTest, FiringHasItsReadingsWithValuesAndItsTimes) {
  define_procedure("check_far()",
                   "SELECT mw INTO far_mw FROM far_flow WHERE site = 1; "
                   "CALL shed_pair(0, 10);");
  define_rule("trip", "WHERE NEW.mw > 1000", "check_far(), criticality => 12, deadline => '80ms'");
  publish_far_end(77.25);
  publish_series({1200.5, 900});

  const Outcome outcome = get_only_outcome("check_far");
  EXPECT_EQ(
      query_events("site, sequence, id, status, rule_name, deadline, decided_at, reading_count"),
      (Rows{{0, 1, to_string(outcome.info.id), "committed", "trip", outcome.info.deadline,
             outcome.decision.decided_at, 1}}));
  EXPECT_THAT(
      query_text("firing_reading", "check_far"),
      HasSubstr(R"({"table":"flow","values":{"site":0,"line":0,"mw":1200.5,"sampled_at":")"));
  EXPECT_THAT(query_text("readings", "check_far"),
              HasSubstr(R"([{"table":"far_flow","values":{"site":1,"mw":77.25,"sampled_at":")"));

  const Rows events = query_events("*");
  define("DROP PROCEDURE check_far; DROP TABLE flow; DROP TABLE far_flow");
  EXPECT_EQ(query_events("*"), events);
}

TEST_F(EventLogTest, FailuresAndRefusalsAreRecordedWithTheirReadings) {
  define_procedure("overdraw()",
                   "SELECT mw INTO far_mw FROM far_flow WHERE site = 1; "
                   "CALL shed_pair(0, 1000);");
  define_rule("aborts", "WHERE NEW.line = 0", "overdraw(), criticality => 15, repeat => 'once'");
  define_rule("too_late", "WHERE NEW.line = 1",
              "shed_pair(1, 1), criticality => 15, deadline => '1ms', repeat => 'once'");
  define_rule("bad_condition", "WHERE NEW.line = 2 AND 1 / (NEW.line - 2) > 0",
              "do_nothing(), criticality => 15, repeat => 'once'");
  publish_far_end(5);
  for (int line = 0; line < 3; ++line) {
    publish_flow(0, line, 1000 + line);
    run_for(50ms);
  }
  EXPECT_EQ(query_events("rule_name, status, reason"),
            (Rows{{"aborts", "aborted", "constraint_violation"},
                  {"too_late", "refused", "deadline_missed"},
                  {"bad_condition", "aborted", "data_error"}}));
  EXPECT_THAT(query_text("readings", "overdraw"), HasSubstr(R"("mw":5.0)"));
  EXPECT_THAT(query_text("firing_reading", "shed_pair"), HasSubstr(R"("mw":1001.0)"));
}

TEST_F(EventLogTest, StaleReadingIsRecordedWithTheValueThatWasFound) {
  define_procedure("check_far()", "SELECT mw INTO far_mw FROM far_flow WHERE site = 1;");
  define_rule("trip", "WHERE NEW.mw > 0", "check_far(), criticality => 15, repeat => 'once'");
  publish_far_end(std::nan(""));
  run_for(1s);
  publish_flow(0, 0, 1);
  EXPECT_EQ(query_events("reason"), Rows{{"stale_reading"}});
  EXPECT_THAT(query_text("readings", "check_far"), HasSubstr(R"("mw":"NaN")"));
}

TEST_F(EventLogTest, RoutineCheckIsRecordedOnlyWhenItTriggersACriticalAction) {
  define_procedure("check_far()",
                   "SELECT mw INTO far_mw FROM far_flow WHERE site = 1; IF far_mw > 100 THEN "
                   "PERFORM trigger_transaction(shed(0, 0, 1), criticality => 15); END IF;");
  define_rule("watch", "WHERE NEW.mw > 1000", "check_far(), criticality => 3");
  publish_far_end(50);
  publish_series({1001, 1002, 0});
  EXPECT_EQ(query_events("id"), Rows());

  publish_far_end(150);
  // The second sample replaces the first while the check reads site 1.
  publish_series({1003, 1004}, 2ms);
  EXPECT_EQ(query_events("procedure_name, criticality"), (Rows{{"check_far", 3}, {"shed", 15}}));
  EXPECT_THAT(query_text("firing_reading", "check_far"), HasSubstr(R"("mw":1003.0)"));
  EXPECT_THAT(query_text("readings", "check_far"), HasSubstr(R"("mw":150.0)"));
  EXPECT_EQ(query_text("parent_id", "shed"), query_text("id", "check_far"));
}

TEST_F(EventLogTest, HandedOverFiringAndItsContingencyKeepTheirSample) {
  define_rule("remote", "WHERE NEW.mw > 0",
              "shed(2, 0, 1000), contingency => do_nothing(), site => 2, criticality => 15");
  publish_flow(0, 0, 42);
  EXPECT_EQ(query_events("site, status", R"(firing_reading LIKE '%"mw":42.0%')"),
            (Rows{{2, "aborted"}, {2, "committed"}}));
}

TEST_F(EventLogTest, ReadingsBeyondTheBoundAreCounted) {
  publish_batch({1}, 300);
  define_procedure("add_lines()", "SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0;");
  query_rows(0, "DO $$ BEGIN PERFORM trigger_transaction(add_lines(), criticality => 15); END $$");
  EXPECT_EQ(query_events("reading_count"), Rows{{300}});
  EXPECT_EQ(std::ranges::count(query_text("readings", "add_lines"), '{'), 2 * 256);
}

TEST_F(EventLogTest, EventsSurviveRoutineWorkPowerLossAndALostDisk) {
  define_rule("trip", "WHERE NEW.mw > 1000", "shed_pair(0, 1), criticality => 15");
  publish_series({1100, 0, 1200, 0});
  const Rows events = query_events("*");
  ASSERT_EQ(events.size(), 2);

  add_firings(5000, kThreshold - 1);
  EXPECT_EQ(query_rows(0, "SELECT id FROM firmdb_transactions WHERE rule_name = 'trip'"), Rows());
  faults.replace_disk(cluster.get_node({0, 1}), {}, 100ms);
  run_for(2s);
  EXPECT_GT(get_counter("replication_checkpoints_received"), 0);
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(2s);
  expect_on_every_replica("SELECT * FROM firmdb_events", events);
}

TEST_F(EventLogTest, EveryFiringIsRecordedOnceThroughFailovers) {
  define_rule("trip", "WHERE NEW.mw > 1000", "shed_pair(0, 0), criticality => 15");
  for (int count = 0; count < 12; ++count) {
    publish_batch({1100}, 5);
    run_for(count * 1ms);
    fail_over(0);
    run_for(400ms);
    publish_batch({0}, 5);
    run_for(5ms);
  }
  Rows expected;
  for (const Outcome& outcome : list_outcomes("shed_pair")) {
    expected.push_back(
        {to_string(outcome.info.id), std::string(to_string(outcome.decision.status))});
  }
  ASSERT_EQ(expected.size(), 60);
  expect_on_every_replica(
      R"(SELECT id, status FROM firmdb_events WHERE firing_reading LIKE '%"mw":1100.0%')",
      expected);
}

TEST_F(EventLogTest, QueryCoversMoreEventsThanOneRead) {
  add_firings(25'000, kThreshold);
  for (const SiteId home : {0, 1}) {
    const Decision decision =
        run_sql(home,
                "SELECT count(*), sum(sequence), max(readings) FROM firmdb_events "
                "WHERE status = 'committed'",
                {20s});
    EXPECT_EQ(decision.result.rows, (Rows{{25'000, 25'000 * 25'001 / 2, "[]"}}));
  }
  EXPECT_EQ(query_events("sequence", "site = 0 AND sequence = 17000"), Rows{{17'000}});
  EXPECT_EQ(query_events("sequence", "site = 0 AND sequence > 24998"), (Rows{{24'999}, {25'000}}));
  EXPECT_EQ(query_events("sequence", "site = 0 AND sequence BETWEEN -5 AND 2"), (Rows{{1}, {2}}));
  EXPECT_EQ(query_events("sequence", "site = 0 AND sequence = 25001"), Rows());
  EXPECT_EQ(query_events("sequence", "site = 0 ORDER BY sequence DESC LIMIT 1"), Rows{{25'000}});
}

TEST_F(EventLogTest, ReadingALogNeedsItsPrivilege) {
  define("CREATE ROLE auditor; GRANT SELECT ON firmdb_events TO auditor");
  ClientProcess& auditor = connect_client(0, "auditor");
  EXPECT_THAT(wait_for_answer(submit_sql(auditor, "SELECT * FROM firmdb_events")), is_committed());
  EXPECT_THAT(wait_for_answer(submit_sql(auditor, "SELECT * FROM firmdb_rule_changes")),
              is_aborted(Reason::kPermissionDenied));
  EXPECT_THAT(run_sql(0, "DELETE FROM firmdb_events"), is_aborted(Reason::kInvalidRequest));
}

class SmallEventLogTest : public EventLogTest {
 public:
  SmallEventLogTest()
      : EventLogTest([](ClusterOptions& options) {
          enable_event_log(options);
          options.engine.event_retention_bytes = 150'000;
          options.engine.event_retention = 20s;
        }) {}
};

TEST_F(SmallEventLogTest, EvictionBySizeIsCounted) {
  add_firings(3000, kThreshold);
  const Row retained = query_events("min(sequence), count(*), min(decided_at)").at(0);
  const auto first_sequence = std::get<std::int64_t>(retained[0]);
  EXPECT_GT(first_sequence, 1000);
  EXPECT_EQ(retained[1], Value(3001 - first_sequence));
  const Row totals = query_totals(
      "first_sequence, event_count, evicted_by_size, evicted_by_age, "
      "byte_count BETWEEN max_bytes - 200 AND max_bytes");
  EXPECT_EQ(totals, (Row{first_sequence, retained[1], first_sequence - 1, 0, true}));
  EXPECT_LE(std::get<WallTime>(query_totals("evicted_until")[0]), std::get<WallTime>(retained[2]));

  const std::string statement = "SELECT * FROM firmdb_event_logs WHERE site = 0";
  const Rows expected = query_rows(0, statement);
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(2s);
  expect_on_every_replica(statement, expected);
}

TEST_F(SmallEventLogTest, HealthyChecksEvictNeitherATripNorItsCauseAndGetOutcomeFindsBoth) {
  define_procedure("trip()", "CALL shed_pair(0, 10);");
  define_procedure("check_line()", "PERFORM trigger_transaction(trip(), criticality => 12);");
  query_rows(0, "SELECT trigger_transaction(check_line(), criticality => 3)");
  const std::string condition = "procedure_name <> 'do_nothing'";
  const Rows expected = query_events("procedure_name, status, id", condition);
  ASSERT_EQ(expected.size(), 2);
  add_firings(3000, kMaxCriticality);
  EXPECT_EQ(query_totals("first_sequence, evicted_by_size > 1000, findings_evicted_until"),
            (Row{1, true, Null()}));
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(2s);
  expect_on_every_replica("SELECT procedure_name, status, id FROM firmdb_events WHERE " + condition,
                          expected);

  define("CREATE ROLE viewer; GRANT EXECUTE ON PROCEDURE trip TO viewer");
  for (const Row& event : expected) {
    const auto get_outcome = [&](ClientProcess& client) {
      return std::get<Outcome>(client.run_request<Result<Outcome>>(
          &ClientCore::get_outcome, parse_transaction_id(std::get<std::string>(event[2])).value()));
    };
    EXPECT_EQ(Value(get_outcome(*clients[0]).info.procedure), event[0]);
    EXPECT_EQ(get_outcome(connect_client(0, "viewer")).decision.error.reason, Reason::kNotRetained);
  }
}

TEST_F(SmallEventLogTest, IdleSiteEvictsByAge) {
  const auto count_evictions = [&] {
    return cluster.collect_counters().at("firmdb_event_log_evictions_total:firmdb_events:age");
  };
  add_firings(600, kThreshold);
  run_for(10s);
  add_firings(100, kThreshold);
  run_for(9s);
  EXPECT_EQ(count_evictions(), 0);
  run_for(2s);
  EXPECT_EQ(count_evictions(), 3 * 600);
  EXPECT_EQ(query_events("min(sequence), count(*)"), (Rows{{601, 100}}));
  run_for(10s);
  EXPECT_EQ(query_totals("first_sequence, event_count, byte_count, evicted_by_age"),
            (Row{701, 0, 0, 700}));
  add_firings(100, kThreshold);
  EXPECT_EQ(query_events("min(sequence)"), Rows{{701}});
}

TEST_F(SmallEventLogTest, ForwardClockStepEvictsNothing) {
  add_firings(100, kThreshold);
  faults.step_clocks(cluster.list_replicas(0), 8h, 3s);
  run_for(1s);
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(17s);
  EXPECT_EQ(query_totals("event_count, evicted_by_age"), (Row{100, 0}));
  run_for(3s);
  EXPECT_EQ(query_totals("event_count, evicted_by_age"), (Row{0, 100}));
}

TEST_F(SmallEventLogTest, EvictionCatchesUpAfterADowntime) {
  add_firings(100, kThreshold);
  faults.cut_power(cluster.list_replicas(0), 30s);
  run_for(30s + 12s);
  EXPECT_EQ(query_totals("event_count, evicted_by_age"), (Row{0, 100}));
}

class RuleChangeTest : public EventLogTest {
 public:
  RuleChangeTest() : EventLogTest([](ClusterOptions&) {}) {}
};

TEST_F(RuleChangeTest, NoFiringIsRecordedByDefault) {
  add_firings(100, kMaxCriticality);
  EXPECT_EQ(query_events("id"), Rows());
  EXPECT_EQ(query_totals("min_criticality, recording_since"), (Row{Null(), Null()}));
}

TEST_F(RuleChangeTest, EachChangeHasItsRoleAndText) {
  define("CREATE ROLE engineer SUPERUSER");
  const WallTime start_time = cluster.get_time();
  define_rule("trip", "WHERE NEW.mw > 1", "do_nothing()");
  ClientProcess& engineer = connect_client(2, "engineer");
  for (const char* script :
       {"ALTER TABLE flow DISABLE RULE trip", "ALTER TABLE flow DISABLE RULE trip",
        "ALTER TABLE flow ENABLE RULE trip; DROP TABLE missing",
        "ALTER TABLE flow ENABLE RULE trip",
        "CREATE OR REPLACE PROCEDURE do_nothing() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$"}) {
    engineer.run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script);
  }
  define_rule("trip", "WHERE NEW.mw > 2", "do_nothing()");
  const auto version = static_cast<std::int64_t>(define("DROP TABLE flow").catalog_version);

  expect_on_every_replica(
      "SELECT role_name, action, name, definition LIKE '%mw > 2%' "
      "FROM firmdb_rule_changes",
      {{"admin", "create", "trip", false},
       {"engineer", "disable", "trip", Null()},
       {"engineer", "enable", "trip", Null()},
       {"engineer", "replace_procedure", "do_nothing", false},
       {"admin", "replace", "trip", true},
       {"admin", "drop", "trip", true}});
  const Row bounds =
      query_rows(1, "SELECT min(changed_at), max(catalog_version) FROM firmdb_rule_changes").at(0);
  EXPECT_LT(abs(std::get<WallTime>(bounds[0]) - start_time), 20ms);
  EXPECT_EQ(bounds[1], Value(version));
}

TEST_F(RuleChangeTest, LargeScriptIsRecordedOnceWhereverItsLeaderFails) {
  constexpr std::int64_t kRuleCount = 40;
  for (std::int64_t round = 0; round < 12; ++round) {
    std::string script;
    for (std::int64_t index = 0; index < kRuleCount; ++index) {
      script += fmt::format(
          "CREATE RULE line_{0} AS ON UPDATE TO flow WHERE NEW.line = {0} {1:8192}"
          "DO ALSO SELECT trigger_transaction(do_nothing());",
          (round * kRuleCount) + index, "");
    }
    const std::uint64_t log_bytes = get_counter("log_bytes");
    const auto result =
        clients[0]->start_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script);
    // The events and the definitions each take 330 KB of log.
    while (get_counter("log_bytes") - log_bytes < static_cast<std::uint64_t>(round + 1) * 54'000) {
      run_for(200us);
    }
    fail_over(0);
    ASSERT_TRUE(std::holds_alternative<DefinitionResult>(clients[0]->wait_for(result)));
    run_for(400ms);
    const std::int64_t expected = (round + 1) * kRuleCount;
    EXPECT_EQ(query_rows(0, "SELECT count(*), count(DISTINCT name) FROM firmdb_rule_changes"),
              (Rows{{expected, expected}}));
  }
}

}  // namespace
}  // namespace firmdb::sim
