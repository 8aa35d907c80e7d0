#include "site/metrics.h"

#include <fmt/format.h>

#include <span>

namespace firmdb::site {
namespace {

constexpr std::array kCounterNames{"readings_accepted",  "readings_ignored",   "readings_rejected",
                                   "readings_early",     "readings_collapsed", "publishes_refused",
                                   "rule_firings",       "episode_retries",    "abandoned_retries",
                                   "episode_probes",     "skipped_firings",    "order_waits",
                                   "unordered_firings",  "attempts",           "blocks",
                                   "predicted_children", "adopted_children",   "restarts",
                                   "restarts_denied",    "exact_fallbacks",    "mispredictions",
                                   "forced_waits",       "skipped_sites",      "read_waits",
                                   "prepare_waits",      "preemptions",        "validations",
                                   "validation_waits",   "timestamp_locks",    "late_lock_grants",
                                   "revocations",        "home_ballots",       "witness_ballots",
                                   "inherited_attempts", "inherited_firings",  "handoffs",
                                   "relayed_messages",   "leaderships",        "clock_steps",
                                   "malformed_messages", "log_bytes"};
static_assert(kCounterNames.size() == static_cast<std::size_t>(Counter::kMaxValue) + 1);

void append_reason_samples(const std::string& name, const protocol::Metric::Label& label,
                           std::span<const std::uint64_t> counts,
                           std::vector<protocol::Metric>& samples) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) {
      samples.push_back({name,
                         {label, {"reason", std::string(to_string(static_cast<Reason>(index)))}},
                         static_cast<double>(counts[index])});
    }
  }
}

}  // namespace

void Metrics::Histogram::add_sample(Duration value) {
  const auto* bound = std::ranges::find_if(kBoundsMilliseconds, [&](int milliseconds) {
    return value <= std::chrono::milliseconds(milliseconds);
  });
  ++counts[static_cast<std::size_t>(bound - kBoundsMilliseconds.begin())];
  sum += value;
}

void Metrics::Histogram::append_samples(const std::string& name,
                                        const std::vector<protocol::Metric::Label>& labels,
                                        std::vector<protocol::Metric>& samples) const {
  double total = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    total += static_cast<double>(counts[index]);
    samples.push_back({name + "_bucket", labels, total});
    samples.back().labels.push_back({"le", index < kBoundsMilliseconds.size()
                                               ? fmt::to_string(kBoundsMilliseconds[index] / 1000.0)
                                               : "+Inf"});
  }
  samples.push_back({name + "_sum", labels, std::chrono::duration<double>(sum).count()});
  samples.push_back({name + "_count", labels, total});
}

void Metrics::count_outcome(const TransactionInfo& info, const state::Verdict& verdict) {
  const Criticality criticality = std::min(info.criticality, kMaxCriticality);
  ++outcomes_[criticality][static_cast<std::size_t>(verdict.status)];
  if (verdict.status == Status::kCommitted) {
    commit_slack_[criticality].add_sample(info.deadline - verdict.decided_at);
  } else {
    ++failure_reasons_[criticality][static_cast<std::size_t>(verdict.error.reason)];
  }
  if (info.id != TransactionId{} && !info.id.is_from_client() && verdict.decided_at != WallTime{}) {
    const bool has_parent = info.parent.has_value();
    latest_actions_[{criticality, verdict.error.reason, has_parent}] = {
        info.id, verdict.decided_at, criticality, verdict.error.reason, has_parent};
  }
}

std::vector<NodeStatus::Action> Metrics::list_latest_actions() const {
  std::vector<NodeStatus::Action> actions;
  actions.reserve(latest_actions_.size());
  for (const auto& [key, action] : latest_actions_) {
    actions.push_back(action);
  }
  // The map's order differs between processes.
  std::ranges::sort(actions, {}, &NodeStatus::Action::id);
  return actions;
}

void Metrics::count_rule_outcome(Criticality criticality, Reason reason, std::size_t child_count) {
  RuleCounts& counts = rule_counts_[std::min(criticality, kMaxCriticality)];
  ++counts.reasons[static_cast<std::size_t>(reason)];
  if (reason == Reason::kNone && child_count > 0) {
    ++counts.parent_count;
    counts.child_count += child_count;
  }
}

void Metrics::append_samples(std::vector<protocol::Metric>& samples) const {
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    samples.push_back({fmt::format("firmdb_{}_total", kCounterNames[index]),
                       {},
                       static_cast<double>(counters_[index])});
  }
  for (std::size_t criticality = 0; criticality <= kMaxCriticality; ++criticality) {
    const protocol::Metric::Label label{"criticality", std::to_string(criticality)};
    for (const Status status : {Status::kCommitted, Status::kAborted, Status::kRefused}) {
      samples.push_back(
          {"firmdb_transactions_total",
           {label, {"status", std::string(to_string(status))}},
           static_cast<double>(outcomes_[criticality][static_cast<std::size_t>(status)])});
    }
    if (outcomes_[criticality] == Counts<Status>{}) {
      continue;
    }
    append_reason_samples("firmdb_transaction_failures_total", label, failure_reasons_[criticality],
                          samples);
    const RuleCounts& rules = rule_counts_[criticality];
    append_reason_samples("firmdb_rule_outcomes_total", label, rules.reasons, samples);
    samples.push_back(
        {"firmdb_rule_parents_total", {label}, static_cast<double>(rules.parent_count)});
    samples.push_back(
        {"firmdb_rule_children_total", {label}, static_cast<double>(rules.child_count)});
    commit_slack_[criticality].append_samples("firmdb_commit_slack_seconds", {label}, samples);
  }
  reading_age_.append_samples("firmdb_reading_age_seconds", {}, samples);
}

}  // namespace firmdb::site
