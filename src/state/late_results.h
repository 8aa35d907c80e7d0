// Who may look up the values that a commit returns after its deadline, and whether they are kept.
#pragma once

#include "state/shard_state.h"

namespace firmdb::state {

/// The tag of the records of `id` in the rings of an OutcomeStore.
inline char make_outcome_tag(const TransactionId& id) {
  return static_cast<char>((id.origin >> kSiteBits) + id.sequence);
}

/// Keeps the role of the client transaction `id` with the late values, if it is still known.
void keep_late_owner(ShardState& state, const TransactionId& id);
/// Calls keep_late_owner() for the awaited results whose role `horizon` is about to drop.
void keep_expiring_owners(ShardState& state, WallTime horizon);
/// Whether `role` sent the transaction `id`, whose values are or were late.
[[nodiscard]] bool is_late_owner(const OutcomeStore& outcomes, const TransactionId& id,
                                 std::string_view role);

/// Whether values of the committed transaction `id` have yet to arrive.
[[nodiscard]] bool is_result_awaited(ShardState& state, const TransactionId& id);

}  // namespace firmdb::state
