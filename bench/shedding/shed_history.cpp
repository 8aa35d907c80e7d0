#include "bench/shedding/shed_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>

namespace firmdb::bench {
namespace {

constexpr std::size_t kMaxViolationCount = 10;

using FeederValues = std::array<std::int64_t, kFeederCount>;

template <typename Record, typename Projection>
LatencySummary summarize_records(const std::vector<Received<Record>>& records,
                                 Projection get_decision) {
  LatencySummary summary{records.size()};
  std::vector<Duration> latencies;
  for (const auto& [record, latency] : records) {
    const Decision& decision = std::invoke(get_decision, record);
    const bool is_committed = decision.status == Status::kCommitted;
    latencies.push_back(is_committed ? latency : Duration::max());
    summary.commit_count += is_committed ? 1 : 0;
    summary.mean_attempt_count +=
        decision.timeline.attempt_count / static_cast<double>(records.size());
  }
  if (!latencies.empty()) {
    std::ranges::sort(latencies);
    summary.median = latencies[latencies.size() / 2];
    summary.p99 = latencies[latencies.size() * 99 / 100];
    summary.maximum = latencies.back();
  }
  return summary;
}

std::int64_t get_feeder(const ReadingUse& reading) {
  return (std::get<std::int64_t>(reading.key.at(0)) * kFeedersPerSite) +
         std::get<std::int64_t>(reading.key.at(1));
}

struct Commit {
  const Decision* decision = nullptr;
  /// nullptr for a check.
  const TransactionInfo* firing = nullptr;

  [[nodiscard]] auto get_position() const {
    return std::tuple(decision->timestamp, firing == nullptr,
                      firing != nullptr ? firing->id : TransactionId());
  }
};

class Replay {
 public:
  Replay(const ShedOptions& options, const std::vector<Commit>& commits) : options_(options) {
    opened_by_.fill(-1);
    for (const Commit& commit : commits) {
      for (const ReadingUse& reading : commit.decision->readings) {
        versions_.at(get_feeder(reading)).insert(reading.version);
      }
    }
  }

  void replay_commit(const Commit& commit) {
    const FeederValues loads = check_readings(*commit.decision);
    const std::int64_t total_kw = std::reduce(loads.begin(), loads.end());
    if (commit.firing != nullptr) {
      open_breakers(std::get<std::int64_t>(commit.firing->arguments.at(0)), loads,
                    total_kw - kLimitKw);
      return;
    }
    std::vector<Row> expected_rows;
    for (const std::int64_t firing : opened_by_) {
      expected_rows.push_back({firing, total_kw});
    }
    if (commit.decision->result.rows != expected_rows) {
      add_violation(*commit.decision, "returned other breakers or loads than the serial order has");
    }
  }

  std::vector<std::string> violations;

 private:
  void add_violation(const Decision& decision, const std::string& description) {
    if (violations.size() < kMaxViolationCount) {
      violations.push_back(fmt::format("the commit at timestamp {} {}",
                                       fmt::underlying(decision.timestamp), description));
    }
  }

  /// Returns the loads that `decision` has used.
  FeederValues check_readings(const Decision& decision) {
    FeederValues loads{};
    for (const ReadingUse& reading : decision.readings) {
      const std::int64_t feeder = get_feeder(reading);
      loads.at(feeder) = compute_load_kw(options_, feeder, reading.sampled_at);
      if (reading.version > decision.timestamp ||
          *std::prev(versions_.at(feeder).upper_bound(decision.timestamp)) != reading.version) {
        add_violation(decision, fmt::format("used a replaced sample of feeder {}", feeder));
      }
      if (decision.decided_at > reading.expires_at) {
        add_violation(decision, fmt::format("used an expired sample of feeder {}", feeder));
      }
    }
    if (std::ranges::count(loads, 0) > 0) {
      add_violation(decision, "omits a reading");
    }
    return loads;
  }

  void open_breakers(std::int64_t firing, const FeederValues& loads, std::int64_t excess_kw) {
    FeederValues feeders{};
    std::iota(feeders.begin(), feeders.end(), 0);
    std::ranges::sort(feeders, {}, get_feeder_cost);
    for (const std::int64_t feeder : feeders) {
      if (excess_kw > 0 && (options_.has_blind_writes || opened_by_.at(feeder) != firing - 1)) {
        opened_by_.at(feeder) = firing;
        excess_kw -= loads.at(feeder);
      }
    }
  }

  const ShedOptions& options_;
  FeederValues opened_by_{};
  /// Those that any commit has reported.
  std::array<std::set<Timestamp>, kFeederCount> versions_;
};

}  // namespace

std::vector<std::string> check_shed_history(const ShedOptions& options,
                                            const ShedHistory& history) {
  std::vector<Commit> commits;
  std::map<std::int64_t, std::size_t> outcome_counts;
  for (const auto& [outcome, latency] : history.firings) {
    commits.push_back({&outcome.decision, &outcome.info});
    outcome_counts[std::get<std::int64_t>(outcome.info.arguments.at(0))] +=
        outcome.decision.status != Status::kOutcomeUnknown ? 1 : 0;
  }
  for (const auto& [decision, latency] : history.checks) {
    commits.push_back({&decision});
  }
  std::erase_if(commits,
                [](const Commit& commit) { return commit.decision->status != Status::kCommitted; });
  std::ranges::sort(commits, {}, &Commit::get_position);
  Replay replay(options, commits);
  for (const Commit& commit : commits) {
    replay.replay_commit(commit);
  }
  const auto decided_count =
      std::ranges::count_if(outcome_counts, [](const auto& entry) { return entry.second == 1; });
  if (decided_count != options.firing_count) {
    replay.violations.push_back(fmt::format("{} of {} firings have exactly one outcome",
                                            decided_count, options.firing_count));
  }
  return std::move(replay.violations);
}

LatencySummary summarize_firings(const ShedHistory& history) {
  return summarize_records(history.firings, &Outcome::decision);
}

LatencySummary summarize_checks(const ShedHistory& history) {
  return summarize_records(history.checks, std::identity());
}

}  // namespace firmdb::bench
