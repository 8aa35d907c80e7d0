#include "server/cpu_balancer.h"

#include <algorithm>
#include <numeric>

namespace firmdb::server {
namespace {

/// Below this load, a site's nodes stay on one CPU, where they wake each other most cheaply.
constexpr double kBusyLoad = 0.6;
/// Above the noise of the loads, so that nodes do not move back and forth.
constexpr double kMinGain = 0.12;

}  // namespace

CpuBalance balance_cpus(const CpuList& cpus, NodeLoad own, std::span<const NodeLoad> others) {
  const auto find_index = [&](int cpu) {
    return static_cast<std::size_t>(std::ranges::find(cpus, cpu) - cpus.begin());
  };
  std::vector<double> other_loads(cpus.size());
  bool is_lightest = true;
  for (const NodeLoad& other : others) {
    if (const std::size_t index = find_index(other.cpu); index < cpus.size()) {
      other_loads[index] += other.run_share;
    }
    is_lightest = is_lightest && (other.cpu != own.cpu || other.run_share >= own.run_share);
  }
  const double local_load = other_loads.at(find_index(own.cpu));
  const auto least = std::ranges::min_element(other_loads);
  // Moving the lightest node first leaves a leader its cache contents.
  const bool should_move =
      is_lightest && local_load + own.run_share > kBusyLoad && local_load > *least + kMinGain;
  return {should_move ? *(cpus.begin() + (least - other_loads.begin())) : own.cpu,
          std::reduce(other_loads.begin(), other_loads.end(), own.run_share) /
              static_cast<double>(cpus.size())};
}

}  // namespace firmdb::server
