// Records one site's outcome stream and change stream.
#pragma once

#include "bench/driver/site_context.h"

namespace firmdb::bench {

/// Subscribes to both streams at their ends and waits until they are live, so it must not be called
/// on an I/O thread. Throws std::runtime_error if they do not start.
void start_recording(SiteContext& outcome_context, SiteContext& change_context);

}  // namespace firmdb::bench
