#include "dashboard/monitor.h"
#include "launcher/cluster_health.h"

#include <algorithm>
#include <condition_variable>
#include "net/clocks.h"

namespace firmdb::dashboard {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClassActivity, status_counts, reason_counts, slack_sum_seconds,
                                   miss_count, firing_commit_count, firing_miss_count,
                                   firing_parent_count, firing_child_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadingActivity, accepted_count, ignored_count, rejected_count,
                                   age_sum_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refusals, criticality, has_readings)

namespace {

Json describe_node(const config::ReplicaConfig& replica, const launcher::NodeReport& report) {
  Json node = {{"name", config::format_node(report.node)},
               {"shard", report.node.shard_index},
               {"address", config::format_address(replica.address)},
               {"role", report.get_role()}};
  if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
    node["term"] = status->term;
    node["applied_index"] = status->applied_index;
    node["version"] = status->versions.supported;
    node["active_version"] = status->versions.active;
    node["voters"] = status->role == "nonmember"
                         ? std::vector<ReplicaIndex>()
                         : launcher::list_current_voters(status->membership);
    node["is_diverged"] = status->is_diverged;
    for (const NodeStatus::Metric& metric : status->metrics) {
      if (metric.name == "firmdb_admission_level") {
        node["admission_level"] = metric.value;
      }
    }
  }
  return node;
}

/// `site` has its "nodes". It gets a "leader", the index in "nodes" of the first shard's, only if
/// no element of `leaders`, by shard index, is missing. Its "admission_level" is the highest among
/// them.
void describe_leaders(const std::vector<std::optional<NodeId>>& leaders, Json& site) {
  double admission_level = 0;
  for (const Json& node : site["nodes"]) {
    const std::optional<NodeId>& leader = leaders.at(node["shard"].get<std::size_t>());
    if (leader && node["name"] == config::format_node(*leader)) {
      admission_level = std::max(admission_level, node.value("admission_level", 0.0));
    }
  }
  site["shard_count"] = leaders.size();
  site["admission_level"] = admission_level;
  if (std::ranges::all_of(leaders, &std::optional<NodeId>::has_value)) {
    const auto is_leader = [name = config::format_node(*leaders.front())](const Json& node) {
      return node["name"] == name;
    };
    site["leader"] =
        std::find_if(site["nodes"].begin(), site["nodes"].end(), is_leader) - site["nodes"].begin();
  }
}

}  // namespace

Monitor::Monitor(MonitorOptions options, ActionSampler& sampler)
    : options_(std::move(options)),
      sampler_(sampler),
      watcher_(options_.client.cluster_file,
               config::load_cluster_config(options_.client.cluster_file)),
      probe_(options_.client.cluster_file, options_.client.role,
             std::chrono::milliseconds(options_.poll_interval_ms)) {
  poll_cluster();
  thread_ = std::jthread([this](const std::stop_token& token) { run_polling_loop(token); });
}

std::string Monitor::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

std::vector<launcher::NodeReport> Monitor::get_reports() const {
  const std::lock_guard lock(mutex_);
  return reports_;
}

void Monitor::run_polling_loop(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    const auto next_poll_at = Clock::now() + std::chrono::milliseconds(options_.poll_interval_ms);
    poll_cluster();
    std::unique_lock lock(mutex_);
    stop_condition.wait_until(lock, stop_token, next_poll_at, [] { return false; });
  }
}

void Monitor::poll_cluster() {
  watcher_.reload_if_changed();
  // Responsive nodes read their counters now, even if another node delays the end of the query.
  const Clock::time_point previous_poll_at = std::exchange(polled_at_, Clock::now());
  const WallTime wall_time = net::read_wall_clock();
  const double wall_time_ms = Milliseconds(wall_time.time_since_epoch()).count();
  std::vector<launcher::NodeReport> reports = probe_.query_nodes(config_.list_nodes());
  const Activity activity = tracker_.measure_activity(reports);
  record_activity(activity, polled_at_ - previous_poll_at);
  sampler_.record_actions(reports);
  if (std::ranges::any_of(reports, [](const launcher::NodeReport& report) {
        return std::holds_alternative<NodeStatus>(report.status);
      })) {
    updated_at_ms_ = wall_time_ms;
  }

  launcher::Diagnosis diagnosis = launcher::diagnose_cluster(config_, reports);
  add_rule_warnings(reports, diagnosis);
  std::string state = serialize_json({{"cluster", config_.name},
                                      {"time_ms", history_.back()["time_ms"]},
                                      {"wall_time_ms", wall_time_ms},
                                      {"updated_at_ms", updated_at_ms_},
                                      {"poll_interval_ms", options_.poll_interval_ms},
                                      {"health", to_string(diagnosis.health)},
                                      {"warnings", diagnosis.problems},
                                      {"operations", diagnosis.operations},
                                      {"sites", describe_sites(reports)},
                                      {"history", history_}});
  const std::lock_guard lock(mutex_);
  state_ = std::move(state);
  reports_ = std::move(reports);
}

void Monitor::record_activity(const Activity& activity, Milliseconds duration) {
  const auto make_interval = [&](const ReadingActivity& readings) {
    return Json{{"time_ms", Milliseconds(polled_at_ - started_at_).count()},
                {"duration_ms", duration.count()},
                {"readings", readings}};
  };
  history_.emplace_back(make_interval(activity.readings))["classes"] = activity.classes;
  for (const auto& [site, refusals] : activity.site_refusals) {
    history_.back()["refusals"][std::to_string(site)] = refusals;
  }
  if (history_.size() > kMaxHistorySize) {
    history_.pop_front();
  }
  for (const auto& [site, readings] : activity.site_readings) {
    if (readings.accepted_count > 0) {
      latest_readings_[site] = make_interval(readings);
    }
  }
}

Json Monitor::describe_sites(const std::vector<launcher::NodeReport>& reports) const {
  Json sites = Json::array();
  for (const launcher::NodeReport& report : reports) {
    sites[report.node.site]["nodes"].push_back(
        describe_node(config_.get_replica(report.node), report));
  }
  std::vector<std::vector<std::optional<NodeId>>> leaders(sites.size());
  for (const ShardId shard : config_.list_shards()) {
    leaders[get_site(shard)].push_back(launcher::find_reported_leader(reports, shard));
  }
  for (std::size_t site = 0; site < sites.size(); ++site) {
    describe_leaders(leaders[site], sites[site]);
  }
  for (const auto& [site, interval] : latest_readings_) {
    sites[site]["latest_readings"] = interval;
  }
  return sites;
}

}  // namespace firmdb::dashboard
