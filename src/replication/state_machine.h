// The interfaces between log replication and the state that it replicates.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "firmdb/types.h"

namespace firmdb::replication {

/// At most one replica ever leads a term, even across restarts from old or empty disks. From 1.
enum class Term : std::uint32_t {};
enum class LogIndex : std::uint64_t {};
/// Tells a shard's data from that of a predecessor with the same name. 0 is unknown.
using SiteIncarnation = std::uint32_t;

/// What is known of a replica's files: docs/replication.md#file-status.
enum class FileStatus : std::uint8_t {
  /// They are new, copied or damaged, and nothing has shown yet that they lack no commit.
  kUnverified,
  kVerified,
  /// As kUnverified, and this process has caught up while a majority was unverified.
  kMajorityUnverified,
  kMaxValue = kMajorityUnverified,
};

/// Changes when a shard writes to files that may lack the rest of its earlier history. The two
/// branches reuse the same terms and indexes. 0 is unknown.
using BranchId = std::uint32_t;

inline constexpr std::size_t kMaxLineageLength = 8;
/// The latest branches of a history that have served, oldest first.
using Lineage = absl::InlinedVector<BranchId, kMaxLineageLength>;

struct FileState {
  FileStatus status = FileStatus::kUnverified;
  BranchId branch = 0;
  /// The branch that a leader is about to log, or has applied before this replica; otherwise 0.
  BranchId next_branch = 0;
  /// Only a Probe and its reply carry it.
  Lineage lineage;

  bool operator==(const FileState&) const = default;
};

/// Called only from Replica::on_message and Replica::poll.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Applies a proposed entry that is durable on a majority. Entries arrive in log order.
  virtual void apply_entry(ByteView entry) = 0;
  /// Why it cannot apply any further entry or chunk. The replica then stops for good.
  [[nodiscard]] virtual std::optional<std::string> find_failure() const { return std::nullopt; }
  /// True while applied entries still need background work before this replica could serve them.
  [[nodiscard]] virtual bool has_pending_work() const { return false; }
  /// True while this leader lacks a link that a replica at another location may have.
  [[nodiscard]] virtual bool has_cut_link() const { return false; }

  /// That of the applied state.
  [[nodiscard]] virtual SiteIncarnation get_site_incarnation() const { return 0; }
  /// What the applied state proves of the log that it results from. A leader sets `next_branch` to
  /// announce it, and logs it once Replica::is_branch_announced().
  [[nodiscard]] virtual FileState get_file_state() const { return {FileStatus::kVerified}; }

  /// The entry that starts a term which this replica has just won; it may be empty. Earlier entries
  /// may be unapplied, so it must be valid in any state.
  virtual Bytes make_first_entry() { return {}; }
  /// This replica leads `term`, has committed an entry in it and has applied all earlier entries.
  /// Until on_leadership_lost(), apply_entry() receives exactly its own proposals, in order.
  virtual void on_leadership_gained(Term term) = 0;
  /// Unapplied proposals may or may not commit later.
  virtual void on_leadership_lost() = 0;

  /// Starts a snapshot of the state after the last applied entry. One snapshot is open at a time,
  /// and apply_entry() may be called while it is.
  virtual void begin_snapshot() = 0;
  /// Appends the next chunk (about 64 KiB, under 3 MiB). Returns true, and closes the snapshot, if
  /// it was the last.
  virtual bool write_snapshot_chunk(ByteWriter& chunk) = 0;
  virtual void cancel_snapshot() = 0;

  /// Discards all state. Never called on a leader or while a snapshot is open.
  virtual void begin_restore() = 0;
  /// Loads the chunks of one snapshot in order. Returns false if `chunk` is malformed.
  [[nodiscard]] virtual bool restore_chunk(ByteView chunk) = 0;
  virtual void finish_restore() = 0;
};

inline constexpr std::size_t kMaxEntryBytes = std::size_t{3} << 20U;

/// The leader's operations, valid between on_leadership_gained() and on_leadership_lost().
/// They never call the StateMachine; the next Replica::poll sends and writes what they queued.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  /// Appends a non-empty `entry` of at most kMaxEntryBytes.
  virtual void propose_entry(ByteView entry) = 0;
  /// Returns a round number. get_confirmed_round() reaches it once a majority has acknowledged this
  /// leader after the call. A confirmation waits for no disk.
  virtual std::uint64_t request_confirmation() = 0;
  [[nodiscard]] virtual std::uint64_t get_confirmed_round() const = 0;
  /// The typical time until a write to this replica's disk is durable, also before it led.
  [[nodiscard]] virtual Duration get_write_time() const = 0;
};

}  // namespace firmdb::replication
