// Shared and exclusive locks on keys and ranges. They live in the leader's memory only: a lock
// keeps other work away so that validation succeeds, and validation alone ensures serializability.
// The result of a block's statement relies on locks only after site::LockCheck, and a proposal
// below the clock only after find_locked_timestamp().
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "participant/key_range_set.h"
#include "participant/range_read.h"

namespace firmdb::participant {

using site::LockMode;

class LockTable {
 public:
  struct Lock {
    program::KeyRange range;
    LockMode mode = LockMode::kShared;
    program::ColumnMask columns = program::kAllColumns;
  };
  struct Holder {
    AttemptHeader header;
    /// The site's clock at its first lock, so every read under its locks is later.
    Timestamp locked_at{};
    std::vector<Lock> locks;
    /// The leading `locks` that are in the table's index: a few single keys. The two sets have the
    /// others, so that the locks of a large holder cost other requests one lookup.
    std::size_t indexed_count = 0;
    /// By the columns that were read.
    absl::btree_map<program::ColumnMask, KeyRangeSet> locked_keys;
    KeyRangeSet exclusive_keys;
    /// The last find_conflicts() call that listed it.
    mutable std::uint64_t listed_in_search = 0;
  };

  /// That of a timestamp lock until it is granted. It stops votes, but no read.
  static constexpr Timestamp kPendingTimestamp{UINT64_MAX};

  [[nodiscard]] bool empty() const { return holders_.empty(); }
  [[nodiscard]] const std::map<AttemptId, Holder>& get_holders() const { return holders_; }

  /// Appends the other holders whose locks conflict with `mode` on the keys in [begin, end), or on
  /// the key `begin` if `end` is empty. Returns the number of grants and holders that it examined.
  /// It passes the locks that have none of `columns`.
  std::size_t find_conflicts(const TransactionId& requester, ByteView begin, ByteView end,
                             LockMode mode, Blockers& conflicts,
                             program::ColumnMask columns = program::kAllColumns) const;
  /// Returns true if this is the attempt's first lock.
  bool add_lock(const AttemptHeader& header, const program::KeyRange& range, LockMode mode,
                Timestamp clock = {}, program::ColumnMask columns = program::kAllColumns);
  /// Returns false if the attempt has no lock.
  bool release_locks(const AttemptId& attempt);

  [[nodiscard]] bool has_timestamp_locks() const { return !timestamps_.empty(); }
  /// The holders of timestamp locks: see site::LockTimestamp.
  [[nodiscard]] const absl::btree_map<AttemptId, Timestamp>& get_timestamps() const {
    return timestamps_;
  }
  /// Makes the locks of `attempt`, if it has any, a timestamp lock.
  void set_timestamp(const AttemptId& attempt, Timestamp timestamp);
  /// Lists the other holders of timestamp locks on `range`, at or below `timestamp`.
  [[nodiscard]] Blockers list_timestamp_conflicts(const TransactionId& requester,
                                                  program::KeyRangeView range,
                                                  Timestamp timestamp) const;
  /// Returns nullopt unless `attempt` has a granted timestamp lock on the rows of all `intents`.
  [[nodiscard]] std::optional<Timestamp> find_locked_timestamp(
      const AttemptId& attempt, std::span<const Intent> intents = {}) const;

 private:
  struct Grant {
    const Holder* holder = nullptr;
    LockMode mode = LockMode::kShared;
    program::ColumnMask columns = program::kAllColumns;
  };

  std::map<AttemptId, Holder> holders_;
  absl::btree_multimap<program::Key, Grant, std::less<>> point_grants_;
  /// Those with locks that are not in `point_grants_`.
  absl::btree_map<AttemptId, const Holder*> large_holders_;
  absl::btree_map<AttemptId, Timestamp> timestamps_;
  mutable std::uint64_t search_count_ = 0;
};

}  // namespace firmdb::participant
