#include "server/cpu_placement.h"

#include <algorithm>
#include <numeric>

namespace firmdb::server {

CpuPlacement plan_cpu_placement(const config::ClusterConfig& config, NodeId node,
                                CpuList allowed_cpus, std::optional<int> interrupt_cpu) {
  constexpr std::size_t kMinCpusToSpareOne = 8;
  constexpr std::size_t kMinCpusForLoneSite = 4;
  constexpr int kMaxFollowersPerCpu = 4;
  const std::string& host = config.get_replica(node).address.host;
  const auto count_local_nodes = [&](const auto& site) {
    return std::ranges::count_if(site.replicas,
                                 [&](const auto& replica) { return replica.address.host == host; });
  };
  const auto is_on_host = [&](const auto& site) { return count_local_nodes(site) > 0; };
  const auto site_count = std::ranges::count_if(config.sites, is_on_host);
  const bool is_lone_site = site_count == 1;
  if (!config.process.pin_leaders || config.sites.size() == 1 ||
      (is_lone_site && allowed_cpus.size() < kMinCpusForLoneSite)) {
    return {};
  }
  if (interrupt_cpu && allowed_cpus.size() >= kMinCpusToSpareOne) {
    std::erase(allowed_cpus, *interrupt_cpu);
  }
  const auto site_index =
      std::count_if(config.sites.begin(), config.sites.begin() + node.site, is_on_host);
  const auto follower_count = std::transform_reduce(config.sites.begin(), config.sites.end(),
                                                    -site_count, std::plus(), count_local_nodes);
  if (std::ssize(allowed_cpus) <
      site_count + std::max(site_count, follower_count / kMaxFollowersPerCpu)) {
    return {{}, allowed_cpus, *(allowed_cpus.begin() + (site_index % std::ssize(allowed_cpus)))};
  }
  CpuPlacement placement{.leader_cpus = {*(allowed_cpus.begin() + site_index)},
                         .shared_cpus = {allowed_cpus.begin() + site_count, allowed_cpus.end()},
                         .is_pin_revocable = is_lone_site};
  if (!is_lone_site) {
    // A site's replicas start on different CPUs, so that one stalled CPU does not stop a majority.
    const std::size_t cpu_count = placement.shared_cpus.size();
    const std::size_t offset = node.replica * cpu_count / config.sites[node.site].replicas.size();
    placement.first_balanced_cpu = placement.shared_cpus[(site_index + offset) % cpu_count];
    placement.are_shared_cpus_crowded = follower_count > 2 * std::ssize(placement.shared_cpus);
  }
  return placement;
}

}  // namespace firmdb::server
