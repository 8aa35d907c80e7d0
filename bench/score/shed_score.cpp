#include "bench/score/shed_score.h"

#include <fmt/format.h>

#include "bench/record/sheds.h"

namespace firmdb::bench {
namespace {

constexpr double kMinOnTimeRatio = 0.99;

Duration find_last_change_latency(const RunRecord& record, const SubmittedRecord& shed) {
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
  for (const SiteRecord& site : record) {
    for (const SubmittedRecord& shed : site.sheds) {
      const bool has_committed = shed.answer.status == Status::kCommitted;
      score.committed_count += has_committed ? 1 : 0;
      score.restart_count += shed.retry_count;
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
                     fmt::format("{} of {} within {} ms", on_time_count, changes.size(),
                                 to_milliseconds(kShedTimeout))};
  score.answer_latency = compute_percentiles(answers);
  score.last_change_latency = compute_percentiles(changes);
  return score;
}

}  // namespace firmdb::bench
