// Messages between the leaders of two sites, or from a site to itself. Each is idempotent.
// The field order of these structs is part of the wire format.
#pragma once

#include <variant>
#include <vector>

#include "base/replica_set.h"
#include "program/stored_rows.h"
#include "sched/run_queue.h"
#include "site/step_tracker.h"
#include "state/arming_store.h"
#include "state/commit_ledger.h"
#include "state/incarnations.h"
#include "state/records.h"

namespace firmdb::site {

using state::AttemptHeader;
using state::AttemptId;
using state::BlockId;
using state::SlotMask;

struct PartnerRoundTrip {
  ShardId partner{};
  Duration round_trip{};
};

/// Before a site serves in a new run, it exchanges heartbeats that have only an echo. Their sender
/// is elected, and has applied the log of the earlier terms.
enum class HeartbeatKind : std::uint8_t {
  kRegular,
  kEchoRequest,
  kEchoReply,
  kMaxValue = kEchoReply
};

/// Also sent, rarely, between replicas that do not lead, to keep their sessions open.
struct Heartbeat {
  /// The sender needs the receiver's heartbeats.
  bool is_needed = false;
  /// The sender needs at least open sessions with the receiver's site.
  bool needs_sessions = false;
  /// Time since the sender last heard from the receiving site's leader.
  Duration silence{};
  sched::AdmissionLevel admission_level = 0;
  Timestamp clock{};
  WallTime site_time;
  program::CatalogVersion catalog_version = 0;
  /// The witness with which the receiver needs an open session to recover the sender's attempts.
  std::optional<ShardId> recovery_partner;
  /// To the receiver's `recovery_partner`, if the sender hears that site.
  std::optional<PartnerRoundTrip> partner_round_trip;
  /// The sender's NodeContext::replica_round_trip.
  Duration replica_round_trip{};
  /// Of the sender's blocks, if it leads.
  state::Watermark watermark;
  /// The sender's state::ArmingStore::get_last_sequence().
  std::uint64_t arming_sequence = 0;
  /// The sites to which the sender cannot relay, because a direction of its link is silent.
  state::ShardList silent_shards;
  /// The newest point of the receiver's history that the sender knows.
  state::HistoryPoint echo;
  HeartbeatKind kind = HeartbeatKind::kRegular;
  /// Only in an echo: StepTracker::get_last_forward_step().
  std::optional<ForwardStep> forward_step;
  /// To the sender's nearest contacts, without queueing.
  std::vector<PartnerRoundTrip> round_trips;
  /// Time since the sender last heard each replica of the receiving site, in whole milliseconds.
  absl::InlinedVector<std::uint16_t, kMaxReplicaCount> replica_silences_ms;
  /// The sender's NodeContext::recurring_stall_time.
  Duration recurring_stall_time{};
  /// The sender's NodeContext::voters.
  ReplicaSet voters;
  /// See shard::NewClusterQuorum. Empty once the sender has a catalog.
  std::vector<SiteId> joined_sites;
};

enum class LockMode : std::uint8_t { kNone, kShared, kExclusive, kMaxValue = kExclusive };

struct ReadItem {
  /// Index among the attempt's reads.
  std::uint32_t index = 0;
  program::KeyRangeView range;
  std::uint32_t row_limit = 0;
  LockMode lock = LockMode::kNone;
  /// As in program::ReadRequest.
  std::uint64_t page_columns = 0;
  program::SampleFilter sample_filter;
};

/// Reads at `snapshot`, or at the site's current timestamp if any item takes a lock.
struct Read {
  AttemptHeader header;
  Timestamp snapshot{};
  absl::InlinedVector<ReadItem, 8> items;
  /// The attempt holds or requests a lock at some site, so others may be waiting for it.
  bool has_locks = false;
  /// The version that the attempt's program uses.
  program::CatalogVersion catalog_version = 0;
  /// Home may skip a silent site, so the receiver reports each wait of this transaction.
  bool has_optional_reads = false;
  /// See Cause::kPredictionBlocked.
  bool is_predicted = false;
  /// The site raises and logs these before it replies.
  std::vector<state::Fence> fences;
  /// Set if it requests a lock and has none yet: with a later grant, it may lack the time to
  /// commit.
  std::optional<WallTime> lock_deadline;
  /// The reply needs ReadReply::sample_rate_millihertz.
  bool needs_sample_rate = false;
  /// Set if the attempt is to commit at `snapshot`: see LockTimestamp. That is a future timestamp,
  /// which the site awaits for at most this long, so that the read does not advance its clock.
  std::optional<Duration> commit_lead;
  /// A timestamp above `snapshot` that the client has seen, and that home could not accept.
  std::optional<Timestamp> client_timestamp;
};

struct ReadResult {
  std::uint32_t index = 0;
  program::StoredRows rows;
};

struct ReadReply {
  AttemptId attempt;
  Timestamp read_at{};
  /// Consecutive encodings of ReadResult.
  ByteView results;
  /// The sender's site time, which the expiries of its readings refer to.
  WallTime site_time;
  /// Of the reading tables that were read, if the sender has a later Read::catalog_version.
  std::vector<program::TableValidity> newer_validities;
  /// The sender's, in which it keeps the locks of these reads.
  state::Term term{};
  /// The sum over the sensors that were read. Only for Read::needs_sample_rate.
  std::uint64_t sample_rate_millihertz = 0;
};

/// Requests exclusive locks that also stop the reads at or above a timestamp. While the site has
/// them, the reader can write these rows at that timestamp, however far the clock has advanced.
struct LockTimestamp {
  AttemptHeader header;
  Timestamp timestamp{};
  std::vector<program::KeyRange> ranges;
  /// Each is locked if it has few rows at the site, apart from the rows that others use.
  std::vector<program::TableId> tables;
  /// The site raises these before it chooses the timestamp.
  std::vector<state::Fence> fences;
};

struct TimestampLocked {
  AttemptId attempt;
  /// The requested one, or a later one if the site's clock had reached that.
  Timestamp timestamp{};
  /// Those of LockTimestamp::tables that are locked.
  std::vector<program::TableId> tables;
};

/// A timestamp at which `reader` has read, and at or above that of its locks.
struct LockedTimestamp {
  AttemptId reader;
  Timestamp timestamp{};
};

/// Answered by Cause::kReadingArrived once the row has a sample that expires after `expires_at`.
struct AwaitReading {
  AttemptId attempt;
  program::Key key;
  WallTime expires_at;
  WallTime deadline;
  /// False: any sample that is stored from now on answers it too.
  bool is_frame = false;
};

/// Releases the locks of a reader, and cancels its requests.
struct Unlock {
  AttemptId attempt;
  WallTime deadline;
};

struct Prepare {
  state::BlockHeader header;
  SlotMask slots = 0;
  /// The earliest of `slots`.
  WallTime deadline;
  /// The proposal must exceed this timestamp.
  Timestamp clock{};
  /// As in state::VoteRecord.
  Bytes work;
  /// See Cause::kPredictionBlocked.
  SlotMask predicted_slots = 0;
  /// NodeContext::role_version of home.
  program::CatalogVersion role_version = 0;
  /// As in state::SharedVoteRecord. Empty for home itself.
  Bytes participants;
};

/// For a block of one. The site proposes the locked timestamp, if it still has the reader's locks.
struct LockedPrepare {
  Prepare prepare;
  LockedTimestamp locked_timestamp;
};

struct YesVote {
  BlockId block;
  SlotMask slots = 0;
  SlotMask promised_slots = 0;
  Timestamp proposal{};
};

enum class Cause : std::uint8_t {
  /// More critical work needs the attempt's rows, or a row that it read has changed.
  kConflict,
  /// An intent may overflow, or a guarded value is missing.
  kNeedsExactRead,
  /// The decisive share of guard `guard_index` is negative at `timestamp`.
  kGuardFailed,
  kReadingArrived,
  kOverload,
  kDeadlinePassed,
  kTableDropped,
  kReadTooLarge,
  kMemoryLimit,
  /// Ends nothing: a request waits for another transaction. See Read::has_optional_reads.
  kWaiting,
  /// A predicted child or branch may never run, so it gets this instead of preempting or waiting.
  kPredictionBlocked,
  /// A state::Fence covers the attempt.
  kSuperseded,
  /// An attempt that Read::fences cover may write a row of that read above its snapshot.
  kSnapshotBelowFence,
  /// A speculative guard does not hold, or a cell of it may be NULL or missing.
  kMispredicted,
  /// The site may have commits between the snapshot and Read::client_timestamp.
  kSnapshotBelowClient,
  kMaxValue = kSnapshotBelowClient,
};

/// Asks home to end the attempt. It covers a no vote, which is not logged.
struct Rejection {
  AttemptId attempt;
  Cause cause = Cause::kConflict;
  /// The sender's clock.
  Timestamp timestamp{};
  std::uint32_t guard_index = 0;
  /// For Cause::kMispredicted.
  std::vector<program::CellValue> cells;
  /// For Cause::kConflict: the row or sensor, or else the range that has it. It may be empty.
  program::KeyRange rows;
};

struct ValidatedRead {
  program::KeyRangeView range;
  std::uint32_t row_limit = 0;
  Timestamp read_at{};
  /// That the read found in `range`; nullopt if it was truncated.
  std::optional<std::uint32_t> row_count;
  program::SampleFilter sample_filter;
};

/// Makes a validation one of a block's statement, which keeps the locks. It omits the reads whose
/// locks were granted in `term`, and the site rejects it if it has taken away a lock.
struct LockCheck {
  /// The number of the block's reads with a lock, which tells the statements apart.
  std::uint32_t read_count = 0;
  state::Term term{};

  bool operator==(const LockCheck&) const = default;
};

/// Announces the only timestamp at which the attempt can commit. The site checks that `reads` are
/// unchanged there, bounds the attempt's guard shares there, and releases its locks.
struct Validate {
  /// With the slot of an attempt that writes.
  AttemptHeader header;
  /// The id under which it holds locks.
  std::optional<AttemptId> reader;
  Timestamp timestamp{};
  /// False if every site promised its shares, or this one is no participant.
  bool needs_bounds = false;
  /// Abort less critical attempts that keep a guard share uncertain.
  bool should_preempt = false;
  absl::InlinedVector<ValidatedRead, 4> reads;
  /// Index of the first of `reads` among the attempt's. Those that do not fit in one request follow
  /// after its reply, and only the last request has `needs_bounds`.
  std::uint32_t first_read = 0;
  std::optional<LockCheck> lock_check;
};

struct ShareBounds {
  std::uint32_t guard_index = 0;
  std::int64_t low = 0;
  std::int64_t high = 0;
};

/// Sent again whenever the bounds narrow.
struct Validated {
  AttemptId attempt;
  absl::InlinedVector<ShareBounds, 1> shares;
  /// These two are as in the request.
  std::uint32_t first_read = 0;
  std::optional<LockCheck> lock_check;
  /// The sender's.
  state::Term term{};
  /// Set if a speculative share may be negative.
  std::vector<program::CellValue> cells;
};

/// Carries Read, ReadReply, Validate or Validated messages of one criticality, whose views point
/// into it.
template <typename Body>
struct ReadBatch {
  /// Each body's size and encoding.
  Bytes bodies;
  /// The replies may share a batch too.
  bool is_shared = false;

  void add_body(ByteView body) {
    std::array<char, kMaxVarintBytes> size;
    bodies.append(size.data(), store_varint(size.data(), body.size())).append(body);
  }
  /// Calls `visit(ByteView)` with the encoding of each body, which may be malformed.
  template <typename Visitor>
  void visit_bodies(Visitor visit) const {
    for (ByteReader reader(bodies); !reader.is_at_end();) {
      visit(reader.read_sized());
    }
  }
};

/// Tells a participant the outcome of slots, which it logs even if it has not voted.
struct Resolve {
  state::ResolveRecord resolution;
  /// The earliest of the slots.
  WallTime deadline;
};

/// Acknowledges logged outcomes.
struct Resolved {
  std::vector<state::BlockSlots> blocks;
};

/// Replaces Resolved for committed slots that return columns, once their writes are applied.
struct Returned {
  BlockId block;
  SlotMask slots = 0;
  /// Concatenated state::ReturnedCell values: all that the sender has for `slots`.
  Bytes cells;
};

/// From a participant that holds intents to their home. Answered by Resolve, once that applies.
struct Inquire {
  std::vector<state::BlockSlots> blocks;
};

/// Asks a decider to take a kAccept or kJoin step. A kLearn step is the reply.
struct BallotMessage {
  state::BallotRequest request;
  /// For a commit proposal: by how much each slot's deadline follows `request.deadline`.
  absl::InlinedVector<Duration, 4> deadline_offsets;
};

/// From a participant to both witnesses. The first one starts a ballot, and either may answer.
struct Recover {
  state::BlockHeader header;
  SlotMask slots = 0;
  /// The earliest deadline of `slots`, and the latest time by which such a request was to arrive.
  WallTime deadline;
  WallTime recovery_time;
};

struct Handoff {
  state::Firing firing;
  /// At or above the parent's commit timestamp.
  Timestamp clock{};
  state::Demand demand;
  /// The time of sending, on the clock that the firing's deadlines refer to.
  WallTime sent_at;
};

struct HandoffLogged {
  TransactionId id;
  /// nullopt while a firing with an EpisodeLink, or one of its descendants, has no outcome.
  std::optional<state::FiringResult> result;
  /// With `result`: at or above their commit timestamps.
  Timestamp clock{};
  /// state::HandedFamily::progress of an episode's root, or of another member with a failure.
  std::optional<state::EpisodeProgress> progress;
  /// The firing's handoff sequence, if `result` is kept until a HandoffRelease.
  std::optional<std::uint64_t> sequence;
  /// Without `result`: the highest criticality of those without an outcome.
  Criticality criticality = 0;
  /// Without `result`: all of those are at other sites, and overdue.
  bool is_result_unknown = false;
};

/// The source of firing `id` has logged its result.
struct HandoffRelease {
  TransactionId id;
};

/// Answered by the state::CatalogChunk that follows `end`.
struct CatalogRequest {
  state::CatalogPosition end;
};

/// Replaces a state::CatalogChunk from version 8 on. The receiver activates `version` before it
/// logs the chunk, so no shard of a new cluster has definitions under an earlier version.
struct VersionedCatalogChunk {
  /// The sender's active one.
  ClusterVersion version = kClusterVersion8;
  state::CatalogChunk chunk;
};

/// A copy of a message, which the receiver forwards unless it is the destination.
struct Relayed {
  NodeId source;
  /// The leader that the source knows.
  NodeId destination;
  /// The same in the copies of one message.
  std::uint64_t sequence = 0;
  /// As in Heartbeat.
  Duration silence{};
  /// An encoded Envelope.
  ByteView envelope;
  /// The SendOptions of both hops.
  Priority priority = kCompletionPriority;
  std::uint64_t deduplication_key = 0;
};

/// Answered by a state::ArmingPage, unless that would be empty.
struct ArmingRequest {
  std::uint64_t after_sequence = 0;
};

/// Answers a state::ArmingPage that names a transaction, once its changes are applied.
struct ArmingReply {
  TransactionId transaction;
  /// False if a rule has a later change with the other state.
  bool has_same_state = false;
};

/// The sender's ledger entries of commits that have changed no row there.
struct UnchangedSlots {
  state::LedgerRange range;
  /// At or above their timestamps.
  Timestamp clock{};
};

struct UnchangedSlotsLogged {
  state::LedgerPosition end;
};

/// An alternative's index is its tag. Those after UnchangedSlotsLogged need version 8.
using Message =
    std::variant<Heartbeat, ReadBatch<Read>, ReadBatch<ReadReply>, AwaitReading, Prepare, YesVote,
                 Rejection, ReadBatch<Validate>, ReadBatch<Validated>, Resolve, Resolved, Inquire,
                 Unlock, BallotMessage, Recover, Handoff, HandoffLogged, CatalogRequest,
                 state::CatalogChunk, Relayed, ArmingRequest, state::ArmingPage, HandoffRelease,
                 ArmingReply, state::Watermark, Returned, LockTimestamp, TimestampLocked,
                 LockedPrepare, UnchangedSlots, UnchangedSlotsLogged,  //
                 VersionedCatalogChunk                                 //
                 >;

struct Envelope {
  Channel channel = Channel::kSite;
  /// The term that the sender leads, or 0.
  state::Term term{};
  /// These two are from the sender's log.
  state::PeerIdentity sender_incarnation = 0;
  state::PeerIdentity receiver_incarnation = 0;
  /// Of site 0, which identifies the cluster, and of the home of the message's block.
  state::IncarnationRecords other_incarnations;
  /// The end of the sender's applied log, and its HistoryTracker::list_ancestors().
  state::HistoryPoint point;
  state::HistoryPoints ancestors;
  /// The sender's SiteRouter::get_started_site_count().
  std::uint16_t started_site_count = 0;
  /// Of the receiver's site, in the sender's cluster file.
  ShardIndex receiver_shard_count = 1;
  Message message;
};

}  // namespace firmdb::site
