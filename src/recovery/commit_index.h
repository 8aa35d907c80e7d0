// Joins the entries of state::CommitLedger values by slot. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "state/commit_ledger.h"

namespace firmdb::recovery {

struct SlotHistory {
  TransactionId transaction;
  /// Empty if the ledgers have evicted the votes.
  state::ShardList participants;
  /// Those of `participants` that had only guards.
  state::ShardList guarding_shards;
  std::optional<Timestamp> commit_timestamp;
  /// The participants whose ledgers have a vote, and those that a recovery has made abort.
  state::ShardList voters;
  state::ShardList discarders;
  Timestamp discarded_at{};
};

class CommitIndex {
 public:
  using Map = absl::btree_map<state::AttemptId, SlotHistory>;

  /// `page` is what the ledger of `owner` has of `peer`. Throws std::runtime_error if it is
  /// malformed.
  void add_page(ShardId owner, ShardId peer, const state::LedgerPage& page);
  void add_entry(ShardId owner, const state::LedgerEntry& entry);
  void add_unchanged_slot(ShardId shard, const state::AttemptId& slot) {
    unchanged_slots_.emplace(slot, shard);
  }

  [[nodiscard]] const Map& get_slots() const { return slots_; }
  [[nodiscard]] std::optional<Timestamp> find_commit(const state::AttemptId& slot) const;
  /// True if the writes of `slot` at `shard` are known to have matched no row.
  [[nodiscard]] bool is_unchanged(ShardId shard, const state::AttemptId& slot) const {
    return unchanged_slots_.contains({slot, shard});
  }
  /// No commit above this timestamp is missing, or lacks its participants.
  [[nodiscard]] Timestamp compute_coverage_start() const;

 private:
  Map slots_;
  absl::btree_set<std::pair<state::AttemptId, ShardId>> unchanged_slots_;
  Timestamp coverage_start_{};
};

}  // namespace firmdb::recovery
