#include "rules/overdue_handoff_monitor.h"

namespace firmdb::rules {
namespace {

/// An earlier leader has reported a firing that is overdue for longer.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(100);

}  // namespace

void OverdueHandoffMonitor::watch_handoff(const state::Firing& firing) {
  if (firing.lineage.options.empty() || !firing.lineage.decode_options().requested_site) {
    return;
  }
  // The rest of kAnswerGrace is for the log and the stream.
  const Duration time_left = firing.decode_info().deadline + firing.lineage.step_offset +
                             (kAnswerGrace / 2) - port_.node.get_steady_time();
  if (time_left > -kMaxReportDelay &&
      start_times_.try_emplace(firing.id, port_.node.now.monotonic).second) {
    const Duration reply_time =
        port_.router.get_round_trip(get_home_shard(firing.id)) + (2 * port_.log.get_latency());
    timers_.add_timer(port_.node.now.monotonic + std::max(time_left, reply_time), firing.id);
  }
}

MonotonicTime OverdueHandoffMonitor::poll() {
  timers_.run_due_timers(port_.node.now.monotonic, [&](const TransactionId& id) {
    const auto entry = start_times_.extract(id);
    // A home that is heard is only slow, and is about to answer itself.
    if (entry && (port_.router.needs_relay(get_home_shard(id), false) ||
                  port_.router.get_silence(get_home_shard(id)) >=
                      port_.node.now.monotonic - entry.mapped())) {
      port_.log.append_record(state::HandoffOverdueRecord{id, port_.node.now.wall});
      port_.log.expedite_entry(port_.node.now.wall);
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::rules
