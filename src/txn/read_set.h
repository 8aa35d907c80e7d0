// The reads of one attempt: answers the executor from them and lists those to fetch or validate.
#pragma once

#include <memory>
#include <unordered_map>

#include "participant/range_read.h"
#include "program/executor.h"
#include "site/leader_context.h"

namespace firmdb::txn {

class ReadSet {
 public:
  static constexpr std::size_t kMaxBytes = participant::kMaxAttemptReadBytes;

  struct Entry {
    program::ReadRequest request;
    site::LockMode lock = site::LockMode::kNone;
    /// Its rows are no longer awaited.
    bool is_cancelled = false;
    /// nullopt until the rows arrive.
    std::optional<Timestamp> read_at;
    std::vector<program::StoredRow> rows;
    /// See site::ReadResult.
    Bytes encoded_rows;
    /// Set for readings that an earlier statement of the block fetched: when it started.
    std::optional<MonotonicTime> requested_at;
    /// The term of the leader that granted `lock`, if that keeps writers away from the rows.
    std::optional<state::Term> lock_term;
    /// The completed read found no row.
    bool is_empty = false;

    /// Raises `execution.snapshot_age` to the time from `requested_at` to `now`.
    void raise_snapshot_age(program::ExecutionContext& execution, MonotonicTime now) const;
    [[nodiscard]] bool is_pending() const { return !read_at && !is_cancelled; }
    [[nodiscard]] std::vector<program::StoredRow> decode_rows() const;
  };

  /// Returns the entry for `request` and whether it is new. Entries never move.
  std::pair<Entry*, bool> find_or_add(const program::ReadRequest& request, bool locks_all_reads);
  /// No later entry takes a lock, so the attempt delays and restarts no other.
  void disable_locks() { can_lock_ = false; }
  /// Records that `entry` now has its rows.
  void complete_entry(Entry& entry, Timestamp read_at);
  /// Frees the rows of `entry`, which end before `next_key` if that is not empty. The entry is
  /// still validated, but answers no request any more.
  void release_entry(Entry& entry, ByteView next_key);
  /// Stores the rows that `shard` returned for entries that lack them.
  void add_reply(ShardId shard, site::ReadReply& reply);
  /// Cancels the entries of `site`. Returns false, without any effect, unless all of them are
  /// optional and lack their rows.
  bool try_cancel_site(SiteId site);

  /// The rows that a run read a round trip ago have left the cache.
  void prefetch_rows() const;
  [[nodiscard]] ReadSet copy_without_rows() const;

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] const std::vector<std::unique_ptr<Entry>>& get_entries() const { return entries_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  /// If true, no more rows may be read.
  [[nodiscard]] bool is_full() const { return byte_count_ > kMaxBytes; }
  [[nodiscard]] bool has_optional_entry() const { return has_optional_entry_; }
  [[nodiscard]] state::ShardList list_optional_sites() const;
  /// The sites of the entries that lack their rows.
  [[nodiscard]] state::ShardList list_pending_shards() const;
  [[nodiscard]] std::vector<site::ReadItem> list_pending_items(ShardId shard) const;
  /// The sites of the entries that were read at another timestamp than `timestamp`.
  [[nodiscard]] state::ShardList list_shards_to_validate(Timestamp timestamp) const;
  /// Fills `request.reads` with the completed reads of `shard` from `request.first_read` on.
  /// Returns the index of the first one that does not fit in the request, if there is one. With
  /// `request.lock_check`, these are only the reads that another term has locked.
  std::optional<std::uint32_t> fill_validation(ShardId shard, site::Validate& request) const;
  [[nodiscard]] state::ShardList list_locked_shards() const;

 private:
  template <typename Predicate>
  state::ShardList list_shards(Predicate is_included) const;
  Entry* find_entry(const program::ReadRequest& request);

  std::vector<std::unique_ptr<Entry>> entries_;
  /// By hash of the request; built only for a large set.
  std::unordered_multimap<std::size_t, Entry*> index_;
  /// Of the keys and rows.
  std::size_t byte_count_ = 0;
  bool can_lock_ = true;
  bool has_optional_entry_ = false;
};

/// Serves one run of the executor. A small snapshot read of the home site completes at once.
class AttemptReadSource final : public program::ReadSource {
 public:
  /// All range reads of the run together cost at most one step.
  AttemptReadSource(site::LeaderContext& context, ReadSet& reads, const TransactionId& transaction,
                    Timestamp snapshot, bool locks_all_reads)
      : context_(context),
        reads_(reads),
        transaction_(transaction),
        snapshot_(snapshot),
        locks_all_reads_(locks_all_reads) {}

  const std::vector<program::StoredRow>* read_rows(const program::ReadRequest& request) override;
  /// Completes a new `entry` if it is such a read, and no writer makes it wait.
  void read_local_rows(ReadSet::Entry& entry);
  /// read_rows() then calls Entry::raise_snapshot_age() for `execution`.
  void track_snapshot_age(program::ExecutionContext& execution) { execution_ = &execution; }
  /// Makes `barrier` wait until the samples that were read are logged.
  void protect_samples(site::Barrier& barrier) const {
    if (newest_unlogged_sample_ != Timestamp{}) {
      barrier.entry_count =
          std::max(barrier.entry_count, context_.log.protect_samples(newest_unlogged_sample_));
    }
  }
  /// Rows that have arrived were withheld because of the bound, so the run's result is void.
  [[nodiscard]] bool has_withheld_rows() const { return has_withheld_rows_; }

 private:
  site::LeaderContext& context_;
  ReadSet& reads_;
  TransactionId transaction_;
  Timestamp snapshot_;
  bool locks_all_reads_;
  program::ExecutionContext* execution_ = nullptr;
  std::size_t range_cost_ = 0;
  bool has_withheld_rows_ = false;
  Timestamp newest_unlogged_sample_{};
};

}  // namespace firmdb::txn
