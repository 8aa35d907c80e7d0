// The end of a sole replica's acknowledged log, in a file of its own. The segments alone cannot
// show that their last frames, or the newest segments, are lost.
#pragma once

#include "storage/log_recovery.h"

namespace firmdb::storage {

class LogEndFile {
 public:
  /// Opens or creates the file in `directory`.
  explicit LogEndFile(const std::filesystem::path& directory);

  /// Returns once the file durably names the end of `tail`, which must be durable.
  void write_end(const LogTail& tail) const;

 private:
  File file_;
};

/// Describes the loss if `tail` ends before the point that the file in `directory` names. Returns
/// an empty string otherwise, also for a missing or corrupt file. Changes no file.
std::string describe_lost_end(const std::filesystem::path& directory, const LogTail& tail);

}  // namespace firmdb::storage
