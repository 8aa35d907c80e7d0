// Pairs the children of an episode's root with those of its earlier runs.
#pragma once

#include "txn/retry_plan.h"

namespace firmdb::txn {

/// For each child of the present run: the position of an earlier one, or nullopt.
using Matches = std::vector<std::optional<std::int32_t>>;

/// One for each trigger of `root`.
std::vector<ChildSignature> make_signatures(const Transaction& root);

bool may_have_written(const state::EpisodeLink& link, std::int32_t position);

/// Pairs children of one procedure: first those that write the same rows, then a child with one
/// that has not written, which it replaces. Within each class, those with the fewest different
/// arguments come first. Equal leading arguments break a tie, unless the children's order gives
/// fewer differences in all.
Matches match_children(const Transaction& root, const std::vector<ChildSignature>& current,
                       const RetryPlan& plan);

}  // namespace firmdb::txn
