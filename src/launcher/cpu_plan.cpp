#include "launcher/cpu_plan.h"

#include <algorithm>

namespace firmdb::launcher {
namespace {

constexpr std::size_t kMinCpusToSpareOne = 8;
constexpr std::size_t kMaxFollowersPerCpu = 4;

}  // namespace

std::map<NodeId, NodeCpus> plan_node_cpus(const std::vector<NodeId>& nodes, CpuList cpus,
                                          std::optional<int> interrupt_cpu) {
  std::map<ShardId, std::vector<NodeId>> nodes_by_shard;
  for (const NodeId node : nodes) {
    nodes_by_shard[node.get_shard()].push_back(node);
  }
  const std::size_t shard_count = nodes_by_shard.size();
  if (shard_count < 2) {
    return {};
  }
  if (interrupt_cpu && cpus.size() >= kMinCpusToSpareOne) {
    std::erase(cpus, *interrupt_cpu);
  }
  const std::size_t follower_count = nodes.size() - shard_count;
  const bool has_leader_cpus =
      cpus.size() >= shard_count + std::max<std::size_t>(1, follower_count / kMaxFollowersPerCpu);
  const CpuList shared_cpus(cpus.begin() + (has_leader_cpus ? std::ssize(nodes_by_shard) : 0),
                            cpus.end());
  std::map<NodeId, NodeCpus> plan;
  std::size_t leader_index = 0;
  for (const auto& [shard, replicas] : nodes_by_shard) {
    for (std::size_t index = 0; index < replicas.size(); ++index) {
      NodeCpus& node_cpus =
          plan[replicas[index]] = {.process_cpus = shared_cpus,
                                   .use_send_thread = follower_count <= 2 * shared_cpus.size(),
                                   .shares_cpus = !has_leader_cpus && replicas.size() > 1};
      if (has_leader_cpus) {
        // A shard's replicas get different CPUs, so that one stalled CPU does not stop a majority.
        const std::size_t offset = index * shared_cpus.size() / replicas.size();
        const int own_cpu = shared_cpus[(leader_index + offset) % shared_cpus.size()];
        node_cpus.follower_cpus = {own_cpu};
        // The kernel can move a leader to its second CPU while another program occupies the first.
        node_cpus.leader_cpus = {cpus[leader_index], own_cpu};
      }
    }
    ++leader_index;
  }
  return plan;
}

}  // namespace firmdb::launcher
