#include "bench/report/time_report.h"

#include <gmock/gmock.h>

#include "bench/report/limit_report.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class TimeReportTest : public testing::Test {
 protected:
  /// Five sites of one leader, each of which computes 10% of 10 s and sends 5%.
  TimeReportTest() {
    workload_.cluster.replica_count = 1;
    workload_.phases = {{.start = 0s, .end = 1s},
                        {.start = 1200ms, .end = 2100ms, .start_rate_per_s = 1}};
    workload_.duration = 3s;
    for (SiteId site = 0; site < 5; ++site) {
      record_.push_back({.site = site, .nodes = {{}}});
      set_times(site, 1, 0);
      origins_.push_back({.latency = {100, 20ms, 30ms + (site * 1ms)}});
    }
  }

  void set_times(SiteId site, double computing_seconds, double stalled_seconds) {
    const auto make_status = [&](double scale) {
      NodeStatus status{.role = "leader"};
      for (const auto& [name, seconds] : {std::pair("computing", computing_seconds),
                                          {"sending", 0.5},
                                          {"waiting", 9.5 - computing_seconds},
                                          {"cpu", computing_seconds + 0.5 - stalled_seconds}}) {
        status.metrics.push_back({.name = std::string("firmdb_loop_") + name + "_seconds_total",
                                  .value = 100 + (scale * seconds)});
      }
      return status;
    };
    record_[site].nodes[0].peak_start_status = make_status(0);
    record_[site].nodes[0].peak_end_status = make_status(1);
  }

  Json describe() const { return describe_time(workload_, record_, origins_); }
  std::string get_last_cause() const { return describe()["sites"][0]["cause"]; }

  Workload workload_;
  RunRecord record_;
  std::vector<OriginScore> origins_;
};

TEST_F(TimeReportTest, GivesTheMedianAndTheLastNodeOfThePeak) {
  set_times(1, 4, 0);
  const Json time = describe();
  EXPECT_EQ(time["start_ms"], 1000);
  EXPECT_EQ(time["end_ms"], 2500);
  EXPECT_EQ(time["leaders"]["computing"],
            (Json{{"p50", 0.1}, {"p90", 0.4}, {"max", 0.4}, {"last", "1.0"}}));
  EXPECT_EQ(time["site_p99_ms"]["p50"], 32);
  EXPECT_THAT(format_time(time), HasSubstr("Last: site 4 missed 0 of 100, p99 34.0 ms; waiting"));
}

TEST_F(TimeReportTest, NamesWhyTheSiteWithMostMissesWasLast) {
  origins_[2].miss_count = 3;
  EXPECT_EQ(describe()["sites"][0]["site"], 2);
  EXPECT_THAT(get_last_cause(), StartsWith("waiting for others"));
  set_times(2, 9, 0);
  EXPECT_EQ(get_last_cause(), "more work: a thread was busy 95% of the time");
  set_times(2, 9, 3);
  EXPECT_EQ(get_last_cause(), "a slower machine: stalled 30% of the time");
  std::swap(record_[2].nodes[0].peak_start_status, record_[2].nodes[0].peak_end_status);
  EXPECT_THAT(get_last_cause(), HasSubstr("restarted"));
  workload_.faults.push_back({.kind = FaultKind::kPause, .sites = {2}});
  EXPECT_EQ(get_last_cause(), "a fault: pause at 0 ms");
}

TEST(BareCommitTest, TakesEachStepFromTheRoundInWhichItStarts) {
  BareRecord record{.start = -10ms, .rounds = std::vector<BareRound>(6, {12ms, 5ms, 1ms})};
  EXPECT_EQ(compute_bare_commit(record, 0ms), 19ms);
  record.rounds[2].witness = 9ms;
  EXPECT_EQ(compute_bare_commit(record, 0ms), 23ms);
  record.rounds[1].votes = kNoBareReply;
  EXPECT_EQ(compute_bare_commit(record, 0ms), 29ms);
  EXPECT_EQ(compute_bare_commit(record, 40ms), std::nullopt);
}

}  // namespace
}  // namespace firmdb::bench
