// In a lasting overload each key writes exactly once, or its miss is reported.
#include <cmath>

#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr double kOverloadMw = 1100;
constexpr double kNormalMw = 500;

class LastingOverloadTest : public RetryFixture {
 public:
  void publish_samples(double mw, Duration duration, Duration period = 50ms) {
    publish_series(std::vector<double>(duration / period, mw), period);
  }

  /// A rule without a condition.
  void define_check(std::string_view body, std::string_view options = "") {
    define_procedure("check_line(p_mw bigint)", body);
    define_rule("overload", "", fmt::format("check_line(NEW.mw::bigint){}", options));
  }

  /// A rule on line 0, whose check sums the fresh lines that satisfy `condition`.
  void define_sum_check(std::string_view condition) {
    define_procedure("check_sum()", fmt::format(R"(
      SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0 AND {} AND is_fresh(sampled_at);
      IF total_mw > 1000 THEN CALL shed(0, 0, 1); END IF;)",
                                                condition));
    define_rule("overload", "WHERE NEW.line = 0", "check_sum()");
  }

  /// Publishes line 1 before each sample of line 0.
  void publish_pairs(double first_mw, double second_mw, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      submit_flow(0, 1, second_mw);
      run_for(10ms);
      publish_series({first_mw}, 90ms);
    }
  }

  std::int64_t count_sheds(SiteId site, int id = 0) { return kInitialLoad - get_load(site, id); }
};

TEST_F(LastingOverloadTest, DescendantsOfPredictedChildrenCountUnderTheirOwnKeys) {
  define_procedure("delegate(p_line integer)", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 2 AND id = 0;
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = load % 2;
    IF load > 0 THEN PERFORM trigger_transaction(trip(p_line, 5)); END IF;)");
  define_procedure("check_far_end()", R"(
    SELECT mw INTO far_mw FROM far_flow WHERE site = 1;
    IF far_mw > 900 THEN
      PERFORM trigger_transaction(delegate(0), idempotency_key => 'north');
      PERFORM trigger_transaction(delegate(4), idempotency_key => 'south');
    END IF;)");
  define_rule("overload", kOverloaded, "check_far_end(), criticality => 15, deadline => '200ms'");
  set_interlock(4);
  for (int index = 0; index < 6; ++index) {
    if (index == 3) {
      clear_interlocks();
    }
    publish_far_end(1000);
    publish_excesses({10});
  }
  EXPECT_GT(get_counter("adopted_children"), 0);
  EXPECT_THAT(list_trips(), ElementsAre("0:5", "4:5"));
}

/// The parameter selects the lines that the check sums.
class SkippedReadingTest : public LastingOverloadTest,
                           public testing::WithParamInterface<const char*> {
 public:
  SkippedReadingTest() { define_sum_check(GetParam()); }
};

TEST_P(SkippedReadingTest, EndsNoEpisodeWhoseWriteMayHaveUsedIt) {
  publish_pairs(600, 600, 300ms);
  publish_pairs(600, std::nan(""), 300ms);
  publish_pairs(600, 600, 300ms);
  publish_samples(600, 8s);
  publish_pairs(600, 600, 300ms);
  EXPECT_EQ(count_sheds(0), 1);
  EXPECT_THAT(list_report_messages(), Contains(HasSubstr("the episode stays open")));
  publish_pairs(100, 600, 300ms);
  publish_pairs(600, 600, 300ms);
  EXPECT_EQ(count_sheds(0), 2);
}

TEST_P(SkippedReadingTest, DoesNotMatterIfTheWriteHasSkippedItToo) {
  publish_pairs(100, 100, 300ms);
  publish_pairs(100, std::nan(""), 500ms);
  for (int index = 0; index < 3; ++index) {
    publish_pairs(kOverloadMw, std::nan(""), 100ms);
    publish_pairs(100, std::nan(""), 200ms);
  }
  EXPECT_EQ(count_sheds(0), 3);
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(SkippedReadingTest, KeepsTheEpisodeOpenForAtMostAMinute) {
  publish_pairs(600, 600, 300ms);
  publish_samples(100, 62s, 200ms);
  publish_samples(kOverloadMw, 200ms);
  EXPECT_EQ(count_sheds(0), 2);
}

TEST_F(LastingOverloadTest, AlternatingSensorsKeepTheEpisodeOpenForAtMostAMinute) {
  define_sum_check("true");
  for (int second = 0; second < 68; ++second) {
    submit_flow(0, 1 + (second % 2), 5);
    // The overload is last seen with a sensor that the next probe skips.
    publish_series({second == 2 || second == 67 ? kOverloadMw : kNormalMw, kNormalMw}, 500ms);
  }
  EXPECT_EQ(count_sheds(0), 2);
  EXPECT_THAT(list_report_messages(), Contains(HasSubstr("the episode stays open")));
}

TEST_F(LastingOverloadTest, StaleSensorsBeyondTheReadLimitFailNoProbe) {
  define_sum_check("true");
  std::vector<Row> rows;
  for (int line = 1; line <= 25'000; ++line) {
    rows.push_back({0, line, 0.0, cluster.get_time()});
    if (line % 1000 == 0) {
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow",
                                             std::exchange(rows, {}));
    }
  }
  run_for(1s);
  for (const double mw : {kOverloadMw, kNormalMw, kOverloadMw}) {
    publish_samples(mw, 300ms);
  }
  EXPECT_EQ(count_sheds(0), 2);
}

/// The check sums the frame of its sample.
class SkippedFrameTest : public LastingOverloadTest {
 public:
  SkippedFrameTest() {
    define("ALTER TABLE flow SET (history = '5s')");
    define_procedure("check_frame()", R"(
      SELECT sum(mw) INTO total_mw FROM flow_history
      WHERE site = 0 AND sampled_at = event_time() AND is_fresh(sampled_at);
      IF total_mw > 1000 THEN CALL shed(0, 0, 1); END IF;)");
    define_rule("overload", "WHERE NEW.line = 0", "check_frame()");
  }

  /// Each frame has `values` for the first lines.
  void publish_frames(const std::vector<double>& values, int frame_count) {
    for (int frame = 0; frame < frame_count; ++frame) {
      std::vector<Row> rows;
      rows.reserve(values.size());
      for (const double mw : values) {
        rows.push_back({0, std::ssize(rows), mw, cluster.get_time()});
      }
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows);
      run_for(40ms);
    }
  }
};

TEST_F(SkippedFrameTest, LostFrameEndsNoEpisode) {
  publish_frames({600, 600}, 5);
  publish_frames({600}, 1);
  publish_frames({600, 600}, 5);
  EXPECT_EQ(count_sheds(0), 1);
}

TEST_F(SkippedFrameTest, SensorThatIsInNoFrameKeepsNoEpisodeOpen) {
  for (int index = 0; index < 20; ++index) {
    submit_flow(0, 1, 10);
    run_for(3ms);
    publish_frames({index % 10 < 5 ? kNormalMw : kOverloadMw}, 1);
  }
  EXPECT_EQ(count_sheds(0), 2);
}

TEST_F(LastingOverloadTest, NanThatArrivesAfterTheProbeOfItsTimeEndsNoEpisode) {
  define_sum_check("true");
  for (int index = 0; index < 15; ++index) {
    const WallTime time = cluster.get_time();
    for (const int line : {0, 1}) {
      const double mw = line == 1 && index / 5 == 1 ? std::nan("") : 600;
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow",
                                             std::vector<Row>{{0, line, mw, time}});
      run_for(20ms);
    }
  }
  EXPECT_EQ(count_sheds(0), 1);
}

TEST_F(SkippedFrameTest, SensorThatFailedBeforeTheWriteKeepsNoEpisodeOpen) {
  publish_frames({100, 100}, 2);
  for (const double mw : {kNormalMw, kOverloadMw, kNormalMw, kOverloadMw}) {
    publish_frames({mw, std::nan("")}, 20);
  }
  EXPECT_EQ(count_sheds(0), 2);
}

INSTANTIATE_TEST_SUITE_P(Scans, SkippedReadingTest, testing::Values("line IN (0, 1)", "line < 2"));

class SkippedSiteTest : public LastingOverloadTest {
 public:
  /// Each reachable site among 1 and 2 adds 100 MW.
  SkippedSiteTest() {
    define_check(R"(
      SELECT count(*) INTO load FROM feeder WHERE site IN (1, 2) AND id = 0 AND is_reachable(site);
      IF p_mw + 100 * load > 1000 THEN CALL shed(0, 0, 1); END IF;)");
  }
};

TEST_F(SkippedSiteTest, EndsNoEpisodeWhoseWriteMayHaveUsedIt) {
  publish_samples(850, 300ms);
  faults.isolate_sites({2}, Direction::kBoth, 1s);
  publish_samples(850, 3s);
  EXPECT_EQ(count_sheds(0), 1);
  EXPECT_THAT(list_report_messages(), Contains(HasSubstr("the episode stays open")));
}

TEST_F(SkippedSiteTest, DoesNotMatterIfTheWriteHasSkippedItToo) {
  faults.isolate_sites({2}, Direction::kBoth, 10s);
  for (int index = 0; index < 3; ++index) {
    publish_samples(kNormalMw, 500ms);
    publish_samples(kOverloadMw, 200ms);
  }
  EXPECT_EQ(count_sheds(0), 3);
}

TEST_F(SkippedSiteTest, DoesNotMatterAfterAFailoverIfTheOverloadIsVisibleWithoutIt) {
  faults.isolate_sites({2}, Direction::kBoth, 10s);
  publish_samples(kNormalMw, 500ms);
  publish_samples(kOverloadMw, 200ms);
  fail_over(0);
  publish_samples(kOverloadMw, 1s);
  publish_samples(kNormalMw, 500ms);
  publish_samples(kOverloadMw, 200ms);
  EXPECT_EQ(count_sheds(0), 2);
}

TEST_F(LastingOverloadTest, OverloadThatAnInvalidArgumentHidesIsReported) {
  define_procedure("check_ratio(p_ratio float8)",
                   "IF p_ratio < 1 THEN CALL shed(0, 0, 1); END IF;");
  define_rule("overload", "", "check_ratio(1000 / NEW.mw)");
  publish_series({kOverloadMw, 0, kOverloadMw}, 100ms);
  EXPECT_THAT(list_report_messages(),
              ElementsAre(HasSubstr("the episode stays open"), HasSubstr("the rule does not act")));
}

TEST_F(LastingOverloadTest, ProbeOfARunningKeyEndsNoEpisode) {
  define_procedure("open_breaker()",
                   "UPDATE feeder SET load_kw = 0 WHERE site = 0 AND id = 0 AND load_kw > 0;");
  define_check(R"(IF p_mw > 1000 THEN
                    PERFORM trigger_transaction(open_breaker());
                    PERFORM trigger_transaction(shed(2, 0, 1), site => 2);
                  END IF;)");
  publish_samples(kNormalMw, 200ms);
  faults.isolate_sites({2}, Direction::kOutgoing, 1s);
  publish_samples(kOverloadMw, 3s, 20ms);
  EXPECT_EQ(count_sheds(2), 1);
}

/// The parameter is the time from the normal sample to the next overload, in milliseconds.
class SlowProbeTest : public LastingOverloadTest, public testing::WithParamInterface<int> {};

TEST_P(SlowProbeTest, DoesNotRepeatALaterRetry) {
  define_procedure("read_far_sites()", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 2 AND id = 0;
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = load % 2;)");
  define_check(R"(IF p_mw > 1000 THEN
                    PERFORM trigger_transaction(shed(0, 0, 1), idempotency_key => 1);
                    PERFORM trigger_transaction(shed(1, 0, p_mw - 1099), idempotency_key => 2);
                  ELSE
                    PERFORM trigger_transaction(read_far_sites());
                  END IF;)");
  publish_samples(1500, 300ms);
  publish_series({kNormalMw}, GetParam() * 1ms);
  publish_samples(kOverloadMw, 500ms);
  EXPECT_EQ(count_sheds(1), 1);
  if (count_sheds(0) == 1) {
    EXPECT_THAT(list_report_messages(), Contains(HasSubstr("the episode stays open")));
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowProbeTest, testing::Values(4, 8, 12, 16, 20, 30));

TEST_F(LastingOverloadTest, ProbesAbortNoLessCriticalTrip) {
  define_procedure("add_total()",
                   "SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 0;"
                   "UPDATE feeder SET load_kw = load - 1 WHERE site = 0 AND id = 0;");
  define_procedure("open_far_breaker()", "CALL shed(0, 0, 1); CALL shed(3, 0, 1);");
  define_rule("corridor", "WHERE NEW.line = 0", "add_total(), criticality => 15");
  define_rule("line", "WHERE NEW.line = 1 AND NEW.mw > 1000", "open_far_breaker()");
  publish_samples(kOverloadMw, 100ms, 4ms);
  submit_flow(0, 1, kOverloadMw);
  publish_samples(kOverloadMw, 400ms, 4ms);
  EXPECT_THAT(get_only_outcome("open_far_breaker").decision, is_committed());
}

TEST_F(LastingOverloadTest, EscalationProbesDoNotAbortTheirOwnChild) {
  define_procedure("first_stage()", "CALL shed(0, 0, 1); CALL shed(3, 0, 1);");
  faults.slow_disks(cluster.list_replicas(3), 20ms, 1s);
  define_procedure("select_stage()", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 0;
    IF load < 0 THEN PERFORM trigger_transaction(shed(0, 1, 1), criticality => 15);
    ELSE PERFORM trigger_transaction(first_stage(), criticality => 10); END IF;)");
  define_rule("overload", kOverloaded, "select_stage(), criticality => 15");
  publish_samples(kOverloadMw, 400ms, 4ms);
  EXPECT_EQ(get_only_outcome("first_stage").decision.timeline.attempt_count, 1);
  EXPECT_EQ(count_sheds(3), 1);
}

TEST_F(LastingOverloadTest, ProbeOfADistantCheckHasTimeForItsReads) {
  define_check(R"(load := 0;
                  FOR step IN 1..10 LOOP
                    SELECT count(*) + load + 1 INTO load FROM interlock
                    WHERE site = 1 AND line = load;
                  END LOOP;
                  IF p_mw + load > 1000 THEN CALL shed(1, 0, 1); END IF;)",
               ", site => 1, deadline => '80ms'");
  for (int index = 0; index < 3; ++index) {
    publish_samples(kNormalMw, 500ms);
    publish_samples(kOverloadMw, 500ms);
  }
  EXPECT_EQ(count_sheds(1), 3);
}

/// The parameters are the rule's `site` option, and the time of the repair in units of 4 ms.
class ResolvedKeyTest : public LastingOverloadTest,
                        public testing::WithParamInterface<std::tuple<const char*, int>> {};

TEST_P(ResolvedKeyTest, StartsAgainIfItFailsDuringARetry) {
  define_procedure("check_line()", R"(
    load := 0;
    FOR step IN 1..8 LOOP
      SELECT count(*) + load + 1 INTO load FROM interlock WHERE site = 1 AND line = load;
    END LOOP;
    PERFORM trigger_transaction(shed(2, 0, 1), site => 2, idempotency_key => 1);
    PERFORM trigger_transaction(shed(2, 1, 1), idempotency_key => 2);)");
  define_rule("overload", kOverloaded, fmt::format("check_line(){}", std::get<0>(GetParam())));
  // A recent exchange makes the first child go to site 2.
  query_rows(0, "SELECT * FROM feeder");
  query_rows(3, "SELECT * FROM feeder");
  faults.isolate_sites({2}, Direction::kBoth, 1s + (std::get<1>(GetParam()) * 4ms));
  publish_samples(kOverloadMw, 2500ms, 10ms);
  EXPECT_EQ(count_sheds(2, 0), 1);
  EXPECT_EQ(count_sheds(2, 1), 1);
}

INSTANTIATE_TEST_SUITE_P(Homes, ResolvedKeyTest,
                         testing::Combine(testing::Values("", ", site => 3"),
                                          testing::Range(0, 4)));

TEST_F(LastingOverloadTest, KeyThatWasSkippedAsUnknownRunsForALaterSample) {
  define_procedure("check_site(p_mw bigint)",
                   R"(
    UPDATE feeder SET load_kw = load_kw - 1
    WHERE site = current_site() AND id = 0 AND p_mw > 10 * load_kw;)");
  define_check(R"(
    PERFORM trigger_transaction(check_site(p_mw), site => 1, idempotency_key => 1);
    PERFORM trigger_transaction(check_site(p_mw), site => 2, idempotency_key => 2);)");
  publish_samples(kNormalMw, 200ms);
  submit_flow(0, 0, kNormalMw);
  run_until_sent<site::Handoff>(0);
  run_for(kRoundTrip / 2 + 500us);
  faults.isolate_sites({2}, Direction::kBoth, 2s);
  publish_samples(kNormalMw, 1s);
  ASSERT_THAT(list_failed_actions(), ElementsAre("check_site 2 unknown"));
  publish_samples(kOverloadMw, 3s);
  EXPECT_EQ(count_sheds(1), 1);
  EXPECT_EQ(count_sheds(2), 1);
}

/// The parameter is what the check does at an overload.
class IdleKeyTest : public LastingOverloadTest, public testing::WithParamInterface<const char*> {};

TEST_P(IdleKeyTest, BlocksNoActionWhileItIsUnknown) {
  define_procedure("clear_alarm()", "DELETE FROM interlock WHERE site = 1 AND line = 1;");
  define_check(fmt::format("IF p_mw <= 1000 THEN PERFORM trigger_transaction(clear_alarm(), "
                           "site => 1); ELSE {} END IF;",
                           GetParam()),
               ", contingency => shed(0, 0, 1)");
  publish_samples(kNormalMw, 300ms);
  faults.isolate_sites({1}, Direction::kBoth, 20s);
  publish_samples(kNormalMw, 1s);
  ASSERT_THAT(list_failed_actions(), ElementsAre("clear_alarm - unknown"));
  for (int overload_count = 1; overload_count <= 2; ++overload_count) {
    publish_samples(kOverloadMw, 1s);
    publish_samples(kNormalMw, 1s);
    EXPECT_EQ(count_sheds(0), overload_count);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Actions, IdleKeyTest,
    testing::Values("SELECT load_kw INTO load FROM feeder WHERE site = 1 AND id = 0;",
                    "PERFORM trigger_transaction(shed(0, 0, 1));"));

TEST_F(LastingOverloadTest, UnknownKeyThatFirstRanAtTheOverloadRemovesTheContingency) {
  define_check(
      R"(IF p_mw > 1500 THEN SELECT load_kw INTO load FROM feeder WHERE site = 1 AND id = 0;
                  ELSIF p_mw > 1000 THEN PERFORM trigger_transaction(shed(1, 0, 1), site => 1);
                  END IF;)",
      ", contingency => shed(0, 0, 1)");
  publish_samples(kNormalMw, 300ms);
  faults.isolate_sites({1}, Direction::kOutgoing, 2s);
  publish_samples(kOverloadMw, 1s);
  publish_samples(1600, 3s);
  EXPECT_THAT((std::array{count_sheds(0), count_sheds(1)}), ElementsAre(0, 1));
}

TEST_F(LastingOverloadTest, TimeThatAllCallsShareIsNoPartOfTheirKeys) {
  define_procedure("trip_at(p_line integer, p_time timestamptz)", "CALL trip(p_line, 5);");
  define_procedure(
      "open_line(p_time timestamptz)",
      "FOR line IN 1..2 LOOP PERFORM trigger_transaction(trip_at(line, p_time)); END LOOP;");
  define_rule("overload", kOverloaded, "open_line(NEW.sampled_at)");
  set_interlock(2);
  publish_excesses({10, 20});
  EXPECT_THAT(list_trips(), ElementsAre("1:5"));
  clear_interlocks();
  publish_excesses({30, 40});
  EXPECT_THAT(list_trips(), ElementsAre("1:5", "2:5"));
}

TEST_F(LastingOverloadTest, RetryDoesNotChangeATargetThatAllCallsShare) {
  define_procedure("trip_end(p_end integer, p_line integer)", "CALL trip(p_line + p_end, 5);");
  define_procedure(
      "open_line(p_line integer)",
      "FOR side IN 1..2 LOOP PERFORM trigger_transaction(trip_end(side, p_line)); END LOOP;");
  define_rule("overload", kOverloaded, "open_line(NEW.mw::integer - 1000)");
  set_interlock(12);
  publish_excesses({10, 20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("11:5"));
}

TEST_F(LastingOverloadTest, CallsThatSwapTheirArgumentsRepeatNoWrite) {
  define_procedure("open_line(p_mw bigint)", R"(
    FOR step IN 1..2 LOOP
      PERFORM trigger_transaction(trip(CASE WHEN p_mw = 10 THEN step ELSE 5 - 2 * step END, step));
    END LOOP;)");
  define_rule("overload", kOverloaded, "open_line(NEW.mw::bigint - 1000)");
  set_interlock(2);
  publish_excesses({10, 20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:1"));
}

TEST_F(LastingOverloadTest, SubstituteAtAnotherSiteTakesOverTheKeyOfItsRank) {
  define_procedure("open_line(p_mw bigint)", R"(
    PERFORM trigger_transaction(trip(1, p_mw), site => 1, idempotency_key => 1);
    load := CASE WHEN p_mw = 10 THEN 2 ELSE 3 END;
    PERFORM trigger_transaction(trip(load::integer, p_mw), site => load, idempotency_key => 2);)");
  define_rule("overload", kOverloaded, "open_line(NEW.mw::bigint - 1000)");
  set_interlock(2);
  publish_excesses({10, 20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "3:20"));
}

TEST_F(LastingOverloadTest, ChildThatDdlSubstitutesTakesOverOnlyAFailedKey) {
  const auto define_children = [&](std::string_view first, std::string_view second) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE open_line() LANGUAGE plpgsql AS $$ BEGIN
      PERFORM trigger_transaction({}); PERFORM trigger_transaction({}); END $$;)",
                       first, second));
  };
  define_procedure("shed_again()", "CALL shed(1, 0, 1);");
  define_procedure("repaired_trip()", "CALL trip(3, 5);");
  define_children("shed(1, 0, 1)", "trip(2, 5)");
  define_rule("overload", kOverloaded, "open_line()");
  set_interlock(2);
  publish_excesses({10, 10});
  define_children("shed_again()", "trip(2, 5)");
  publish_excesses({10, 10});
  define_children("shed(1, 0, 1)", "repaired_trip()");
  publish_excesses({10, 10, 10});
  EXPECT_EQ(count_sheds(1), 1);
  EXPECT_THAT(list_trips(), ElementsAre("3:5"));
}

/// The parameter is the rule's action.
class OnceRuleTest : public LastingOverloadTest, public testing::WithParamInterface<const char*> {};

TEST_P(OnceRuleTest, StaysDueUntilItsSiteReturns) {
  define_procedure("delegate()", "PERFORM trigger_transaction(shed(1, 0, 1));");
  define_rule("overload", kOverloaded, fmt::format("{}, repeat => 'once'", GetParam()));
  faults.isolate_sites({1}, Direction::kBoth, 1s);
  run_for(500ms);
  publish_samples(kOverloadMw, 200ms);
  fail_over(0);
  publish_samples(kOverloadMw, 2s);
  EXPECT_EQ(count_sheds(1), 1);
}

INSTANTIATE_TEST_SUITE_P(Actions, OnceRuleTest,
                         testing::Values("shed(1, 0, 1)", "delegate()", "delegate(), site => 2"));

TEST_F(LastingOverloadTest, OnceRuleWhoseContingencyHasWrittenIsNotDue) {
  define_rule("overload", kOverloaded,
              "shed(1, 0, 1), repeat => 'once', contingency => shed(0, 0, 1)");
  faults.isolate_sites({1}, Direction::kBoth, 1s);
  run_for(500ms);
  publish_samples(kOverloadMw, 2s);
  EXPECT_THAT((std::array{count_sheds(0), count_sheds(1)}), ElementsAre(1, 0));
}

TEST_F(LastingOverloadTest, SilenceEndsTheEpisodeOfARuleWithoutACondition) {
  define_check("IF p_mw > 1000 THEN CALL shed(0, 0, 1); END IF;");
  for (const Duration silence : {50s, 65s, 0s}) {
    publish_samples(kOverloadMw, 200ms);
    run_for(silence);
  }
  EXPECT_EQ(count_sheds(0), 2);
}

TEST_F(LastingOverloadTest, FailureOfASilentSensorIsReported) {
  set_interlock(2);
  define_rule("overload", kOverloaded, "trip(2, 5)");
  publish_excesses({10});
  run_for(55s);
  EXPECT_THAT(list_reports(), IsEmpty());
  run_for(15s);
  EXPECT_THAT(list_reports(), SizeIs(1));
}

TEST_F(LastingOverloadTest, RuleThatInfersTheEndOfAnOverloadFromSeveralChildrenHasAWarning) {
  const auto list_warnings = [&] {
    return list_texts("SELECT warning FROM firmdb_rule_warnings WHERE site = 0");
  };
  define_check(R"(IF p_mw > 1000 THEN PERFORM trigger_transaction(trip(1, 5));
                  ELSE PERFORM trigger_transaction(shed(2, 0, 1)); END IF;)");
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("neither a condition nor a hold_off")));
  EXPECT_THAT(define("CREATE OR REPLACE RULE overload AS ON UPDATE TO flow "
                     "DO ALSO SELECT trigger_transaction(check_line(0))")
                  .warnings,
              ElementsAre(HasSubstr("neither a condition nor a hold_off")));
  define_rule("overload", "", "check_line(NEW.mw::bigint), hold_off => '1s'");
  EXPECT_THAT(list_warnings(), IsEmpty());
  define_rule("overload", kOverloaded, "check_line(NEW.mw::bigint)");
  EXPECT_THAT(list_warnings(), IsEmpty());
}

}  // namespace
}  // namespace firmdb::sim
