#include "launcher/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/assert.h"
#include "launcher/child_process.h"
#include "launcher/cluster_credentials.h"
#include "launcher/emulation_file.h"
#include "launcher/status_probe.h"

namespace firmdb::launcher {
namespace {

constexpr Duration kReadinessPollInterval = std::chrono::milliseconds(20);
/// All nodes share one disk, which is faster if the leaders rarely sync: journal/shared-disk.md.
constexpr std::chrono::milliseconds kSharedDiskSyncInterval(20);

/// Such a node has started, and its next step is the operator's.
constexpr const char* kAwaitingRole = "awaiting_recovery";

/// Returns a node that is still starting, or one whose shard has no leader.
std::optional<NodeId> find_unready_node(const std::vector<NodeReport>& reports,
                                        const config::ClusterConfig& config) {
  for (const NodeReport& report : reports) {
    constexpr std::array kReadyRoles{"leader", "follower", "learner", "nonmember", kAwaitingRole};
    if (std::ranges::count(kReadyRoles, report.get_role()) == 0) {
      return report.node;
    }
  }
  for (const ShardId shard : config.list_shards()) {
    const auto awaits_recovery = [&](const NodeReport& report) {
      return report.node.get_shard() == shard && report.get_role() == kAwaitingRole;
    };
    if (!find_reported_leader(reports, shard) && std::ranges::none_of(reports, awaits_recovery)) {
      return make_node_id(shard, *config.get_replicas(shard).begin());
    }
  }
  return std::nullopt;
}

}  // namespace

LocalCluster::LocalCluster(LocalClusterOptions options)
    : cluster_file_(std::filesystem::absolute(options.cluster_file)) {
  if (options.config) {
    write_config(*std::move(options.config));
  }
  config_ = config::load_cluster_config(cluster_file_);
  lock_data_directory();
  local_nodes_ = options.host ? config_.list_host_nodes(options.host->name) : config_.list_nodes();
  if (!options.host) {
    create_cluster_credentials(config_);
  }
  const bool has_own_disk = options.host && local_nodes_.size() == 1;
  if (config_.network) {
    emulation_file_ =
        std::make_unique<EmulationFile>(config_.get_emulation_file(), *config_.network);
  }
  processes_ = std::make_unique<NodeProcesses>(
      NodeProcessOptions{cluster_file_, std::move(options.executable), get_log_directory(),
                         std::move(options.cpus),
                         has_own_disk ? std::chrono::milliseconds() : kSharedDiskSyncInterval},
      config_, local_nodes_);
  status_probe_ = std::make_unique<StatusProbe>(
      cluster_file_, options.host ? options.host->role : "admin", StatusProbe::kDefaultTimeout,
      local_nodes_.empty() ? 0 : local_nodes_.front().site);
}

LocalCluster::~LocalCluster() = default;

void LocalCluster::lock_data_directory() {
  const std::string directory = config_.data_directory;
  std::filesystem::create_directories(directory);
  data_directory_lock_.emplace(::open(directory.c_str(), O_RDONLY | O_CLOEXEC),
                               "open " + directory);
  if (::flock(data_directory_lock_->get(), LOCK_EX | LOCK_NB) != 0) {
    net::check_system_call(errno == EWOULDBLOCK, "lock " + directory);
    throw std::runtime_error(fmt::format("a running cluster already uses {}", directory));
  }
}

void LocalCluster::write_config(config::ClusterConfig config) {
  for (const NodeId node : config.list_nodes()) {
    if (config::Address& address = config.get_replica(node).address; address.port == 0) {
      address.port = port_allocator_.allocate_port();
    }
  }
  std::filesystem::create_directories(cluster_file_.parent_path());
  config::write_cluster_config(config, cluster_file_);
}

void LocalCluster::start_nodes() {
  for (const NodeId node : local_nodes_) {
    processes_->start_node(node);
  }
}

void LocalCluster::wait_until_ready(Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const auto reports = status_probe_->query_nodes(processes_->list_active_nodes());
    if (const std::vector<NodeExit> exits = processes_->collect_exits(); !exits.empty()) {
      throw std::runtime_error(exits.front().description);
    }
    const std::optional<NodeId> node = find_unready_node(reports, config_);
    if (!node) {
      return;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      const std::filesystem::path log_file = processes_->get_log_file(*node);
      throw ReadinessTimeout(fmt::format("site {} is not ready after {} ms; {} ends with:\n{}",
                                         node->get_shard(), timeout.count() / 1000,
                                         log_file.string(), read_log_tail(log_file)));
    }
    std::this_thread::sleep_for(kReadinessPollInterval);
  }
}

std::optional<NodeId> LocalCluster::find_leader(SiteId site, ShardIndex shard_index) {
  const ShardId shard = make_shard_id(site, shard_index);
  std::vector<NodeId> nodes = processes_->list_active_nodes();
  std::erase_if(nodes, [&](NodeId node) { return node.get_shard() != shard; });
  return find_reported_leader(status_probe_->query_nodes(nodes), shard);
}

void LocalCluster::wipe_node(NodeId node) {
  FIRMDB_ASSERT(!processes_->get_pid(node));
  std::filesystem::remove_all(config_.get_node_directory(node));
}

void LocalCluster::update_config(config::ClusterConfig config) {
  FIRMDB_ASSERT(config.network == config_.network);
  write_config(std::move(config));
  config_ = config::load_cluster_config(cluster_file_);
  local_nodes_ = config_.list_nodes();
  create_cluster_credentials(config_);
  processes_->reload_nodes();
  status_probe_ = std::make_unique<StatusProbe>(cluster_file_);
}

}  // namespace firmdb::launcher
