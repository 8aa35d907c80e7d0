// The log records of a shard's clocks, identity and history.
#pragma once

#include "base/cluster_version.h"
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

/// Each field only grows. Every version has this layout.
struct VersionRecord {
  /// Every replica needs a build that supports it.
  ClusterVersion accepted = kFirstClusterVersion;
  /// All shards have accepted it, so this one uses its messages, records and behavior.
  ClusterVersion active = kFirstClusterVersion;
};

struct StateDigest {
  /// Of the entry with its DigestRecord.
  std::uint64_t log_index = 0;
  /// See kDigestPartNames. nullopt: the replica could not compute it.
  std::vector<std::optional<std::uint32_t>> parts;
};

/// Makes each replica compute a digest of a bounded part of its state.
struct DigestRecord {
  /// The leader's result for the previous record.
  StateDigest previous;
  /// Where the durable rows start.
  ByteView first_key;
  /// The encoded keys of the rows whose episodes it covers.
  ByteView episode_keys;
  /// The records of a pass cover all rows and episodes.
  bool starts_pass = false;
};

/// New tags: 114 to 116. sim/next_version uses 127.
using SiteRecords =
    TaggedVariant<Tagged<0, ClockRecord>, Tagged<27, IncarnationRecord>, Tagged<28, RunRecord>,
                  Tagged<30, RollbackRecord>, Tagged<33, RestoreRecord>,
                  Tagged<37, RetentionRecord>, Tagged<39, PeerPointRecord>,
                  Tagged<43, BranchRecord>, Tagged<48, BootRecord>, Tagged<125, DigestRecord>,
                  Tagged<126, VersionRecord>>;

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
void apply_record(ApplyContext& context, const DigestRecord& record);
void apply_record(ApplyContext& context, const VersionRecord& record);

}  // namespace firmdb::state
