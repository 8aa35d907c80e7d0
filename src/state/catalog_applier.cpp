#include "state/apply_context.h"

namespace firmdb::state {

void merge_arming_change(ApplyContext& context, const program::CheckedChange& checked) {
  using enum program::RuleAction;
  if (const program::ArmingChange& change = checked.change; context.state.arming.merge_change(
          checked, context.state.version.active >= kClusterVersion8)) {
    context.state.events.add_rule_change({change.changed_at,
                                          change.role,
                                          context.state.catalog.get_version(),
                                          {change.is_armed ? kArm : kDisarm, change.rule_name}});
  }
}

void apply_record(ApplyContext& context, CatalogChunk& chunk) {
  if (chunk.head) {
    context.state.events.settle_batches(*chunk.head);
  }
  context.state.apply_catalog_chunk(std::move(chunk));
}

void apply_record(ApplyContext& context, const ScriptRecord& record) {
  context.state.scripts.apply_record(record);
}

void apply_record(ApplyContext& context, const RoleVersionRecord& record) {
  context.state.min_role_version = std::max(context.state.min_role_version, record.version);
}

void apply_record(ApplyContext& context, const program::RevocationList& record) {
  context.state.arming.merge_revocations(record);
}

void apply_record(ApplyContext& context, const ArmingCheckRecord& record) {
  for (const program::CheckedChange& checked : record.authorized_changes) {
    merge_arming_change(context, checked);
  }
  for (const program::ArmingChange& change : record.rejected_changes) {
    context.state.arming.record_rejection(change);
  }
}

}  // namespace firmdb::state
