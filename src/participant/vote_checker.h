// Decides a site's vote on one attempt: yes, no, or not before other attempts have ended.
#pragma once

#include "participant/conflict_manager.h"
#include "participant/intent_index.h"
#include "participant/row_bounds.h"

namespace firmdb::participant {

/// Yes if it has neither a cause nor blockers.
struct VoteCheck {
  std::optional<Cause> cause;
  /// For Cause::kGuardFailed.
  std::uint32_t guard_index = 0;
  Blockers blockers;
  /// Set if `blockers` have intents on the attempt's rows: see ConflictManager::reserve_row().
  std::optional<LockMode> reservation;
  /// The row of `blockers`, unless those only have reservations.
  ByteView key;
};

class VoteChecker {
 public:
  VoteChecker(const state::RowStore& rows, const site::MemoryLimit& memory_limit,
              ConflictManager& conflicts)
      : rows_(rows), memory_limit_(memory_limit), conflicts_(conflicts) {}

  /// Requires that the intents of `attempt` are not in the index.
  [[nodiscard]] bool exceeds_memory_limit(const PreparedAttempt& attempt) const;
  /// Requires that they are. Sets `attempt.is_promised`, and aborts the holders of lower-ranked
  /// locks.
  VoteCheck check_attempt(PreparedAttempt& attempt);

 private:
  void check_timestamp_locks(PreparedAttempt& attempt, VoteCheck& check);
  void check_reservations(PreparedAttempt& attempt, VoteCheck& check);
  void check_full_row(const Intent& intent, std::size_t excess_count, VoteCheck& check);
  void check_guards(PreparedAttempt& attempt, VoteCheck& check);
  void check_write(const Intent& intent, VoteCheck& check);

  const state::RowStore& rows_;
  const site::MemoryLimit& memory_limit_;
  ConflictManager& conflicts_;
  GuardEvaluator guards_;
  ByteWriter scratch_;
};

}  // namespace firmdb::participant
