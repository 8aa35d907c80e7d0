// The five rules by which an episode of the default repeat policy retries its failed children.
#include <regex>

#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kTripTwo = R"(
  PERFORM trigger_transaction(trip(1, p_mw), idempotency_key => 'north');
  PERFORM trigger_transaction(trip(2, p_mw), idempotency_key => 'south');)";
constexpr const char* kLog = "INSERT INTO run_log VALUES (0, 'same key', p_mw);";

/// The parameter has the `site` options of the rule and of its children.
class RetryTest : public RetryFixture,
                  public testing::WithParamInterface<std::tuple<const char*, const char*>> {
 public:
  /// Line 2 is interlocked.
  RetryTest() { set_interlock(2); }

  /// Adds the children's `site` option to each trigger_transaction() in `body`.
  void define_check(std::string_view signature, const std::string& body) {
    define_procedure(signature,
                     std::regex_replace(body, std::regex(R"((trigger_transaction\([^;]*)\);)"),
                                        fmt::format("$1{});", std::get<1>(GetParam()))));
  }

  void define_scheme(const std::string& body, std::string_view options = "",
                     std::string_view condition = kOverloaded) {
    define_check("check_line(p_mw bigint)", body);
    define_rule(
        "overload", condition,
        fmt::format("check_line(NEW.mw::bigint - 1000){}{}", options, std::get<0>(GetParam())));
  }

  void run_overload_with_repair() {
    publish_excesses({10, 20});
    clear_interlocks();
    publish_excesses({30, 40, 50});
  }
};

TEST_P(RetryTest, RetryHasThePresentValuesAndRepeatsNoWrittenKey) {
  define_scheme(kTripTwo);
  publish_excesses({10, 20});
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip south failed"));
  clear_interlocks();
  publish_excesses({30, 40});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
  EXPECT_EQ(count_commits("check_line"), 3);
  EXPECT_THAT(list_failed_actions(), IsEmpty());
  end_overload();
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(RetryTest, DefaultKeyOfASingleCallIsItsProcedure) {
  define_procedure("trip_north(mw float8)", "CALL trip(1, mw::bigint);");
  define_procedure("trip_south(mw float8)", "CALL trip(2, mw::bigint);");
  define_scheme(
      "PERFORM trigger_transaction(trip_north(p_mw)); "
      "PERFORM trigger_transaction(trip_south(p_mw));");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, DefaultKeyInALoopHasTheArgumentsAndTheFirstWriteFixesTheSet) {
  // It selects (1, 2), and then (2, 3).
  define_scheme(R"(
    FOR line IN 1..2 LOOP
      PERFORM trigger_transaction(trip(line + CASE WHEN p_mw > 10 THEN 1 ELSE 0 END, 5));
    END LOOP;)");
  publish_excesses({10});
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip (2, 5) failed"));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "2:5"));
}

TEST_P(RetryTest, CallsThroughAHelperCountAsSeveral) {
  define_check("start_trip(p_line integer)", "PERFORM trigger_transaction(trip(p_line, 5));");
  define_scheme("CALL start_trip(1);CALL start_trip(2);");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "2:5"));
}

TEST_P(RetryTest, IdenticalCallsAreNumbered) {
  define_scheme(R"(
    FOR step IN 1..4 LOOP PERFORM trigger_transaction(trip(1 + step % 2, 5));
    END LOOP;)");
  publish_excesses({10});
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip (2, 5) failed", "trip (2, 5) #2 failed"));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "1:5", "2:5", "2:5"));
}

TEST_P(RetryTest, LongArgumentsThatDifferAtTheirEndAreDistinctKeys) {
  define_procedure("trip_named(p_name text)", "CALL trip(length(p_name) - 100, 5);");
  define_scheme(R"(
    FOR line IN 1..2 LOOP PERFORM trigger_transaction(trip_named(repeat('x', 100 + line)));
    END LOOP;)");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "2:5"));
}

TEST_P(RetryTest, RankAsTheKeyAllowsASubstitute) {
  define_scheme(R"(
    PERFORM trigger_transaction(trip(1, p_mw), idempotency_key => 1);
    PERFORM trigger_transaction(trip(CASE WHEN p_mw = 10 THEN 2 ELSE 3 END, p_mw),
                                idempotency_key => 2);)");
  publish_excesses({10, 20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "3:20"));
}

TEST_P(RetryTest, KeysChangeUntilTheFirstWriteWhichReportsTheOmittedOnes) {
  define_scheme(
      "PERFORM trigger_transaction(trip((p_mw / 10)::integer, 5), idempotency_key => p_mw / 10);");
  publish_excesses({20});
  EXPECT_THAT(list_reports(), IsEmpty());
  publish_excesses({30, 10, 20});
  EXPECT_THAT(list_trips(), ElementsAre("3:5"));
  EXPECT_THAT(list_report_messages(),
              ElementsAre(AllOf(HasSubstr("trip with key 2"), HasSubstr("have not triggered it"))));
  EXPECT_THAT(list_failed_actions(), IsEmpty());
}

TEST_P(RetryTest, FailedKeyOutlastsFiringsThatOmitIt) {
  define_scheme(fmt::format("IF p_mw <> 20 THEN {} END IF;", kTripTwo));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, KeyWithoutAWriteRunsAgainOnlyUntilTheEpisodeIsSatisfied) {
  define_procedure("trip_above(p_mw bigint)", "IF p_mw >= 40 THEN CALL trip(3, p_mw); END IF;");
  define_scheme(fmt::format("{} PERFORM trigger_transaction(trip_above(p_mw));", kTripTwo));
  run_overload_with_repair();
  EXPECT_THAT(list_outcomes("trip_above"), SizeIs(3));
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, LogIsWrittenOnce) {
  define_scheme(fmt::format("{} IF FOUND THEN {} END IF;",
                            "INSERT INTO run_log SELECT 0, 'a', p_mw;", kTripTwo));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
  EXPECT_EQ(query_rows(0, "SELECT mw FROM run_log"), std::vector<Row>{{10}});
}

TEST_P(RetryTest, OperatorsBlockStopsTheRetry) {
  define_scheme(fmt::format(
      "IF (SELECT load_kw FROM feeder WHERE site = 0 AND id = 0) = 0 THEN RETURN; END IF; {}{}",
      kLog, kTripTwo));
  publish_excesses({10});
  query_rows(0, "UPDATE feeder SET load_kw = 0 WHERE site = 0 AND id = 0");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10"));
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip south failed"));
}

TEST_P(RetryTest, EndOfTheEpisodeReportsTheRuleSensorKeyAndCause) {
  define_scheme(kTripTwo);
  publish_excesses({10, 20});
  const TransactionId failed_id = std::ranges::max(list_outcomes("trip"), {}, [](const auto& trip) {
                                    return trip.info.event_time;
                                  }).info.id;
  end_overload();
  const std::vector<Outcome> reports = list_reports();
  ASSERT_THAT(reports, SizeIs(1));
  const Outcome& report = reports[0];
  EXPECT_EQ(report.info.rule, "overload");
  EXPECT_EQ(report.info.procedure, "trip");
  EXPECT_EQ(report.info.arguments, Row{"south"});
  EXPECT_EQ(report.firing_reading.value().table, "flow");
  EXPECT_EQ(report.firing_reading.value().key, (Row{0, 0}));
  EXPECT_THAT(report.decision.error.message,
              AllOf(HasSubstr("its episode has ended"),
                    HasSubstr(to_string(failed_id) + " failed with raised_exception")));
  EXPECT_THAT(list_texts("SELECT reason FROM firmdb_events WHERE site = 0"),
              ElementsAre("retry_abandoned"));
  EXPECT_THAT(list_failed_actions(), IsEmpty());
}

TEST_P(RetryTest, EpisodeThatEndsDuringARetryReportsOnlyItsFailure) {
  define_scheme(kTripTwo);
  for (const bool is_repaired : {false, true}) {
    publish_excesses({10});
    if (is_repaired) {
      clear_interlocks();
    }
    publish_series({1020}, 2ms);
    end_overload();
    EXPECT_THAT(list_reports(), SizeIs(1));
  }
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:10", "2:20"));
}

TEST_P(RetryTest, FailedActionOfTheRuleIsListedAndReported) {
  define_rule("overload", kOverloaded, fmt::format("trip(2, 5){}", std::get<0>(GetParam())));
  publish_excesses({10, 20});
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip - failed"));
  end_overload();
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip is not retried")));
}

TEST_P(RetryTest, DescendantsWriteCoversItsKeyAndItsSiblingsFailureIsReportedAtOnce) {
  define_check("delegate(p_mw bigint)",
               "PERFORM trigger_transaction(trip(1, p_mw)); "
               "PERFORM trigger_transaction(trip(2, p_mw));");
  define_scheme("PERFORM trigger_transaction(delegate(p_mw));");
  publish_excesses({10});
  EXPECT_THAT(list_report_messages(),
              ElementsAre(AllOf(HasSubstr("delegate"), HasSubstr("with its key has written"))));
  run_overload_with_repair();
  end_overload();
  EXPECT_THAT(list_trips(), ElementsAre("1:10"));
  EXPECT_THAT(list_reports(), SizeIs(1));
}

TEST_P(RetryTest, FailedDescendantRetriesItsKey) {
  define_check("delegate(p_mw bigint)", "PERFORM trigger_transaction(trip(2, p_mw));");
  define_scheme(
      "PERFORM trigger_transaction(trip(1, p_mw)); PERFORM trigger_transaction(delegate(p_mw));");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, ContingencyThatWritesCoversItsKey) {
  define_scheme("PERFORM trigger_transaction(trip(2, p_mw), contingency => trip(3, p_mw));");
  run_overload_with_repair();
  end_overload();
  EXPECT_THAT(list_trips(), ElementsAre("3:10"));
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(RetryTest, ContingencyThatWritesNothingLeavesItsKeyFailed) {
  define_procedure("do_nothing()", "RETURN;");
  define_scheme(
      "PERFORM trigger_transaction(trip(1, p_mw), idempotency_key => 1); "
      "PERFORM trigger_transaction(trip(2, p_mw), contingency => do_nothing());");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, ChildrenOfTheRulesContingencyAreRetriedWithoutItsAction) {
  define_procedure("fall_back(p_mw bigint)", fmt::format("{}{}", kLog, kTripTwo));
  set_interlock(3);
  define_scheme("CALL trip(3, p_mw);", ", contingency => fall_back(NEW.mw::bigint - 1000)");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
  EXPECT_THAT(list_outcomes("check_line"), SizeIs(1));
}

TEST_P(RetryTest, RulesContingencyDoesNotRunAfterItsActionHasWritten) {
  define_scheme(
      fmt::format("IF p_mw = 20 THEN RAISE EXCEPTION 'failed'; END IF; {}{}", kLog, kTripTwo),
      ", contingency => trip(3, 5)");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, RulesContingencyDoesNotRunAfterAChildHasWritten) {
  define_scheme(fmt::format("IF p_mw = 20 THEN RAISE EXCEPTION 'failed'; END IF; {}", kTripTwo),
                ", contingency => trip(1, 5)");
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, RuleWithoutAConditionActsAgainAfterItsContingencyHasWritten) {
  define_scheme(R"(
    IF p_mw = 5 THEN RAISE EXCEPTION 'failed'; END IF;
    IF p_mw > 0 THEN PERFORM trigger_transaction(trip(1, p_mw)); END IF;)",
                ", contingency => trip(3, 5)", "");
  publish_excesses({5, 5, 7, -500, 10, 10, -500, 20});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:20", "3:5"));
}

TEST_P(RetryTest, FailedProbeOfAKeyOutsideTheSetEndsNoEpisode) {
  clear_interlocks();
  define_scheme(R"(
    FOR line IN 1..2 LOOP
      IF p_mw > 0 THEN PERFORM trigger_transaction(trip(line, p_mw)); END IF;
    END LOOP;)",
                "", "");
  publish_excesses({10});
  set_interlock(1);
  set_interlock(2);
  run_overload_with_repair();
  publish_excesses({20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:10"));
}

TEST_P(RetryTest, RetryChecksTheConstraintsOfTheInsertThatItSkips) {
  define(R"(CREATE TABLE order_log (site integer PRIMARY KEY, mw bigint CHECK (mw <> 30))
            WITH (site_column = site))");
  define_scheme(fmt::format("INSERT INTO order_log VALUES (0, p_mw); {}", kTripTwo));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:40"));
}

TEST_P(RetryTest, EqualExplicitKeysAbortTheParent) {
  define_scheme(R"(
    FOR line IN 0..1 LOOP
      PERFORM trigger_transaction(trip(line, p_mw), idempotency_key => 'same');
    END LOOP;)");
  publish_excesses({10});
  const Decision decision = get_only_outcome("check_line").decision;
  EXPECT_THAT(decision, is_aborted(Reason::kDataError));
  EXPECT_THAT(decision.error.message,
              HasSubstr("two calls of trip have the idempotency_key 'same'"));
  EXPECT_THAT(list_trips(), IsEmpty());
}

TEST_P(RetryTest, RetrySurvivesARestartOfAllNodes) {
  define_scheme(fmt::format("{}{}", kLog, kTripTwo));
  publish_excesses({5});
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    faults.kill_nodes(cluster.list_replicas(site), 100ms);
  }
  run_for(2s);
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "2:30"));
}

TEST_P(RetryTest, RuleWithoutAConditionRetriesUntilItsCheckFindsNothingToDo) {
  define_scheme(fmt::format("IF p_mw > 0 THEN {}{} END IF;",
                            "INSERT INTO run_log VALUES (0, transaction_id(), 0);", kTripTwo),
                "", "");
  publish_excesses({5, 5});
  end_overload();
  EXPECT_THAT(list_reports(), SizeIs(1));
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "1:10", "2:30"));
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM run_log"), std::vector<Row>{{2}});
}

TEST_P(RetryTest, RuleWithoutAConditionReportsASoleChildThatItsCheckNoLongerTriggers) {
  define_scheme("IF p_mw > 0 THEN PERFORM trigger_transaction(trip(2, p_mw)); END IF;", "", "");
  publish_excesses({10, 20});
  EXPECT_THAT(list_reports(), IsEmpty());
  publish_excesses({-500, -500});
  EXPECT_THAT(list_reports(), SizeIs(1));
  EXPECT_THAT(list_failed_actions(), IsEmpty());
}

TEST_P(RetryTest, HoldOffDoesNotCancelTheRetryAfterNormalSamples) {
  define_scheme(fmt::format("IF p_mw > 0 THEN {} END IF;", kTripTwo), ", hold_off => '5s'", "");
  publish_series(std::vector<double>(60, 500), 100ms);
  run_overload_with_repair();
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
}

TEST_P(RetryTest, FailingChildDoesNotStopARuleThatActsOnceInEachHoldOff) {
  define_scheme(kTripTwo, ", hold_off => '450ms'", "");
  publish_excesses(std::vector<double>(13, 10));
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:10", "1:10"));
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(RetryTest, RetriesOfSeveralSensorsKeepTheirHoldOff) {
  define_scheme(
      "INSERT INTO run_log VALUES (0, transaction_id(), 0);"
      "PERFORM trigger_transaction(trip(2, p_mw));",
      ", hold_off => '500ms', hold_off_group => 'corridor', hold_off_site => 0");
  for (int index = 0; index < 40; ++index) {
    if (index == 20) {
      clear_interlocks();
    }
    publish_batch({1600}, 3);
    run_for(100ms);
  }
  std::vector<WallTime> times;
  for (const Outcome& outcome : list_outcomes("trip")) {
    if (outcome.decision.status == Status::kCommitted) {
      times.push_back(outcome.info.event_time);
    }
  }
  ASSERT_THAT(times, SizeIs(3));
  EXPECT_GE(times[1] - times[0], 500ms);
  EXPECT_GE(times[2] - times[1], 500ms);
}

TEST_P(RetryTest, FailedPartOfAnActionIsReportedIfItsRetryIsHeldOff) {
  constexpr const char* kGroup = ", hold_off_group => 'corridor', hold_off_site => 0";
  define_scheme(kTripTwo, fmt::format(", hold_off => '300ms'{}", kGroup));
  define_rule("emergency", "WHERE NEW.mw > 2000",
              fmt::format("trip(3, 5), hold_off => '30s'{}", kGroup));
  publish_excesses({10, 10, 10, 10, 10, 1500, 1500, 1500});
  ASSERT_THAT(list_trips(), ElementsAre("1:10", "3:5"));
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip south failed"));
  end_overload();
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip with key south")));
}

TEST_P(RetryTest, ShadowRuleReportsNothing) {
  define_scheme(kTripTwo, ", shadow => true");
  publish_excesses({10, 20});
  EXPECT_THAT(list_outcomes("trip"), SizeIs(3));
  EXPECT_THAT(list_failed_actions(), IsEmpty());
  end_overload();
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(RetryTest, DroppedRuleReportsItsFailedKey) {
  define_scheme(kTripTwo);
  publish_excesses({10});
  define("DROP RULE overload ON flow");
  run_for(100ms);
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip with key south")));
  publish_excesses({20});
  EXPECT_THAT(list_reports(), SizeIs(1));
}

TEST_P(RetryTest, DroppedTableReportsItsFailedKey) {
  define_scheme(kTripTwo);
  publish_excesses({10});
  define("DROP TABLE flow");
  run_for(1s);
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip with key south")));
}

INSTANTIATE_TEST_SUITE_P(Homes, RetryTest,
                         testing::Combine(testing::Values("", ", site => 3"),
                                          testing::Values("", ", site => 1")));

}  // namespace
}  // namespace firmdb::sim
