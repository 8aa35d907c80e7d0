// The report of `firmdb explain`.
#pragma once

#include <string>
#include <vector>

#include "firmdb/client.h"

namespace firmdb::session {

/// Returns the outcome of `id`, then those of its ancestors up to the root. An ancestor whose site
/// does not answer ends the list with Status::kOutcomeUnknown. Blocks, and throws SqlError.
std::vector<Outcome> fetch_ancestry(Client& client, TransactionId id);

std::string format_explanation(const std::vector<Outcome>& ancestry);

}  // namespace firmdb::session
