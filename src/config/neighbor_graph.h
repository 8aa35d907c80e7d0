#pragma once

#include <vector>

#include "firmdb/types.h"

namespace firmdb::config {

/// Definitions and arming spread only between neighbors. Appends a site's successor to its
/// neighbors where that is needed to keep all sites connected with any one of them down.
void connect_neighbor_graph(std::vector<std::vector<SiteId>>& neighbors);

}  // namespace firmdb::config
