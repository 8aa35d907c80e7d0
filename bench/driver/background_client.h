// The interactive background transactions.
#pragma once

#include "bench/driver/site_context.h"

namespace firmdb::bench {

/// Starts `context.trace.background[index]`, which continues on the I/O thread and appends its
/// reads and its answer to `context.record`.
void run_background_transaction(SiteContext& context, std::uint32_t index);

}  // namespace firmdb::bench
