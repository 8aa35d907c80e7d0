// Turns the nodes' cumulative counters into the cluster's activity between two polls. It performs
// no I/O and is not thread-safe.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "launcher/status_probe.h"

namespace firmdb::dashboard {

/// The transactions of one criticality.
struct ClassActivity {
  std::map<std::string, double> status_counts;
  std::map<std::string, double> reason_counts;
  double slack_sum_seconds = 0;
  /// Transactions whose reason satisfies is_miss().
  double miss_count = 0;
  /// The transactions that rules fired, without their descendants.
  double firing_commit_count = 0;
  double firing_miss_count = 0;
  /// The committed firings that have children, and those children.
  double firing_parent_count = 0;
  double firing_child_count = 0;
};

struct ReadingActivity {
  double accepted_count = 0;
  double ignored_count = 0;
  double rejected_count = 0;
  double age_sum_seconds = 0;
};

/// What a site has refused or aborted for overload.
struct Refusals {
  /// The highest among the transactions; -1 if there is none.
  int criticality = -1;
  bool has_readings = false;
};

struct Activity {
  /// Keyed by the criticality label.
  std::map<std::string, ClassActivity> classes;
  ReadingActivity readings;
  std::map<SiteId, ReadingActivity> site_readings;
  std::map<SiteId, Refusals> site_refusals;
};

/// False for a commit and for the aborts that the application chose.
bool is_miss(std::string_view reason);

class ActivityTracker {
 public:
  /// A node's first report only sets its baseline. The work of a node that missed polls is counted
  /// when it answers again.
  Activity measure_activity(const std::vector<launcher::NodeReport>& reports);

 private:
  /// Keyed by node, then by the sample's name and label values.
  std::map<NodeId, std::map<std::string, double>> previous_values_;
};

}  // namespace firmdb::dashboard
