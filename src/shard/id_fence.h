// Fences a client's transaction id ahead of the horizon: docs/commit-protocol.md.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

/// Fences `request.id` if its client has closed it or its deadline is implausible. The horizon can
/// be late by a whole clock step, if the client sampled a steady time that no leader logged, or no
/// replica saw the step.
void fence_unusable_id(site::LeaderContext& context, const Caller& caller,
                       const protocol::GetOutcome& request);

}  // namespace firmdb::shard
