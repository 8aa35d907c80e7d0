// An interactive transaction keeps the catalog of its first statement. These checks end one that
// would otherwise bypass a later change of a rule or procedure.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

/// Returns the error of an idle `block` if its effects so far, or `next_statement`, can depend on a
/// rule or procedure that `latest` has changed. `next_statement` is null for a commit.
std::optional<Error> check_block_catalog(const Transaction& block,
                                         const program::Program* next_statement,
                                         const program::Catalog& latest);

}  // namespace firmdb::txn
