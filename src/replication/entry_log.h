// A replica's term and log: the newest entries in memory and the rest in the LogStore.
#pragma once

#include <deque>
#include <utility>

#include "replication/log_index.h"
#include "replication/log_store.h"

namespace firmdb::replication {

/// The size that an entry counts for in every byte limit.
constexpr std::size_t get_entry_cost(ByteView payload) { return payload.size() + 64; }

constexpr Term get_next_term(Term term) { return Term{static_cast<std::uint32_t>(term) + 1}; }

class EntryLog {
 public:
  /// Loads the recovered log, and discards it unless it continues the recovered checkpoint.
  /// While the log is empty, its voters are `listed_replicas`.
  EntryLog(LogStore& store, std::size_t max_cached_bytes, ReplicaSet listed_replicas);

  /// Adopts the store's progress and evicts entries. Invalidates the results of read_entry().
  void poll_store();
  void flush_writes();
  /// A replica that has discarded data writes neither its term nor its log before this call, so
  /// that an operator can put the files back. Call it once the replica has a floor.
  void release_writes();

  /// `incarnation` must be committed, because a replica that stores another one is ignored. 0 has
  /// no effect.
  void set_site_incarnation(SiteIncarnation incarnation);
  void set_file_state(const FileState& state) {
    if (file_state_ != state) {
      file_state_ = state;
      store_.write_file_state(state);
    }
  }
  void remove_discarded_data() {
    if (std::exchange(has_discarded_data_, false)) {
      store_.remove_discarded_data();
    }
  }
  void set_term(Term term);
  /// With `is_reserved`, stores the term after the current one, so that entering it needs no write.
  /// A restart would enter it, so the caller ends the reservation once no election is likely.
  void set_next_term_reserved(bool is_reserved);
  /// Replaces the entries at and after position.index, none of which may be committed.
  void append_entry(LogPosition position, ByteView payload,
                    const std::optional<Configuration>& configuration);
  void raise_commit_index(LogIndex index) { commit_index_ = std::max(commit_index_, index); }

  /// Returns nullopt while the store loads the entry. `index` is above get_base_index().
  std::optional<ByteView> read_entry(ReplicaIndex reader, LogIndex index);
  /// `index` is from get_base_index() to get_last_index().
  [[nodiscard]] LogPosition get_position(LogIndex index) const;
  [[nodiscard]] bool contains_position(LogPosition position) const;
  /// Upper bound of the last index at which this log equals a log that ends at `other`.
  [[nodiscard]] LogIndex find_match_bound(LogPosition other) const;

  /// That of the last entry which has one, committed or not.
  [[nodiscard]] const Configuration& get_configuration() const {
    return configurations_.back().configuration;
  }
  /// The index of that entry, or get_base_index() if it is compacted.
  [[nodiscard]] LogIndex get_configuration_index() const { return configurations_.back().index; }
  /// The configuration in effect at `index`, which is at least get_base_index().
  [[nodiscard]] const ConfigurationEntry& find_configuration(LogIndex index) const;

  [[nodiscard]] SiteIncarnation get_site_incarnation() const { return site_incarnation_; }
  [[nodiscard]] const FileState& get_file_state() const { return file_state_; }
  /// For the peers, which take its `next_branch` as an acknowledgement.
  [[nodiscard]] FileState get_reported_file_state(bool has_lineage = false) const {
    return {file_state_.status, file_state_.branch, progress_.durable_next_branch,
            has_lineage ? file_state_.lineage : Lineage()};
  }
  [[nodiscard]] bool has_discarded_data() const { return has_discarded_data_; }
  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] bool is_term_durable() const {
    return progress_.durable_sequence >= term_sequence_;
  }
  /// The index before the first readable entry.
  [[nodiscard]] LogIndex get_base_index() const { return term_starts_.front().index; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(last_index_); }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] std::size_t get_unsynced_bytes() const { return unsynced_bytes_; }
  [[nodiscard]] WriteSequence get_flushed_sequence() const { return flushed_sequence_; }
  [[nodiscard]] const StoreProgress& get_progress() const { return progress_; }

 private:
  struct PendingWrite {
    WriteSequence sequence = 0;
    /// The durable index once this write completes.
    LogIndex index{};
    std::size_t cost = 0;
  };

  void clear_store();
  void load_entries(const RecoveredLog& recovered);
  void extend_terms(LogPosition position);
  void truncate_after(LogIndex index);
  void restart_at(const CheckpointInfo& base);
  void adopt_checkpoint();
  void evict_entries();
  [[nodiscard]] LogIndex get_last_uncached_index() const { return last_index_ - cache_.size(); }

  LogStore& store_;
  std::size_t max_cached_bytes_;
  StoreProgress progress_;
  SiteIncarnation site_incarnation_ = 0;
  bool has_discarded_data_ = false;
  bool are_writes_deferred_ = false;
  bool has_deferred_clear_ = false;
  FileState file_state_;
  Term term_{};
  /// The base position, then the first entry of each later term.
  std::deque<LogPosition> term_starts_;
  /// The configuration at the base, then each later entry that has one.
  std::vector<ConfigurationEntry> configurations_;
  LogIndex last_index_{};
  LogIndex durable_index_{};
  LogIndex commit_index_{};
  /// The payloads of the entries that end at last_index_.
  std::deque<Bytes> cache_;
  std::size_t cached_bytes_ = 0;
  /// Copies of the entries read from the store in this poll.
  std::deque<Bytes> loaded_entries_;
  std::deque<PendingWrite> pending_writes_;
  std::size_t unsynced_bytes_ = 0;
  WriteSequence term_sequence_ = 0;
  /// Set while the latest term write is that of term_ + 1.
  std::optional<WriteSequence> next_term_sequence_;
  WriteSequence last_sequence_ = 0;
  WriteSequence flushed_sequence_ = 0;
};

}  // namespace firmdb::replication
