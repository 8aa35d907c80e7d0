// The records of a shard's log; an entry is a concatenation of them (docs/formats/shard-state.md).
// A ByteView field points into the entry.
#pragma once

#include <variant>
#include <vector>

#include "program/arming_rights.h"
#include "state/decider.h"
#include "state/event_records.h"
#include "state/firing.h"
#include "state/incarnations.h"
#include "state/site_history.h"
#include "state/watermark.h"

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

struct ReadingRecord {
  ByteView key;
  ByteView row;
  Timestamp timestamp{};
  /// Here and in stored versions, that of program::Table::to_stored_expiry(), in steady time.
  WallTime expires_at;
};

struct EpisodeRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// The rule fired at this event time, which starts an episode if none is open. nullopt ends it.
  std::optional<WallTime> fired_at;
  /// With kPending, the rule did not fire: its `pickup_delay` starts at that time, or starts again.
  EpisodeKind kind = EpisodeKind::kLive;
};

/// Follows an EpisodeRecord that starts a pickup delay.
struct PickupRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// Episode::definition_hash.
  std::uint32_t definition_hash = 0;
};

/// A rule with OLD has skipped a sample, because its previous firing has no outcome.
struct SkippedSampleRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// Episode::skipped_sample.
  ByteView sample;
};

/// A participant's yes votes for slots of one block.
template <typename Text>
struct BasicVote {
  BlockHeader header;
  /// The slots in `work`.
  SlotMask slots = 0;
  /// Not empty.
  SlotMask yes_slots = 0;
  /// The site keeps every guard share of these slots at 0 or more.
  SlotMask promised_slots = 0;
  Timestamp proposal{};
  /// For each slot: a SlotHeader, and the size and bytes of a program::SiteWork.
  Text work;

  /// A vote is named after its first yes slot.
  [[nodiscard]] AttemptId get_id() const { return {header.id, get_first_slot(yes_slots)}; }
};
using VoteRecord = BasicVote<ByteView>;

/// A participant learned the outcome of slots.
struct ResolveRecord {
  BlockId block;
  SlotMask slots = 0;
  /// nullopt: abort.
  std::optional<Timestamp> commit_timestamp;
};

/// Applies committed writes to their rows and to the change stream, in this order.
struct ApplyRecord {
  /// See encode_applied_write().
  ByteView writes;
};

/// Drops the tombstones and witness state of closed blocks.
struct WatermarkRecord {
  std::vector<Watermark> watermarks;
};

/// The first five fields of a Decision.
struct Verdict {
  Status status = Status::kAborted;
  Error error;
  Timestamp timestamp{};
  WallTime decided_at;
  Timeline timeline;

  /// A firing that is held off has not failed, because another has acted for it.
  [[nodiscard]] bool has_failed() const {
    return status != Status::kCommitted && error.reason != Reason::kHeldOff;
  }
};

/// The verdict of a firing that is refused before it starts.
inline Verdict make_overload_verdict(WallTime refused_at) {
  return {Status::kRefused, {Reason::kOverload}, {}, refused_at, {.started_at = refused_at}};
}

/// What home records with a transaction's verdict.
struct Completion {
  /// An encoded Description for a client transaction; a firing has its own.
  Bytes description;
  /// The encoded `readings` and `result` of the Decision, or empty if there are none.
  Bytes output;
  std::vector<Firing> children;
  /// In shadow mode: the result of program::extract_shadow_writes().
  std::string shadow_writes;
  /// An encoded UsedSamples, which makes the firing an event, or empty.
  Bytes samples;
  std::vector<program::ArmingChange> arming_changes;

  /// Whether a commit must be logged even if it writes no row.
  [[nodiscard]] bool has_effects() const { return !children.empty() || !arming_changes.empty(); }
};

/// What home logs of a slot.
struct HomeSlot {
  TransactionId transaction;
  WallTime deadline;
  /// Without `voted` and `proposed`.
  Timeline timeline;
  /// The Completion of a commit, encoded. Empty if that is empty.
  ByteView completion;
};

struct SiteSlots {
  SiteId site = 0;
  SlotMask slots = 0;
};

/// Home started a block of attempts that write.
template <typename Text>
struct BasicBlock {
  BlockHeader header;
  absl::InlinedVector<SiteSlots, 8> participants;
  /// An encoded HomeSlot for each slot, from slot 0.
  Text slots;
};
using BlockRecord = BasicBlock<ByteView>;

/// Home accepts commit in ballot 0.
struct CommitRecord {
  BlockId block;
  SlotMask slots = 0;
  CommitValue value;
  WallTime voted_at;
  WallTime proposed_at;
};

/// One step of a decider for each of `slots`.
struct BallotRequest {
  BlockId block;
  SlotMask slots = 0;
  /// The earliest deadline of `slots`, and the criticality: the urgency of the reply.
  WallTime deadline;
  Criticality criticality = 0;
  BallotStep step = BallotStep::kAccept;
  DeciderState input;

  [[nodiscard]] bool is_commit_proposal() const {
    return step == BallotStep::kAccept && input.accepted && input.accepted->ballot == kCommitBallot;
  }
};

struct BallotRecord {
  BallotRequest request;
  /// The other decider of this step.
  SiteId partner = 0;
};

/// Ends a transaction that has no undecided attempt.
struct FinishRecord {
  TransactionId id;
  Verdict verdict;
  Completion completion;
};

/// Home drops blocks whose outcomes every participant has logged.
struct ForgetRecord {
  std::vector<BlockId> blocks;
};

/// This site takes over a firing from the home of its parent.
struct HandoffRecord {
  SiteId source = 0;
  Firing firing;
};

/// The home of firing `id` has logged it.
struct HandoffDoneRecord {
  TransactionId id;
};

/// Ends the wait of an episode and a sensor for firing `id`, which has another home. A
/// HandoffDoneRecord alone implies FiringResult::kWritten.
struct HandoffResultRecord {
  TransactionId id;
  FiringResult result = FiringResult::kWritten;
};

/// The same for an episode's root, whose children have their own results.
struct HandoffProgressRecord {
  TransactionId id;
  /// HandedFamily::progress.
  Episode progress;
};

/// The result of firing `id`, which has another home, is overdue. Its sensor stops waiting for it,
/// and its episode does not repeat it until the result arrives.
struct HandoffUnknownRecord {
  TransactionId id;
  /// For a root whose home has reported that it awaits a descendant: HandedFamily::progress.
  std::optional<Episode> progress;
};

/// Reports on this site's outcome stream that the home of firing `id` has not confirmed its handoff
/// by its deadline.
struct HandoffOverdueRecord {
  TransactionId id;
  WallTime reported_at;
};

/// The source of firing `id` has logged its result, so its HandedFamily is dropped.
struct HandoffReleaseRecord {
  TransactionId id;
};

/// Refuses the ExpectedFiring `id` and its contingency, unless it has been handed over.
struct RefusalRecord {
  TransactionId id;
  WallTime refused_at;
};

/// Reports on the outcome stream that the firings in `slots` are undecided after their deadlines.
struct UnknownOutcomeRecord {
  BlockId block;
  SlotMask slots = 0;
  WallTime reported_at;
};

/// Firing `id` starts although an earlier firing of its sensor has no outcome.
struct UnorderedRecord {
  TransactionId id;
};

/// Precedes the first record of a client's transaction.
struct OwnerRecord {
  TransactionId id;
  std::string role;
};

/// A position in a CatalogLog. Committed bytes at a position are the same at every site.
struct CatalogPosition {
  /// The version at which the log was last rewritten, or 0.
  program::CatalogVersion base_version = 0;
  std::uint64_t offset = 0;

  auto operator<=>(const CatalogPosition&) const = default;
};

/// What a shard knows of a catalog version without decoding it.
struct CatalogHead {
  program::CatalogVersion version = 0;
  std::uint32_t next_id = program::kFirstDefinitionId;
  std::vector<program::TableId> table_ids;
  /// The most recent protocol::Define::change_id values, to recognize a retransmission.
  std::vector<std::uint64_t> change_ids;
};

struct CatalogChunk {
  CatalogPosition position;
  Bytes bytes;
  /// Set if `bytes` ends a version, which takes effect with this record.
  std::optional<CatalogHead> head;

  [[nodiscard]] CatalogPosition get_end() const {
    return {position.base_version, position.offset + bytes.size()};
  }
};

/// The sequence number of each stream's first record. A stream that is numbered ignores it.
struct StreamOriginRecord {
  std::uint64_t changes = 0;
  std::uint64_t outcomes = 0;
};

/// Moves both streams and their cursors to new origins. The site may have returned to older files,
/// and would otherwise reuse sequence numbers that subscribers have stored.
struct StreamRenumberRecord {
  StreamOriginRecord origins;
};

/// A named position in a stream.
struct Cursor {
  /// Only this role may use it.
  std::string role;
  bool is_outcomes = false;
  /// Every earlier record is acknowledged, or hidden from the role.
  std::uint64_t next_sequence = 0;
  std::optional<WallTime> acknowledged_at;
};

struct CursorRecord {
  std::string name;
  /// nullopt drops it.
  std::optional<Cursor> cursor;
};

/// Changes that committed at other sites. Only logs of earlier data formats have it.
struct ArmingRecord {
  std::vector<program::ArmingChange> changes;
};

/// Changes from other sites or from the history, checked against the program::RevocationList.
struct ArmingCheckRecord {
  std::vector<program::CheckedChange> authorized_changes;
  std::vector<program::ArmingChange> rejected_changes;
};

/// Relates a replica's monotonic clock to the site's step-free time, so that a later leader on that
/// machine can tell a downtime from a forward step.
struct BootRecord {
  /// See shard::ShardOptions::boot_id.
  std::string boot_id;
  /// Step-free time minus the monotonic clock.
  Duration clock_base{};
};

/// An unknown time has passed since the previous entry, because the clocks may have stepped back
/// while the new leader was down. Expires all readings, also those that pending firings depend on.
struct TimeGapRecord {};

/// Shares an entry with the last CatalogChunk of a script, so that no copy of its request runs it
/// again. Both times are steady time minus ClockRecord::forward_offset, which no step changes.
struct ScriptRecord {
  /// protocol::Define::change_id.
  std::uint64_t change_id = 0;
  WallTime applied_at;
  /// The client has stopped sending the request by this time.
  WallTime expires_at;
};

/// Later changes may have been written under the privileges of this catalog version.
struct RoleVersionRecord {
  program::CatalogVersion version = 0;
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

/// From here on, outcomes with this procedure name are of the definition `id`.
struct ProcedureRecord {
  std::string name;
  std::uint32_t id = 0;
};

using Record =
    std::variant<ClockRecord, ReadingRecord, EpisodeRecord, Firing, VoteRecord, ResolveRecord,
                 ApplyRecord, WatermarkRecord, BlockRecord, CommitRecord, BallotRecord,
                 FinishRecord, ForgetRecord, HandoffRecord, HandoffDoneRecord, HandoffResultRecord,
                 UnorderedRecord, OwnerRecord, CatalogChunk, StreamOriginRecord, EventPolicy,
                 RuleChangeBatch, CursorRecord, ArmingRecord, RefusalRecord, UnknownOutcomeRecord,
                 TimeGapRecord, IncarnationRecord, RunRecord, Format3PeerPointRecord,
                 RollbackRecord, ScriptRecord, RoleVersionRecord, RestoreRecord,
                 HandoffProgressRecord, HandoffUnknownRecord, HandoffReleaseRecord, RetentionRecord,
                 ProcedureRecord, PeerPointRecord, StreamRenumberRecord, PickupRecord,
                 SkippedSampleRecord, BranchRecord, HandoffOverdueRecord, program::RevocationList,
                 FenceRecord, ArmingCheckRecord, BootRecord>;

}  // namespace firmdb::state
