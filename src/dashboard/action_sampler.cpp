#include "dashboard/action_sampler.h"

#include <algorithm>

#include "dashboard/activity.h"

namespace firmdb::dashboard {
namespace {

constexpr auto kSeverityLifetime = std::chrono::seconds(10);
/// A child outranks the checks around it, because its timeline includes its parent's.
constexpr Duration kChildBonus = std::chrono::seconds(1);

struct Candidate {
  TransactionId id;
  SampleRank rank;
};

void append_candidates(const NodeStatus& status, std::vector<Candidate>& candidates) {
  for (const NodeStatus::Action& action : status.latest_actions) {
    if (action.reason != Reason::kNotNeeded && action.reason != Reason::kHeldOff &&
        action.reason != Reason::kShadow && action.reason != Reason::kRetryAbandoned) {
      candidates.push_back({action.id,
                            {{action.criticality, is_miss(to_string(action.reason))},
                             action.decided_at + (action.has_parent ? kChildBonus : Duration())}});
    }
  }
}

}  // namespace

bool SampleRank::can_displace(const SampleRank& other) const {
  if (std::chrono::abs(time - other.time) > kSeverityLifetime &&
      (severity.criticality == 0) == (other.severity.criticality == 0)) {
    return time > other.time;
  }
  return std::tie(severity, time) >= std::tie(other.severity, other.time);
}

void ActionSampler::record_actions(const std::vector<launcher::NodeReport>& reports) {
  std::vector<Candidate> candidates;
  for (const launcher::NodeReport& report : reports) {
    if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
      append_candidates(*status, candidates);
    }
  }
  if (candidates.empty()) {
    return;
  }
  // can_displace() is not transitive, so every candidate is compared with the newest one.
  const Candidate newest = std::ranges::max(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.rank.severity.criticality > 0, candidate.rank.time);
  });
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !candidate.rank.can_displace(newest.rank);
  });
  const Candidate best = std::ranges::max(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.rank.severity, candidate.rank.time);
  });
  const std::lock_guard lock(mutex_);
  action_ = best.id;
}

std::optional<TransactionId> ActionSampler::find_recent_action() const {
  const std::lock_guard lock(mutex_);
  return action_;
}

}  // namespace firmdb::dashboard
