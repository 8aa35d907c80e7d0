#include "dashboard/activity.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

namespace firmdb::dashboard {
namespace {

using Metric = NodeStatus::Metric;

std::string get_label(const Metric& metric, std::string_view name) {
  const auto label = std::ranges::find(metric.labels, name, &Metric::Label::name);
  return label != metric.labels.end() ? label->value : "";
}

std::string make_sample_key(const Metric& metric) {
  std::string key = metric.name;
  for (const Metric::Label& label : metric.labels) {
    key += ' ' + label.value;
  }
  return key;
}

double ReadingActivity::* find_reading_field(std::string_view name) {
  static const std::map<std::string_view, double ReadingActivity::*> kFields{
      {"firmdb_readings_accepted_total", &ReadingActivity::accepted_count},
      {"firmdb_readings_ignored_total", &ReadingActivity::ignored_count},
      {"firmdb_readings_rejected_total", &ReadingActivity::rejected_count},
      {"firmdb_reading_age_seconds_sum", &ReadingActivity::age_sum_seconds}};
  const auto field = kFields.find(name);
  return field != kFields.end() ? field->second : nullptr;
}

void add_increase(Activity& activity, SiteId site, const Metric& metric, double increase) {
  const std::string label = get_label(metric, "criticality");
  const std::string reason = get_label(metric, "reason");
  if (const auto field = find_reading_field(metric.name)) {
    activity.readings.*field += increase;
    activity.site_readings[site].*field += increase;
  } else if (metric.name == "firmdb_transactions_total") {
    activity.classes[label].status_counts[get_label(metric, "status")] += increase;
  } else if (metric.name == "firmdb_transaction_failures_total") {
    activity.classes[label].reason_counts[reason] += increase;
    activity.classes[label].miss_count += is_miss(reason) ? increase : 0;
    if (int criticality = 0;
        reason == to_string(Reason::kOverload) && absl::SimpleAtoi(label, &criticality)) {
      int& highest = activity.site_refusals[site].criticality;
      highest = std::max(highest, criticality);
    }
  } else if (metric.name == "firmdb_publishes_refused_total") {
    activity.site_refusals[site].has_readings = true;
  } else if (metric.name == "firmdb_commit_slack_seconds_sum") {
    activity.classes[label].slack_sum_seconds += increase;
  } else if (metric.name == "firmdb_rule_outcomes_total") {
    activity.classes[label].firing_commit_count +=
        reason == to_string(Reason::kNone) ? increase : 0;
    activity.classes[label].firing_miss_count += is_miss(reason) ? increase : 0;
  } else if (metric.name == "firmdb_rule_parents_total") {
    activity.classes[label].firing_parent_count += increase;
  } else if (metric.name == "firmdb_rule_children_total") {
    activity.classes[label].firing_child_count += increase;
  }
}

/// A restart resets all counters. A decreasing histogram sum does not prove one, because a reading
/// stamped slightly in the future has a negative age.
bool has_restarted(const NodeStatus& status, const std::map<std::string, double>& previous_values) {
  return std::ranges::any_of(status.metrics, [&](const Metric& metric) {
    const auto previous = previous_values.find(metric.name);
    return metric.name == "process_cpu_seconds_total" && previous != previous_values.end() &&
           metric.value < previous->second;
  });
}

}  // namespace

bool is_miss(std::string_view reason) {
  return std::ranges::none_of(
      std::array{Reason::kNone, Reason::kNotNeeded, Reason::kRolledBack, Reason::kRaisedException,
                 Reason::kHeldOff, Reason::kShadow, Reason::kCanceled},
      [&](Reason intended) { return reason == to_string(intended); });
}

Activity ActivityTracker::measure_activity(const std::vector<launcher::NodeReport>& reports) {
  Activity activity;
  for (const launcher::NodeReport& report : reports) {
    const auto* status = std::get_if<NodeStatus>(&report.status);
    if (status == nullptr) {
      continue;
    }
    const bool has_baseline = previous_values_.contains(report.node);
    std::map<std::string, double>& values = previous_values_[report.node];
    if (has_restarted(*status, values)) {
      values.clear();
    }
    for (const Metric& metric : status->metrics) {
      const double increase =
          metric.value - std::exchange(values[make_sample_key(metric)], metric.value);
      if (has_baseline && (increase > 0 || (increase < 0 && metric.name.ends_with("_sum")))) {
        add_increase(activity, report.node.site, metric, increase);
      }
    }
  }
  return activity;
}

}  // namespace firmdb::dashboard
