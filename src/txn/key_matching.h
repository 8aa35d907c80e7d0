// Finds the key in an episode's fixed set that a retry's call stands for, if the call's own key is
// not in that set: docs/rules.md.
#pragma once

#include <span>

#include "state/episode_progress.h"

namespace firmdb::txn {

/// `keys` has the encoded state::ActionKey of each call of one firing. Replaces those that differ
/// from a key of `scope` only in an argument that all calls of the procedure share, or only in the
/// site of an explicit key. No two of the results are equal.
void match_changed_keys(const state::RetryScope& scope, std::span<Bytes> keys);

}  // namespace firmdb::txn
