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

/// A rule's recent changes at this site. If its latest change turns out to follow a revocation,
/// they show which one the other sites must adopt instead.
struct ArmingHistory {
  struct Entry {
    program::CheckedChange checked;
    /// The step-free time of the log entry that added it. 0 if it is unknown.
    WallTime adopted_at;
  };

  /// In the order of the changes, oldest first.
  std::vector<Entry> entries;
  /// The greatest `changed_at` of the changes that this site has rejected.
  WallTime max_rejected_at;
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
  /// The changes of the same rules that have a `checked_version`.
  std::vector<program::CheckedChange> checked_changes;
  /// With `revocations`: the sender's site time and step-free time when it sent the page.
  WallTime sent_at;
  WallTime local_sent_at;
};

/// The dates of a rule's disarming, and of the first arming after it.
struct DisarmedPeriod {
  WallTime disarmed_at;
  /// The maximum while the rule is disarmed.
  WallTime armed_at = WallTime::max();

  bool operator==(const DisarmedPeriod&) const = default;
};

class ArmingStore {
 public:
  using Map = StableMap<std::uint32_t, StoredArming>;
  using HistoryMap = StableMap<std::uint32_t, ArmingHistory>;

  /// Dates a `change` that `site` commits at `time`, so that it supersedes all that the site knows.
  void stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const;
  /// The greatest `changed_at` of the stored and the rejected changes of `rule`.
  [[nodiscard]] WallTime get_latest_time(std::uint32_t rule) const;
  /// False if merge_change() would have no effect.
  [[nodiscard]] bool lacks_change(const program::CheckedChange& checked) const;
  /// Adds `checked` to its rule's history. If it is newer, stores it and returns true. With
  /// `spreads_disarming`, a rule's latest disarming gets a sequence and true too, even if it has
  /// been undone.
  bool merge_change(const program::CheckedChange& checked, bool spreads_disarming = false);
  /// Whether `change` is later than all that are stored of its rule, or is a disarming that is
  /// later than all of its disarmings.
  [[nodiscard]] bool is_latest_change(const program::ArmingChange& change) const;
  /// The date of the latest arming in the history of `rule`, or 0.
  [[nodiscard]] WallTime find_arming_time(std::uint32_t rule) const;
  /// The latest one in the history of `rule`.
  [[nodiscard]] std::optional<DisarmedPeriod> find_disarmed_period(std::uint32_t rule) const;
  void record_rejection(const program::ArmingChange& change);
  /// Sets `adopted_at` of the history entries that were added since the previous call.
  void stamp_adoptions(WallTime time) {
    if (!unstamped_rules_.empty()) [[unlikely]] {
      stamp_histories(time);
    }
  }
  /// For the first entry after a restart of the site: a monotonic clock that has run through the
  /// downtime shows that step-free time has gained `excess` on it.
  void record_clock_excess(Duration excess) { clock_excess_ = excess; }
  /// Ends that entry, which advances step-free time by `elapsed`. Without a monotonic clock, that
  /// may be a forward step, so it does not count toward a change's age. It does for a change that
  /// is dated after `stopped_at`, the last site time: only its age can show that it is authorized.
  void correct_ages(Duration elapsed, WallTime stopped_at);
  /// Replaces the stored change of its rule.
  void store_change(StoredArming stored);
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

  /// Requires a stored change of `rule`, which is the last entry.
  [[nodiscard]] const std::vector<ArmingHistory::Entry>& get_history(std::uint32_t rule) const {
    return histories_.find(rule)->entries;
  }

  /// Returns the first changes above `after_sequence`.
  [[nodiscard]] ArmingPage read_page(std::uint64_t after_sequence,
                                     bool has_histories = false) const;
  /// Appends the stored change of `rule`. With `has_history`, its earlier changes precede that.
  void append_changes(std::uint32_t rule, bool has_history, ArmingPage& page) const;
  /// 0 if there is no change.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] const program::RuleIdSet& get_disarmed_rules() const { return disarmed_rules_; }
  [[nodiscard]] const StoredRevocations& get_revocations() const { return revocations_; }
  /// The rules whose latest change is dated after a revocation of its role.
  [[nodiscard]] const absl::btree_set<std::uint32_t>& get_suspect_rules() const {
    return suspect_rules_;
  }
  Map& get_map() { return by_rule_; }
  HistoryMap& get_history_map() { return histories_; }

 private:
  void stamp_histories(WallTime time);

  Map by_rule_;
  absl::btree_map<std::uint64_t, const StoredArming*> by_sequence_;
  HistoryMap histories_;
  /// Empty between log entries.
  std::vector<std::uint32_t> unstamped_rules_;
  std::optional<Duration> clock_excess_;
  StoredRevocations revocations_;
  absl::btree_set<std::uint32_t> suspect_rules_;
  program::RuleIdSet disarmed_rules_;
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<TransactionId, std::vector<std::uint32_t>> changed_rules_;
  /// The keys of `changed_rules_`, oldest first.
  std::deque<TransactionId> transactions_;
};

}  // namespace firmdb::state
