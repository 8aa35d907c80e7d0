#include "migration/format4_events.h"

namespace firmdb::migration {

void load_retired(state::ShardState& shard, const Format4EventPolicy& policy) {
  shard.events.policy = {policy.min_criticality, policy.max_bytes, policy.max_age,
                         policy.configured_at};
}

// Any evicted event may have been a finding.
void load_retired(state::ShardState& shard, const Format4EventTotals& totals) {
  shard.events.get_ring(totals.kind)
      .restore_totals({totals.evicted_by_age_count, totals.evicted_by_size_count,
                       totals.evicted_until, totals.evicted_by_size_count, totals.evicted_until});
}

void load_retired(state::ShardState& shard, const Format4EventBlock& item) {
  state::EventRing& ring = shard.events.get_ring(item.kind);
  for (std::size_t index = ring.get_end_sequence() - item.block.first_sequence;
       index < item.block.end_offsets.size(); ++index) {
    const ByteView event = item.block.get_record(index);
    const state::EventClass event_class =
        item.kind == state::EventLogKind::kFirings
            ? state::classify_outcome(decode_bytes<state::FiringEvent>(event).value().outcome)
            : state::EventClass();
    ring.append_event(event, event_class, {.max_bytes = UINT64_MAX});
  }
}

}  // namespace firmdb::migration
