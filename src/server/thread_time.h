// How the scheduler has treated the calling thread since it started.
#pragma once

#include "firmdb/types.h"

namespace firmdb::server {

Duration read_thread_cpu_time();

/// The CPU time plus the time spent waiting for a CPU. The second is 0 if the kernel does not
/// report it.
Duration read_thread_runnable_time();

}  // namespace firmdb::server
