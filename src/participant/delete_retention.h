// A validation must assume that a freed deleted row was in every range that was read before the
// delete. This keeps the rows that were deleted since the oldest lock was taken.
#pragma once

#include "participant/lock_table.h"

namespace firmdb::participant {

class DeleteRetention {
 public:
  /// `rows` must outlive it.
  explicit DeleteRetention(state::RowStore& rows) : rows_(rows) {}
  DeleteRetention(const DeleteRetention&) = delete;
  DeleteRetention& operator=(const DeleteRetention&) = delete;
  ~DeleteRetention() { rows_.retain_deletes(std::nullopt); }

  void poll(const LockTable& locks, MonotonicTime now) {
    if (now < next_scan_at_) {
      return;
    }
    next_scan_at_ = now + kScanInterval;
    std::optional<Timestamp> oldest;
    for (const auto& [id, holder] : locks.get_holders()) {
      oldest = std::min(oldest.value_or(holder.locked_at), holder.locked_at);
    }
    if (!retained_ || (oldest && *oldest <= *retained_) || now >= retained_until_) {
      retained_ = oldest;
      retained_until_ = now + kValidationTime;
      rows_.retain_deletes(retained_);
    }
  }

 private:
  /// Every deleted row stays for longer than this anyway.
  static constexpr Duration kScanInterval = std::chrono::milliseconds(100);
  /// A validation releases its locks when it starts.
  static constexpr Duration kValidationTime = std::chrono::seconds(1);

  state::RowStore& rows_;
  std::optional<Timestamp> retained_;
  MonotonicTime retained_until_;
  MonotonicTime next_scan_at_;
};

}  // namespace firmdb::participant
