#include "txn/child_timing.h"

#include "txn/child_home.h"
#include "txn/child_prediction.h"
#include "txn/firing_factory.h"

namespace firmdb::txn {
namespace {

/// The time by which the deadline of a child follows its parent's; 0 if it does not.
Duration get_deadline_slack(const program::Trigger& trigger, const ParentTimes& parent,
                            WallTime now) {
  if (!trigger.delay && trigger.extension == Duration()) [[likely]] {
    return {};
  }
  FiringOrigin origin{.event_time = parent.event_time, .deadline = parent.deadline};
  origin.lineage.data_deadline = parent.data_deadline;
  const WallTime deadline = trigger.delay ? parent.event_time + *trigger.delay +
                                                trigger.deadline.value_or(kDefaultDeadline)
                                          : derive_deadline(origin, trigger, now).first;
  return std::max(deadline - parent.deadline, Duration());
}

bool is_retry(const Transaction& check) {
  return check.episode && check.episode->extension.retry != state::RetryScope();
}

}  // namespace

std::optional<ShardId> find_handoff_shard(const site::LeaderPort& port,
                                          const program::Trigger& trigger,
                                          const program::WriteSet& writes) {
  const ShardId home =
      trigger.is_shadow
          ? port.get_shard()
          : select_child_shard(port.node, trigger.site.value_or(port.get_site()), writes.parts);
  // A participant expects the child, and refuses it on time without a handoff.
  const bool needs_handoff =
      home != port.get_shard() &&
      std::ranges::count(writes.parts, home, &program::WriteSet::Part::shard) == 0;
  return needs_handoff ? std::optional(home) : std::nullopt;
}

Duration estimate_child_lead(const site::LeaderPort& port,
                             const std::vector<program::Trigger>& triggers,
                             const program::WriteSet& writes, const ParentTimes& parent,
                             Duration decide_time) {
  Duration child_time{};
  const Duration log_time = triggers.empty() ? Duration() : port.log.get_base_latency();
  for (const program::Trigger& trigger : triggers) {
    // The outcome, a handoff and a contingency each take one log write, and one more is a margin.
    Duration time = (trigger.contingency ? 3 : 2) * log_time;
    if (const std::optional<ShardId> home = find_handoff_shard(port, trigger, writes)) {
      const Duration handoff_time =
          port.router.get_min_round_trip(*home) + site::kFailoverGrace + log_time;
      time += std::max(handoff_time - get_deadline_slack(trigger, parent, port.node.now.wall),
                       Duration());
    }
    child_time = std::max(child_time, time);
  }
  return decide_time + child_time - kAnswerGrace + port.node.options.max_clock_error;
}

void add_child_delays(const site::LeaderPort& port, DelayCache& cache,
                      const std::vector<program::Trigger>& triggers,
                      const program::WriteSet& writes, const ParentTimes& parent,
                      ShardDelays& delays) {
  // As in estimate_child_lead(), for a child with a handoff and a contingency.
  constexpr int kWriteCount = 4;
  for (const program::Trigger& trigger : triggers) {
    if (!trigger.site || trigger.is_shadow) {
      continue;
    }
    const ParticipantDelays& home =
        cache.get_participant_delays(select_child_shard(port.node, *trigger.site, writes.parts));
    if (get_deadline_slack(trigger, parent, port.node.now.wall) <=
        home.min_round_trip + site::kFailoverGrace + home.shards.reserved_time +
            (kWriteCount * home.shards.write_time)) {
      delays.merge(home.shards);
    }
  }
}

Duration estimate_child_freshness(site::LeaderContext& context, DelayCache& cache,
                                  const Transaction& check, const program::Effects& effects,
                                  const program::WriteSet& writes, WallTime data_deadline) {
  // A check whose readings have this long left does not spend time on a prediction.
  constexpr Duration kMaxPredictedTime = std::chrono::seconds(1);
  const site::NodeContext& node = context.node;
  const std::vector<program::Trigger>& triggers = effects.triggers;
  if (!check.ticket.is_rule_root || triggers.empty() || effects.readings.empty() ||
      std::ranges::any_of(triggers,
                          [](const auto& trigger) { return trigger.contingency.has_value(); })) {
    return {};
  }
  Duration validity = Duration::max();
  for (const program::UsedReading& reading : effects.readings) {
    validity = std::min(validity, reading.expires_at - reading.sampled_at);
  }
  const auto statistics = node.rule_statistics.find(check.lineage.root_rule);
  const Duration measured_time = statistics != node.rule_statistics.end()
                                     ? statistics->second.child_time.get_minimum(node.now.monotonic)
                                     : Duration();
  // The margin is for more distant participants. A larger one makes a check of many readings wait
  // for one after the other. A new sample must be able to satisfy the check.
  Duration time = std::min(measured_time * 5 / 4, validity / 2);
  const Duration time_left = data_deadline - node.now.wall;
  const bool is_proven = measured_time > Duration() && measured_time < time_left;
  if (time_left < kMaxPredictedTime && (!is_proven || is_retry(check))) {
    // A first firing delays no child that can commit. Its retry then waits for the others.
    const ChildTimes predicted = predict_child_times(
        context, cache, check, triggers, is_retry(check) ? std::nullopt : std::optional(time_left));
    time = std::max(
        time, std::min(is_retry(check) ? predicted.slowest : predicted.fastest, validity / 2));
    // Nothing commits without a wait, so one for a nearly new sample loses nothing either.
    if (writes.parts.empty() && predicted.fastest < validity) {
      time = std::max(time, predicted.fastest);
    }
  }
  return node.now.wall + time < check.info.deadline ? time : Duration();
}

}  // namespace firmdb::txn
