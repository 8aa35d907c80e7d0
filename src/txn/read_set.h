// The reads of one attempt: answers the executor from them and lists those to fetch or validate.
#pragma once

#include <memory>
#include <memory_resource>

#include "participant/lock_table.h"
#include "program/executor.h"
#include "site/leader_context.h"

namespace firmdb::txn {

class ReadSet {
 public:
  static constexpr std::size_t kMaxBytes = participant::kMaxAttemptReadBytes;

  /// Its views are valid as long as the set, even if that moves.
  struct Entry {
    program::ReadRequest request;
    std::uint32_t hash = 0;
    site::LockMode lock = site::LockMode::kNone;
    /// Its rows are no longer awaited.
    bool is_cancelled = false;
    /// Also cancelled: the entry that reads the same row for update answers its request.
    bool is_replaced = false;
    /// Of the completed read, also after `rows` is released.
    std::uint32_t row_count = 0;
    /// nullopt until the rows arrive.
    std::optional<Timestamp> read_at;
    program::StoredRows rows;
    /// Holds `rows` if they are worth freeing before the set.
    std::unique_ptr<char[]> large_rows;
    /// Set for readings that an earlier statement of the block fetched: when it started.
    std::optional<MonotonicTime> requested_at;
    /// The term of the leader that granted `lock`, if that keeps writers away from the rows.
    std::optional<state::Term> lock_term;

    /// Raises `execution.snapshot_age` to the time from `requested_at` to `now`.
    void raise_snapshot_age(program::ExecutionContext& execution, MonotonicTime now) const;
    [[nodiscard]] bool is_pending() const { return !read_at && !is_cancelled; }
    /// As program::ReadSource::read_rows().
    [[nodiscard]] std::optional<program::StoredRows> get_rows() const {
      return read_at ? std::optional(rows) : std::nullopt;
    }
  };

  /// Returns the entry for `request` and whether it is new. The next new entry may move it.
  std::pair<Entry*, bool> find_or_add(const program::ReadRequest& request, bool locks_all_reads);
  /// Drops any read without a lock of the row that `request` reads for update. A contended row has
  /// changed by the time of its lock, so that read could only fail the validation. Requires that
  /// nothing which was computed from it outlasts the present run.
  void replace_snapshot_read(program::ReadRequest request);
  /// No later entry takes a lock, so the attempt delays and restarts no other.
  void disable_locks() { can_lock_ = false; }
  void request_sample_rate() { needs_sample_rate_ = true; }
  void add_sample_rate(std::uint64_t rate_millihertz) {
    sample_rate_millihertz_ += rate_millihertz;
  }
  /// Copies `rows` to the pending `entry`.
  void complete_entry(Entry& entry, const program::StoredRows& rows, Timestamp read_at);
  /// Frees the rows of `entry`. It is still validated, but answers no request any more.
  void release_entry(Entry& entry);
  /// Stores the rows that `shard` returned for entries that lack them.
  void add_reply(ShardId shard, const site::ReadReply& reply);
  /// Cancels the entries of `site`. Returns false, without any effect, unless all of them are
  /// optional and lack their rows.
  bool try_cancel_site(SiteId site);

  /// The rows that a run read a round trip ago have left the cache.
  void prefetch_rows() const;
  [[nodiscard]] ReadSet copy_without_rows() const;
  /// Returns the requests that a run at another timestamp can reuse. None of them takes a lock.
  /// `skipped_sites` is sorted.
  [[nodiscard]] ReadSet copy_for_prefetch(std::span<const SiteId> skipped_sites) const;

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  std::span<Entry> get_entries() { return entries_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  /// If true, no more rows may be read.
  [[nodiscard]] bool is_full() const { return byte_count_ > kMaxBytes; }
  /// The sum of site::ReadReply::sample_rate_millihertz, also for the home site.
  [[nodiscard]] std::uint64_t get_sample_rate() const { return sample_rate_millihertz_; }
  [[nodiscard]] bool needs_sample_rate() const { return needs_sample_rate_; }
  [[nodiscard]] bool has_optional_entry() const { return has_optional_entry_; }
  [[nodiscard]] bool has_pending_entry() const { return pending_count_ > 0; }
  [[nodiscard]] bool has_locks() const { return has_locks_; }
  [[nodiscard]] state::ShardList list_optional_sites() const;
  /// The sites of the entries that lack their rows.
  [[nodiscard]] state::ShardList list_pending_shards() const;
  /// Fills `request.items` with the entries of `shard` that lack their rows.
  void fill_read(ShardId shard, site::Read& request) const;
  /// The sites of the entries that were read at another timestamp than `timestamp`.
  [[nodiscard]] state::ShardList list_shards_to_validate(Timestamp timestamp) const;
  /// Fills `request.reads` with the completed reads of `shard` from `request.first_read` on.
  /// Returns the index of the first one that does not fit in the request, if there is one. With
  /// `request.lock_check`, these are only the reads that another term has locked.
  std::optional<std::uint32_t> fill_validation(ShardId shard, site::Validate& request) const;
  [[nodiscard]] state::ShardList list_locked_shards() const;

 private:
  /// Holds the keys and the small rows. Those of a typical check fit `first_bytes`.
  struct Storage {
    std::array<char, 960> first_bytes;
    std::pmr::monotonic_buffer_resource resource{first_bytes.data(), first_bytes.size(),
                                                 std::pmr::new_delete_resource()};
  };

  template <typename Predicate>
  state::ShardList list_shards(Predicate is_included) const;
  Entry* find_entry(const program::ReadRequest& request, std::uint32_t hash);
  Entry& add_entry(const program::ReadRequest& request, std::uint32_t hash, site::LockMode lock);
  void index_entry(std::uint32_t index);
  ByteView copy_bytes(ByteView bytes);

  std::vector<Entry> entries_;
  std::unique_ptr<Storage> storage_;
  /// Only for a large set: a table with linear probing, of 0 or one more than an entry's index.
  std::vector<std::uint32_t> slots_;
  /// Of the keys and rows.
  std::size_t byte_count_ = 0;
  std::uint64_t sample_rate_millihertz_ = 0;
  std::uint32_t pending_count_ = 0;
  bool needs_sample_rate_ = false;
  bool can_lock_ = true;
  bool has_locks_ = false;
  bool has_optional_entry_ = false;
};

/// Serves one run of the executor. A small snapshot read of the home site completes at once.
class AttemptReadSource final : public program::ReadSource {
 public:
  /// All range reads of the run together cost at most one step.
  AttemptReadSource(site::LeaderContext& context, const participant::LockTable& locks,
                    ReadSet& reads, const TransactionId& transaction, Timestamp snapshot,
                    bool locks_all_reads)
      : context_(context),
        locks_(locks),
        reads_(reads),
        transaction_(transaction),
        snapshot_(snapshot),
        locks_all_reads_(locks_all_reads) {}

  std::optional<program::StoredRows> read_rows(const program::ReadRequest& request) override;
  /// Completes a new `entry` if it is such a read, and no writer makes it wait.
  void read_local_rows(ReadSet::Entry& entry);
  /// Lets it serve another run.
  void begin_run() { range_cost_ = 0; }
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
  const participant::LockTable& locks_;
  ReadSet& reads_;
  TransactionId transaction_;
  Timestamp snapshot_;
  bool locks_all_reads_;
  program::ExecutionContext* execution_ = nullptr;
  /// Reused by the run's reads of the home site, until one of them is incomplete.
  std::optional<participant::RangeRead> local_read_;
  std::size_t range_cost_ = 0;
  bool has_withheld_rows_ = false;
  Timestamp newest_unlogged_sample_{};
};

}  // namespace firmdb::txn
