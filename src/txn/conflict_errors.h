// The errors of transactions that have lost a row to another one. They name the row or sensor.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

/// For a site::Cause::kConflict from `shard`. `rows` is as in site::Rejection.
Error make_conflict_error(const Transaction& transaction, ShardId shard,
                          const program::KeyRange& rows);

/// For a transaction that has reached its control point. It names a lock that it has not got.
Error make_deadline_error(const Transaction& transaction);

/// If `error` is a missed deadline, adds the transaction's latest conflict to its message.
void append_earlier_conflict(const Transaction& transaction, Error& error);

}  // namespace firmdb::txn
