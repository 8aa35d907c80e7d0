// Records the outcome of a firing that does not run after a restore or a recovery.
#pragma once

#include "site/leader_context.h"

namespace firmdb::rules {

/// Returns the description of `firing`, with its times in the site time of `step_offset`.
state::Description rebase_description(const state::Firing& firing, Duration step_offset);

/// This shard must be the home of `description`.
void cancel_firing(site::LeaderContext& context, const state::Description& description,
                   Status status, std::string message);

/// For a firing of this shard's predecessor. It does nothing if the firing has an outcome.
void cancel_lost_firing(site::LeaderContext& context, const state::Description& description);

}  // namespace firmdb::rules
