// The latest change that this site knows for each rule that was ever armed or disarmed. Merging is
// commutative and idempotent, so sites that exchange their changes converge: journal/lost-sites.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "program/arming_rights.h"
#include "state/stable_map.h"

namespace firmdb::state {

struct StoredArming {
  program::ArmingChange change;
  /// Numbers the changes in the order in which this site adopted them, from 1.
  std::uint64_t sequence = 0;
};

struct StoredRevocations {
  program::RevocationList list;
  /// As in StoredArming, with which it shares the numbers.
  std::uint64_t sequence = 0;
};

/// A site's changes with a sequence in (`after_sequence`, `last_sequence`].
struct ArmingPage {
  std::uint64_t after_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::vector<program::ArmingChange> changes;
  /// Set if the page has the rules of this transaction instead of a range, and needs a reply.
  std::optional<TransactionId> transaction;
  /// Set if the site has adopted it after `after_sequence`.
  std::optional<program::RevocationList> revocations;
};

class ArmingStore {
 public:
  using Map = StableMap<std::uint32_t, StoredArming>;

  /// Dates a `change` that `site` commits at `time`, so that it supersedes the stored one.
  void stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const;
  [[nodiscard]] bool is_newer(const program::ArmingChange& change) const;
  /// False if merge_change() would have no effect.
  [[nodiscard]] bool lacks_change(const program::ArmingChange& change) const;
  /// Stores `change` and returns true if it is newer. Otherwise it may keep it as a superseded one.
  bool merge_change(const program::ArmingChange& change);
  /// Replaces the stored change of its rule.
  void store_change(StoredArming stored);
  /// Keeps `change`, which another role's has superseded, for the sites that reject that one.
  void store_superseded(const program::ArmingChange& change);
  /// Adopts `list` if its version is higher.
  void merge_revocations(const program::RevocationList& list);
  void store_revocations(StoredRevocations revocations);
  /// Notes that the client's transaction `id` has changed `rule`.
  void record_transaction(const TransactionId& id, std::uint32_t rule);
  /// Returns nullptr unless `id` is among the latest such transactions. Snapshots omit them.
  [[nodiscard]] const std::vector<std::uint32_t>* find_changed_rules(const TransactionId& id) const;
  /// Requires a stored change of `rule`.
  [[nodiscard]] const program::ArmingChange& get_change(std::uint32_t rule) const {
    return by_rule_.find(rule)->change;
  }

  /// Returns the first changes above `after_sequence`, each followed by those that it superseded.
  [[nodiscard]] ArmingPage read_page(std::uint64_t after_sequence) const;
  /// 0 if there is no change.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] const program::RuleIdSet& get_disarmed_rules() const { return disarmed_rules_; }
  [[nodiscard]] const StoredRevocations& get_revocations() const { return revocations_; }
  /// The rules whose latest change follows a revocation of its role.
  [[nodiscard]] const absl::btree_set<std::uint32_t>& get_suspect_rules() const {
    return suspect_rules_;
  }
  [[nodiscard]] const auto& get_superseded() const { return superseded_; }
  /// The greatest `changed_at` of the stored changes.
  [[nodiscard]] WallTime get_latest_time() const { return latest_time_; }
  Map& get_map() { return by_rule_; }

 private:
  Map by_rule_;
  absl::btree_map<std::uint64_t, const StoredArming*> by_sequence_;
  /// By rule: the latest change of each other role than that of its stored change, newest first.
  absl::btree_map<std::uint32_t, std::vector<program::ArmingChange>> superseded_;
  StoredRevocations revocations_;
  absl::btree_set<std::uint32_t> suspect_rules_;
  WallTime latest_time_;
  program::RuleIdSet disarmed_rules_;
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<TransactionId, std::vector<std::uint32_t>> changed_rules_;
  /// The keys of `changed_rules_`, oldest first.
  std::deque<TransactionId> transactions_;
};

}  // namespace firmdb::state
