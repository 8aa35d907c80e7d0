// Prints the CPU time that a leader spends on a reading, with rules that have windows or a setting.
// A simulated site of three replicas gets 250,000 readings/s in aligned frames.
#include <fmt/format.h>

#include <ctime>
#include <random>

#include "sim/faults/fault_injector.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr int kSensorCount = 4167;
constexpr int kRowsPerRequest = 463;
constexpr Duration kFramePeriod = 16'667us;

class Site {
 public:
  explicit Site(const std::vector<std::string>& conditions) {
    std::string script = R"(
        CREATE TABLE phasor (site int, id int, hz float8, mw float8, kv float8, at timestamptz,
          PRIMARY KEY (site, id)) WITH (site_column = site, time_column = at, valid_for = '1s');
        CREATE TABLE setting (site int, id int, max_mw float8, PRIMARY KEY (site, id))
          WITH (site_column = site);
        CREATE PROCEDURE trip() LANGUAGE plpgsql AS 'BEGIN END';)";
    for (const std::string& condition : conditions) {
      script += fmt::format(
          "CREATE RULE r{} AS ON UPDATE TO phasor WHERE {} DO SELECT trigger_transaction(trip());",
          script.size(), condition);
    }
    FIRMDB_ASSERT(
        !client_.run_request<std::optional<Error>>(&ClientCore::wait_until_connected, 5s));
    FIRMDB_ASSERT(std::holds_alternative<DefinitionResult>(
        client_.run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script)));
    for (int id = 1; id <= kSensorCount; ++id) {
      const auto result = client_.run_request<TransactionResult>(
          &ClientCore::execute_sql, client_.create_ticket({}),
          "INSERT INTO setting VALUES (0, $1, 1000)", Row{id});
      FIRMDB_ASSERT(result.decision.status == Status::kCommitted);
    }
  }

  /// Returns the leaders' CPU time for each sensor, in nanoseconds.
  double publish_frames(int frame_count) {
    std::clock_t leader_clock = 0;
    for (Node& node : cluster_.get_nodes()) {
      node.get_process().set_iteration_observer(
          [&, last_clock = std::clock_t{0}](bool is_start) mutable {
            const std::clock_t previous_clock = std::exchange(last_clock, std::clock());
            leader_clock += !is_start && node.is_running_leader() ? last_clock - previous_clock : 0;
          });
    }
    for (int frame = 0; frame < frame_count; ++frame) {
      std::vector<Row> rows;
      for (std::int64_t id = 1; id <= kSensorCount; ++id) {
        const double noise = static_cast<double>(random_() % 1000) * 1e-6;
        rows.push_back({0, id, 60 + noise, 500 + noise, 400 + noise, cluster_.get_time()});
        if (id % kRowsPerRequest == 0) {
          client_.start_request<PublishResult>(&ClientCore::publish_readings, "phasor",
                                               std::exchange(rows, {}));
        }
      }
      cluster_.get_scheduler().run_for(kFramePeriod);
    }
    FIRMDB_ASSERT(cluster_.collect_counters().at("firmdb_rule_firings_total") == 0);
    return static_cast<double>(leader_clock) * 1e9 / CLOCKS_PER_SEC / kSensorCount;
  }

  void fail_over() { faults_.kill_nodes({cluster_.find_leader(0)}, 10s); }

 private:
  Cluster cluster_{{.site_count = 1}};
  FaultInjector faults_{cluster_};
  ClientProcess& client_ = cluster_.add_client(0);
  std::mt19937 random_;
};

std::vector<std::string> list_window_conditions(std::string_view length) {
  return {fmt::format("window_slope(NEW.hz, '{}') < -1", length),
          fmt::format("window_avg(NEW.mw, '{}') > 1000", length),
          fmt::format("window_min(NEW.kv, '{}') < 300", length)};
}

void measure_rules() {
  constexpr int kFrameCount = 20;
  const std::pair<const char*, std::vector<std::string>> cases[] = {
      {"a threshold", {"NEW.mw > 1000"}},
      {"three windows of 250 ms", list_window_conditions("250ms")},
      {"three windows of 5 s", list_window_conditions("5s")},
      {"a setting",
       {"NEW.mw > (SELECT max_mw FROM setting WHERE site = NEW.site AND id = NEW.id)"}}};
  std::deque<Site> sites;
  for (const auto& [name, conditions] : cases) {
    sites.emplace_back(conditions).publish_frames(320);
  }
  // The sites take turns, so that other load affects them alike.
  std::vector<std::array<double, 9>> times(sites.size());
  for (std::size_t round = 0; round < times.front().size(); ++round) {
    for (std::size_t index = 0; index < sites.size(); ++index) {
      times[index][round] = sites[index].publish_frames(kFrameCount) / kFrameCount;
    }
  }
  for (std::size_t index = 0; index < sites.size(); ++index) {
    std::ranges::sort(times[index]);
    const double median = times[index][times[index].size() / 2];
    sites[index].fail_over();
    fmt::print(
        "{:<24} {:4.0f} ns a reading ({:.0f} to {:.0f}); a failover adds {:.1f} us a sensor\n",
        cases[index].first, median, times[index].front(), times[index].back(),
        (sites[index].publish_frames(kFrameCount) - (kFrameCount * median)) / 1e3);
  }
}

}  // namespace
}  // namespace firmdb::sim

int main() { firmdb::sim::measure_rules(); }
