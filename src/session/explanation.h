// The report of `firmdb explain`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "firmdb/client.h"

namespace firmdb::session {

/// Returns the outcome of `id`, then those of its ancestors up to the root. An ancestor whose site
/// does not answer ends the list with Status::kOutcomeUnknown. Blocks, and throws SqlError.
std::vector<Outcome> fetch_ancestry(Client& client, TransactionId id);

/// The status of such an `outcome` tells whether a retry is safe, not how the transaction ended.
/// Its error message has the possible causes.
bool is_record_missing(const Outcome& outcome);
/// Returns what stands in for the status of such an `outcome`: "in_progress" if its site is running
/// the transaction, else "no_record".
std::string_view describe_missing_record(const Outcome& outcome);

std::string format_explanation(const std::vector<Outcome>& ancestry);

}  // namespace firmdb::session
