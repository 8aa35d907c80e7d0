// Retries while a site fails over, or does not answer for a firing that it may have run.
#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// The second child fails until the load of its feeder is raised.
constexpr const char* kShedTwo = R"(
  PERFORM trigger_transaction(shed(1, 0, 10));
  PERFORM trigger_transaction(shed(2, 0, 150));)";

class RemoteRetryTest : public RetryFixture {
 public:
  void publish_overload(int sample_count) {
    publish_excesses(std::vector<double>(sample_count, 100));
  }

  void run_overload_with_repair() {
    publish_overload(3);
    query_rows(2, "UPDATE feeder SET load_kw = 1000 WHERE site = 2 AND id = 0");
    publish_overload(4);
  }

  /// Site 3 gets the handoff of the first sample's child, and is cut off before it answers.
  void cut_after_handoff(SiteId sender, Duration duration) {
    submit_flow(0, 0, 1010);
    run_until_sent<site::Handoff>(sender);
    run_for(kRoundTrip / 2 + 100us);
    faults.isolate_sites({3}, Direction::kBoth, duration);
  }
};

TEST_F(RemoteRetryTest, KeyThatFailsAfterItsTableIsDroppedIsReported) {
  set_interlock(3);
  define_procedure("plan()", "PERFORM trigger_transaction(trip(3, 5), site => 3);");
  define_rule("overload", kOverloaded, "plan()");
  cut_after_handoff(0, 3s);
  run_for(1s);
  ASSERT_THAT(list_failed_actions(), ElementsAre("trip - unknown"));
  define("DROP TABLE flow");
  run_for(5s);
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip at site 3")));
}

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
    PERFORM trigger_transaction(check_site(1, mw), idempotency_key => 1);
    PERFORM trigger_transaction(check_site(3, mw), idempotency_key => 3);)");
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

/// The parameter is the rule's `site`.
class UnknownKeyTest : public RemoteRetryTest, public testing::WithParamInterface<int> {
 public:
  /// The first sample selects line 3, and later ones line 1.
  UnknownKeyTest() {
    define_procedure("plan(p_mw bigint)", R"(
      load := CASE WHEN p_mw = 10 THEN 3 ELSE 1 END;
      PERFORM trigger_transaction(trip(load::integer, p_mw), site => load,
                                  idempotency_key => load);)");
    define_rule("overload", kOverloaded,
                fmt::format("plan(NEW.mw::bigint - 1000), site => {}", GetParam()));
  }
};

TEST_P(UnknownKeyTest, NoOtherKeyStartsWhileItMayHaveWritten) {
  cut_after_handoff(GetParam(), 2s);
  publish_overload(15);
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip 3 unknown"));
  publish_overload(15);
  EXPECT_THAT(list_trips(), ElementsAre("3:10"));
  EXPECT_THAT(list_failed_actions(), IsEmpty());
}

TEST_P(UnknownKeyTest, OtherKeyStartsOnceItHasFailed) {
  set_interlock(3);
  cut_after_handoff(GetParam(), 2s);
  publish_overload(30);
  EXPECT_THAT(list_trips(), ElementsAre("1:100"));
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("trip with key 3 at site 3")));
}

TEST_P(UnknownKeyTest, ItStaysListedAfterItsEpisodeAndIsReportedWhenItFails) {
  set_interlock(3);
  cut_after_handoff(GetParam(), 2s);
  publish_overload(10);
  end_overload();
  EXPECT_THAT(list_failed_actions(), ElementsAre("trip 3 unknown"));
  EXPECT_THAT(list_reports(), IsEmpty());
  run_for(2s);
  EXPECT_THAT(list_failed_actions(), IsEmpty());
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("raised_exception")));
}

INSTANTIATE_TEST_SUITE_P(Homes, UnknownKeyTest, testing::Values(0, 2));

/// The parameter is the time from the end of the episode to a failover, in units of 250 us.
class ReportFailoverTest : public RetryFixture, public testing::WithParamInterface<int> {};

TEST_P(ReportFailoverTest, FailureIsReportedExactlyOnce) {
  define_procedure("plan()", kShedTwo);
  define_rule("overload", kOverloaded, "plan()");
  publish_excesses({10});
  publish_series({500}, GetParam() * 250us);
  fail_over(0);
  run_for(200ms);
  end_overload();
  run_for(200ms);
  EXPECT_THAT(list_reports(), SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(Delays, ReportFailoverTest, testing::Range(0, 16));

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
