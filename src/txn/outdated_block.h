// A client's transaction keeps the catalog that it started with. These checks end one that
// would otherwise bypass a later change of a rule or procedure.
#pragma once

#include "program/write_set.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// Sets Attempt::rule_checked_tables for an attempt that is about to be prepared.
void record_written_tables(Attempt& attempt, const program::WriteSet& writes);

/// Returns the error of an attempt, from record_written_tables() until its proposal, that would
/// bypass a change in `latest`.
std::optional<Error> check_attempt_catalog(const Transaction& transaction,
                                           const program::Catalog& latest);

/// Returns the error of an idle `block` if its effects so far, or `next_statement`, can depend on a
/// rule or procedure that `latest` has changed. `next_statement` is null for a commit.
std::optional<Error> check_block_catalog(const Transaction& block,
                                         const program::Program* next_statement,
                                         const program::Catalog& latest);

}  // namespace firmdb::txn
