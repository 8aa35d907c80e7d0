#include "participant/delete_retention.h"

namespace firmdb::participant {
namespace {

/// Every delete stays for longer than this anyway.
constexpr Duration kScanInterval = std::chrono::milliseconds(100);
/// A validation releases its locks when it starts.
constexpr Duration kValidationTime = std::chrono::seconds(1);
constexpr std::size_t kMaxEvictionsPerPoll = 256;
constexpr std::size_t kMaxKeyBytes = std::size_t{16} << 20U;

}  // namespace

void DeleteRetention::record_delete(ByteView key, Timestamp timestamp) {
  while (deletes_.size() == kMaxDeleteCount || key_bytes_ > kMaxKeyBytes) {
    evict_oldest_delete();
  }
  key_bytes_ += key.size();
  eviction_queue_.push_back(deletes_.emplace(key, timestamp));
}

bool DeleteRetention::may_have_freed_delete(program::KeyRangeView range, Timestamp read_at,
                                            std::size_t& cost) const {
  const Timestamp newest_freed = rows_.get_freed_deletes().get_newest();
  if (newest_freed <= read_at) {
    return false;
  }
  if (newest_unrecorded_ > read_at) {
    return rows_.get_freed_deletes().may_have_delete(range, read_at, cost);
  }
  for (auto entry = deletes_.lower_bound(range.begin);
       entry != deletes_.end() && range.contains(entry->first); ++entry, ++cost) {
    if (entry->second > read_at && entry->second <= newest_freed) {
      return true;
    }
  }
  return false;
}

void DeleteRetention::poll(const LockTable& locks, MonotonicTime now) {
  if (now >= next_scan_at_) {
    next_scan_at_ = now + kScanInterval;
    update_retained_timestamp(locks, now);
  }
  const Timestamp oldest_readable = rows_.get_oldest_readable();
  const Timestamp max_evicted = std::min(oldest_readable, retained_.value_or(oldest_readable));
  for (std::size_t count = 0; count < kMaxEvictionsPerPoll && !eviction_queue_.empty() &&
                              eviction_queue_.front()->second <= max_evicted;
       ++count) {
    evict_oldest_delete();
  }
}

void DeleteRetention::update_retained_timestamp(const LockTable& locks, MonotonicTime now) {
  std::optional<Timestamp> oldest;
  for (const auto& [id, holder] : locks.get_holders()) {
    oldest = std::min(oldest.value_or(holder.locked_at), holder.locked_at);
  }
  if (!retained_ || (oldest && *oldest <= *retained_) || now >= retained_until_) {
    retained_ = oldest;
    retained_until_ = now + kValidationTime;
  }
}

void DeleteRetention::evict_oldest_delete() {
  newest_unrecorded_ = std::max(newest_unrecorded_, eviction_queue_.front()->second);
  key_bytes_ -= eviction_queue_.front()->first.size();
  deletes_.erase(eviction_queue_.front());
  eviction_queue_.pop_front();
}

}  // namespace firmdb::participant
