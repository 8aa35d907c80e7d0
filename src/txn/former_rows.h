// Lets a recheck see the present rows without the writes of its own family: docs/rules.md.
#pragma once

#include "txn/transaction.h"

namespace firmdb::txn {

/// Sets Run::former_rows and the initial writes of `recheck`. Returns false if it must fetch rows
/// first.
bool restore_former_rows(site::LeaderContext& context, Transaction& recheck);

}  // namespace firmdb::txn
