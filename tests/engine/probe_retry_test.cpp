// Episodes of a rule without a condition, one of whose children fails or has an unknown result.
#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kOverloadMw = 1055;
constexpr double kNormalMw = 945;
const auto kOpenEpisodeReport = HasSubstr("flow(0, 0): the episode stays open");
const auto kSkippedSampleReport = HasSubstr("flow(0, 0): the rule does not act");

/// The parameter is the rule's `site` option.
class ProbeRetryTest : public RetryFixture, public testing::WithParamInterface<const char*> {
 public:
  void define_scheme(std::string_view body) {
    define_procedure("relieve(p_mw bigint)", body);
    define_rule("overload", "", fmt::format("relieve(NEW.mw::bigint - 1000){}", GetParam()));
  }

  void publish_samples(double mw, int sample_count) {
    publish_series(std::vector<double>(sample_count, mw), 100ms);
  }

  /// Each overload has `sample_count` samples, and is followed by as many normal ones.
  void publish_overloads(int overload_count, int sample_count) {
    for (int index = 0; index < overload_count; ++index) {
      publish_samples(kOverloadMw, sample_count);
      publish_samples(kNormalMw, sample_count);
    }
  }
};

TEST_P(ProbeRetryTest, FailedSecondStageDoesNotEndTheEpisode) {
  define_scheme(R"(IF p_mw > 500 THEN PERFORM trigger_transaction(trip(2, 1));
                   ELSIF p_mw > 0 THEN PERFORM trigger_transaction(shed(1, 0, 1)); END IF;)");
  publish_samples(kOverloadMw, 3);
  faults.isolate_sites({2}, Direction::kBoth, 10s);
  publish_samples(1600, 6);
  publish_samples(kOverloadMw, 6);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_THAT(list_report_messages(), ElementsAre(kOpenEpisodeReport, kSkippedSampleReport));
  publish_samples(kNormalMw, 3);
  publish_samples(kOverloadMw, 3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);
}

TEST_P(ProbeRetryTest, FailedSiblingThatHadNothingToDoDoesNotEndTheEpisode) {
  define_procedure("stage_1(p_mw bigint)", "IF p_mw <= 500 THEN CALL shed(1, 0, 1); END IF;");
  define_procedure("stage_2(p_mw bigint)", "IF p_mw > 500 THEN CALL trip(2, 1); END IF;");
  define_scheme(R"(PERFORM trigger_transaction(stage_1(p_mw));
                   PERFORM trigger_transaction(stage_2(p_mw));)");
  publish_samples(kOverloadMw, 3);
  set_interlock(2);
  publish_samples(1600, 3);
  publish_samples(kOverloadMw, 3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_THAT(list_report_messages(), ElementsAre(kOpenEpisodeReport, kSkippedSampleReport));
}

TEST_P(ProbeRetryTest, EachOverloadThatAFailedProbeHidesIsReported) {
  set_interlock(2);
  define_scheme(R"(IF p_mw > 0 THEN PERFORM trigger_transaction(shed(1, 0, 1));
                   ELSE PERFORM trigger_transaction(trip(2, 1)); END IF;)");
  publish_overloads(3, 3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_THAT(list_trips(), testing::IsEmpty());
  EXPECT_THAT(list_report_messages(),
              ElementsAre(kOpenEpisodeReport, kSkippedSampleReport, kOpenEpisodeReport,
                          kSkippedSampleReport, kOpenEpisodeReport));
  EXPECT_EQ(list_reports().at(0).info.procedure, "trip");
}

TEST_P(ProbeRetryTest, SiblingThatHasFailedInTheEpisodeDoesNotKeepItOpen) {
  set_interlock(2);
  define_scheme(R"(IF p_mw > 0 THEN PERFORM trigger_transaction(shed(1, 0, 1)); END IF;
                   PERFORM trigger_transaction(trip(2, 1));)");
  publish_overloads(3, 3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 3);
  EXPECT_THAT(list_report_messages(),
              testing::Contains(HasSubstr("its episode has ended")).Times(3));
}

/// Sites 1 and 2 each get a child that writes only during an overload.
class UnknownChildTest : public ProbeRetryTest {
 public:
  UnknownChildTest() {
    define_procedure("check_site(p_mw bigint)", R"(
      UPDATE feeder SET load_kw = load_kw - 1
      WHERE site = current_site() AND id = 0 AND p_mw > load_kw - 100;)");
    define_scheme(R"(
      PERFORM trigger_transaction(check_site(p_mw), site => 1, idempotency_key => 1);
      PERFORM trigger_transaction(check_site(p_mw), site => 2, idempotency_key => 2);)");
  }

  /// Site 2 gets the handoff of its child for a sample of `mw`, and is isolated before it answers.
  void isolate_site_after_handoff(double mw, Duration duration) {
    publish_samples(kNormalMw, 2);
    submit_flow(0, 0, mw);
    run_until_sent<site::Handoff>(std::string_view(GetParam()).empty() ? 0 : 3);
    run_for(kRoundTrip / 2 + 500us);
    faults.isolate_sites({2}, Direction::kBoth, duration);
    run_for(100ms);
    publish_samples(mw, 6);
    ASSERT_THAT(list_failed_actions(), ElementsAre("check_site 2 unknown"));
  }
};

TEST_P(UnknownChildTest, SiblingActsOnEachOverload) {
  isolate_site_after_handoff(kNormalMw, 10s);
  publish_overloads(3, 6);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 3);
}

TEST_P(UnknownChildTest, ActsOnceIfItHasWritten) {
  isolate_site_after_handoff(kOverloadMw, 1500ms);
  publish_samples(kOverloadMw, 25);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

INSTANTIATE_TEST_SUITE_P(Homes, ProbeRetryTest, testing::Values("", ", site => 3"));
INSTANTIATE_TEST_SUITE_P(Homes, UnknownChildTest, testing::Values("", ", site => 3"));

}  // namespace
}  // namespace firmdb::sim
