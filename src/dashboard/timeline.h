// Finds an action and describes its timeline. Both functions block, and throw std::runtime_error if
// the site does not answer.
#pragma once

#include <optional>
#include <string>

#include "firmdb/client.h"

namespace firmdb::dashboard {

/// Reads only the last few outcomes of `site`, and returns the most critical triggered transaction.
std::optional<TransactionId> sample_recent_action(Client& client, SiteId site);

/// Returns a JSON document with the stages of `id` and its ancestors, root first.
std::string fetch_timeline(Client& client, TransactionId id);

}  // namespace firmdb::dashboard
