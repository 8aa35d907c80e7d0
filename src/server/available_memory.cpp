#include "server/available_memory.h"

#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>

namespace firmdb::server {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();
/// The program, queues, network buffers and one statement's execution.
constexpr std::size_t kBaseBytes = std::size_t{96} << 20U;
/// Thread stacks and each thread's allocator segment, which are mapped but mostly not resident.
constexpr std::size_t kUnusedAddressBytes = std::size_t{256} << 20U;

/// A container may see only the root of `mount`, which then has its limit.
std::size_t read_cgroup_limit(const fs::path& mount, const fs::path& group, const char* file_name) {
  std::size_t limit_bytes = 0;
  if (!(std::ifstream(mount / group / file_name) >> limit_bytes)) {
    limit_bytes = kUnlimited;  // The file is missing or holds "max".
  }
  return group.empty()
             ? limit_bytes
             : std::min(limit_bytes, read_cgroup_limit(mount, group.parent_path(), file_name));
}

}  // namespace

AvailableMemory read_available_memory(const fs::path& root) {
  AvailableMemory memory{
      static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)), kUnlimited};
  const fs::path mount = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The fields are the hierarchy's id, its controllers (none in version 2) and the group.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const fs::path group = fs::path(fields.back()).relative_path();
    if (fields.size() == 3 && (fields[1].empty() || fields[1] == "memory")) {
      const char* const file_name = fields[1].empty() ? "memory.max" : "memory.limit_in_bytes";
      memory.host_bytes =
          std::min(memory.host_bytes, read_cgroup_limit(mount / fields[1], group, file_name));
    }
  }
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) {
      memory.address_space_bytes =
          std::min<std::size_t>(memory.address_space_bytes, limit.rlim_cur);
    }
  }
  return memory;
}

std::size_t derive_row_memory_limit(const config::ClusterConfig& config, NodeId node,
                                    const AvailableMemory& memory) {
  const std::size_t node_count =
      std::ranges::count(config.list_nodes(), config.get_replica(node).address.host,
                         [&](NodeId other) { return config.get_replica(other).address.host; });
  const std::size_t share_bytes = memory.host_bytes / node_count;
  const std::size_t reserved_bytes =
      kBaseBytes + config.engine.outcome_retention_bytes + config.engine.change_retention_bytes +
      config.engine.ledger_retention_bytes + config.replication.max_cached_log_bytes +
      (config.engine.event_log_criticality ? config.engine.event_retention_bytes : 0);
  const auto subtract_bytes = [](std::size_t total, std::size_t part) {
    return total - std::min(total, part);
  };
  const std::size_t free_bytes = subtract_bytes(
      std::min(share_bytes, subtract_bytes(memory.address_space_bytes, kUnusedAddressBytes)),
      reserved_bytes);
  // The rest holds a copy of each row that changes during a checkpoint, and old versions, read
  // sets and episodes, whose budgets together are 1.4 times the limit.
  // The reserve is an upper bound, so a node that has less than that still gets a small limit.
  return std::max(free_bytes * 3 / 10, std::min(share_bytes, memory.address_space_bytes) / 16);
}

}  // namespace firmdb::server
