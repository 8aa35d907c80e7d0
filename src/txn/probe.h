// How a probe differs from the firing that it stands for. It always runs at its sensor's shard.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

/// Precedes each round of reads of `probe`. If the firing has another home, the reads there cost
/// only the probe a round trip, so that does not count toward its deadline.
void extend_probe_deadline(const site::LeaderContext& context, Transaction& probe);

/// Returns the result of a `probe` that has run to its end.
ProbeResult take_probe_result(const site::LeaderContext& context, Transaction& probe);

}  // namespace firmdb::txn
