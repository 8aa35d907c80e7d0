#include "rules/lost_firing.h"

namespace firmdb::rules {

state::Description rebase_description(const state::Firing& firing, Duration step_offset) {
  state::Description description = decode_bytes<state::Description>(firing.description)
                                       .value_or(state::Description{firing.decode_info()});
  description.info.event_time += firing.lineage.step_offset - step_offset;
  description.info.deadline += firing.lineage.step_offset - step_offset;
  return description;
}

void cancel_firing(site::LeaderContext& context, const state::Description& description,
                   Status status, std::string message) {
  const WallTime now = context.node.now.wall;
  const TransactionId& id = description.info.id;
  const site::LogWriter::AtomicGroup group(context.log);
  context.log.append_record(
      state::Firing{id, encode_bytes(description), {.descendant_budget = -1}});
  context.log.append_record(state::FinishRecord{
      id, {status, {Reason::kCanceled, std::move(message)}, {}, now, {.started_at = now}}});
}

void cancel_lost_firing(site::LeaderContext& context, const state::Description& description) {
  if (context.state.outcomes.find_sequence(description.info.id)) {
    return;
  }
  if (description.info.event_time > context.node.now.wall) {
    cancel_firing(context, description, Status::kAborted,
                  "its site was lost before it was due, and it does not run after the recovery");
  } else {
    cancel_firing(context, description, Status::kOutcomeUnknown,
                  "its site was lost, and may have run it; it does not run after the recovery");
  }
}

}  // namespace firmdb::rules
