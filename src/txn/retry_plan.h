// Decides which children the root of an until_committed episode fires, so that none acts twice:
// journal/bugs/episode-retries.md. The field order of these structs is part of the wire and disk
// formats.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

/// What a root that has written called, itself or through a rule on a durable table.
struct CommittedCall {
  program::Invocation invocation;
  std::optional<program::Invocation> contingency;
  std::optional<SiteId> site;
  /// Of the names and types of the parameters that the arguments were bound to.
  std::uint64_t procedure_hash = 0;
  std::uint64_t contingency_hash = 0;
};

/// Identifies a child among the triggers of a later run.
struct ChildSignature {
  /// Of its rule and its procedure. 0: no child is known at this position.
  std::uint64_t action_hash = 0;
  /// Of its site and of its arguments.
  std::vector<std::uint32_t> argument_hashes;
  /// That of hash_target() if its root has a hold-off, and otherwise 0.
  std::uint64_t target_hash = 0;
  /// Set if its parent has written.
  std::optional<CommittedCall> call;
};

/// The action or contingency that has written in an episode. It never commits again.
struct CommittedRoot {
  TransactionId id;
  bool is_contingency = false;
  /// Restore the rows that it read and wrote. nullopt if those are too large or were not kept.
  std::optional<std::vector<program::Write>> undo_writes;
  /// Empty without `undo_writes`.
  std::vector<program::Write> writes;
  /// Those of its children's Lineage.
  WallTime data_deadline;
  Duration step_offset{};
  /// A renewal starts its episode again.
  WallTime episode_started_at;
};

struct RetryPlan {
  /// The ChildSignature::target_hash of each of `children`. The replicated state decodes only this.
  std::vector<std::uint64_t> targets;
  /// By position.
  std::vector<ChildSignature> children;
  /// Data of format 2 or 3 lacks it.
  std::optional<CommittedRoot> committed_root;
};

RetryPlan decode_retry_plan(const state::RetryState& retry);
/// Returns nullopt unless `transaction` is a recheck.
std::optional<CommittedRoot> find_committed_root(const Transaction& transaction);

/// Whether the episode of `recheck` has been renewed since `root` committed.
inline bool is_resumed(const Transaction& recheck, const CommittedRoot& root) {
  return root.episode_started_at != recheck.episode->started_at;
}
/// Whether the child at `position` has failed, and nothing at that position may have written.
bool needs_retry(const state::EpisodeLink& link, std::int32_t position);

/// A live episode neither waits for a shadow rule's firing nor counts its writes, and it does not
/// retry a child that has nothing but an error.
bool is_counted_child(const Transaction& parent, const program::Trigger& trigger);

/// Whether a probe that has run to its end has other writes than the undo writes that it began
/// with.
bool has_probe_written(const Transaction& probe);

enum class ChildResult : std::uint8_t { kUnwritten, kUnknown, kWritten };

/// Requires the probe of an episode's root that has run to its end. Returns, for each trigger,
/// what that child has done in the episode.
std::vector<ChildResult> list_child_results(const Transaction& probe);

/// Moves the writes of a recheck that has run to its end to Run::dropped_writes.
void drop_recheck_writes(Transaction& recheck);

struct ChildSelection {
  /// For each trigger: its position, or nullopt if it must not fire.
  std::vector<std::optional<std::int32_t>> positions;
  /// The episode's new RetryPlan, encoded. Empty if it needs none.
  Bytes plan;
  /// Those of `positions` that an earlier run has fired.
  state::Positions repeated_positions;
  /// Those of `positions` whose earlier result is unknown. Their triggers have an error.
  state::Positions withheld_positions;
  /// For a recheck: the parent of the children.
  std::optional<TransactionId> parent_id;
  /// For a recheck: that of the commit, if a child has an argument from the commit's readings.
  WallTime data_deadline = WallTime::max();
};

/// Requires an episode's root that has run to its end, and whose effects still have its writes.
/// A recheck's triggers get the arguments that CallSelector selects.
ChildSelection select_children(Transaction& root, WallTime data_deadline, SiteId default_site);

}  // namespace firmdb::txn
