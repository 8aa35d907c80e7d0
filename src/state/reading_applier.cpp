#include "state/apply_context.h"

namespace firmdb::state {

void apply_record(ApplyContext& context, const ReadingBatchRecord& record) {
  context.state.rows.sensors.apply_record(record);
}

void apply_record(ApplyContext& context, const ReadingReleaseRecord& record) {
  context.state.rows.sensors.apply_record(record);
}

void apply_record(ApplyContext& context, const TimeGapRecord& /*record*/) {
  context.state.rows.sensors.expire_readings(context.state.clock.ceiling);
  std::vector<TransactionId> dependent_ids;
  context.state.firings.visit_all([&](const Firing& firing) {
    if (firing.lineage.has_data_deadline()) {
      dependent_ids.push_back(firing.id);
    }
  });
  for (const TransactionId& id : dependent_ids) {
    context.state.firings.find_for_update(id)->lineage.data_deadline = program::kUnknownExpiry;
  }
}

}  // namespace firmdb::state
