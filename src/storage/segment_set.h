// The segment files of a directory: those that hold the log, and spares. Thread-safe.
//
// A spare has a blank header and has been written in full, so overwriting it changes no file system
// metadata that a sync must wait for.
#pragma once

#include "storage/segment_format.h"
#include "storage/worker_thread.h"

namespace firmdb::storage {

inline constexpr std::string_view kSegmentExtension = ".segment";

class SegmentSet {
 public:
  /// Preallocation and recycling run on `background`.
  SegmentSet(std::filesystem::path directory, std::size_t segment_bytes, WorkerThread& background);

  /// Makes `path` the last segment of the log.
  void add_segment(const std::filesystem::path& path);
  /// Reverts every add_segment(). Changes no file, and returns their paths.
  std::vector<std::filesystem::path> forget_segments();
  /// Notes that `records` are durable in the last segment.
  void index_records(const std::vector<LogRecord>& records);
  /// The segment with the current version of the entry at `index`.
  [[nodiscard]] std::optional<std::filesystem::path> find_segment(LogIndex index) const;
  /// The log's segments and the spares.
  [[nodiscard]] std::vector<std::filesystem::path> list_segments() const;
  /// Starts turning the leading segments without entries after `last_index` into spares.
  void recycle_segments(LogIndex last_index);

  void add_spare(const std::filesystem::path& path);
  /// If there is no spare, preallocates the next one until it has `byte_count` bytes.
  void request_spare(std::size_t byte_count);
  /// Blocks while it preallocates spares of `byte_count` bytes in all, if there is no segment yet.
  void create_initial_spares(std::size_t byte_count);
  [[nodiscard]] bool has_spare() const;
  /// Returns a spare or, if there is none, creates an empty file. Blocks in that case.
  std::filesystem::path take_unused_file();
  [[nodiscard]] std::size_t get_segment_bytes() const { return segment_bytes_; }

 private:
  struct Segment {
    std::filesystem::path path;
    /// The range of the entry indexes written to the segment since the last ClearRecord.
    LogIndex min_index = replication::kMaxLogIndex;
    LogIndex max_index{};
  };

  [[nodiscard]] std::filesystem::path create_file() const;
  void extend_next_spare();
  void recycle_first_segment(LogIndex last_index);

  const std::filesystem::path directory_;
  const std::size_t segment_bytes_;
  WorkerThread& background_;
  mutable std::mutex mutex_;
  std::deque<Segment> segments_;
  std::vector<std::filesystem::path> spares_;
  std::atomic<bool> is_preallocating_ = false;
  std::atomic<std::size_t> requested_bytes_ = 0;
  std::atomic<std::size_t> preallocated_bytes_ = 0;
  /// Owned by the background thread.
  std::filesystem::path next_spare_;
};

}  // namespace firmdb::storage
