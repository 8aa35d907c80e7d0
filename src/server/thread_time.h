// How the scheduler has treated the calling thread since it started.
#pragma once

#include "firmdb/types.h"

namespace firmdb::server {

Duration read_thread_cpu_time();

/// The time spent waiting for a CPU, or 0 if the kernel does not report it.
Duration read_thread_wait_time();

inline Duration read_thread_runnable_time() {
  return read_thread_cpu_time() + read_thread_wait_time();
}

}  // namespace firmdb::server
