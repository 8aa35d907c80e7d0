// Grants timestamp locks: docs/commit-protocol.md. A large request takes several tasks.
#pragma once

#include "participant/active_requests.h"
#include "participant/conflict_manager.h"
#include "participant/fence_enforcer.h"
#include "site/leader_context.h"

namespace firmdb::participant {

class TimestampLocker {
 public:
  /// The references must outlive the locker.
  TimestampLocker(site::LeaderContext& context, ConflictManager& conflicts, FenceEnforcer& fences)
      : context_(context), conflicts_(conflicts), fences_(fences) {}

  void handle_request(site::LockTimestamp request);

 private:
  struct PendingRequest {
    /// Its `ranges` are the rows that remain.
    site::LockTimestamp request;
    ConflictManager::WaitHandle waiter;
  };

  /// Locks the rows of `table` on which no other transaction has a lock or an undecided intent.
  /// Returns false, without any effect, if the table is large.
  bool try_lock_free_rows(const AttemptHeader& header, program::TableId table);
  void serve_request(const std::shared_ptr<PendingRequest>& pending);
  /// Locks `range`, and removes from it the leading rows without an undecided intent. Returns true
  /// if those are all of them.
  bool lock_range(const AttemptHeader& header, program::KeyRange& range, std::size_t& cost,
                  Blockers& blockers);

  site::LeaderContext& context_;
  ConflictManager& conflicts_;
  FenceEnforcer& fences_;
  ActiveRequests<AttemptId, PendingRequest> active_requests_;
};

}  // namespace firmdb::participant
