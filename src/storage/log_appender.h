// Lays out the frames at the end of the log. One thread at a time uses an instance.
#pragma once

#include "storage/log_recovery.h"

namespace firmdb::storage {

class LogAppender {
 public:
  /// Valid until finish_write().
  struct Write {
    const File& file;
    std::uint64_t offset = 0;
    const AlignedBuffer& blocks;
  };

  LogAppender(LogTail tail, SegmentSet& segments);

  [[nodiscard]] bool needs_new_segment(ByteView payload) const;
  /// Returns the write that appends a frame with `payload`; the same one until finish_write(). It
  /// blocks, and can throw, only if it starts a segment. `may_start_segment` = false forbids that.
  Write prepare_write(ByteView payload, bool may_start_segment);
  /// Call it once the prepared write is durable. It does no I/O.
  void finish_write(ByteView payload);

  /// Includes the prepared write.
  [[nodiscard]] const LogTail& get_tail() const { return tail_; }
  [[nodiscard]] std::size_t get_prepared_bytes() const { return blocks_.size(); }
  [[nodiscard]] std::string describe_write_error(int error_number) const;

 private:
  void start_segment();
  void open_tail_file();

  SegmentSet& segments_;
  LogTail tail_;
  std::optional<File> file_;
  bool is_preallocated_ = false;
  bool is_segment_new_ = false;

  /// The prepared write, or empty.
  AlignedBuffer blocks_;
  std::uint64_t offset_ = 0;
  std::vector<LogRecord> decoded_records_;
};

}  // namespace firmdb::storage
