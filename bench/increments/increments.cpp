#include "bench/increments/increments.h"

#include <fmt/ostream.h>

#include <deque>
#include <thread>

#include "base/cpu_affinity.h"
#include "bench/driver/cpu_assignment.h"
#include "bench/driver/database_setup.h"
#include "bench/driver/host_usage.h"
#include "bench/increments/increment_generator.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr Duration kWarmUpTime = 500ms;
constexpr std::uint32_t kRowsPerInsert = 1000;

constexpr const char* kDefinitions = R"(
CREATE TABLE counter (site integer, id integer, total bigint NOT NULL, PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE PROCEDURE add(id0 integer, id1 integer, id2 integer) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE counter SET total = total + 1 WHERE site = 0 AND id = id0;
  UPDATE counter SET total = total + 1 WHERE site = 1 AND id = id1;
  UPDATE counter SET total = total + 1 WHERE site = 2 AND id = id2;
END $$;
CREATE PROCEDURE add_and_return(id0 integer, id1 integer, id2 integer, OUT a bigint, OUT b bigint,
    OUT c bigint) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE counter SET total = total + 1 WHERE site = 0 AND id = id0 RETURNING total INTO a;
  UPDATE counter SET total = total + 1 WHERE site = 1 AND id = id1 RETURNING total INTO b;
  UPDATE counter SET total = total + 1 WHERE site = 2 AND id = id2 RETURNING total INTO c;
END $$)";

/// The CPU time of the nodes, and the machine's steal time.
struct Usage {
  Duration server_time{};
  Duration steal_time{};
};

class IncrementsRun {
 public:
  IncrementsRun(const IncrementsArguments& arguments, std::ostream& log)
      : arguments_(arguments), log_(log) {
    cluster_.get_cluster().start_nodes();
    cluster_.get_cluster().wait_until_ready();
    const ScopedAffinity affinity(cpus_.generator_cpus);
    for (std::size_t index = 0;
         index < std::min<std::size_t>(arguments.thread_count, cpus_.generator_thread_count);
         ++index) {
      generators_.emplace_back(cluster_.get_cluster().get_cluster_file(), rows_,
                               Random(arguments.seed, Stream::kBackground, index));
    }
    load_rows();
  }

  /// Returns the commits per second that were answered in full and on time.
  double run_step(std::uint32_t rate_per_s, bool has_returning) {
    const auto measured_time =
        std::chrono::duration_cast<Duration>(Seconds(arguments_.step_seconds));
    for (IncrementGenerator& generator : generators_) {
      generator.plan_step(
          {static_cast<double>(rate_per_s) / static_cast<double>(generators_.size()),
           kWarmUpTime + measured_time,
           has_returning,
           {.timeout = timeout_}});
    }
    const Clock::time_point start_time = Clock::now();
    std::vector<std::future<void>> completions;
    completions.reserve(generators_.size());
    for (IncrementGenerator& generator : generators_) {
      completions.push_back(generator.start_step(start_time));
    }
    const Usage first = measure_usage_at(start_time + kWarmUpTime);
    const Usage last = measure_usage_at(start_time + kWarmUpTime + measured_time);
    std::ranges::for_each(completions, &std::future<void>::wait);
    std::vector<Increment> increments;
    for (IncrementGenerator& generator : generators_) {
      std::ranges::copy(generator.finish_step(), std::back_inserter(increments));
    }
    fmt::print(log_, "{:<9} {:>9}", has_returning ? "yes" : "no", rate_per_s);
    const double commit_rate = print_measurements(
        increments, {last.server_time - first.server_time, last.steal_time - first.steal_time});
    check_step(increments);
    return commit_rate;
  }

  [[nodiscard]] std::size_t get_violation_count() const { return violation_count_; }

 private:
  void load_rows() {
    Client& client = generators_.front().get_client(0);
    if (const auto result = BlockingClient(client).apply_definitions(kDefinitions);
        result.index() != 0) {
      throw std::runtime_error(std::get<Error>(result).message);
    }
    for (SiteId site = 0; site < kIncrementSiteCount; ++site) {
      counters_.at(site).resize(arguments_.rows_per_site);
      for (std::uint32_t first = 0; first < arguments_.rows_per_site; first += kRowsPerInsert) {
        std::string statement = "INSERT INTO counter VALUES ";
        for (std::uint32_t id = first;
             id < std::min(first + kRowsPerInsert, arguments_.rows_per_site); ++id) {
          statement += fmt::format("{}({}, {}, 0)", id == first ? "" : ", ", site, id);
        }
        query_rows(client, std::move(statement), {});
      }
    }
  }

  Usage measure_usage_at(Clock::time_point time) {
    std::this_thread::sleep_until(time);
    Usage usage{.steal_time = sample_host({}).steal_time};
    for (const NodeId node : cluster_.get_cluster().get_local_nodes()) {
      usage.server_time += cluster_.get_cluster().get_processes().get_usage(node).cpu_time;
    }
    return usage;
  }

  double print_measurements(const std::vector<Increment>& increments, const Usage& usage) {
    std::vector<Duration> latencies;
    std::size_t failed_count = 0;
    std::size_t late_count = 0;
    for (const Increment& increment : increments) {
      if (increment.scheduled_at < kWarmUpTime) {
        continue;
      }
      late_count += increment.latency > timeout_ + kAnswerGrace ? 1 : 0;
      if (increment.is_answered_in_full && increment.latency <= timeout_) {
        latencies.push_back(increment.latency);
      } else {
        ++failed_count;
      }
    }
    std::ranges::sort(latencies);
    const auto get_percentile_ms = [&](std::size_t percent) {
      return latencies.empty() ? 0 : Seconds(latencies[latencies.size() * percent / 100]) / 1ms;
    };
    const auto commit_count = static_cast<double>(latencies.size());
    fmt::print(log_, " {:>11.0f} {:>8} {:>7} {:>7.1f} {:>7.1f} {:>7.1f} {:>6.2f}\n",
               commit_count / arguments_.step_seconds, failed_count, late_count,
               get_percentile_ms(50), get_percentile_ms(99),
               static_cast<double>(usage.server_time.count()) / std::max(commit_count, 1.0),
               Seconds(usage.steal_time).count() / arguments_.step_seconds);
    return commit_count / arguments_.step_seconds;
  }

  void check_step(std::vector<Increment>& increments) {
    std::vector<std::string> violations = replay_increments(increments, counters_);
    for (SiteId site = 0; site < kIncrementSiteCount; ++site) {
      std::vector<std::int64_t> totals;
      for (const Row& row : query_rows(generators_.front().get_client(site),
                                       "SELECT total FROM counter WHERE site = $1 ORDER BY id",
                                       {std::int64_t{site}})) {
        totals.push_back(std::get<std::int64_t>(row.front()));
      }
      if (std::exchange(counters_.at(site), totals) != totals) {
        violations.push_back(fmt::format("the rows of site {} differ from the commits", site));
      }
    }
    for (const std::string& violation : violations) {
      fmt::print(log_, "violation: {}\n", violation);
    }
    violation_count_ += violations.size();
    log_.flush();
  }

  const IncrementsArguments& arguments_;
  std::ostream& log_;
  const Duration timeout_ = std::chrono::milliseconds(arguments_.timeout_ms);
  const CpuAssignment cpus_ = assign_cpus(list_allowed_cpus(), arguments_.server_core_count);
  const Popularity rows_{arguments_.rows_per_site, arguments_.zipf_exponent,
                         Random(arguments_.seed, Stream::kKeyRanks)};
  TestCluster cluster_{
      config::make_local_config({.site_count = kIncrementSiteCount, .first_port = 0}),
      arguments_.cluster, cpus_.server_cpus};
  std::deque<IncrementGenerator> generators_;
  Counters counters_;
  std::size_t violation_count_ = 0;
};

}  // namespace

bool run_increments(const IncrementsArguments& arguments, const std::atomic<bool>& is_interrupted,
                    std::ostream& log) {
  IncrementsRun run(arguments, log);
  log << "returning offered/s committed/s   failed    late  p50 ms  p99 ms  CPU us  steal\n";
  std::array<double, 2> peak_rates{};
  for (const std::uint32_t rate_per_s : arguments.rates_per_s) {
    for (const bool has_returning : {false, true}) {
      if (is_interrupted) {
        throw std::runtime_error("interrupted");
      }
      double& peak_rate = peak_rates.at(has_returning ? 1 : 0);
      peak_rate = std::max(peak_rate, run.run_step(rate_per_s, has_returning));
    }
  }
  fmt::print(log, "peak: {:.0f}/s without RETURNING, {:.0f}/s with it; {} violations\n",
             peak_rates[0], peak_rates[1], run.get_violation_count());
  return run.get_violation_count() == 0;
}

}  // namespace firmdb::bench
