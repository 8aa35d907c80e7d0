#include "state/apply_context.h"
#include "state/late_results.h"

namespace firmdb::state {

void apply_record(ApplyContext& context, const ClockRecord& record) {
  ClockRecord& clock = context.state.clock;
  if (context.state.history.is_run_unverified) [[unlikely]] {
    context.state.arming.correct_ages(
        std::max(record.horizon - clock.horizon, Duration()) -
            std::max(record.forward_offset - clock.forward_offset, Duration()),
        clock.horizon + (2 * kAnswerGrace) - clock.step_offset);
  }
  // Only a serving leader advances the horizon.
  context.state.history.is_run_unverified &= record.horizon <= clock.horizon;
  clock.horizon = std::max(clock.horizon, record.horizon);
  clock.ceiling = std::max(clock.ceiling, record.ceiling);
  clock.oldest_readable = std::max(clock.oldest_readable, record.oldest_readable);
  clock.step_offset = std::max(clock.step_offset, record.step_offset);
  clock.forward_offset = std::max(clock.forward_offset, record.forward_offset);
  clock.eviction_time = std::max(clock.eviction_time, record.eviction_time);

  // The horizon trails the entry's steady time by less than this.
  context.state.votes.stamp_hold_offs(clock.horizon + (2 * kAnswerGrace) - clock.forward_offset);
  context.state.arming.stamp_adoptions(clock.horizon + kAnswerGrace - clock.forward_offset);
  keep_expiring_owners(context.state, clock.horizon);
  context.state.outcomes.drop_expired(clock.horizon);
  context.state.rows.collect_garbage(clock.oldest_readable);
  context.state.collect_episodes(kCollectedEpisodeSlots);
  context.state.events.run_maintenance(
      std::min(clock.eviction_time, clock.horizon - clock.step_offset));
}

void apply_record(ApplyContext& context, const IncarnationRecord& record) {
  IncarnationTable& table = context.state.incarnations;
  // 0 withdraws the expectation that the site has been upgraded.
  if (record.incarnation == 0 && table.get_incarnation(record.shard) == kUpgradedIncarnation) {
    table.by_shard[record.shard] = 0;
  } else {
    table.apply_record(record);
  }
}

void apply_record(ApplyContext& context, const RunRecord& record) {
  context.state.history.apply_record(record);
}

void apply_record(ApplyContext& context, const RollbackRecord& record) {
  context.state.history.rollback = record;
}

void apply_record(ApplyContext& context, const RestoreRecord& record) {
  context.state.outcomes.apply_record(record);
}

void apply_record(ApplyContext& context, const RetentionRecord& record) {
  context.state.retention = record;
}

void apply_record(ApplyContext& context, const PeerPointRecord& record) {
  // The leader may have heard it just before a fence.
  if (record.point.term >= context.state.recovery.get_fence(record.shard).min_term) {
    context.state.history.apply_record(record);
  }
}

void apply_record(ApplyContext& context, const BranchRecord& record) {
  context.state.history.branch = record;
}

void apply_record(ApplyContext& context, const BootRecord& record) {
  if (const BootRecord* const previous = context.state.boot.find_record(record.boot_id);
      previous != nullptr && context.state.history.is_run_unverified) {
    context.state.arming.record_clock_excess(record.clock_base - previous->clock_base);
  }
  context.state.boot.apply_record(record);
}

void apply_record(ApplyContext& context, const DigestRecord& record) {
  context.state.digests.apply_record(context.state, record);
}

void apply_record(ApplyContext& context, const VersionRecord& record) {
  VersionRecord& version = context.state.version;
  version = {std::max(version.accepted, record.accepted), std::max(version.active, record.active)};
}

}  // namespace firmdb::state
