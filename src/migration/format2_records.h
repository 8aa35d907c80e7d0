// The log records of data format 2. Never change a field or a tag: stored data has this layout.
// The types from include/firmdb are shared, because both formats store them in stream records.
// So is program::CatalogSource, which both store in the catalog log.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/shard_id.h"
#include "firmdb/outcome.h"
#include "program/catalog_source.h"

namespace firmdb::migration::format2 {

/// The first byte of a compressed entry. Any other entry starts with its first record's tag.
inline constexpr char kCompressedTag = 127;

struct AttemptId {
  ShardId home{};
  std::uint32_t term = 0;
  std::uint64_t sequence = 0;
};

struct AttemptHeader {
  AttemptId id;
  TransactionId transaction;
  WallTime deadline;
  Duration recovery_lead{};
  Criticality criticality = 0;
  std::uint64_t parent_sequence = 0;
  std::vector<ShardId> witnesses;
};

struct RowOperation {
  ByteView key;
  /// A program::WriteKind.
  std::optional<std::uint8_t> kind;
  ByteView payload;
};

struct ShareTerm {
  std::uint32_t row_index = 0;
  std::uint32_t column = 0;
  std::int32_t coefficient = 0;
};

struct GuardShare {
  std::vector<ShareTerm> terms;
  std::int64_t constant = 0;
  bool is_decisive = false;
};

struct SiteWork {
  /// In key order, and distinct.
  std::vector<RowOperation> rows;
  std::vector<GuardShare> guards;
};

struct Vote {
  AttemptHeader header;
  /// The proposal. In a snapshot, the commit timestamp if there is one.
  Timestamp timestamp{};
  bool is_promised = false;
  /// An encoded SiteWork.
  ByteView work;
};

struct CommitValue {
  Timestamp timestamp{};
  WallTime decided_at;
};

struct Acceptance {
  std::uint32_t ballot = 0;
  std::optional<CommitValue> commit;
};

struct DeciderState {
  std::uint32_t promised = 0;
  std::optional<Acceptance> accepted;
  bool is_chosen = false;
};

struct EpisodeLink {
  ByteView key;
  std::uint32_t rule = 0;
  WallTime started_at;
  std::int32_t position = 0;
  std::vector<std::int32_t> committed_positions;
};

struct Contingency {
  TransactionId id;
  ByteView description;
  Duration reserve{};
};

struct Firing {
  TransactionId id;
  ByteView description;
  std::uint64_t catalog_version = 0;
  WallTime data_deadline;
  std::int32_t descendant_budget = 0;
  std::uint32_t root_rule = 0;
  std::optional<EpisodeLink> episode;
  std::optional<Contingency> contingency;
  std::uint64_t handoff_sequence = 0;
};

struct Completion {
  ByteView description;
  ByteView output;
  std::vector<Firing> children;
};

struct ClockRecord {
  WallTime horizon;
  Timestamp ceiling{};
  Timestamp oldest_readable{};
};

struct ReadingRecord {
  ByteView key;
  ByteView row;
  Timestamp timestamp{};
  WallTime expires_at;
};

struct EpisodeRecord {
  ByteView key;
  std::uint32_t rule = 0;
  std::optional<WallTime> fired_at;
};

struct VoteRecord {
  /// An encoded Vote.
  ByteView vote;
};

struct ResolveRecord {
  AttemptId attempt;
  WallTime deadline;
  std::optional<Timestamp> commit_timestamp;
};

struct AttemptRecord {
  AttemptHeader header;
  std::vector<ShardId> participants;
  Completion completion;
};

struct CommitRecord {
  AttemptId attempt;
  CommitValue value;
  Timeline timeline;
};

struct BallotRecord {
  AttemptId attempt;
  WallTime deadline;
  Criticality criticality = 0;
  /// A state::BallotStep.
  std::uint8_t step = 0;
  DeciderState input;
  ShardId partner{};
};

struct FinishRecord {
  TransactionId id;
  Status status = Status::kAborted;
  Error error;
  Timestamp timestamp{};
  WallTime decided_at;
  Timeline timeline;
  Completion completion;
};

struct ForgetRecord {
  std::vector<AttemptId> attempts;
};

struct HandoffRecord {
  ShardId source{};
  Firing firing;
};

struct HandoffDoneRecord {
  TransactionId id;
};

struct CatalogHead {
  std::uint64_t version = 0;
  std::uint32_t next_id = 0;
  std::vector<std::uint32_t> table_ids;
  std::vector<std::uint64_t> change_ids;
};

struct CatalogChunk {
  std::uint64_t base_version = 0;
  std::uint64_t offset = 0;
  ByteView bytes;
  std::optional<CatalogHead> head;
};

// Only format 1 wrote the next two. Its directories were given version 2 without being rewritten.

/// A whole catalog. Also a snapshot item.
struct CatalogRecord {
  program::CatalogSource source;
  std::vector<std::uint64_t> change_ids;
};

/// A Firing and its refusal for overload.
struct RefusalRecord {
  Firing firing;
  WallTime refused_at;
};

using Record =
    std::variant<ClockRecord, ReadingRecord, EpisodeRecord, Firing, VoteRecord, ResolveRecord,
                 AttemptRecord, CommitRecord, BallotRecord, FinishRecord, ForgetRecord,
                 HandoffRecord, HandoffDoneRecord, CatalogRecord, RefusalRecord, CatalogChunk>;

}  // namespace firmdb::migration::format2
