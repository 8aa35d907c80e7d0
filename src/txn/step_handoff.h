// Keeps the remaining delay of a step that is handed over, although either site's clock has stepped
// forward.
#pragma once

#include "site/leader_context.h"

namespace firmdb::txn {

/// Returns site::Handoff::sent_at: the present time by the clock that computed the firing's times.
WallTime get_handoff_time(const site::LeaderContext& context, const state::Lineage& lineage);

/// If `message` has a step, refers its OptionsExtension::forward_offset to this site's clock.
void adopt_step_times(const site::LeaderContext& context, ShardId source, site::Handoff& message);

/// How long the result of a confirmed handoff of `firing` may still wait for a delayed step. Its
/// home sends that result unasked, so the source need not ask earlier.
Duration estimate_step_wait(const site::LeaderContext& context, const state::Firing& firing);

}  // namespace firmdb::txn
