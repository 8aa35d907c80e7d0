// Derives the writes that let a later run see the rows as an attempt read them.
#pragma once

#include "txn/read_set.h"

namespace firmdb::txn {

/// Returns a put or a delete for each of `writes` whose row is in `reads`. The attempt does not
/// depend on the other rows. Returns nullopt if a paged scan has read and freed one of them.
std::optional<std::vector<program::Write>> make_undo_writes(
    const program::Catalog& catalog, const ReadSet& reads,
    const std::vector<program::Write>& writes);

}  // namespace firmdb::txn
