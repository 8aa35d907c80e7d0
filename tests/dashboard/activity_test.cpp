#include "dashboard/activity.h"

#include <gtest/gtest.h>

namespace firmdb::dashboard {
namespace {

launcher::NodeReport make_report(SiteId site, double cpu_seconds, double commit_count,
                                 const std::string& criticality = "8") {
  return {.node = {site, 0},
          .status = NodeStatus{.metrics = {{"process_cpu_seconds_total", {}, cpu_seconds},
                                           {"firmdb_transactions_total",
                                            {{"criticality", criticality}, {"status", "committed"}},
                                            commit_count}}}};
}

double count_commits(Activity activity) { return activity.classes["8"].status_counts["committed"]; }

TEST(ActivityTracker, SumsIncreasesAfterTheFirstReport) {
  ActivityTracker tracker;
  EXPECT_EQ(
      count_commits(tracker.measure_activity({make_report(0, 1, 100), make_report(1, 1, 50)})), 0);
  EXPECT_EQ(
      count_commits(tracker.measure_activity({make_report(0, 2, 103), make_report(1, 2, 54)})), 7);
}

TEST(ActivityTracker, KeepsTheBaselineOfAnUnreachableNode) {
  ActivityTracker tracker;
  tracker.measure_activity({make_report(0, 1, 100)});
  EXPECT_EQ(count_commits(tracker.measure_activity({{.node = {0, 0}, .status = Error{}}})), 0);
  EXPECT_EQ(count_commits(tracker.measure_activity({make_report(0, 2, 105)})), 5);
}

TEST(ActivityTracker, CountsFromZeroAfterARestart) {
  ActivityTracker tracker;
  tracker.measure_activity({make_report(0, 9, 100)});
  EXPECT_EQ(count_commits(tracker.measure_activity({make_report(0, 1, 4)})), 4);
}

TEST(ActivityTracker, AttributesRefusalsForOverloadToTheirSite) {
  const auto make_refusals = [](double count) {
    const auto make_failures = [&](const char* criticality, const char* reason) {
      return NodeStatus::Metric{"firmdb_transaction_failures_total",
                                {{"criticality", criticality}, {"reason", reason}},
                                count};
    };
    return std::vector<launcher::NodeReport>{
        {.node = {0, 0},
         .status =
             NodeStatus{.metrics = {make_failures("10", "overload"), make_failures("2", "overload"),
                                    make_failures("15", "conflict")}}},
        {.node = {1, 0},
         .status = NodeStatus{.metrics = {{"firmdb_publishes_refused_total", {}, count}}}}};
  };
  ActivityTracker tracker;
  tracker.measure_activity(make_refusals(1));
  const auto refusals = tracker.measure_activity(make_refusals(2)).site_refusals;
  EXPECT_EQ(refusals.at(0).criticality, 10);
  EXPECT_FALSE(refusals.at(0).has_readings);
  EXPECT_TRUE(refusals.at(1).has_readings);
  EXPECT_TRUE(tracker.measure_activity(make_refusals(2)).site_refusals.empty());
}

}  // namespace
}  // namespace firmdb::dashboard
