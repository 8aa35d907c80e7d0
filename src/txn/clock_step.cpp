// Moves the times of open transactions along with a backward step of site time, so that their
// deadlines and their readings expire at the same instants as without it.
#include "txn/coordinator.h"

namespace firmdb::txn {

void Coordinator::rebase_transaction(Transaction& transaction) const {
  const Duration offset = context_.node.steps.get_offset();
  const Duration shift = offset - std::exchange(transaction.lineage.step_offset, offset);
  if (shift <= Duration()) [[likely]] {
    return;
  }
  transaction.info.deadline -= shift;
  transaction.info.event_time -= shift;
  if (transaction.lineage.has_data_deadline()) {
    transaction.lineage.data_deadline -= shift;
  }
  if (shift > program::kMaxStartLead && !transaction.lineage.options.empty()) {
    program::FiringOptions options = transaction.lineage.decode_options();
    if (options.hold_off) {
      options.hold_off->ends_at -= shift;
      transaction.lineage.set_options(options);
    }
  }
}

void Coordinator::handle_backward_step(Duration shift) {
  transactions_.visit_all([&](Transaction& transaction) {
    rebase_transaction(transaction);
    transaction.control_point -= shift;
    transaction.timeline.started_at -= shift;
    transaction.attempt.header.deadline -= shift;
    if (transaction.attempt.run) {
      transaction.attempt.run->expiry_lead += shift;
    }
  });
  decider_.handle_backward_step(shift);
}

void Decider::handle_backward_step(Duration shift) {
  for (auto& [id, block] : blocks_) {
    for (OpenBlock::SlotState& slot : block->slots) {
      for (WallTime* time :
           {&slot.deadline, &slot.control_point, &slot.voted_at, &slot.proposed_at}) {
        *time -= shift;
      }
    }
  }
}

}  // namespace firmdb::txn
