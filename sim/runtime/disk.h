// An in-memory replication::LogStore with sync delays and crash semantics. It asserts the
// preconditions that the interface states.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/log_store.h"
#include "sim/runtime/process.h"

namespace firmdb::sim {

/// The durable contents of a disk.
struct DiskImage {
  struct Entry {
    replication::Term term{};
    Bytes payload;
    std::optional<replication::Configuration> configuration;
  };
  struct Checkpoint {
    replication::CheckpointInfo info;
    std::vector<Bytes> chunks;
  };

  replication::Term term{};
  std::uint64_t first_index = 0;
  std::deque<Entry> entries;
  Checkpoint checkpoint;
  replication::SiteIncarnation site_incarnation = 0;
  bool has_discarded_data = false;
  replication::FileState file_state;
  ClusterVersion accepted_version = kFirstClusterVersion;
};

class Disk final : public replication::LogStore {
 public:
  /// Completions are events of `process`, so stopping it cancels them.
  Disk(Process& process, Random& random, Duration sync_delay)
      : process_(process), random_(random), sync_delay_(sync_delay) {}

  /// Call after the process stops. Keeps a prefix of the unsynced writes, which is usually empty if
  /// `is_power_loss`, and clears a failure.
  void crash(bool is_power_loss);
  /// Nothing more becomes durable until the next crash().
  void inject_failure();
  /// `delay` may be negative.
  void add_sync_delay(Duration delay) { sync_delay_ += delay; }
  /// No sync that starts from now on completes within `duration`, which has no random variation.
  void stall_syncs(Duration duration) {
    stalled_until_ = process_.read_clocks().monotonic + duration;
  }
  /// The time until the sync in progress completes, or 0 if there is none.
  [[nodiscard]] Duration get_remaining_sync_time() const;
  /// The payload of all entries that were ever appended.
  [[nodiscard]] std::uint64_t get_appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] const DiskImage& get_image() const { return image_; }
  /// Requires a stopped process.
  void set_image(DiskImage image) { image_ = std::move(image); }

  replication::RecoveredLog take_recovered_log() override;
  replication::StoreProgress poll_progress() override;
  [[nodiscard]] std::string get_failure() const override { return "injected I/O error"; }
  void write_site_incarnation(replication::SiteIncarnation incarnation) override {
    image_.site_incarnation = incarnation;
  }
  void write_file_state(replication::FileState state) override { image_.file_state = state; }
  void write_accepted_version(ClusterVersion version) override {
    image_.accepted_version = std::max(image_.accepted_version, version);
  }
  void remove_discarded_data() override { image_.has_discarded_data = false; }
  replication::WriteSequence write_term(replication::Term term) override;
  replication::WriteSequence append_entry(replication::LogPosition position,
                                          ByteView payload) override;
  replication::WriteSequence append_configuration(
      replication::LogPosition position, ByteView payload,
      const replication::Configuration& configuration) override;
  replication::WriteSequence clear_log() override;
  void flush_writes() override;
  void compact_log(replication::LogIndex last_index) override;
  void begin_checkpoint(replication::LogPosition position,
                        const replication::Configuration& configuration) override;
  void write_checkpoint_chunk(ByteView chunk) override;
  void finish_checkpoint() override;
  std::optional<ByteView> read_entry(ReplicaIndex reader,
                                     replication::LogPosition position) override;
  std::optional<ByteView> read_checkpoint_chunk(ReplicaIndex reader,
                                                std::uint64_t chunk_index) override;

 private:
  using Write = std::function<void(DiskImage&)>;

  /// What a crash discards.
  struct VolatileState {
    std::deque<Write> unsynced_writes;
    replication::WriteSequence durable_sequence = 0;
    replication::WriteSequence flushed_sequence = 0;
    std::uint64_t compacted_index = 0;
    DiskImage::Checkpoint next_checkpoint;
    bool is_checkpoint_finishing = false;
    MonotonicTime sync_end;
    bool can_write_chunk = true;
    bool is_syncing = false;
    bool has_failed = false;
  };

  replication::WriteSequence queue_write(Write write);
  replication::WriteSequence queue_entry(replication::LogIndex log_index, DiskImage::Entry entry);
  void start_sync();
  /// Runs `completion` after about one sync delay, unless the disk fails first. Returns that time.
  MonotonicTime schedule_completion(std::function<void()> completion);
  void remove_entries_through(std::uint64_t last_index);
  bool draw_read_miss();

  Process& process_;
  Random& random_;
  Duration sync_delay_;
  MonotonicTime stalled_until_;
  std::uint64_t appended_bytes_ = 0;
  DiskImage image_;
  VolatileState state_;
};

}  // namespace firmdb::sim
