#include "bench/score/score.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "bench/record/parallel.h"
#include "bench/score/scoring_steps.h"

namespace firmdb::bench {
namespace {

std::optional<double> divide_counts(std::uint64_t numerator, std::uint64_t denominator) {
  if (denominator == 0) {
    return std::nullopt;
  }
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

Duration find_commit_gap(const SiteRecord& site, Interval interval) {
  std::vector<Duration> times{interval.begin, interval.end};
  for (const std::vector<FiredRecord>* records : {&site.firing_checks, &site.actions}) {
    for (const FiredRecord& fired : *records) {
      const Duration time = fired.answer.answered_at;
      if (fired.answer.status == Status::kCommitted && interval.overlaps({time, time})) {
        times.push_back(time);
      }
    }
  }
  absl::c_sort(times);
  absl::c_adjacent_difference(times, times.begin());
  return *std::max_element(times.begin() + 1, times.end());
}

void score_failovers(const ScoreInput& input, Score& score) {
  // In a quiet phase, commits are far apart without any fault, so only the start is examined.
  constexpr Duration kFailoverWindow = std::chrono::milliseconds(100);
  const std::vector<Fault>& faults = input.trace.workload.faults;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Fault& fault = faults[index];
    for (const SiteId site : fault.sites) {
      FailoverGap gap{.fault_index = index, .site = site};
      for (const Interval& interval : input.record[site].ingest_gaps) {
        if (interval.overlaps({fault.start, fault.end})) {
          gap.ingest_gap = std::max(gap.ingest_gap, interval.end - interval.begin);
        }
      }
      gap.commit_gap = find_commit_gap(
          input.record[site], {fault.start, fault.start + gap.ingest_gap + kFailoverWindow});
      score.failover_gaps.push_back(gap);
    }
  }
}

void score_lock_probes(const ScoreInput& input, Score& score) {
  std::vector<Duration> latencies;
  for (const SiteRecord& site : input.record) {
    for (const ProbeRecord& probe : site.probes) {
      const auto overlaps_probe = [&](const Fault& fault) {
        return probe.interval.overlaps({fault.start, fault.end});
      };
      if (probe.answer.status != Status::kRefused &&
          absl::c_any_of(input.trace.workload.faults, overlaps_probe)) {
        latencies.push_back(probe.answer.answered_at - probe.interval.begin);
      }
    }
  }
  score.lock_probe_latency = compute_percentiles(latencies);
}

void score_send_lag(const ScoreInput& input, Score& score) {
  std::vector<std::uint64_t> counts(1);
  for (const SiteRecord& site : input.record) {
    counts.resize(std::max(counts.size(), site.send_lag_counts.size()));
    std::ranges::transform(site.send_lag_counts, counts, counts.begin(), std::plus{});
  }
  absl::c_partial_sum(counts, counts.begin());
  const auto bucket = std::ranges::lower_bound(counts, counts.back() - counts.back() / 1000);
  score.send_lag_p999 = (bucket - counts.begin() + 1) * kSendLagResolution;
}

}  // namespace

WorkResult classify_answer(const AnswerRecord& answer, Duration deadline) {
  switch (answer.status) {
    case Status::kCommitted:
      return answer.answered_at <= deadline ? WorkResult::kOnTime : WorkResult::kLate;
    case Status::kAborted:
      return WorkResult::kAborted;
    case Status::kRefused:
      return WorkResult::kRefused;
    case Status::kOutcomeUnknown:
      break;
  }
  return WorkResult::kUnanswered;
}

Tally& Tally::operator+=(const Tally& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus{});
  return *this;
}

std::uint64_t Tally::get_total() const { return absl::c_accumulate(counts, std::uint64_t{0}); }

std::optional<double> Tally::get_share(WorkResult result) const {
  return divide_counts(get_count(result), get_total());
}

std::optional<double> Tally::get_on_time_ratio() const {
  return divide_counts(get_count(WorkResult::kOnTime),
                       get_total() - get_count(WorkResult::kGuardFailed));
}

Percentiles compute_percentiles(std::vector<Duration>& samples) {
  if (samples.empty()) {
    return {};
  }
  auto unsorted = samples.begin();
  const auto select_permille = [&](std::size_t permille) {
    const auto nth =
        samples.begin() + static_cast<std::ptrdiff_t>((samples.size() * permille - 1) / 1000);
    std::nth_element(std::exchange(unsorted, nth), nth, samples.end());
    return *nth;
  };
  return {samples.size(), select_permille(500), select_permille(990), select_permille(999),
          select_permille(1000)};
}

WorkScoreBuilder::WorkScoreBuilder(const Workload& workload) : workload_(&workload) {
  score_.eligible.resize(workload.phases.size());
}

void WorkScoreBuilder::add_result(Duration start, WorkResult result, const AnswerRecord* answer,
                                  bool is_eligible) {
  score_.offered.add_result(result);
  if (is_eligible) {
    score_.eligible[workload_->get_phase_index(start)].add_result(result);
  }
  if (answer == nullptr) {
    return;
  }
  if (result == WorkResult::kOnTime || result == WorkResult::kLate) {
    latencies_.push_back(answer->answered_at - start);
  } else if (result == WorkResult::kAborted || result == WorkResult::kRefused) {
    ++score_.reasons[answer->reason];
  }
}

void WorkScoreBuilder::add_builder(const WorkScoreBuilder& other) {
  score_.offered += other.score_.offered;
  for (std::size_t phase = 0; phase < score_.eligible.size(); ++phase) {
    score_.eligible[phase] += other.score_.eligible[phase];
  }
  for (const auto& [reason, count] : other.score_.reasons) {
    score_.reasons[reason] += count;
  }
  latencies_.insert(latencies_.end(), other.latencies_.begin(), other.latencies_.end());
}

WorkScore WorkScoreBuilder::finish_score() {
  score_.latency = compute_percentiles(latencies_);
  return score_;
}

Score score_run(const ScoreInput& input) {
  static constexpr std::array kSteps{score_actions,   score_checks,      score_background,
                                     score_failovers, score_lock_probes, score_send_lag};
  Score score;
  run_in_parallel(kSteps.size(), [&](std::size_t step) { kSteps[step](input, score); });
  return score;
}

}  // namespace firmdb::bench
