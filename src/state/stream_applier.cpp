#include "state/apply_context.h"

namespace firmdb::state {

void apply_record(ApplyContext& context, const StreamOriginRecord& record) {
  context.state.set_stream_origins(record);
}

void apply_record(ApplyContext& context, const EventPolicy& policy) {
  context.state.events.policy = policy;
}

void apply_record(ApplyContext& context, RuleChangeBatch& batch) {
  context.state.events.stage_batch(std::move(batch));
}

void apply_record(ApplyContext& context, CursorRecord& record) {
  if (record.cursor) {
    context.state.cursors[record.name] = std::move(*record.cursor);
  } else {
    context.state.cursors.erase(record.name);
  }
}

void apply_record(ApplyContext& context, const ProcedureRecord& record) {
  context.state.outcomes.apply_record(record);
}

void apply_record(ApplyContext& context, const StreamRenumberRecord& record) {
  context.state.renumber_streams(record.origins);
}

}  // namespace firmdb::state
