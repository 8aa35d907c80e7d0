// An early child's snapshot precedes its parent's writes. A result that depends on the difference
// must not count, so such a child runs again after its parent: docs/commit-protocol.md.
#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

bool has_read_written_row(const ReadSet& reads, const WrittenRows& rows) {
  return std::ranges::any_of(reads.get_entries(), [&](const ReadSet::Entry& entry) {
    const program::ReadRequest& request = entry.request;
    const auto row = std::ranges::lower_bound(
        rows, std::pair(request.get_shard(), program::Key(request.range.begin)));
    return row != rows.end() && row->first == request.get_shard() &&
           request.range.contains(row->second);
  });
}

}  // namespace

void Coordinator::start_early_children(Transaction& parent) {
  start_children(parent, ParentStep::kPrepared);
  Run& run = *parent.attempt.run;
  if (run.early_children.empty()) {
    return;
  }
  const auto rows = std::make_shared<const WrittenRows>(std::move(run.written_rows));
  for (const TransactionId& id : run.early_children) {
    Transaction& child = *transactions_.find(id);
    child.parent_rows = rows;
    child.has_speculative_parent = parent.attempt.has_predicted_branch;
  }
}

void Coordinator::handle_blocked_attempt(Transaction& transaction) {
  if (transaction.is_predicted) {
    // This verdict is discarded, and the child starts again if it is triggered.
    transaction.attempt.has_predicted_branch = false;
    abort_transaction(transaction, {Reason::kConflict});
  } else if (transaction.is_guessed_child()) {
    run_after_parent(transaction);
  } else if (!execution_.get_speculator().try_rerun_exactly(transaction)) {
    restart_transaction(transaction, {Reason::kConflict}, false);
  }
}

bool Coordinator::check_parent_rows(Transaction& child) {
  if (!child.precedes_parent() ||
      !has_read_written_row(child.attempt.run->reads, *child.parent_rows)) {
    return true;
  }
  run_after_parent(child);
  return false;
}

// These failures are not validated, and a transaction that precedes the parent may have removed
// their cause after the snapshot.
bool Coordinator::try_repeat_early_failure(Transaction& child, Reason reason) {
  // After its control point, another run could only replace the reason by a missed deadline.
  const bool is_late = get_time() >= child.timeline.started_at + child.timeline.control_point;
  if (is_late || !child.precedes_parent() || child.attempt.run->reads.empty() ||
      (reason != Reason::kStaleReading && reason != Reason::kSiteUnreachable &&
       reason != Reason::kLimitExceeded)) {
    return false;
  }
  run_after_parent(child);
  return true;
}

// The attempt has had no effect and cannot recur, so overload does not deny its restart.
void Coordinator::run_after_parent(Transaction& child) {
  release_attempt(child);
  if (child.parent_state == ParentState::kLogged) {
    child.attempt = {};
    --child.timeline.attempt_count;
    admission_.enqueue_transaction(child);
    return;
  }
  if (child.parent_state == ParentState::kUndecided) {
    std::erase(transactions_.find(*child.info.parent)->attempt.run->early_children, child.info.id);
  }
  // on_firing_logged() starts it again.
  discard_transaction(child);
}

}  // namespace firmdb::txn
