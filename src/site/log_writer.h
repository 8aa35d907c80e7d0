// A leader's side of the log: batches records into entries, assigns timestamps, and holds results
// back until they can survive a failover. It lasts for one term.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "base/codec.h"
#include "site/node_context.h"
#include "site/path_delay.h"
#include "state/sample_batch.h"

namespace firmdb::site {

/// How far an entry's horizon trails steady time.
inline constexpr Duration kHorizonLag = kAnswerGrace + std::chrono::milliseconds(5);
/// How long a timestamp stays readable, unless old versions exceed their memory limit.
inline constexpr Duration kVersionRetention = std::chrono::seconds(1);

/// How long a sample that nothing waits for can stay out of the log.
inline constexpr Duration kMaxSampleDelay = std::chrono::milliseconds(10);

/// The limit of one encoded record. The rest of an entry is for the earlier records of an
/// AtomicGroup, and for those that end every entry.
inline constexpr std::size_t kMaxRecordBytes =
    replication::kMaxEntryBytes - (std::size_t{640} << 10U);

/// Conditions for releasing a result. The default has none.
struct Barrier {
  /// Leadership must be confirmed in this round.
  std::uint64_t round = 0;
  /// This many of the term's entries must be applied.
  std::uint64_t entry_count = 0;
};

class LogWriter {
 public:
  /// While one exists, up to kMaxGroupBytes of records share an entry, so they survive a failover
  /// together.
  class AtomicGroup {
   public:
    explicit AtomicGroup(LogWriter& log) : log_(log) {
      log_.seal_full_entry();
      ++log_.group_depth_;
    }
    AtomicGroup(const AtomicGroup&) = delete;
    AtomicGroup& operator=(const AtomicGroup&) = delete;
    ~AtomicGroup() { --log_.group_depth_; }

   private:
    LogWriter& log_;
  };

  /// `logged_clock` is the applied state's clock. The references must outlive the writer.
  LogWriter(NodeContext& node, replication::ReplicatedLog& log,
            const state::ClockRecord& logged_clock);

  template <typename Record>
  void append_record(const Record& record) {
    encode_alternative<state::Record>(entry_, record);
    is_entry_needed_ = true;
    seal_full_entry();
  }

  /// Appends a record that nothing waits for, so it causes no entry unless it fills one. Returns
  /// the barrier after which it is applied.
  template <typename Record>
  Barrier append_lazy_record(const Record& record) {
    encode_alternative<state::Record>(entry_, record);
    const Barrier barrier{.entry_count = applied_count_ + unapplied_entries_.size() + 1};
    seal_full_entry();
    return barrier;
  }

  /// The same for encoded `records`.
  void append_lazy_records(ByteView records) { entry_.write_raw(records); }

  /// Adds `sample` to the next entry's state::ReadingBatchRecord. Its timestamp is the latest that
  /// was assigned. That entry is due after kMaxSampleDelay, or once its samples are worth its cost.
  void append_sample(const state::LoggedSample& sample) {
    if (!has_unsealed_samples()) {
      samples_due_at_ = node_.now.monotonic + kMaxSampleDelay;
    }
    samples_.add_sample(sample);
    is_entry_needed_ = is_entry_needed_ || samples_.get_view().size() >= kPromptSampleBytes;
    seal_full_entry();
  }
  [[nodiscard]] bool has_unsealed_samples() const { return samples_.get_sample_count() > 0; }
  /// get_appended_entry_count(), including the entry of the unsealed samples.
  [[nodiscard]] std::uint64_t get_sample_entry_count() const {
    return get_appended_entry_count() + (has_unsealed_samples() && !is_entry_needed_ ? 1 : 0);
  }
  /// Returns the Barrier::entry_count after which the appended samples up to `timestamp` are
  /// applied, and requests that entry.
  std::uint64_t protect_samples(Timestamp timestamp);
  [[nodiscard]] std::size_t get_unapplied_sample_bytes() const { return unapplied_sample_bytes_; }

  /// Puts `record` first in the next entry, because a message that any record of that entry causes
  /// has the entry's index, and must name the new run with it.
  void start_run(const state::RunRecord& record);

  /// Adds `record` to the next entry in place of an earlier one of its site. It causes no entry.
  void set_peer_point(const state::PeerPointRecord& record);

  /// Proposes the appended records as one entry, if that is due. Returns when to call it again.
  MonotonicTime poll();
  /// Makes poll() propose an entry even without records, which advances the horizon.
  void request_entry() { is_entry_needed_ = true; }
  /// Makes the next entry due at once, if only a few log writes fit before `deadline`.
  void expedite_entry(WallTime deadline) {
    is_expedited_ = is_expedited_ || deadline < node_.now.wall + (4 * latency_);
  }

  /// Exempts the next entry from LoadPolicy::entry_interval, if `criticality` is the top class.
  void expedite_top_class(Criticality criticality) {
    has_top_class_record_ = has_top_class_record_ || node_.policy.is_top(criticality);
  }

  /// The records of the next entry to apply, which therefore needs no decompression.
  [[nodiscard]] ByteView get_next_records() const {
    return unapplied_entries_.front().records.get_view();
  }
  [[nodiscard]] std::size_t get_next_sample_bytes() const {
    return unapplied_entries_.front().sample_bytes;
  }
  void on_entry_applied();

  /// `step` is as returned by StepTracker::observe_time().
  void handle_clock_step(Duration step);
  /// Returns a timestamp above all that this shard has assigned or observed, in any term.
  Timestamp assign_timestamp();
  void observe_timestamp(Timestamp timestamp) { clock_ = std::max(clock_, timestamp); }
  /// Ignores, and returns false for, a timestamp that no site can have assigned yet.
  bool observe_client_timestamp(Timestamp timestamp);
  [[nodiscard]] Timestamp get_clock() const { return clock_; }
  /// The timestamp that corresponds to site time plus `lead`.
  [[nodiscard]] Timestamp get_physical_timestamp(Duration lead = {}) const;
  /// The site time at which a recent `timestamp` was assigned.
  [[nodiscard]] WallTime to_site_time(Timestamp timestamp) const;
  /// Keeps the snapshot at `timestamp` readable for `duration`. Returns false if it is too old.
  bool retain_snapshot(Timestamp timestamp, Duration duration);
  /// Ends the retention of every snapshot. The versions of the last 250 to 500 ms remain.
  void release_snapshots();

  /// A client's request with a deadline at or before this steady time may have lost its tombstone.
  [[nodiscard]] WallTime get_horizon() const { return sealed_clock_.horizon; }
  [[nodiscard]] Duration get_forward_offset() const { return sealed_clock_.forward_offset; }
  /// Steady time minus the forward steps, which no step changes.
  [[nodiscard]] WallTime get_step_free_time() const {
    return node_.get_steady_time() - get_forward_offset();
  }
  /// Makes every reader, also under a later leader, use the rows' stored times, as after a step.
  void mark_clock_stepped() {
    sealed_clock_.forward_offset = std::max(sealed_clock_.forward_offset, Duration(1));
  }
  /// Site time, but advancing at most twice as fast as the monotonic clock, so not by a step.
  [[nodiscard]] WallTime get_eviction_time() const;

  /// Returns a barrier that confirms the leadership and advances the horizon, by a new entry.
  Barrier request_confirming_entry() {
    request_entry();
    return {.entry_count = get_appended_entry_count()};
  }
  /// Returns a barrier that confirms the leadership. While the log is busy, its next entry does
  /// that at no cost, but a little later than a confirmation round.
  Barrier request_lazy_confirmation();
  /// The same, but by a round if only a few log writes fit before `deadline` + kAnswerGrace.
  Barrier request_confirmation_by(WallTime deadline);
  std::uint64_t request_confirmation() { return log_.request_confirmation(); }
  /// Returns the Barrier::entry_count after which no later leader writes at or below `timestamp`.
  std::uint64_t protect_timestamp(Timestamp timestamp);
  /// Returns the Barrier::entry_count after which all records appended so far are applied.
  [[nodiscard]] std::uint64_t get_appended_entry_count() const {
    return applied_count_ + unapplied_entries_.size() + (is_entry_needed_ ? 1 : 0);
  }

  [[nodiscard]] std::uint64_t get_applied_count() const { return applied_count_; }
  [[nodiscard]] bool is_passed(const Barrier& barrier) const {
    return barrier.entry_count <= applied_count_ && barrier.round <= log_.get_confirmed_round();
  }
  /// A later run_passed_barriers() runs `action`, unless the term ends first.
  void run_after(const Barrier& barrier, std::function<void()> action);
  void run_passed_barriers();

  /// Typical time from appending a record to applying it.
  [[nodiscard]] Duration get_latency() const { return latency_; }
  /// The same without stalls and a backlog of the thread.
  [[nodiscard]] Duration get_base_latency() const;
  /// The part of get_base_latency() that one sync takes.
  [[nodiscard]] Duration get_disk_time() const;
  /// Requests an entry if get_latency() has had no sample lately.
  void refresh_latency();
  [[nodiscard]] std::size_t get_unapplied_bytes() const { return unapplied_bytes_; }

 private:
  static constexpr std::size_t kEntryBytes = std::size_t{48} << 10U;
  static constexpr std::size_t kPromptSampleBytes = std::size_t{16} << 10U;
  static constexpr std::size_t kMaxGroupBytes = std::size_t{512} << 10U;

  struct UnappliedEntry {
    MonotonicTime sealed_at;
    ByteWriter records;
    /// Of its samples, or 0.
    Timestamp last_timestamp{};
    std::size_t sample_bytes = 0;
  };
  struct HeldAction {
    Barrier barrier;
    std::function<void()> action;
  };

  void seal_entry();
  void seal_full_entry() {
    if (entry_.size() + samples_.get_view().size() >=
        (group_depth_ > 0 ? kMaxGroupBytes : kEntryBytes)) {
      seal_entry();
    }
  }
  /// Returns an empty buffer.
  ByteWriter take_buffer();
  void recycle_buffer(ByteWriter buffer);
  void advance_oldest_readable();
  /// Adds a state::BootRecord for each replica's machine once, and whenever its clock has drifted.
  void record_clock_bases();
  void update_timestamp_offset();

  NodeContext& node_;
  replication::ReplicatedLog& log_;
  const state::ClockRecord& logged_clock_;
  state::ClockRecord sealed_clock_;
  /// By boot id: that of the term's last state::BootRecord.
  absl::btree_map<std::string, Duration> clock_bases_;
  Timestamp clock_;
  /// How far timestamps lead site time, after some site's clocks have been ahead.
  Duration timestamp_offset_{};
  ByteWriter entry_;
  state::SampleBatchWriter samples_;
  MonotonicTime samples_due_at_;
  std::size_t unapplied_sample_bytes_ = 0;
  std::vector<state::PeerPointRecord> peer_points_;
  /// The buffers of applied entries.
  std::vector<ByteWriter> spare_buffers_;
  Bytes compressed_entry_;
  bool is_entry_needed_ = true;
  bool is_expedited_ = false;
  bool has_top_class_record_ = false;
  unsigned group_depth_ = 0;
  std::deque<UnappliedEntry> unapplied_entries_;
  std::size_t unapplied_bytes_ = 0;
  std::uint64_t applied_count_ = 0;
  Duration latency_;
  RecentMinimum min_latency_;
  RecentMinimum min_write_time_;
  MonotonicTime last_sealed_at_;
  MonotonicTime last_applied_at_;
  /// Two queues, so that a result that needs no disk never waits behind one that does.
  std::deque<HeldAction> awaiting_round_;
  std::deque<HeldAction> awaiting_entry_;
  /// Timestamps that must stay readable, and until when.
  absl::btree_map<Timestamp, MonotonicTime> retained_snapshots_;
  MonotonicTime next_retention_at_;
};

}  // namespace firmdb::site
