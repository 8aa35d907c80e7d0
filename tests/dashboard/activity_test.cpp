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

}  // namespace
}  // namespace firmdb::dashboard
