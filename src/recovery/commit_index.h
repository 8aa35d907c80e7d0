// Joins the entries of state::CommitLedger values by slot. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include "state/commit_ledger.h"

namespace firmdb::recovery {

struct SlotHistory {
  TransactionId transaction;
  /// Empty if the ledgers have evicted the votes.
  state::ShardList participants;
  std::optional<Timestamp> commit_timestamp;
  /// The participants whose ledgers have a vote, and those that a recovery has made abort.
  state::ShardList voters;
  state::ShardList discarders;
  Timestamp discarded_at{};
};

class CommitIndex {
 public:
  using Map = absl::btree_map<state::AttemptId, SlotHistory>;

  /// `page` is from the ledger of `owner`. Throws std::runtime_error if it is malformed.
  void add_page(ShardId owner, const state::LedgerPage& page);
  void add_entry(ShardId owner, const state::LedgerEntry& entry);

  [[nodiscard]] const Map& get_slots() const { return slots_; }
  [[nodiscard]] std::optional<Timestamp> find_commit(const state::AttemptId& slot) const;
  /// No commit above this timestamp is missing, or lacks its participants.
  [[nodiscard]] Timestamp compute_coverage_start() const;

 private:
  Map slots_;
  Timestamp coverage_start_{};
};

}  // namespace firmdb::recovery
