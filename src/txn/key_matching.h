// Finds the key in an episode's fixed set that a retry's call stands for, if the call's own key is
// not in that set: docs/rules.md.
#pragma once

#include <span>

#include "program/retry_shape.h"
#include "state/episode_progress.h"

namespace firmdb::txn {

/// `keys` has the encoded state::ActionKey of each call of one firing. Replaces those that differ
/// from a key of `scope` only in an argument that all calls of the procedure share, or only in the
/// site of an explicit key. No two of the results are equal.
void match_changed_keys(const state::RetryScope& scope, std::span<Bytes> keys);

/// If DDL has removed the procedure of one failed key from the check with `shape`, and `keys` has
/// one new key and all the others of `scope`, replaces the new key by the failed one.
void match_replaced_procedure(const state::RetryScope& scope, const program::RetryShape& shape,
                              std::span<Bytes> keys);

}  // namespace firmdb::txn
