#include "rules/overdue_handoff_monitor.h"
#include "state/firing_id.h"

namespace firmdb::rules {
namespace {

/// The latest report time, after the deadline. The rest of kAnswerGrace is for the log and the
/// stream.
constexpr Duration kReportOffset = kAnswerGrace / 2;
/// A site that had no leader for longer reports nothing.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(100);

}  // namespace

void OverdueHandoffMonitor::watch_handoff(const state::Firing& firing) {
  if (firing.lineage.options.empty() || !firing.lineage.decode_options().requested_site) {
    return;
  }
  const WallTime report_time =
      firing.decode_info().deadline + firing.lineage.step_offset + kReportOffset;
  const Duration time_left = report_time - port_.node.get_steady_time();
  const bool is_inherited = state::get_firing_term(firing.id) != port_.term;
  // A leader that was running at `report_time` has reported the handoff or has heard its home.
  if (time_left <= -kMaxReportDelay || (is_inherited && predecessor_time_ >= report_time)) {
    return;
  }
  const MonotonicTime now = port_.node.now.monotonic;
  if (start_times_.try_emplace(firing.id, now).second) {
    const Duration delay = compute_report_delay(firing.id, time_left, is_inherited);
    report_timers_.add_timer(now + delay, firing.id);
    unfinished_ids_.insert(firing.id);
    entry_timers_.add_timer(now + std::max(time_left, delay), firing.id);
  }
}

Duration OverdueHandoffMonitor::compute_report_delay(const TransactionId& id, Duration time_left,
                                                     bool is_inherited) const {
  const Duration reply_time =
      port_.router.get_round_trip(get_home_shard(id)) + (2 * port_.log.get_latency());
  // A new leader's latency is not measured yet.
  const Duration latency = std::max(port_.log.get_latency(), port_.node.replica_round_trip);
  const Duration time_to_limit = time_left + (kAnswerGrace - kReportOffset);
  // The record may wait for the previous entry. No notice precedes the deadline.
  const Duration timely_delay =
      std::clamp(time_to_limit - (2 * latency), time_left - kReportOffset, time_left);
  if (is_inherited && time_to_limit > latency) {
    return std::max(timely_delay, Duration());
  }
  // A first contact needs a handshake before its reply, which is no reason to report early.
  return std::max({timely_delay, std::min(3 * reply_time, time_left), reply_time});
}

MonotonicTime OverdueHandoffMonitor::poll() {
  report_timers_.run_due_timers(port_.node.now.monotonic, [&](const TransactionId& id) {
    const auto entry = start_times_.extract(id);
    // A home that is heard is only slow, and is about to answer itself.
    if (entry && (port_.router.needs_relay(get_home_shard(id), false) ||
                  port_.router.get_silence(get_home_shard(id)) >=
                      port_.node.now.monotonic - entry.mapped())) {
      port_.log.append_record(state::HandoffOverdueRecord{id, port_.node.now.wall});
      port_.log.expedite_entry(port_.node.now.wall);
    }
  });
  entry_timers_.run_due_timers(port_.node.now.monotonic, [&](const TransactionId& id) {
    if (unfinished_ids_.erase(id) != 0) {
      port_.log.request_entry();
    }
  });
  return std::min(report_timers_.get_next_time(), entry_timers_.get_next_time());
}

}  // namespace firmdb::rules
