// What the firings of an until_committed episode have done, for each idempotency key. This is the
// state machine of the retry rules in docs/rules.md. The field order of these structs is part of
// the wire and disk formats.
#pragma once

#include <absl/functional/function_ref.h>

#include "firmdb/outcome.h"
#include "program/operations.h"
#include "state/action_key.h"

namespace firmdb::state {

enum class KeyState : std::uint8_t {
  kNoWrite,
  kFailed,
  kRunning,
  kUnknown,
  kWritten,
  kMaxValue = kWritten,
};

/// A transaction that was aborted or refused.
struct Failure {
  TransactionId id;
  /// kNone if data from before format 5 does not have it.
  Reason reason = Reason::kNone;
  Criticality criticality = 0;
  /// Its contingency runs, so it counts only if nothing with its key writes.
  bool has_contingency = false;

  bool operator==(const Failure&) const = default;
  /// One that is held off needs a retry, but no report: another firing has acted for it.
  [[nodiscard]] bool needs_report() const { return reason != Reason::kHeldOff && !is_due_mark(); }
  /// A due mark stands for no transaction. It makes a member run again unless that writes: a key
  /// that a firing has skipped as unknown, or the root of a policy other than until_committed.
  static Failure make_due_mark(Criticality criticality) {
    return {{}, Reason::kNotNeeded, criticality, true};
  }
  [[nodiscard]] bool is_due_mark() const { return reason == Reason::kNotNeeded; }
};

/// A child with its contingency and descendants, or the rule's action with its contingency.
struct MemberResults {
  std::uint32_t running_count = 0;
  /// Those at other sites whose result is overdue. They may have written.
  std::uint32_t unknown_count = 0;
  bool has_written = false;
  /// Since it was last started.
  std::optional<Failure> failure;

  [[nodiscard]] KeyState get_state() const;
  [[nodiscard]] bool is_settled() const { return running_count == 0 && unknown_count == 0; }
  [[nodiscard]] bool has_due_mark() const { return failure && failure->is_due_mark(); }
  void add_failure(const Failure& added);
  /// Adds the write and the failure of `other`, but not its counts.
  void add_results(const MemberResults& other);
};

struct KeyProgress {
  /// An encoded ActionKey.
  Bytes key;
  MemberResults results;
  /// It has failed, and the latest firing has not triggered it. It is not in the set of keys.
  bool is_omitted = false;
  /// It was unsettled when its episode was reset, so it does not fix the set of keys.
  bool is_inherited = false;
  /// Its failure is reported, and it never starts again.
  bool is_abandoned = false;
};

/// Why a failure is not retried.
enum class AbandonCause : std::uint8_t {
  kEpisodeEnded,
  /// Rule 2: another transaction with its key has written.
  kKeyWritten,
  /// Rule 3: a later firing has not triggered it.
  kKeyOmitted,
  /// Rule 4: the rule's transaction has written, and cannot run without that.
  kRootWritten,
  /// Something has written, and the children have ActionKeyKind::kUnnamed.
  kUpgrade,
  kMaxValue = kUpgrade,
};

/// Gets each failure that will not be retried, once. The key is empty for the rule's transaction.
using AbandonCallback = absl::FunctionRef<void(ByteView key, const Failure&, AbandonCause)>;

/// What a rule's transaction knows of the earlier firings of its episode. It is the default if none
/// of them may have written.
struct RetryScope {
  struct Entry {
    Bytes key;
    KeyState state = KeyState::kNoWrite;

    bool operator==(const Entry&) const = default;
  };

  /// Sorted.
  std::vector<Entry> entries;
  /// No key starts unless it is in `entries`.
  bool is_fixed = false;
  bool has_root_written = false;
  /// A child that is not in `entries` may have written.
  bool is_incomplete = false;

  bool operator==(const RetryScope&) const = default;
  [[nodiscard]] std::optional<KeyState> find_state(ByteView key) const;
  /// Rules 2 and 3.
  [[nodiscard]] bool allows_start(ByteView key) const;
};

/// A failure that will not be retried, until its report is logged.
struct AbandonedAction {
  program::Key sensor;
  std::uint32_t rule = 0;
  /// Episode::last_fired_at.
  WallTime event_time;
  /// As for AbandonCallback.
  Bytes key;
  Failure failure;
  AbandonCause cause = AbandonCause::kEpisodeEnded;
};

struct EpisodeProgress {
  MemberResults root;
  /// Sorted by key.
  std::vector<KeyProgress> keys;
  /// The root or any key.
  bool has_written = false;
  /// The latest root has committed, with or without a write.
  bool has_root_committed = false;
  /// The set of keys is from the rule's contingency, and not from its action.
  bool is_from_contingency = false;

  /// An empty `key` is the root's. Returns nullptr if there is no such key.
  MemberResults* find_results(ByteView key);
  /// Whether any member is running.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] bool has_unknown_member() const;
  [[nodiscard]] bool may_have_written() const { return has_written || has_unknown_member(); }
  /// Invariant (rule 3): an unknown result may be the first write, so it fixes the set too.
  [[nodiscard]] bool is_fixed() const;
  /// Whether a key of the set has failed, and is not abandoned.
  [[nodiscard]] bool has_retryable_failure() const;
  /// Whether it is such a key that no firing can trigger, because it is from before an upgrade.
  [[nodiscard]] bool has_unnamed_failure() const;
  /// Whether the latest root has committed, and has omitted every failed key, and nothing may have
  /// written.
  [[nodiscard]] bool has_only_omitted_failures() const;
  /// Whether a member with `key` has failed since it was last started. False for an empty `key`.
  [[nodiscard]] bool has_failure(ByteView key) const;
  /// Whether a further firing could do anything. It must wait for the running members.
  [[nodiscard]] bool needs_firing() const;
  [[nodiscard]] RetryScope make_scope() const;
  [[nodiscard]] std::size_t estimate_heap_bytes() const;

  void start_root();
  /// Gives a due mark to each key that a new root with `scope` must skip as unknown. Its late
  /// result is for an earlier sample, so it satisfies the episode only if it is a write.
  void mark_skipped_keys(const RetryScope& scope, Criticality criticality);
  /// Precedes the start_key() calls of its children, which replace the set unless that is fixed.
  /// The keys that `scope` has as unknown stay in the set, because the root could not start them.
  void commit_root(bool is_contingency, const RetryScope& scope = {});
  /// Returns the results of `key`, which has no failure afterwards.
  MemberResults& start_key(ByteView key);

  /// These remove or mark the failures that they pass to `abandon`.
  /// After a change of the results of `key`. An empty one covers all keys.
  void collect_failures(ByteView key, AbandonCallback abandon);
  /// For an episode that has ended. A key can still start while the root has no result.
  void collect_final_failures(AbandonCallback abandon);
  /// For the causes kRootWritten and kUpgrade, which depend on the catalog.
  void abandon_failed_keys(AbandonCallback abandon);
  /// Forgets all but the unsettled members.
  void reset_results(AbandonCallback abandon);
  /// Moves the failed keys to the progress of a new episode, which may trigger them again.
  EpisodeProgress extract_failed_keys();
};

}  // namespace firmdb::state
