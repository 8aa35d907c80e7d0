#pragma once

#include "base/engine_options.h"

namespace firmdb::config {

/// Definitions and arming spread only between neighbors. Appends a site's successor to its
/// neighbors where that is needed to keep all sites connected with any one of them down.
void connect_neighbor_graph(Topology& topology);

}  // namespace firmdb::config
