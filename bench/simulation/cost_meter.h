// Measures what a simulated cluster's nodes spend from the end of warm-up to the end of the trace.
#pragma once

#include "bench/report/report.h"
#include "bench/simulation/stack_sampler.h"
#include "bench/simulation/trace_simulation.h"

namespace firmdb::bench {

/// Under callgrind it samples no time. It makes callgrind count the leaders' instructions in the
/// first half of the interval and the followers' in the second, and dump each half.
class CostMeter {
 public:
  /// Call before TraceSimulation::run_trace(). The object must outlive that call.
  CostMeter(const Trace& trace, TraceSimulation& simulation);
  CostMeter(const CostMeter&) = delete;
  CostMeter& operator=(const CostMeter&) = delete;

  /// The input of measure_cost.py. `record` is that of the finished run.
  [[nodiscard]] Json describe_cost(const RunRecord& record) const;

 private:
  struct RoleTotals {
    std::uint64_t message_count = 0;
    std::uint64_t message_bytes = 0;
    std::uint64_t log_bytes = 0;
  };

  void start_measuring();
  void stop_measuring();
  void begin_iteration(sim::Node& node);
  void end_iteration(sim::Node& node);

  const Trace& trace_;
  sim::Cluster& cluster_;
  NodeRole running_role_ = NodeRole::kNone;
  NodeRole callgrind_role_ = NodeRole::kLeader;
  /// Disk::get_appended_bytes() at the start of the running iteration.
  std::uint64_t initial_log_bytes_ = 0;
  /// Indexed by NodeRole.
  std::array<RoleTotals, 3> totals_;
  StackProfile profile_;
};

}  // namespace firmdb::bench
