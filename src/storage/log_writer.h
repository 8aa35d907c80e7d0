// Group commit: the records flushed during one durable write form the next one.
//
// The event loop's thread calls the methods, except where noted, and submits a write itself through
// a WriteRing. The log thread makes the writes that may block before they reach the disk, and all
// of them if there is no ring.
#pragma once

#include "storage/log_appender.h"
#include "storage/log_end_file.h"
#include "storage/write_ring.h"

namespace firmdb::storage {

class LogWriter {
 public:
  /// `ring` may be nullptr. With `end_file` it is unused, and a write is durable only once that
  /// file names it.
  LogWriter(LogTail tail, SegmentSet& segments, StoreSignals& signals, Duration min_sync_interval,
            std::unique_ptr<WriteRing> ring, std::optional<LogEndFile> end_file);

  replication::WriteSequence append_record(const LogRecord& record);
  void flush_records();
  /// Ends the write in progress if it is durable, and starts the next one.
  void advance_writes();
  [[nodiscard]] replication::WriteSequence get_durable_sequence() const {
    return durable_sequence_;
  }
  [[nodiscard]] std::vector<std::pair<std::string_view, std::uint64_t>> get_counters() const;

  /// Both are thread-safe.
  void set_min_write_duration(Duration duration) { min_write_duration_ = duration; }
  void inject_write_error(int error_number) { injected_error_ = error_number; }

 private:
  using Clock = std::chrono::steady_clock;
  enum class State : std::uint8_t { kIdle, kInRing, kInThread, kDurable };

  void start_write();
  void collect_ring_result();
  void start_thread_write();
  /// On the log thread. Returns false if the store is being destroyed.
  bool write_with_delays();
  void finish_write();

  StoreSignals& signals_;
  const Duration min_sync_interval_;
  const std::optional<LogEndFile> end_file_;

  /// The records after those of the write in progress.
  ByteWriter pending_records_;
  replication::WriteSequence last_sequence_ = 0;
  replication::WriteSequence flushed_sequence_ = 0;
  replication::WriteSequence written_sequence_ = 0;
  replication::WriteSequence durable_sequence_ = 0;
  std::uint64_t sync_count_ = 0;
  std::uint64_t ring_sync_count_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t total_sync_us_ = 0;
  std::uint64_t max_sync_us_ = 0;

  std::atomic<State> state_ = State::kIdle;
  // The log thread owns these in State::kInThread.
  LogAppender appender_;
  ByteWriter written_records_;
  Clock::time_point write_start_;
  Clock::duration last_device_time_{};

  std::atomic<Duration> min_write_duration_{Duration::zero()};
  std::atomic<int> injected_error_ = 0;
  /// These are last, so that their writes end before the other members are destroyed.
  std::unique_ptr<WriteRing> ring_;
  WorkerThread thread_;
};

}  // namespace firmdb::storage
