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
    context.state.cursor_tables.erase(record.name);
  }
}

void apply_record(ApplyContext& context, const ProcedureRecord& record) {
  context.state.outcomes.apply_record(record);
}

void apply_record(ApplyContext& context, const StreamRenumberRecord& record) {
  context.state.renumber_streams(record.origins);
}

void apply_record(ApplyContext& context, const CursorPolicy& policy) {
  context.state.cursor_policy = policy;
}

void apply_record(ApplyContext& context, CursorTablesRecord& record) {
  context.state.cursor_tables[record.cursor] = std::move(record.tables);
}

void apply_record(ApplyContext& context, const StreamReleaseRecord& record) {
  context.state.get_held(record.is_outcomes).release_records(record.group_key, record.end_sequence);
}

}  // namespace firmdb::state
