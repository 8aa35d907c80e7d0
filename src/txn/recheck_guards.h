// Evaluates the guards of a recheck, which has no participants that would.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

enum class GuardState : std::uint8_t { kHold, kNeedRows, kMayFail };

/// Whether a recheck could not evaluate a guard of `effects`, because it has a value that is
/// overwritten without being read.
bool overwrites_guarded_value(const program::Effects& effects);

/// Adds the guarded rows to the reads of `recheck`, which has run to its end. A guard on only
/// values that it writes is skipped: it held at its root's commit, which has changed them since.
GuardState evaluate_recheck_guards(site::LeaderContext& context, Transaction& recheck);

}  // namespace firmdb::txn
