// The latest change that this site knows for each rule that was ever armed or disarmed. Merging is
// commutative and idempotent, so sites that exchange their changes converge: journal/lost-sites.md.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "program/arming_change.h"
#include "state/stable_map.h"

namespace firmdb::state {

struct StoredArming {
  program::ArmingChange change;
  /// Numbers the changes in the order in which this site adopted them, from 1.
  std::uint64_t sequence = 0;
};

/// A site's changes with a sequence in (`after_sequence`, `last_sequence`].
struct ArmingPage {
  std::uint64_t after_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::vector<program::ArmingChange> changes;
  /// Set if the page has the rules of this transaction instead of a range, and needs a reply.
  std::optional<TransactionId> transaction;
};

class ArmingStore {
 public:
  using Map = StableMap<std::uint32_t, StoredArming>;

  /// Dates a `change` that `site` commits at `time`, so that it supersedes the stored one.
  void stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const;
  [[nodiscard]] bool is_newer(const program::ArmingChange& change) const;
  /// Stores `change` and returns true if it is newer.
  bool merge_change(const program::ArmingChange& change);
  /// Replaces the stored change of its rule.
  void store_change(StoredArming stored);
  /// Notes that the client's transaction `id` has changed `rule`.
  void record_transaction(const TransactionId& id, std::uint32_t rule);
  /// Returns nullptr unless `id` is among the latest such transactions. Snapshots omit them.
  [[nodiscard]] const std::vector<std::uint32_t>* find_changed_rules(const TransactionId& id) const;
  /// Requires a stored change of `rule`.
  [[nodiscard]] const program::ArmingChange& get_change(std::uint32_t rule) const {
    return by_rule_.find(rule)->change;
  }

  /// Returns the first changes above `after_sequence`.
  [[nodiscard]] ArmingPage read_page(std::uint64_t after_sequence) const;
  /// 0 if there is no change.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] const program::RuleIdSet& get_disarmed_rules() const { return disarmed_rules_; }
  Map& get_map() { return by_rule_; }

 private:
  Map by_rule_;
  absl::btree_map<std::uint64_t, const StoredArming*> by_sequence_;
  program::RuleIdSet disarmed_rules_;
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<TransactionId, std::vector<std::uint32_t>> changed_rules_;
  /// The keys of `changed_rules_`, oldest first.
  std::deque<TransactionId> transactions_;
};

}  // namespace firmdb::state
