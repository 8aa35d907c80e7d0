// A parallel loop for the work before and after a run.
#pragma once

#include <cstddef>
#include <functional>

namespace firmdb::bench {

/// Calls `work` for each index in [0, count), on at most one thread for each CPU. Returns when all
/// threads have ended, and rethrows one of their exceptions.
void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& work);

}  // namespace firmdb::bench
