// The figures of one run, computed from its trace and its record.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/record/firing_index.h"
#include "bench/score/eligibility.h"

namespace firmdb::bench {

/// An action whose ancestor was aborted, refused or unanswered has that ancestor's result.
enum class WorkResult : std::uint8_t {
  kOnTime,
  kLate,
  kAborted,
  kRefused,
  /// No outcome arrived, or only outcome_unknown.
  kUnanswered,
  /// The event's rule did not fire.
  kNeverFired,
  /// A confirmed guard failure that was answered by the deadline: neither on time nor a miss.
  kGuardFailed,
};
inline constexpr std::array<std::string_view, 7> kResultNames{
    "on_time", "late", "aborted", "refused", "unanswered", "never_fired", "guard_failed"};

/// The latency of a miss.
inline constexpr Duration kInfiniteLatency = Duration::max();

/// The result of a transaction that has an answer, leaving guard failures aside.
WorkResult classify_answer(const AnswerRecord& answer, Duration deadline);

/// Counts of one kind of work by result.
struct Tally {
  std::array<std::uint64_t, kResultNames.size()> counts{};

  void add_result(WorkResult result, std::uint64_t count = 1) {
    counts[static_cast<std::size_t>(result)] += count;
  }
  Tally& operator+=(const Tally& other);
  [[nodiscard]] std::uint64_t get_count(WorkResult result) const {
    return counts[static_cast<std::size_t>(result)];
  }
  [[nodiscard]] std::uint64_t get_total() const;
  /// `result` over the total; nullopt if the total is 0.
  [[nodiscard]] std::optional<double> get_share(WorkResult result) const;
  /// On time over on time and missed; nullopt if there are none of either.
  [[nodiscard]] std::optional<double> get_on_time_ratio() const;
};

/// Nearest-rank percentiles; all 0 if `count` is.
struct Percentiles {
  std::uint64_t count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration max{};
};

/// Reorders `samples`.
Percentiles compute_percentiles(std::vector<Duration>& samples);

struct WorkScore {
  Tally offered;
  /// Indexed by phase.
  std::vector<Tally> eligible;
  /// From the reading, or from the start of a submitted transaction, to each commit's arrival.
  Percentiles latency;
  /// Reasons of the aborted and refused work.
  std::map<Reason, std::uint64_t> reasons;
};

/// Eligible actions that missed, by the 100 ms window of their t0.
struct MissWindow {
  Duration start{};
  std::uint64_t eligible_count = 0;
  std::uint64_t miss_count = 0;
  std::vector<std::uint64_t> misses_by_class;
  std::map<SiteId, std::uint64_t> misses_by_site;
};

struct Stage {
  std::string_view name;
  Percentiles time;
};

/// The interruption of one site by one fault.
struct FailoverGap {
  std::size_t fault_index = 0;
  SiteId site = 0;
  /// Longest time without an acknowledged reading; 0 if it was too short to be recorded.
  Duration ingest_gap{};
  /// Longest time without a commit of a fired transaction whose origin is the site.
  Duration commit_gap{};
};

/// The actions of Score::top_latency that one site ran.
struct OriginScore {
  Percentiles latency;
  std::uint64_t miss_count = 0;
};

struct Score {
  /// Indexed by class.
  std::vector<WorkScore> actions;
  /// First attempts of read-only checks.
  WorkScore checks;
  /// Without abandoned transactions; `eligible` also omits those that share a key with overlapping
  /// work.
  WorkScore background;
  std::uint64_t check_retry_count = 0;
  /// Eligible actions by the second of their t0, then by class.
  std::vector<std::vector<Tally>> actions_by_second;
  /// Eligible top-class actions by the kTopWindowStep of their t0.
  std::vector<Tally> top_actions_by_step;
  /// Reads by the second of their check's start: kOnTime if fresh, kAborted if stale.
  std::vector<Tally> reads_by_second;
  /// Eligible, direct, top-class storm actions. A miss is kInfiniteLatency in the first two.
  Percentiles top_latency;
  Percentiles top_latency_over_floor;
  std::vector<Stage> top_stages;
  /// Indexed by SiteId.
  std::vector<OriginScore> top_origins;
  std::vector<MissWindow> miss_windows;
  std::vector<FailoverGap> failover_gaps;
  /// The lock probes during faults that were not refused.
  Percentiles lock_probe_latency;
  Duration send_lag_p999{};
};

inline constexpr Duration kTopWindowStep = std::chrono::milliseconds(10);

/// The references must stay valid during score_run().
struct ScoreInput {
  const Trace& trace;
  const RunRecord& record;
  const FiringIndex& firings;
  const Eligibility& eligibility;
  /// The guard failures that the replay of the history confirmed.
  const absl::flat_hash_set<TransactionId>& confirmed_guard_failures;
};

Score score_run(const ScoreInput& input);

}  // namespace firmdb::bench
