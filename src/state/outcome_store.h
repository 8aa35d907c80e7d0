// The recent outcomes of the transactions homed at a site.
#pragma once

#include "state/expiring_map.h"
#include "state/record_ring.h"
#include "state/records.h"

namespace firmdb::state {

/// Decodes only the id of an encoded Outcome.
TransactionId peek_outcome_id(ByteView outcome);

/// How client transactions ended whose records are evicted. It is a snapshot item.
struct StatusBlock {
  struct Entry {
    TransactionId id;
    Status status = Status::kAborted;
    Reason reason = Reason::kNone;
    Timestamp timestamp{};
  };

  std::vector<Entry> entries;
};

/// The latest procedure of one name.
struct ProcedureStart {
  std::uint32_t id = 0;
  /// The outcomes before this one are of dropped procedures.
  std::uint64_t first_sequence = 0;

  struct Predecessor {
    std::uint32_t id = 0;
    /// The length of the stream between its start and its successor's.
    std::uint64_t record_count = 0;
  };
  static constexpr std::size_t kMaxPredecessorCount = 256;
  /// The dropped procedures, newest first.
  std::vector<Predecessor> predecessors;

  /// Returns the procedure that the outcome `sequence` with this name is of, or 0.
  [[nodiscard]] std::uint32_t find_procedure_id(std::uint64_t sequence) const;
  void add_successor(std::uint32_t successor_id, std::uint64_t end_sequence);
};

struct OutcomeStore {
  using StatusBlocks = std::deque<std::shared_ptr<const StatusBlock>>;

  explicit OutcomeStore(std::size_t capacity_bytes);

  /// `description` and `output` are as in Completion. Returns the encoded Outcome.
  ByteView add_outcome(const TransactionId& id, ByteView description, const Verdict& verdict,
                       ByteView output);
  /// The same for a commit whose record has Reason::kResultUnavailable. It does not enter the
  /// stream.
  void add_late_outcome(const TransactionId& id, ByteView description, const Verdict& verdict,
                        ByteView output);
  [[nodiscard]] std::optional<Outcome> find_outcome(const TransactionId& id) const;
  [[nodiscard]] std::optional<std::uint64_t> find_sequence(const TransactionId& id) const;
  /// Returns the status, reason and timestamp of a client's transaction whose record is evicted.
  [[nodiscard]] std::optional<Decision> find_evicted_status(const TransactionId& id) const;
  /// Returns the answer to a client's resent request whose record is evicted. That of a commit must
  /// have its result, so it is nullopt if only the status is left.
  [[nodiscard]] std::optional<Decision> find_evicted_answer(const TransactionId& id) const;
  /// No request whose deadline is at most `horizon` is answered any more.
  void drop_expired(WallTime horizon);

  void add_status_block(StatusBlock block);
  /// Oldest first.
  [[nodiscard]] const StatusBlocks& get_status_blocks() const { return status_blocks_; }
  void apply_record(const ProcedureRecord& record) {
    ProcedureStart& start =
        procedure_starts.try_emplace(record.name, ProcedureStart{record.id}).first->second;
    if (start.id != record.id) {
      start.add_successor(record.id, records.get_end_sequence());
    }
  }
  void apply_record(const RestoreRecord& record) {
    max_restored_deadline = std::max(max_restored_deadline, record.max_deadline);
  }

  /// Encoded Outcome values.
  RecordRing records;
  /// Those of add_late_outcome().
  RecordRing late_records;
  /// The client transactions that have an outcome, so that none runs twice.
  ExpiringMap<TransactionId> client_tombstones;
  /// The role of each client transaction that has a record.
  ExpiringMap<TransactionId, std::string> client_roles;
  /// No client transaction with a later deadline has had its status evicted.
  WallTime newest_evicted_deadline;
  /// By name.
  absl::btree_map<std::string, ProcedureStart> procedure_starts;
  /// See RestoreRecord.
  WallTime max_restored_deadline;

 private:
  static constexpr std::size_t kStatusDivisor = 16;
  static constexpr std::size_t kCommitDivisor = 8;

  /// Replaces the contents of `scratch_` by an Outcome.
  void encode_outcome(ByteView description, const Verdict& verdict, ByteView output);
  void keep_commit(const TransactionId& id, Criticality criticality, ByteView decision);
  void keep_statuses(const RecordBlock& evicted);
  /// Keeps the entries whose deadline is after `cutoff`, in a new block.
  void evict_status_block(WallTime cutoff);

  StatusBlocks status_blocks_;
  /// No entry of `status_blocks_` has a later deadline.
  WallTime max_status_deadline_ = WallTime::min();
  std::size_t status_bytes_ = 0;
  std::size_t max_status_bytes_;
  /// The encoded Decision of each evicted commit that its client may still wait for, by deadline.
  /// Snapshots omit them.
  absl::btree_map<std::pair<WallTime, TransactionId>, Bytes> evicted_commits_;
  std::size_t commit_bytes_ = 0;
  std::size_t max_commit_bytes_;
  WallTime horizon_;
  ByteWriter scratch_;
};

}  // namespace firmdb::state
