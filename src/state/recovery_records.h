// The log records and the state by which a lost shard is replaced: docs/site-recovery.md.
#pragma once

#include "base/codec.h"
#include "program/operations.h"
#include "state/commit_records.h"
#include "state/site_records.h"

namespace firmdb::state {

/// Numbers the recoveries of a cluster, from 1. A shard that was never replaced has 0.
using Generation = std::uint32_t;

/// How messages name a shard: its Generation above its first Incarnation. 0 is unknown.
using PeerIdentity = std::uint64_t;

constexpr PeerIdentity make_identity(Incarnation incarnation, Generation generation) {
  return (PeerIdentity{generation} << 32U) | incarnation;
}
constexpr Incarnation to_incarnation(PeerIdentity identity) {
  return static_cast<Incarnation>(identity);
}
constexpr Generation to_generation(PeerIdentity identity) {
  return static_cast<Generation>(identity >> 32U);
}

/// Ends all communication with the earlier generations of `shard`.
struct ShardFence {
  ShardId shard{};
  Generation generation = 0;
  /// That of the shard's first generation.
  Incarnation incarnation = 0;
  /// Above the terms of the earlier generations, so no block or firing id repeats.
  Term min_term{};
  /// Identifies the recovery: its shards, their new disks and the source of their rows.
  std::uint64_t digest = 0;
};

struct RecoveryState {
  ShardVector<ShardFence> fences;
  /// Changes with `fences`.
  std::uint64_t fence_count = 0;
  /// 0 unless this shard has replaced a lost one. Its replicas and clients keep this incarnation.
  Incarnation disk_incarnation = 0;
  /// Of the rows that it has loaded. Every commit of the earlier generations is at or below it.
  Timestamp recovered_at{};
  /// From the AdoptionRecord to the AdmissionRecord, the shard serves only its recovery.
  bool is_loading = false;

  [[nodiscard]] ShardFence get_fence(ShardId shard) const {
    return fences.contains(shard) ? fences[shard] : ShardFence{};
  }
  [[nodiscard]] Generation get_generation(ShardId shard) const {
    return fences.contains(shard) ? fences[shard].generation : 0;
  }
};

/// A fence without a higher generation than the stored one has no effect.
struct ShardFenceRecord {
  std::vector<ShardFence> fences;
};

/// Reserves a shard on empty disks for one recovery, which logs it before any fence. It has no
/// effect after an AdoptionRecord, or below the generation of the stored one.
struct RecoveryClaim {
  /// As in ShardFence.
  Generation generation = 0;
  std::uint64_t digest = 0;

  bool operator==(const RecoveryClaim&) const = default;
};

/// Makes a shard without definitions and rows the successor that its member of `fences` names.
struct AdoptionRecord {
  /// These three are what the other shards know.
  std::vector<ShardFence> fences;
  IncarnationTable incarnations;
  VersionRecord version;
  Timestamp recovered_at{};
};

struct LoadedRow {
  ByteView key;
  /// A program::EncodedRow.
  ByteView row;
};

/// Adds durable rows and hold-offs while RecoveryState::is_loading.
struct LoadRecord {
  /// Concatenated LoadedRow values.
  ByteView rows;
};

/// Adds the sensors of one table from a backup or a replica, unless the shard knows them.
struct RestoredSensorsRecord {
  program::TableId table = 0;
  /// Set for a table with history, which lacks the samples up to this stored expiry.
  std::optional<WallTime> discarded_until;
  /// Concatenated ReleasedSensor values.
  ByteView sensors;
};

struct AdmissionRecord {};

/// A recovery aborts these slots, although their lost deciders may have committed them.
struct DiscardRecord {
  BlockSlots slots;
};

/// The same at their home, if the source of a lost participant may have their writes.
struct HomeDiscardRecord {
  BlockSlots slots;
};

/// A vote on another shard's block, which also enters the CommitLedger.
struct SharedVoteRecord {
  VoteRecord vote;
  /// See BlockRecord::encode_participants().
  ByteView participants;
};

/// Copies the ledger entries of commits that have changed no row at `shard`.
struct UnchangedSlotsRecord {
  ShardId shard{};
  /// Concatenated LedgerEntry values.
  ByteView entries;
};

/// Records from the messages that a follower has accepted. It may not have applied a fence of their
/// senders, so they apply only if RecoveryState::fence_count is still `fence_count`.
struct BufferedRecords {
  std::uint64_t fence_count = 0;
  ByteView records;
};

/// New tags: 110 to 113, and 116.
using RecoveryRecords =
    TaggedVariant<Tagged<117, ShardFenceRecord>, Tagged<118, AdoptionRecord>,
                  Tagged<119, LoadRecord>, Tagged<120, AdmissionRecord>, Tagged<121, DiscardRecord>,
                  Tagged<122, SharedVoteRecord>, Tagged<123, BufferedRecords>,
                  Tagged<124, UnchangedSlotsRecord>, Tagged<110, RestoredSensorsRecord>,
                  Tagged<111, RecoveryClaim>, Tagged<112, HomeDiscardRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const ShardFenceRecord& record);
void apply_record(ApplyContext& context, const AdoptionRecord& record);
void apply_record(ApplyContext& context, const LoadRecord& record);
void apply_record(ApplyContext& context, const AdmissionRecord& record);
void apply_record(ApplyContext& context, const DiscardRecord& record);
void apply_record(ApplyContext& context, const SharedVoteRecord& record);
void apply_record(ApplyContext& context, const BufferedRecords& record);
void apply_record(ApplyContext& context, const UnchangedSlotsRecord& record);
void apply_record(ApplyContext& context, const RestoredSensorsRecord& record);
void apply_record(ApplyContext& context, const RecoveryClaim& record);
void apply_record(ApplyContext& context, const HomeDiscardRecord& record);

}  // namespace firmdb::state
