#include "txn/step_handoff.h"

namespace firmdb::txn {

WallTime get_handoff_time(const site::LeaderContext& context, const state::Lineage& lineage) {
  WallTime time = context.node.get_steady_time() - lineage.step_offset;
  if (!lineage.options.empty()) [[unlikely]] {
    if (const program::OptionsExtension extension = lineage.decode_options().extension;
        extension.is_step()) {
      time -= context.log.get_forward_offset() - extension.forward_offset;
    }
  }
  return time;
}

void adopt_step_times(const site::LeaderContext& context, ShardId source, site::Handoff& message) {
  state::Lineage& lineage = message.firing.lineage;
  if (lineage.options.empty()) [[likely]] {
    return;
  }
  program::FiringOptions options = lineage.decode_options();
  if (!options.extension.is_step()) {
    return;
  }
  options.extension.forward_offset = context.log.get_forward_offset();
  // The message's delay cannot explain such a lag, so the source has not made this site's step.
  if (const std::optional<site::ForwardStep>& step = context.node.steps.get_last_forward_step();
      step && message.sent_at < context.node.now.wall - (step->size / 2) -
                                    context.router.get_round_trip(source)) {
    options.extension.forward_offset -= step->size;
  }
  lineage.set_options(options);
}

Duration estimate_step_wait(const site::LeaderContext& context, const state::Firing& firing) {
  const TransactionInfo info = firing.decode_info();
  const WallTime now = context.node.now.wall;
  if (firing.lineage.is_step()) {
    return info.event_time - now;
  }
  // Only a step among its descendants keeps a reachable home from answering for long.
  return std::min((now - info.deadline) / 8, kMaxTimeout);
}

}  // namespace firmdb::txn
