#include "rules/expected_firing_monitor.h"

namespace firmdb::rules {

std::optional<TransactionInfo> decode_remote_info(ShardId home, const TransactionId& id,
                                                  ByteView description) {
  auto decoded = decode_bytes<state::Description>(description);
  if (!decoded || decoded->info.id != id || id.is_from_client() || get_home_shard(id) != home) {
    return std::nullopt;
  }
  return std::move(decoded->info);
}

ExpectedFiringMonitor::ExpectedFiringMonitor(site::LeaderContext& context,
                                             const txn::Coordinator& coordinator)
    : context_(context), coordinator_(coordinator) {
  context_.state.expected_firings.visit_all(
      [&](const state::ExpectedFiring& firing) { watch_firing(firing); });
}

void ExpectedFiringMonitor::watch_firing(const state::ExpectedFiring& firing) {
  const WallTime earliest = coordinator_.get_infeasible_deadline();
  const Duration delay =
      std::clamp(firing.deadline, earliest, earliest + sched::kTypicalLifetime) - earliest;
  timers_.add_timer(context_.node.now.monotonic + delay, firing.id);
}

// The descriptions are checked only here, because most expected firings are never refused.
void ExpectedFiringMonitor::refuse_firing(const state::ExpectedFiring& firing) {
  site::NodeContext& node = context_.node;
  const std::optional<state::Contingency>& contingency = firing.contingency;
  const auto info = decode_remote_info(node.id.get_shard(), firing.id, firing.description);
  if (!info || (contingency && !decode_remote_info(node.id.get_shard(), contingency->id,
                                                   contingency->description))) {
    node.metrics.increment(site::Counter::kMalformedMessages);
    return;
  }
  node.metrics.count_outcome(*info, {Status::kRefused, {Reason::kSiteUnreachable}});
  context_.log.append_record(state::RefusalRecord{firing.id, node.now.wall});
  context_.log.expedite_entry(firing.deadline);
}

MonotonicTime ExpectedFiringMonitor::poll() {
  // A split refuses many firings at once, and each takes a few microseconds.
  constexpr std::size_t kMaxTimerCount = 64;
  const auto handle_timer = [&](const TransactionId& id) {
    const state::ExpectedFiring* firing = context_.state.expected_firings.find(id);
    if (firing == nullptr || firing->is_refused) {
      return;
    }
    if (firing->deadline > coordinator_.get_infeasible_deadline()) {
      watch_firing(*firing);
    } else {
      refuse_firing(*firing);
    }
  };
  timers_.run_due_timers(context_.node.now.monotonic, handle_timer, kMaxTimerCount);
  return timers_.get_next_time();
}

}  // namespace firmdb::rules
