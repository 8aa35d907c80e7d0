// The recent transactions that this shard has shared with each other shard. If that shard is lost,
// they show which commits it lacks: docs/site-recovery.md#the-report. Appending decodes nothing;
// recovery::CommitIndex joins the entries. Not thread-safe.
#pragma once

#include <deque>
#include <memory>

#include "state/decided_blocks.h"

namespace firmdb::state {

enum class LedgerEntryKind : std::uint8_t {
  kVoteOrCommit,
  kDiscard,
  /// The commit has changed no row at the peer. A shard is the peer of its own such entries.
  kUnchanged,
  kMaxValue = kUnchanged,
};

/// A commit at its home has all fields. At another participant, the vote has no timestamp, and the
/// outcome lacks the last two.
struct LedgerEntry {
  BlockId block;
  SlotMask slots = 0;
  /// Of the commit, or of the DiscardRecord.
  std::optional<Timestamp> timestamp;
  LedgerEntryKind kind = LedgerEntryKind::kVoteOrCommit;
  /// See BlockRecord::encode_participants().
  ByteView participants;
  /// An encoded TransactionId for each of `slots`.
  ByteView transactions;
};

/// Consecutive entries of one peer. The field order is part of the snapshot format.
struct LedgerChunk {
  /// Counts the peer's chunks.
  std::uint64_t index = 0;
  Timestamp max_timestamp{};
  /// The range of the blocks whose home is the peer. `last_block.sequence` is 0 if there are none.
  BlockId first_block;
  BlockId last_block;
  Bytes entries;
};

/// Among the entries of one peer. It is the same at every replica.
struct LedgerPosition {
  std::uint64_t chunk_index = 0;
  std::uint64_t offset = 0;

  bool operator==(const LedgerPosition&) const = default;
};

struct LedgerRange {
  /// Concatenated LedgerEntry values.
  Bytes entries;
  LedgerPosition end;
};

struct LedgerPage {
  /// Concatenated LedgerEntry values.
  Bytes entries;
  /// nullopt after the last page.
  std::optional<std::uint64_t> next_index;
  /// No commit above this timestamp is missing.
  Timestamp coverage_start{};
};

/// The field order is part of the snapshot format.
struct LedgerCoverage {
  Timestamp start{};
  /// By peer: the greatest evicted commit timestamp.
  ShardVector<Timestamp> evicted_timestamps;
};

class CommitLedger {
 public:
  using Chunks = std::deque<std::shared_ptr<const LedgerChunk>>;

  /// `watermarks` must outlive the ledger.
  CommitLedger(std::size_t capacity_bytes, const WatermarkTable& watermarks)
      : capacity_bytes_(capacity_bytes), watermarks_(watermarks) {}

  /// These two are for the blocks of other homes.
  void add_vote(const VoteRecord& vote, ByteView participants);
  void add_outcome(const BlockSlots& slots, Timestamp timestamp,
                   LedgerEntryKind kind = LedgerEntryKind::kVoteOrCommit);
  void add_home_commit(const HomeBlock& block, SlotMask slots, Timestamp timestamp,
                       LedgerEntryKind kind = LedgerEntryKind::kVoteOrCommit);
  void add_unchanged_slot(ShardId peer, const AttemptId& slot, Timestamp timestamp);

  [[nodiscard]] std::vector<ShardId> list_peers() const { return peers_.list_shards(); }
  [[nodiscard]] LedgerPage read_page(ShardId peer, std::uint64_t first_index) const;
  [[nodiscard]] LedgerPosition get_end(ShardId peer) const {
    return peers_.contains(peer)
               ? LedgerPosition{peers_[peer].open_chunk.index, peers_[peer].open_entries.size()}
               : LedgerPosition();
  }
  /// The start of the last full chunk, or of the first chunk if none has been filled.
  [[nodiscard]] LedgerPosition find_recent_start(ShardId peer) const {
    return {std::max<std::uint64_t>(get_end(peer).chunk_index, 1) - 1};
  }
  /// Returns the rest of the chunk of `start`, or the next chunk if that is evicted. Requires an
  /// entry at or after `start`.
  [[nodiscard]] LedgerRange read_chunk(ShardId peer, LedgerPosition start) const;

  /// The ledger lacks the commits up to `timestamp`.
  void set_start(Timestamp timestamp) { coverage_.start = timestamp; }
  [[nodiscard]] const LedgerCoverage& get_coverage() const { return coverage_; }
  /// Later entries do not change the result.
  [[nodiscard]] Chunks share_chunks(ShardId peer) const;
  /// These two load a snapshot.
  void restore_chunk(ShardId peer, LedgerChunk chunk);
  void restore_coverage(LedgerCoverage coverage) { coverage_ = std::move(coverage); }

 private:
  struct PeerLedger {
    Chunks full_chunks;
    std::size_t full_bytes = 0;
    /// Its `entries` are in `open_entries`.
    LedgerChunk open_chunk;
    ByteWriter open_entries;
  };

  void append_entry(ShardId peer, const LedgerEntry& entry);
  void add_full_chunk(PeerLedger& ledger, LedgerChunk chunk);
  /// Returns false if it could not.
  bool evict_chunk();
  [[nodiscard]] bool may_have_open_block(const LedgerChunk& chunk) const;

  std::size_t capacity_bytes_;
  const WatermarkTable& watermarks_;
  ShardVector<PeerLedger> peers_;
  std::size_t full_bytes_ = 0;
  LedgerCoverage coverage_;
  ByteWriter participants_;
  ByteWriter transactions_;
};

}  // namespace firmdb::state
