// The answers that a term has given without a log record. Invariant: a copy of such a request never
// runs before its deadline, because its client may have been told that it had no effect.
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <deque>

#include "base/bytes.h"
#include "firmdb/types.h"

namespace firmdb::shard {

class AnswerCache {
 public:
  /// The newest answers are kept, up to these bounds. Of an older one, only a bit for its id stays.
  static constexpr std::size_t kMaxAnswerCount = std::size_t{1} << 17U;
  static constexpr std::size_t kMaxSmallAnswerBytes = 512;
  static constexpr std::size_t kMaxLargeAnswerTotalBytes = std::size_t{16} << 20U;
  /// For each role. A client's ids have consecutive nonces, so they share few bitmaps.
  static constexpr std::size_t kMaxBitmapCount = std::size_t{1} << 17U;

  struct Entry {
    std::string role;
    /// Encoded.
    Bytes answer;
  };

  /// `id` is a client's. `role` is empty if the caller's role is not defined.
  void add_answer(const TransactionId& id, std::string role, ByteView answer);
  [[nodiscard]] const Entry* find_answer(const TransactionId& id) const;
  /// True if the answer to `id` was evicted. After a role has exceeded kMaxBitmapCount, it is also
  /// true for its other ids, up to the deadline of that excess.
  [[nodiscard]] bool is_evicted(const TransactionId& id, std::string_view role) const;
  /// No request whose deadline is at most `horizon` runs any more.
  void drop_expired(WallTime horizon);

 private:
  static constexpr std::size_t kNoncesPerBitmap = 512;

  struct Bitmap {
    std::bitset<kNoncesPerBitmap> nonces;
    WallTime max_deadline;
  };
  struct EvictedIds {
    /// By nonce / kNoncesPerBitmap.
    absl::btree_map<std::uint64_t, Bitmap> bitmaps;
    /// The next key of `bitmaps` that is checked for expiry.
    std::uint64_t cursor = 0;
    WallTime max_deadline;
    /// The latest deadline of an id that is in no bitmap.
    WallTime overflow_deadline = WallTime::min();

    [[nodiscard]] bool contains(const TransactionId& id) const;
    void add_id(const TransactionId& id, WallTime horizon);
  };

  void evict_oldest(std::deque<TransactionId>& ids);

  /// A B-tree, because a rehash would stall the leader.
  absl::btree_map<TransactionId, Entry> answers_;
  /// The keys of `answers_`, oldest first.
  std::deque<TransactionId> small_ids_;
  std::deque<TransactionId> large_ids_;
  std::size_t large_answer_bytes_ = 0;
  /// By role, so that no role can get the requests of another refused.
  absl::btree_map<std::string, EvictedIds, std::less<>> evicted_;
  WallTime horizon_ = WallTime::min();
};

}  // namespace firmdb::shard
