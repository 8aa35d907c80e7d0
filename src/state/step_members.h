// How an episode counts a delayed step: as a member whose result is unknown until its outcome, so
// that nothing waits for it or repeats it. The step has no EpisodeLink meanwhile, because it is not
// ordered with its sensor's other firings. Its options keep that link instead. A handoff carries
// it, so another home reports the result as for any child.
#pragma once

#include "state/firing.h"

namespace firmdb::state {

struct ApplyContext;

/// Removes the link of a new `step`, which is counted as running. If no retry could follow its
/// failure, or it is from cluster version 7, it counts as a write at once.
void unlink_step(ApplyContext& context, Firing& step);
/// Returns the link that unlink_step() has kept, or nullopt.
std::optional<EpisodeLink> decode_step_link(const Firing& firing);
/// Restores that link, for the result of `firing`. Returns whether it is a step with a link.
bool relink_step(Firing& firing);
/// Removes both forms of the link of any `firing` whose result is counted.
void clear_link(Firing& firing);

}  // namespace firmdb::state
