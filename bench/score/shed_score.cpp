#include "bench/score/shed_score.h"

#include <fmt/format.h>

#include "bench/record/sheds.h"

namespace firmdb::bench {
namespace {

constexpr double kMinOnTimeRatio = 0.99;
constexpr std::size_t kMaxDescribedFailures = 3;

Duration find_last_change_latency(const RunRecord& record, const ShedRecord& shed) {
  Duration latency{};
  for (const SiteRecord& site : record) {
    const auto changes =
        std::ranges::find(site.shed_changes, shed.answer.id, &ShedChanges::transaction);
    latency =
        std::max(latency, changes != site.shed_changes.end() ? changes->delivered_at - shed.start
                                                             : kInfiniteLatency);
  }
  return latency;
}

}  // namespace

std::optional<ShedScore> score_sheds(const Workload& workload, const RunRecord& record) {
  ShedScore score{count_shed_keys(workload) * workload.cluster.site_count};
  std::vector<Duration> answers;
  std::vector<Duration> changes;
  std::vector<Duration> executions;
  std::vector<Duration> proposals;
  std::size_t failure_count = 0;
  std::string failures;
  for (const SiteRecord& site : record) {
    for (const ShedRecord& shed : site.sheds) {
      const bool has_committed = shed.answer.status == Status::kCommitted;
      score.committed_count += has_committed ? 1 : 0;
      score.restart_count += std::max(shed.attempt_count - 1, 0);
      const StageTimes& stages = shed.stages;
      if (has_committed) {
        executions.emplace_back(stages.started_us + stages.executed_us);
        proposals.emplace_back(stages.started_us + stages.proposed_us);
      } else if (++failure_count <= kMaxDescribedFailures) {
        failures += fmt::format("; number {} {} after {:.0f} ms (its run ended after {:.0f})",
                                shed.number, to_string(shed.answer.reason),
                                to_milliseconds(shed.answer.answered_at - shed.start),
                                to_milliseconds(Duration(stages.executed_us)));
      }
      answers.push_back(has_committed ? shed.answer.answered_at - shed.start : kInfiniteLatency);
      changes.push_back(find_last_change_latency(record, shed));
    }
  }
  if (changes.empty()) {
    return std::nullopt;
  }
  const auto on_time_count =
      std::ranges::count_if(changes, [](Duration latency) { return latency <= kShedTimeout; });
  const double ratio = static_cast<double>(on_time_count) / static_cast<double>(changes.size());
  score.criterion = {"min_shed_ratio", ratio, kMinOnTimeRatio, ratio >= kMinOnTimeRatio,
                     fmt::format("{} of {} within {} ms{}", on_time_count, changes.size(),
                                 to_milliseconds(kShedTimeout), failures)};
  score.answer_latency = compute_percentiles(answers);
  score.last_change_latency = compute_percentiles(changes);
  score.execution_latency = compute_percentiles(executions);
  score.proposal_latency = compute_percentiles(proposals);
  return score;
}

}  // namespace firmdb::bench
