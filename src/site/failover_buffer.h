// The recovery messages that a replica received while it did not lead. If it is elected soon after,
// it handles them as delayed messages, which saves the round trip that asks for them again.
#pragma once

#include <deque>

#include "site/messages.h"

namespace firmdb::site {

class FailoverBuffer {
 public:
  static constexpr std::size_t kCapacity = 1024;

  struct Entry {
    ShardId sender{};
    Message message;
    MonotonicTime expires_at;
    /// The message's record is in the latest result of encode_records().
    bool is_encoded = false;
  };

  /// Empties the buffer, whose messages may be from a shard that is now fenced. `fence_count` is as
  /// in state::RecoveryState.
  void adopt_fences(std::uint64_t fence_count) {
    entries_.clear();
    fence_count_ = fence_count;
  }
  [[nodiscard]] std::uint64_t get_fence_count() const { return fence_count_; }
  /// Ignores a message that is no part of recovery. Beyond kCapacity, drops the oldest entry.
  void add_entry(Entry entry);
  /// Returns a log entry with the decisions, and the ballot steps for `own_shard` as a witness,
  /// whose records do not depend on the state. With `has_time_gap`, it starts with a TimeGapRecord.
  /// It is empty if there are no records.
  Bytes encode_records(ShardId own_shard, MonotonicTime now, bool has_time_gap = false,
                       std::optional<state::RunRecord> new_run = {});
  /// Empties the buffer. Returns the entries that expire after `now`, in arrival order.
  std::deque<Entry> take_entries(MonotonicTime now);

 private:
  std::deque<Entry> entries_;
  std::uint64_t fence_count_ = 0;
};

}  // namespace firmdb::site
