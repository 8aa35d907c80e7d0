// The log records of a shard's clocks, identity and history.
#pragma once

#include "base/codec.h"
#include "state/incarnations.h"
#include "state/site_history.h"

namespace firmdb::state {

/// Ends every entry. Each field only grows.
struct ClockRecord {
  /// A client's request with a deadline at or before this steady time is ignored, so its tombstone
  /// can go.
  WallTime horizon;
  /// Every later leader assigns timestamps above this one, so reads up to it survive failover.
  Timestamp ceiling{};
  /// Snapshots below this timestamp are no longer readable.
  Timestamp oldest_readable{};
  /// Steady time minus site time; see site::StepTracker.
  Duration step_offset{};
  /// The sum of the forward steps that the site's leaders have seen.
  Duration forward_offset{};
  /// Limits the site time by which events are evicted; see site::LogWriter::get_eviction_time().
  WallTime eviction_time;
};

/// Relates a replica's monotonic clock to the site's step-free time, so that a later leader on that
/// machine can tell a downtime from a forward step.
struct BootRecord {
  /// See shard::ShardOptions::boot_id.
  std::string boot_id;
  /// Step-free time minus the monotonic clock.
  Duration clock_base{};
};

/// The site is restored from a backup, which has no outcomes.
struct RestoreRecord {
  /// No client transaction of the previous cluster has a later deadline and a write in the backup.
  WallTime max_deadline;
};

/// A client is scanning a snapshot, so a leader that is elected before `retained_until` retains it
/// too. No snapshot item has it: a replica that restores a checkpoint may lack old versions anyway.
struct RetentionRecord {
  WallTime retained_until;
};

/// New tags: 114 to 127.
using SiteRecords =
    TaggedVariant<Tagged<0, ClockRecord>, Tagged<27, IncarnationRecord>, Tagged<28, RunRecord>,
                  Tagged<30, RollbackRecord>, Tagged<33, RestoreRecord>,
                  Tagged<37, RetentionRecord>, Tagged<39, PeerPointRecord>,
                  Tagged<43, BranchRecord>, Tagged<48, BootRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const ClockRecord& record);
void apply_record(ApplyContext& context, const IncarnationRecord& record);
void apply_record(ApplyContext& context, const RunRecord& record);
void apply_record(ApplyContext& context, const RollbackRecord& record);
void apply_record(ApplyContext& context, const RestoreRecord& record);
void apply_record(ApplyContext& context, const RetentionRecord& record);
void apply_record(ApplyContext& context, const PeerPointRecord& record);
void apply_record(ApplyContext& context, const BranchRecord& record);
void apply_record(ApplyContext& context, const BootRecord& record);

}  // namespace firmdb::state
