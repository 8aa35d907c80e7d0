// How an episode of the default repeat policy retries the children that failed.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kOverloaded = "WHERE NEW.mw >= 1000";
/// The second child fails until raise_load().
constexpr const char* kShedTwo = R"(
  PERFORM trigger_transaction(shed(1, 0, 10));
  PERFORM trigger_transaction(shed(2, 0, 150));)";

/// The parameter is the rule's `site` option.
class RetryTest : public SensorTest, public testing::WithParamInterface<const char*> {
 public:
  RetryTest() {
    define(R"(CREATE TABLE alarm (site integer, id text, value bigint, PRIMARY KEY (site, id))
              WITH (site_column = site);)");
  }

  void define_overload_rule(std::string_view arguments) {
    define_rule("overload", kOverloaded, fmt::format("{}{}", arguments, GetParam()));
  }

  void raise_load() { query_rows(2, "UPDATE feeder SET load_kw = 1000 WHERE site = 2 AND id = 0"); }

  /// Each sample has another value.
  void publish_overload(int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      publish_far_end(far_mw);
      publish_series({next_mw++}, 100ms);
    }
  }

  void run_overload_with_repair() {
    publish_overload(3);
    raise_load();
    publish_overload(4);
  }

  void expect_each_child_acted_once() {
    EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
    EXPECT_EQ(get_load(2, 0), 850);
  }

  [[nodiscard]] std::vector<Outcome> list_commits(std::string_view procedure) const {
    std::vector<Outcome> outcomes = list_outcomes(procedure);
    std::erase_if(outcomes, [](const Outcome& outcome) {
      return outcome.decision.status != Status::kCommitted;
    });
    return outcomes;
  }

  std::vector<Row> list_alarm_values() { return query_rows(0, "SELECT value FROM alarm"); }

  double next_mw = 1100;
  double far_mw = 1600;
};

TEST_P(RetryTest, ParentThatHasWrittenCommitsOnceAndItsChildIsRetriedUnderItsId) {
  define_procedure("relieve(mw float8)",
                   fmt::format("INSERT INTO alarm VALUES (0, 'a', mw::bigint); {}", kShedTwo));
  define_overload_rule("relieve(NEW.mw), contingency => shed(0, 0, 1)");
  run_overload_with_repair();
  expect_each_child_acted_once();
  EXPECT_EQ(list_alarm_values(), std::vector<Row>{{1100}});
  const std::vector<Outcome> parents = list_commits("relieve");
  ASSERT_THAT(parents, SizeIs(1));
  const std::vector<Outcome> children = list_commits("shed");
  EXPECT_THAT(children, SizeIs(2));
  for (const Outcome& child : children) {
    EXPECT_EQ(child.info.parent, parents[0].info.id);
  }
}

TEST_P(RetryTest, RetryIsNotPreventedByTheParentsOwnWrite) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("relieve()", fmt::format(R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    IF FOUND THEN CALL shed(0, 0, 60); {} END IF;)",
                                            kShedTwo));
  define_overload_rule("relieve()");
  run_overload_with_repair();
  expect_each_child_acted_once();
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 60);
}

TEST_P(RetryTest, RetriedChildGetsTheValuesThatItsParentCommitted) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'count', 149)");
  define_procedure("shed_for(p_id text, p_kw bigint)", R"(
    CALL shed(2, 0, p_kw);
    UPDATE alarm SET value = p_kw WHERE site = 0 AND id = p_id;)");
  define_procedure("relieve()", R"(
    INSERT INTO alarm VALUES (0, transaction_id(), 0);
    UPDATE alarm SET value = value + 1 WHERE site = 0 AND id = 'count' RETURNING value INTO load;
    PERFORM trigger_transaction(shed_for(transaction_id(), load));)");
  define_overload_rule("relieve()");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
  EXPECT_EQ(list_alarm_values(), (std::vector<Row>{{150}, {150}}));
}

TEST_P(RetryTest, RuleOnADurableTableFiresOnlyForTheCommittedWrite) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define(R"(CREATE RULE carry_out AS ON UPDATE TO alarm
            DO ALSO SELECT trigger_transaction(shed(2, 0, NEW.value));
            CREATE RULE lock_out AS ON UPDATE TO alarm WHERE NEW.value > 150
            DO ALSO SELECT trigger_transaction(shed(3, 0, 1));)");
  define_procedure("relieve(mw float8)",
                   "UPDATE alarm SET value = mw::bigint - 950 WHERE site = 0 AND id = 'a';");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(list_alarm_values(), std::vector<Row>{{150}});
  EXPECT_EQ(get_load(2, 0), 850);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_P(RetryTest, RetryOfAParentThatUsesReadingsFollowsThePresentOnes) {
  define_procedure("relieve()", R"(
    INSERT INTO alarm VALUES (0, 'a', 0);
    SELECT mw INTO far_mw FROM far_flow WHERE site = 1;
    IF far_mw >= 1000 THEN PERFORM trigger_transaction(shed(2, 0, far_mw::bigint / 10)); END IF;)");
  define_overload_rule("relieve()");
  publish_overload(2);
  far_mw = 500;
  raise_load();
  publish_overload(3);
  run_for(kValidity);
  publish_series({1600, 1600}, kValidity);
  EXPECT_EQ(get_load(2, 0), 1000);

  const WallTime far_expiry = cluster.get_time() + kValidity;
  publish_far_end(2000);
  run_for(100ms);
  publish_series({1600, 1600}, 100ms);
  EXPECT_EQ(get_load(2, 0), 800);
  EXPECT_EQ(list_commits("shed").at(0).info.deadline, far_expiry - kMaxClockError);
}

TEST_P(RetryTest, ActionDoesNotRunAfterItsContingencyHasWritten) {
  define_procedure("reroute()",
                   "CALL shed(2, 0, 200); PERFORM trigger_transaction(shed(3, 0, 1));");
  define_procedure("fall_back()", fmt::format("CALL shed(0, 0, 1); {}", kShedTwo));
  define_overload_rule("reroute(), contingency => fall_back()");
  run_overload_with_repair();
  expect_each_child_acted_once();
  EXPECT_THAT(list_commits("reroute"), IsEmpty());
  EXPECT_THAT(list_commits("fall_back"), SizeIs(1));
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_P(RetryTest, ChildrenAreMatchedWhenTheirPositionsAndArgumentsChange) {
  define_procedure("plan(mw float8)", R"(
    IF mw = 1100 THEN PERFORM trigger_transaction(shed(3, 0, 1)); END IF;
    IF mw > 1101 THEN PERFORM trigger_transaction(shed(2, 0, mw::bigint - 953)); END IF;
    PERFORM trigger_transaction(shed(1, 0, mw::bigint - 1090));
    IF mw <= 1101 THEN PERFORM trigger_transaction(shed(2, 0, mw::bigint - 953)); END IF;)");
  define_overload_rule("plan(NEW.mw)");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, ChildrenThatDifferOnlyInTheirSiteAreDistinct) {
  query_rows(1, "UPDATE feeder SET load_kw = 1000 WHERE site = 1 AND id = 0");
  define_procedure("shed_here()", "CALL shed(current_site(), 0, 150);");
  define_procedure("plan(mw float8)", R"(
    IF mw = 1100 THEN PERFORM trigger_transaction(shed_here(), site => 1); END IF;
    PERFORM trigger_transaction(shed_here(), site => 2);)");
  define_overload_rule("plan(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(get_load(1, 0), 850);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, RecheckRaisesOnARowThatItsParentOnlyGuarded) {
  define_procedure("relieve()", fmt::format(R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 1 AND id = 1;
    IF load < 50 THEN RAISE EXCEPTION 'no reserve'; END IF;
    CALL shed(0, 0, 60); {})",
                                            kShedTwo));
  define_overload_rule("relieve()");
  publish_overload(2);
  query_rows(1, "UPDATE feeder SET load_kw = 0 WHERE site = 1 AND id = 1");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 1000);
  query_rows(1, "UPDATE feeder SET load_kw = 50 WHERE site = 1 AND id = 1");
  publish_overload(2);
  expect_each_child_acted_once();
}

TEST_P(RetryTest, RetriedChildGetsTheCommittedKeyWithItsCommittedAmount) {
  define_procedure("shed_for(p_id text, p_kw bigint)", R"(
    CALL shed(2, 0, p_kw);
    UPDATE alarm SET value = p_kw WHERE site = 0 AND id = p_id;)");
  define_procedure("relieve(mw float8)", R"(
    INSERT INTO alarm VALUES (0, event_time()::text, mw::bigint);
    PERFORM trigger_transaction(shed_for(event_time()::text, mw::bigint - 950));)");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(list_alarm_values(), std::vector<Row>{{150}});
}

TEST_P(RetryTest, ChildrenThatExchangeTheirAmountsAreMatchedByTheirFirstArgument) {
  define_procedure("plan(mw float8)", R"(
    PERFORM trigger_transaction(shed(CASE WHEN mw = 1100 THEN 1 ELSE 2 END, 0, 10));
    PERFORM trigger_transaction(shed(CASE WHEN mw = 1100 THEN 2 ELSE 1 END, 0, 150));)");
  define_overload_rule("plan(NEW.mw)");
  publish_overload(3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 10);
}

TEST_P(RetryTest, ChildIsNotMatchedByAnAmountThatAnotherHadBefore) {
  define_procedure("shed_at(p_kw bigint, p_site integer)", "CALL shed(p_site, 0, p_kw);");
  define_procedure("plan(mw float8)", R"(
    PERFORM trigger_transaction(shed_at(CASE WHEN mw = 1100 THEN 10 ELSE 120 END, 1));
    PERFORM trigger_transaction(shed_at(CASE WHEN mw = 1100 THEN 120 ELSE 150 END, 2));)");
  define_overload_rule("plan(NEW.mw)");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, RuleWithoutAConditionRetriesUntilItsCheckFindsNothingToDo) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("relieve(mw float8)", fmt::format(R"(
    IF mw >= 1000 THEN
      UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
      IF FOUND THEN {} END IF;
    END IF;)",
                                                     kShedTwo));
  define_rule("overload", "", fmt::format("relieve(NEW.mw){}", GetParam()));
  publish_overload(2);
  publish_series({500}, 100ms);
  query_rows(0, "UPDATE alarm SET value = 0 WHERE site = 0");
  run_overload_with_repair();
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 20);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, HoldOffDoesNotCancelTheRetryAfterNormalSamples) {
  define_procedure("relieve(mw float8)", fmt::format("IF mw >= 1000 THEN {} END IF;", kShedTwo));
  define_rule("overload", "", fmt::format("relieve(NEW.mw), hold_off => '5s'{}", GetParam()));
  publish_series(std::vector<double>(60, 500), 100ms);
  run_overload_with_repair();
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, UpdatedTimestampDoesNotKeepAnExpiredArgument) {
  define(
      R"(CREATE TABLE note (site integer PRIMARY KEY, at timestamptz) WITH (site_column = site))");
  query_rows(0, "INSERT INTO note VALUES (0, NULL)");
  define_procedure("relieve(mw float8)", R"(
    UPDATE note SET at = event_time() WHERE site = 0;
    PERFORM trigger_transaction(shed(2, 0, CASE WHEN mw > 1500 THEN 150 ELSE 20 END));)");
  define_rule("overload", "WHERE NEW.mw >= 1000", fmt::format("relieve(NEW.mw){}", GetParam()));
  publish_series({2000, 1100, 1100}, 100ms);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 20);
}

TEST_P(RetryTest, RecheckSurvivesTheReplacementOfATableThatItsRootWrote) {
  constexpr const char* kCreate =
      "CREATE TABLE note (site integer PRIMARY KEY, total bigint) WITH (site_column = site)";
  define(kCreate);
  query_rows(0, "INSERT INTO note VALUES (0, 1)");
  define_procedure(
      "plan()",
      fmt::format("UPDATE note SET total = total * total + 1 WHERE site = 0; {}", kShedTwo));
  define_overload_rule("plan()");
  publish_overload(2);
  define(fmt::format("DROP TABLE note; {}", kCreate));
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, RetriedChildGetsArgumentsForItsPresentParameters) {
  constexpr const char* kProcedures = R"(
    CREATE OR REPLACE PROCEDURE shed_feeder({}) LANGUAGE plpgsql AS $$
    BEGIN CALL shed(2, p_id::integer, p_kw); END $$;
    CREATE OR REPLACE PROCEDURE relieve(mw float8) LANGUAGE plpgsql AS $$
    BEGIN
      UPDATE alarm SET value = mw::bigint WHERE site = 0 AND id = 'a' AND value >= 0;
      PERFORM trigger_transaction(shed_feeder({}));
    END $$)";
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define(fmt::format(kProcedures, "p_id bigint, p_kw bigint", "0, 150"));
  define_overload_rule("relieve(NEW.mw)");
  publish_overload(2);
  define(fmt::format(kProcedures, "p_kw bigint, p_id bigint", "150, 0"));
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, FailingChildDoesNotStopARuleThatActsOnceInEachHoldOff) {
  define_procedure("plan()", kShedTwo);
  define_rule("overload", "", fmt::format("plan(), hold_off => '450ms'{}", GetParam()));
  publish_series(std::vector<double>(13, 1100), 100ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 30);
}

TEST_P(RetryTest, ConditionErrorOfADurableRuleNeedsNoRetry) {
  define(R"(CREATE RULE invalid AS ON UPDATE TO feeder WHERE 1 / NEW.id > 0
            DO ALSO SELECT trigger_transaction(shed(1, 1, 1));)");
  define_overload_rule("shed_pair(0, 1)");
  publish_overload(3);
  EXPECT_THAT(list_outcomes("shed_pair"), SizeIs(1));
}

TEST_P(RetryTest, RetriedChildActsOnTheAmountThatItsParentDebited) {
  query_rows(0, "UPDATE feeder SET load_kw = 1000 WHERE site = 0 AND id = 0");
  define_procedure("relieve(mw float8)", R"(
    CALL shed(0, 0, mw::bigint - 1050);
    PERFORM trigger_transaction(shed(2, 0, 3 * (mw::bigint - 1050)));)");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(get_load(0, 0), 950);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, ParentWithUnchangedUpdatesPassesThePresentReading) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("relieve(mw float8)", R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    CALL shed(0, 0, 1);
    PERFORM trigger_transaction(shed(2, 0, mw::bigint - 953));)");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, SiblingThatWritesNothingDoesNotCancelARetry) {
  define_procedure("report()", "RETURN;");
  define_procedure("plan(mw float8)", R"(
    PERFORM trigger_transaction(shed(1, 0, 10));
    PERFORM trigger_transaction(report());
    IF mw <> 1101 THEN PERFORM trigger_transaction(shed(2, 0, 150)); END IF;)");
  define_overload_rule("plan(NEW.mw)");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, ArgumentThatOnlyEqualsAWrittenValueFollowsTheReading) {
  define_procedure("shed_step(p_step integer)", "CALL shed(2, 0, 150 + p_step);");
  define_procedure("relieve(mw float8)", R"(
    INSERT INTO alarm VALUES (0, event_time()::text, 1);
    CALL shed(0, 1, 1);
    PERFORM trigger_transaction(shed_step(CASE WHEN mw = 1100 THEN 1 ELSE 0 END));)");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, GuardOverSeveralRowsDoesNotSeeTheParentsOwnDebit) {
  define_procedure("relieve()", fmt::format(R"(
    DECLARE other_load bigint; BEGIN
      SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 0;
      SELECT load_kw INTO other_load FROM feeder WHERE site = 1 AND id = 1;
      IF load + other_load < 200 THEN RAISE EXCEPTION 'no reserve'; END IF;
    END;
    CALL shed(0, 0, 60); {})",
                                            kShedTwo));
  define_overload_rule("relieve()");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, RetriesOfSeveralSensorsKeepTheirHoldOff) {
  define_procedure("relieve()", R"(
    INSERT INTO alarm VALUES (0, transaction_id(), 0);
    PERFORM trigger_transaction(shed(2, 0, 150));)");
  define_overload_rule(
      "relieve(), hold_off => '500ms', hold_off_group => 'corridor', hold_off_site => 0");
  for (int index = 0; index < 40; ++index) {
    if (index == 20) {
      raise_load();
    }
    publish_batch({1600}, 3);
    run_for(100ms);
  }
  const std::vector<Outcome> commits = list_commits("shed");
  ASSERT_THAT(commits, SizeIs(3));
  EXPECT_GE(commits[1].info.event_time - commits[0].info.event_time, 500ms);
  EXPECT_GE(commits[2].info.event_time - commits[1].info.event_time, 500ms);
}

TEST_P(RetryTest, RetrySurvivesARestartOfAllNodes) {
  define_procedure("relieve()", fmt::format("INSERT INTO alarm VALUES (0, 'a', 0); {}", kShedTwo));
  define_overload_rule("relieve()");
  publish_overload(3);
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    faults.kill_nodes(cluster.list_replicas(site), 100ms);
  }
  run_for(2s);
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, StoredReadingDoesNotKeepAnExpiredArgument) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 1200)");
  define_procedure("relieve(mw float8)", R"(
    UPDATE alarm SET value = mw::bigint WHERE site = 0 AND id >= 'a';
    PERFORM trigger_transaction(shed(2, 0, CASE WHEN mw > 1150 THEN 150 ELSE -20 END));)");
  define_overload_rule("relieve(NEW.mw)");
  publish_series({1300, 1100, 1100}, kValidity);
  EXPECT_EQ(get_load(2, 0), kInitialLoad + 20);
}

TEST_P(RetryTest, ChildDoesNotActIfThePresentReadingReversesItsParentsDebit) {
  define_procedure("relieve(mw float8)", R"(
    CALL shed(0, 0, (mw::bigint - 1200) / 10);
    PERFORM trigger_transaction(shed(2, 0, mw::bigint - 1200));)");
  define_overload_rule("relieve(NEW.mw)");
  publish_series({1350}, kValidity);
  raise_load();
  publish_series({1100, 1100}, 100ms);
  EXPECT_EQ(get_load(2, 0), 1000);
  EXPECT_THAT(list_outcomes("shed").back().decision, is_aborted(Reason::kStaleReading));
  publish_series({1400, 1400}, 100ms);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, ChildThatLooksUpAnAssignedValueGetsTheCommittedOne) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("carry_out(p_value bigint)", R"(
    IF (SELECT value FROM alarm WHERE site = 0 AND id = 'a') = p_value THEN
      CALL shed(2, 0, 150);
    END IF;)");
  define_procedure("relieve(mw float8)", R"(
    UPDATE alarm SET value = 2000 - mw::bigint WHERE site = 0 AND id = 'a';
    PERFORM trigger_transaction(carry_out(2000 - mw::bigint));)");
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, AddedColumnDoesNotKeepAnExpiredArgument) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("relieve(mw float8)", R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    PERFORM trigger_transaction(shed(2, 0, mw::bigint - 953));)");
  define_overload_rule("relieve(NEW.mw)");
  publish_overload(1);
  define("ALTER TABLE alarm ADD COLUMN note text");
  publish_overload(2);
  raise_load();
  publish_overload(2);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, GuardOverSeveralRowsDoesNotSeeTheCommittedDebitIfTheAmountChanges) {
  define_procedure("relieve(mw float8)", fmt::format(R"(
    DECLARE other_load bigint; BEGIN
      SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 0;
      SELECT load_kw INTO other_load FROM feeder WHERE site = 1 AND id = 1;
      IF load + other_load < 200 THEN RAISE EXCEPTION 'no reserve'; END IF;
    END;
    CALL shed(0, 0, 1160 - mw::bigint); {})",
                                                     kShedTwo));
  define_overload_rule("relieve(NEW.mw)");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, ChildThatWritesAnotherRowReplacesOneFailedChild) {
  define_procedure("plan(mw float8)", R"(
    IF mw = 1100 THEN
      PERFORM trigger_transaction(shed(1, 0, 10));
      PERFORM trigger_transaction(shed(2, 0, 150));
    ELSIF mw = 1101 THEN PERFORM trigger_transaction(shed(1, 0, 11));
    ELSE PERFORM trigger_transaction(shed(1, mw::integer - 1101, 10));
    END IF;)");
  define_overload_rule("plan(NEW.mw)");
  publish_overload(5);
  EXPECT_THAT((std::array{get_load(1, 0), get_load(1, 1), get_load(1, 2)}),
              ElementsAre(kInitialLoad - 10, kInitialLoad - 10, kInitialLoad));
}

TEST_P(RetryTest, ChildrenThatExchangeTheirAmountsAreMatchedByTheRowsThatTheyWrite) {
  define_procedure("shed_at(p_kw bigint, p_site integer)", "CALL shed(p_site, 0, p_kw);");
  define_procedure("plan(mw float8)", R"(
    PERFORM trigger_transaction(shed_at(10, CASE WHEN mw = 1100 THEN 1 ELSE 2 END));
    PERFORM trigger_transaction(shed_at(150, CASE WHEN mw = 1100 THEN 2 ELSE 1 END));)");
  define_overload_rule("plan(NEW.mw)");
  publish_overload(3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 10);
}

TEST_P(RetryTest, ContingencyThatHasWrittenIsRecheckedAlthoughTheActionsArgumentFails) {
  define_procedure("fall_back()", fmt::format("CALL shed(0, 0, 1); {}", kShedTwo));
  define_overload_rule("shed(0, 0, 1 / NEW.line), contingency => fall_back()");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, OnlyTheDebitedArgumentKeepsItsCommittedValue) {
  query_rows(2, "INSERT INTO alarm VALUES (2, 'a', 0)");
  define_procedure("shed_line(p_id integer, p_kw bigint, p_detail bigint)", R"(
    CALL shed(2, 0, 150);
    CALL shed(2, p_id, 100 - p_kw);
    UPDATE alarm SET value = p_detail WHERE site = 2 AND id = 'a';)");
  define_procedure("relieve(kw bigint, p_id integer, p_detail bigint)", R"(
    CALL shed(0, 0, kw);
    PERFORM trigger_transaction(shed_line(p_id, 100 - least(kw * kw, 90), p_detail));)");
  define_overload_rule(
      "relieve(NEW.mw::bigint - 1097, CASE WHEN NEW.mw = 1100 THEN 1 ELSE 2 END, "
      "CASE WHEN NEW.mw = 1100 THEN 14 ELSE -7 END)");
  run_overload_with_repair();
  EXPECT_THAT((std::array{get_load(2, 1), get_load(2, 2)}),
              ElementsAre(kInitialLoad, kInitialLoad - 9));
  EXPECT_EQ(query_rows(2, "SELECT value FROM alarm"), std::vector<Row>{{-7}});
}

TEST_P(RetryTest, OnlyTheDebitedArgumentKeepsItsCommittedValueIfAnotherOneIsReversed) {
  query_rows(2, "INSERT INTO alarm VALUES (2, 'a', 0)");
  define_procedure("shed_line(p_detail bigint)", R"(
    CALL shed(2, 0, 150);
    UPDATE alarm SET value = p_detail WHERE site = 2 AND id = 'a';)");
  define_procedure("relieve(kw bigint, p_detail bigint)", R"(
    CALL shed(0, 0, kw);
    PERFORM trigger_transaction(shed_line(p_detail));)");
  define_overload_rule("relieve(NEW.mw::bigint - 1097, (1102 - NEW.mw::bigint) * 7)");
  run_overload_with_repair();
  EXPECT_EQ(query_rows(2, "SELECT value FROM alarm"), std::vector<Row>{{0}});
  EXPECT_THAT(list_outcomes("shed_line").back().decision, is_aborted(Reason::kStaleReading));
  publish_series({1099, 1099}, 100ms);
  EXPECT_EQ(query_rows(2, "SELECT value FROM alarm"), std::vector<Row>{{21}});
}

TEST_P(RetryTest, GeneratedKeyDoesNotIdentifyAChild) {
  define(
      "CREATE TABLE command (site integer, id bigint, target integer, PRIMARY KEY (site, id)) WITH "
      "(site_column = site)");
  define_procedure("send(p_id bigint, p_target integer)", R"(
    IF p_target = 2 THEN CALL shed(2, 0, 150); END IF;
    INSERT INTO command VALUES (0, p_id, p_target);)");
  define_procedure("plan()", R"(
    SELECT coalesce(max(id), 0) INTO load FROM command WHERE site = 0;
    PERFORM trigger_transaction(send(load + 1, 1));
    PERFORM trigger_transaction(send(load + 2, 2));)");
  define_overload_rule("plan()");
  run_overload_with_repair();
  EXPECT_EQ(query_rows(0, "SELECT target FROM command"), (std::vector<Row>{{1}, {2}}));
}

TEST_P(RetryTest, RecheckSeesLaterWritesToARowThatItsParentWrote) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define("ALTER TABLE alarm ADD COLUMN is_blocked boolean DEFAULT false");
  define_procedure("relieve()", fmt::format(R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND id = 'a' AND value = 0 AND NOT is_blocked;
    IF FOUND THEN {} END IF;)",
                                            kShedTwo));
  define_overload_rule("relieve()");
  publish_overload(2);
  query_rows(0, "UPDATE alarm SET is_blocked = true WHERE site = 0");
  raise_load();
  publish_overload(2);
  EXPECT_EQ(get_load(2, 0), 1000);
  query_rows(0, "UPDATE alarm SET is_blocked = false, value = 9 WHERE site = 0");
  publish_overload(2);
  EXPECT_EQ(get_load(2, 0), 1000);
  query_rows(0, "UPDATE alarm SET value = 1 WHERE site = 0");
  publish_overload(2);
  expect_each_child_acted_once();
}

TEST_P(RetryTest, RecheckEvaluatesAGuardOnAnotherColumnOfAWrittenRow) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define("ALTER TABLE alarm ADD COLUMN block_count bigint DEFAULT 0");
  define_procedure("relieve()", fmt::format(R"(
    SELECT block_count INTO load FROM alarm WHERE site = 0 AND id = 'a';
    IF load > 0 THEN RAISE EXCEPTION 'blocked'; END IF;
    UPDATE alarm SET value = value + 1 WHERE site = 0 AND id = 'a'; {})",
                                            kShedTwo));
  define_overload_rule("relieve()");
  publish_overload(2);
  query_rows(0, "UPDATE alarm SET block_count = 1 WHERE site = 0");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 1000);
}

TEST_P(RetryTest, SiblingThatOverwritesTheParentsMarkDoesNotCancelARetry) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("acknowledge()", "UPDATE alarm SET value = 2 WHERE site = 0 AND id = 'a';");
  define_procedure("relieve()", fmt::format(R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    IF FOUND THEN PERFORM trigger_transaction(acknowledge()); {} END IF;)",
                                            kShedTwo));
  define_overload_rule("relieve()");
  run_overload_with_repair();
  expect_each_child_acted_once();
}

TEST_P(RetryTest, ChildGetsTheAmountOfALedgerRowAndOfACheckedDouble) {
  define(
      "CREATE TABLE reserve (site integer PRIMARY KEY, kw float8 CHECK (kw >= 0)) WITH "
      "(site_column = site)");
  query_rows(0, "INSERT INTO reserve VALUES (0, 10)");
  define_procedure("relieve(p_kw bigint, local_kw bigint)", R"(
    INSERT INTO alarm VALUES (0, transaction_id(), p_kw);
    UPDATE reserve SET kw = kw - local_kw WHERE site = 0;
    PERFORM trigger_transaction(shed(2, 0, p_kw));)");
  define_overload_rule("relieve(NEW.mw::bigint - 950, 10 * (NEW.mw::bigint - 1099))");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, TimestampThatTheChildCannotLookUpIsThePresentOne) {
  define("CREATE TABLE note (site integer PRIMARY KEY, at timestamptz) WITH (site_column = site)");
  query_rows(0, "INSERT INTO note VALUES (0, NULL)");
  define_procedure("shed_until(p_at timestamptz)",
                   "IF p_at + interval '200ms' > now() THEN CALL shed(2, 0, 150); END IF;");
  define_procedure("relieve()", R"(
    UPDATE note SET at = event_time() WHERE site = 0;
    PERFORM trigger_transaction(shed_until(event_time()));)");
  define_overload_rule("relieve()");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, OtherChildAfterAHoldOffDoesNotCancelARetry) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("relieve()", R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    IF FOUND THEN PERFORM trigger_transaction(shed(2, 0, 150)); END IF;
    PERFORM trigger_transaction(shed_pair(1, 1));)");
  define_rule("overload", "", fmt::format("relieve(), hold_off => '450ms'{}", GetParam()));
  publish_overload(12);
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 3);
  raise_load();
  publish_overload(12);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(RetryTest, LoggedNumberThatTheChildDoesNotAddIsNoDebit) {
  define_procedure("trip(p_line bigint)",
                   "CALL shed(2, 0, 150); IF p_line = 3 THEN CALL shed(2, 1, 1); END IF;");
  define_procedure("relieve(p_line bigint)", R"(
    INSERT INTO alarm VALUES (0, transaction_id(), p_line);
    PERFORM trigger_transaction(trip(p_line));)");
  define_overload_rule("relieve(CASE WHEN NEW.mw = 1100 THEN 3 ELSE 5 END)");
  run_overload_with_repair();
  EXPECT_THAT((std::array{get_load(2, 0), get_load(2, 1)}), ElementsAre(850, kInitialLoad));
}

/// The parent debits 50 kW at the first sample, whose reading stays fresh.
class SlowRetryTest : public RetryTest {
 public:
  SlowRetryTest() { define("ALTER TABLE flow SET (valid_for = '10s')"); }

  void define_parent(std::string_view write, std::string_view options) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE relieve(kw bigint) LANGUAGE plpgsql AS $$
      BEGIN {}; PERFORM trigger_transaction(shed(2, 0, 3 * kw){}); END $$)",
                       write, options));
    define_overload_rule("relieve(NEW.mw::bigint - 1050), deadline => '200ms'");
  }

  void define_contingency(std::string_view parameter) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE trip({} bigint) LANGUAGE plpgsql AS $$
      BEGIN CALL shed(3, 0, 150); END $$)",
                       parameter));
  }
};

TEST_P(SlowRetryTest, ChildGetsTheAmountThatAnUpsertHasStored) {
  define_parent(R"(INSERT INTO alarm VALUES (0, 'a', kw * 1000)
                   ON CONFLICT (site, id) DO UPDATE SET value = excluded.value)",
                "");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(SlowRetryTest, ChangedContingencyLeavesTheChildItsCommittedAmount) {
  define_contingency("p_kw");
  define_parent("CALL shed(0, 0, kw)", ", contingency => trip(kw)");
  publish_overload(1);
  define_contingency("p_amount");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_P(SlowRetryTest, RemovedContingencyDoesNotRun) {
  define_contingency("p_kw");
  define_parent("CALL shed(0, 0, kw)", ", contingency => trip(kw)");
  publish_overload(1);
  define_parent("CALL shed(0, 0, kw)", "");
  publish_overload(3);
  EXPECT_THAT(list_outcomes("trip"), SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(Homes, SlowRetryTest, testing::Values(""));
INSTANTIATE_TEST_SUITE_P(Homes, RetryTest, testing::Values("", ", site => 3"));

/// For the cases that choose their own sites.
class RemoteRetryTest : public RetryTest {};

TEST_F(RemoteRetryTest, RootThatMovesToItsSiteRepeatsNoChild) {
  define_procedure("plan()", R"(
    PERFORM trigger_transaction(shed(1, 0, 10));
    PERFORM trigger_transaction(shed(3, 0, 10));)");
  define_rule("overload", kOverloaded, "plan(), site => 3");
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  run_for(500ms);
  publish_overload(15);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RemoteRetryTest, ActionThatAPausedSiteRefusesIsRetried) {
  define_rule("overload", kOverloaded, "shed(3, 0, 10), site => 3");
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  publish_overload(30);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RemoteRetryTest, ChildWithAnUnknownResultIsNotRepeatedAndBlocksNoSibling) {
  define_procedure("plan()", R"(
    PERFORM trigger_transaction(shed(3, 0, 10), site => 3);
    PERFORM trigger_transaction(shed(2, 0, 150));)");
  define_rule("overload", kOverloaded, "plan()");
  submit_flow(0, 0, 1100);
  run_until_sent<site::Handoff>(0);
  run_for(kRoundTrip / 2 + 100us);
  faults.isolate_sites({3}, Direction::kBoth, 2s);
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 850);
  publish_overload(20);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RemoteRetryTest, ProbeDoesNotSeeTheMarkOfARemoteRootWhoseChildIsUnknown) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("plan()", R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    IF FOUND THEN PERFORM trigger_transaction(shed(3, 0, 10), site => 3); END IF;)");
  define_rule("overload", "", "plan(), site => 1");
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  publish_overload(30);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RemoteRetryTest, ChildActsOnlyAtTheSiteThatItsParentDebitedWhileTheReadingSelectsIt) {
  define_procedure("shed_here()", "CALL shed(current_site(), 0, 150);");
  define_procedure("plan()",
                   "CALL shed(current_site(), 1, 1); PERFORM trigger_transaction(shed_here());");
  query_rows(3, "UPDATE feeder SET load_kw = 1000 WHERE site = 3 AND id = 0");
  define_rule("overload", kOverloaded, "plan(), site => CASE WHEN NEW.mw = 1100 THEN 2 ELSE 3 END");
  run_overload_with_repair();
  EXPECT_EQ(get_load(2, 0), 1000);
  publish_series({1100, 1100}, 100ms);
  EXPECT_EQ(get_load(2, 0), 850);
  EXPECT_EQ(get_load(3, 0), 1000);
}

TEST_F(RemoteRetryTest, RenewalWithAnUnknownResultKeepsTheFailedChild) {
  query_rows(0, "INSERT INTO alarm VALUES (0, 'a', 0)");
  define_procedure("plan()", R"(
    UPDATE alarm SET value = 1 WHERE site = 0 AND value = 0;
    IF FOUND THEN PERFORM trigger_transaction(shed(2, 0, 150)); END IF;)");
  define_rule("overload", "", "plan(), hold_off => '450ms', site => 3");
  publish_overload(5);
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  publish_overload(25);
  raise_load();
  publish_overload(10);
  EXPECT_EQ(get_load(2, 0), 850);
}

TEST_F(RemoteRetryTest, HoldOffDoesNotCancelTheRetryOfAnUnknownChild) {
  define_procedure("plan()", R"(
    PERFORM trigger_transaction(shed(1, 0, 10));
    PERFORM trigger_transaction(shed(3, 0, 10), site => 3);)");
  define_rule("overload", "", "plan(), hold_off => '1min'");
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  publish_overload(30);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RemoteRetryTest, LostSiteKeepsAnEpisodeOpenOnlyIfItsChildHasWritten) {
  define_procedure("check_site(p_site integer, mw float8)", R"(
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = p_site AND mw > 10 * load_kw AND id < 1;)");
  define_procedure("plan(mw float8)", R"(
    PERFORM trigger_transaction(check_site(1, mw));
    PERFORM trigger_transaction(check_site(3, mw));)");
  define_rule("overload", "", "plan(NEW.mw)");
  const std::vector<double> overload{1100, 1100, 500, 500, 500, 500, 500, 500};
  faults.isolate_sites({3}, Direction::kBoth, 2100ms);
  run_for(500ms);
  publish_series(overload, 100ms);
  publish_series(overload, 100ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);

  run_for(1s);
  publish_series({1100}, 100ms);
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  query_rows(1, "DELETE FROM feeder WHERE site = 1");
  publish_overload(20);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
}

/// The parameters are the site that fails over, and the time from the sample to that.
class RemoteResultTest : public SensorTest,
                         public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(RemoteResultTest, SurvivesAFailover) {
  define_procedure("plan()", kShedTwo);
  define_rule("overload", kOverloaded, "plan(), site => 3");
  submit_flow(0, 0, 1100);
  run_for(std::get<1>(GetParam()) * 1ms);
  fail_over(std::get<0>(GetParam()));
  run_for(500ms);
  query_rows(2, "UPDATE feeder SET load_kw = 1000 WHERE site = 2 AND id = 0");
  publish_series({1100, 1100, 1100}, 100ms);
  EXPECT_THAT((std::array{get_load(1, 0), get_load(2, 0)}), ElementsAre(kInitialLoad - 10, 850));
}

INSTANTIATE_TEST_SUITE_P(Failovers, RemoteResultTest,
                         testing::Combine(testing::Values(0, 3),
                                          testing::Values(3, 8, 14, 20, 26, 32, 38)));

}  // namespace
}  // namespace firmdb::sim
