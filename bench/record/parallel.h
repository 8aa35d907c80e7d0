// A parallel loop for the work before and after a run.
#pragma once

#include <cstddef>
#include <functional>

namespace firmdb::bench {

/// Calls `work` for each index in [0, count) on its own thread, for work that mostly waits. Returns
/// when all threads have ended, and rethrows one of their exceptions.
void run_concurrently(std::size_t count, const std::function<void(std::size_t)>& work);
/// The same on at most one thread for each CPU.
void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& work);

}  // namespace firmdb::bench
