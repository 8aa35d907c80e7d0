#include "bench/cli/shed.h"

#include <fmt/ostream.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/cpu_affinity.h"
#include "bench/driver/host_usage.h"
#include "bench/shedding/shed_history.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 1ms;
constexpr Duration kMaxP99 = 100ms;
constexpr Duration kSetupTimeout = 30s;

/// The nodes are on this machine, so it is their time too.
WallTime read_wall_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

template <typename T>
T get_value(Result<T> result) {
  if (const auto* error = std::get_if<Error>(&result)) {
    throw std::runtime_error(fmt::format("{}: {}", to_string(error->reason), error->message));
  }
  return std::move(std::get<T>(result));
}

/// Returns when `site` has stored a sample of each of its feeders. Until then a scan correctly
/// omits the feeders that have never reported, which check_shed_history counts as a violation.
void publish_first_loads(const BlockingClient& client, SiteId site, const ShedOptions& options) {
  const WallTime deadline = read_wall_clock() + kSetupTimeout;
  for (WallTime now = read_wall_clock(); now < deadline; now = read_wall_clock()) {
    std::vector<Row> loads;
    loads.reserve(kFeedersPerSite);
    for (std::int64_t id = 0; id < kFeedersPerSite; ++id) {
      loads.push_back(make_load_row(options, (site * kFeedersPerSite) + id, now));
    }
    if (client.publish_readings("feeder_load", std::move(loads)).accepted_count ==
        kFeedersPerSite) {
      return;
    }
    std::this_thread::sleep_for(kTickInterval);
  }
  throw std::runtime_error(
      fmt::format("site {} did not accept the first loads within {} s", site, kSetupTimeout / 1s));
}

class ShedClients {
 public:
  ShedClients(const std::filesystem::path& cluster_file, const ShedOptions& options) {
    for (SiteId site = 0; site < kShedSiteCount; ++site) {
      clients_.push_back(
          get_value(Client::connect({.cluster_file = cluster_file, .home_site = site})));
    }
    const BlockingClient client(*clients_.front());
    get_value(client.apply_definitions(make_shed_definitions(options)));
    for (const std::string& statement : list_shed_inserts()) {
      get_value(client.execute_sql(statement, {}, {.timeout = kSetupTimeout}).get_result());
    }
    const auto record_outcome = [this](std::uint64_t /*sequence*/, Outcome&& outcome) {
      if (!outcome.info.rule.empty()) {
        const Duration latency = read_wall_clock() - outcome.info.event_time;
        const std::scoped_lock lock(mutex_);
        history_.firings.push_back({std::move(outcome), latency});
      }
    };
    for (const std::unique_ptr<Client>& follower : clients_) {
      follower->follow_outcomes({.start_sequence = 0}, {.on_record = record_outcome});
    }
    for (SiteId site = 0; site < kShedSiteCount; ++site) {
      publish_first_loads(BlockingClient(*clients_[site]), site, options);
    }
  }

  void perform_actions(SiteId site, ShedActions actions, WallTime now) {
    Client& client = *clients_[site];
    if (!actions.loads.empty()) {
      client.publish_readings("feeder_load", std::move(actions.loads), [](PublishResult&&) {});
    }
    if (!actions.requests.empty()) {
      client.publish_readings("shed_request", std::move(actions.requests), [](PublishResult&&) {});
    }
    if (actions.runs_check) {
      client.execute_sql(kCheckQuery, {}, kCheckOptions, [this, now](TransactionResult&& result) {
        const Duration latency = read_wall_clock() - now;
        const std::scoped_lock lock(mutex_);
        history_.checks.push_back({std::move(result.decision), latency});
      });
    }
  }

  /// Waits for the checks in progress, and closes the clients.
  ShedHistory take_history() {
    std::this_thread::sleep_for(kCheckOptions.timeout + kAnswerGrace);
    clients_.clear();
    return std::move(history_);
  }

 private:
  std::mutex mutex_;
  ShedHistory history_;
  std::vector<std::unique_ptr<Client>> clients_;
};

void print_summary(std::ostream& log, std::string_view name, const LatencySummary& summary) {
  const auto format_ms = [](Duration latency) {
    return latency == Duration::max() ? "-" : fmt::format("{:.1f}", latency / 1.0ms);
  };
  fmt::print(log, "{:<8} {:>7} {:>9} {:>7} {:>7} {:>7} {:>8.2f}\n", name, summary.count,
             summary.commit_count, format_ms(summary.median), format_ms(summary.p99),
             format_ms(summary.maximum), summary.mean_attempt_count);
}

void print_failures(std::ostream& log, const ShedHistory& history) {
  std::map<Reason, std::pair<std::size_t, std::string>> failures;
  for (const auto& [outcome, latency] : history.firings) {
    if (const Decision& decision = outcome.decision; decision.status != Status::kCommitted) {
      auto& [count, message] = failures[decision.error.reason];
      ++count;
      message = decision.error.message;
    }
  }
  for (const auto& [reason, failure] : failures) {
    fmt::print(log, "{} firings ended with {}: {}\n", failure.first, to_string(reason),
               failure.second);
  }
}

}  // namespace

ShedResult run_shed(const ShedArguments& arguments, const std::atomic<bool>& is_interrupted,
                    std::ostream& log) {
  const ShedOptions& options = arguments.options;
  TestCluster cluster(config::make_local_config({.site_count = kShedSiteCount, .first_port = 0},
                                                make_shed_network()),
                      arguments.cluster, list_allowed_cpus());
  cluster.get_cluster().start_nodes();
  cluster.get_cluster().wait_until_ready();
  ShedClients clients(cluster.get_cluster().get_cluster_file(), options);
  const Duration first_steal_time = sample_host({}).steal_time;
  const WallTime start_time = read_wall_clock();
  ShedSchedule schedule(options, start_time);
  for (WallTime now = start_time; !schedule.is_finished(now); now = read_wall_clock()) {
    if (is_interrupted) {
      throw std::runtime_error("interrupted");
    }
    auto actions = schedule.take_actions(now);
    for (SiteId site = 0; site < kShedSiteCount; ++site) {
      clients.perform_actions(site, std::move(actions.at(site)), now);
    }
    std::this_thread::sleep_for(kTickInterval);
  }
  const double steal_cores =
      std::chrono::duration<double>(sample_host({}).steal_time - first_steal_time) /
      (read_wall_clock() - start_time);
  const ShedHistory history = clients.take_history();
  const LatencySummary firings = summarize_firings(history);
  log << "           count committed  p50 ms  p99 ms  max ms attempts\n";
  print_summary(log, "firings", firings);
  print_summary(log, "checks", summarize_checks(history));
  print_failures(log, history);
  const std::vector<std::string> violations = check_shed_history(options, history);
  for (const std::string& violation : violations) {
    fmt::print(log, "violation: {}\n", violation);
  }
  const ShedResult result{violations.size(), firings.commit_count,
                          firings.commit_count * 1000 >= std::size_t{options.firing_count} * 999 &&
                              firings.p99 < kMaxP99};
  fmt::print(log, "goal {}; {} violations; {:.2f} cores of steal\n",
             result.meets_goal ? "met" : "missed", result.violation_count, steal_cores);
  return result;
}

}  // namespace firmdb::bench
