// Reads and verifies a directory's log at startup. Changes no file, and throws on an I/O error.
#pragma once

#include "storage/segment_set.h"

namespace firmdb::storage {

/// Where the next frame goes.
struct LogTail {
  /// The last segment. Empty if the next frame must start a new one.
  std::filesystem::path path;
  std::uint64_t sequence = 0;
  SegmentEnd end;
  /// The bytes from the last block boundary to end.offset.
  Bytes partial_block;
  Term term{};
};

struct LogScan {
  replication::RecoveredLog log;
  LogTail tail;
  /// Describes corruption, if any was found. The log then ends before it.
  std::string corruption;
  /// Files that must be removed, durably, before the next write.
  std::vector<std::filesystem::path> unusable_files;
  /// The segment in which the log breaks off at `tail.end`, if any.
  std::filesystem::path broken_segment;
};

/// Blocks until no write of a killed process can change a segment. Throws std::runtime_error if
/// that takes longer than `timeout`.
void wait_for_earlier_writes(const std::filesystem::path& directory, Duration timeout);

/// Adds the log's segments and the spares to `segments`. Damage to segments that the checkpoint at
/// `checkpoint_position` has replaced is not corruption; they become unusable files.
LogScan scan_log(const std::filesystem::path& directory, LogPosition checkpoint_position,
                 SegmentSet& segments);

}  // namespace firmdb::storage
