// A replica's stable storage: its term, its log and its latest checkpoint.
//
// One thread calls all methods, and none of them blocks. When an operation completes, the runtime
// polls the replica, which calls poll_progress() before it reads.
//
// What a crash may lose:
// - Log writes (write_term, the appends, clear_log) form one sequence. A crash keeps a prefix of
//   it that includes every write up to the last reported durable_sequence.
// - A checkpoint is atomic and not ordered with log writes. A crash keeps the last reported
//   checkpoint, or a later one for which finish_checkpoint() was called.
// - Any part of a compaction may be undone, as long as the log stays contiguous.
// A minority of a shard's stores may lose more: any log suffix, the checkpoint, or everything.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/actor.h"
#include "replication/configuration.h"
#include "replication/state_machine.h"

namespace firmdb::replication {

/// Identifies an entry; indexes start at 1. The greater position is the more up-to-date one.
struct LogPosition {
  Term term{};
  LogIndex index{};

  auto operator<=>(const LogPosition&) const = default;
};

/// Counts the log writes since the store was opened: the first write returns 1.
using WriteSequence = std::uint64_t;

/// The configuration that the entry at `index` starts. Entry 1 has one.
struct ConfigurationEntry {
  LogIndex index{};
  Configuration configuration;
};

/// What survived the last shutdown or crash. It need not be consistent with the checkpoint.
struct RecoveredLog {
  /// The whole hard state. No vote is stored: a restarted replica never votes in this term.
  Term term{};
  /// Index of the entry that entry_terms[0] describes. Ignored if the log is empty.
  LogIndex first_index{};
  std::vector<Term> entry_terms;
  SiteIncarnation site_incarnation = 0;
  /// This or an earlier start found corruption, and LogStore::remove_discarded_data() is still due.
  bool has_discarded_data = false;
  FileState file_state;
  /// Of the entries in `entry_terms`, in order.
  std::vector<ConfigurationEntry> configurations;

  /// True if the entries after `checkpoint` follow from it. Otherwise they are to be discarded.
  [[nodiscard]] bool continues_checkpoint(LogPosition checkpoint) const {
    const auto first = static_cast<std::uint64_t>(first_index);
    const auto index = static_cast<std::uint64_t>(checkpoint.index);
    return first == index + 1 || (first <= index && index - first < entry_terms.size() &&
                                  entry_terms[index - first] == checkpoint.term);
  }
};

/// Blocking readers of a store that is being opened. Each calls its argument for every item in
/// order.
struct StoredData {
  using Reader = std::function<void(const std::function<void(ByteView)>&)>;

  Reader read_checkpoint_chunks;
  /// The non-empty entries after the checkpoint, including those that may not be committed.
  Reader read_entries;
};

struct CheckpointInfo {
  /// The last entry that the checkpoint includes. Index 0: there is no checkpoint.
  LogPosition position;
  std::uint64_t chunk_count = 0;
  /// Total size of the chunks.
  std::uint64_t byte_count = 0;
  /// The one in effect at `position`.
  Configuration configuration;

  bool operator==(const CheckpointInfo&) const = default;
};

struct StoreProgress {
  WriteSequence durable_sequence = 0;
  /// The latest durable checkpoint, including one found at startup.
  CheckpointInfo checkpoint;
  /// False while the queue of checkpoint chunks is full.
  bool can_write_chunk = true;
  /// An I/O operation failed. This is permanent, and nothing more becomes durable.
  bool has_failed = false;
  /// FileState::next_branch of the last durable LogStore::write_file_state(), or the recovered one.
  BranchId durable_next_branch = 0;
};

class LogStore {
 public:
  virtual ~LogStore() = default;

  /// Called once, before any other method.
  virtual RecoveredLog take_recovered_log() = 0;
  virtual StoreProgress poll_progress() = 0;
  /// The cause of StoreProgress::has_failed.
  [[nodiscard]] virtual std::string get_failure() const = 0;

  /// Starts replacing RecoveredLog::site_incarnation. It is not ordered with other writes.
  virtual void write_site_incarnation(SiteIncarnation incarnation) = 0;
  /// The same for RecoveredLog::file_state.
  virtual void write_file_state(FileState state) = 0;
  /// Starts marking the store, so that a build without `version` refuses to open it. It is not
  /// ordered with other writes, and never lowers the mark.
  virtual void write_accepted_version(ClusterVersion version) = 0;
  /// Starts resetting RecoveredLog::has_discarded_data. The replica must have caught up.
  virtual void remove_discarded_data() = 0;

  /// Replaces the stored term, also with a lower one.
  virtual WriteSequence write_term(Term term) = 0;
  /// Atomically removes the entries at and after position.index and appends a copy of `payload`,
  /// which may be empty. Unless the log is empty, position.index is at most the last index + 1.
  virtual WriteSequence append_entry(LogPosition position, ByteView payload) = 0;
  /// The same for an entry that starts `configuration`.
  virtual WriteSequence append_configuration(LogPosition position, ByteView payload,
                                             const Configuration& configuration) = 0;
  /// Removes all entries and keeps the term.
  virtual WriteSequence clear_log() = 0;
  /// Starts making all earlier log writes durable. Without it they may never become durable.
  virtual void flush_writes() = 0;
  /// Permits removal of the entries up to `last_index`, which a reported checkpoint includes.
  /// `last_index` may be beyond the durable end of the log.
  virtual void compact_log(LogIndex last_index) = 0;

  /// Starts a checkpoint above the current one and discards any unfinished one. Not called between
  /// finish_checkpoint() and the report of that checkpoint.
  virtual void begin_checkpoint(LogPosition position, const Configuration& configuration) = 0;
  /// Copies `chunk`, which may be empty. Called at most once per report of can_write_chunk.
  virtual void write_checkpoint_chunk(ByteView chunk) = 0;
  /// Starts making the checkpoint, which has at least one chunk, durable.
  virtual void finish_checkpoint() = 0;

  // A read returns nullopt while the data is being loaded; the caller repeats it in a later poll,
  // or abandons it. `reader` (below kMaxReplicaCount) names an independent, mostly sequential
  // cursor. The result is valid until the next call of any method.

  /// Reads an entry that is durable and above every index passed to compact_log().
  virtual std::optional<ByteView> read_entry(ReplicaIndex reader, LogPosition position) = 0;
  /// Reads from the checkpoint that poll_progress() last reported.
  virtual std::optional<ByteView> read_checkpoint_chunk(ReplicaIndex reader,
                                                        std::uint64_t chunk_index) = 0;
};

}  // namespace firmdb::replication
