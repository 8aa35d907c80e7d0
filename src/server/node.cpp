#include "server/node.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <random>
#include <thread>

#include "config/endpoint_config.h"
#include "net/cpu_saturation.h"
#include "server/allocation_failure.h"
#include "server/available_memory.h"
#include "server/block_cache.h"
#include "server/certificate_status.h"
#include "server/config_watcher.h"
#include "server/control_signals.h"
#include "server/disk_status.h"
#include "server/host_settings.h"
#include "server/process_tuning.h"
#include "server/runtime_metrics.h"
#include "server/shard_host.h"
#include "shard/stored_data.h"

namespace firmdb::server {
namespace {

/// The sessions beyond max_client_count, on which the shard tells clients of that limit.
constexpr std::size_t kMaxRefusedClientCount = 1024;

constexpr Duration kConfigPollInterval = std::chrono::milliseconds(500);

std::unique_ptr<storage::FileLogStore> open_log_store(const config::ClusterConfig& config,
                                                      NodeId node, net::Endpoint& endpoint) {
  auto result = storage::open_file_log_store({
      .directory = config.get_node_directory(node),
      .cluster_name = config.name,
      .node = node,
      .replica_count = static_cast<ReplicaIndex>(config.get_replicas(node.get_shard()).size()),
      .shard_count = static_cast<ShardIndex>(config.sites[node.site].shards.size()),
      .wake_event_loop = [&endpoint] { endpoint.wake(); },
      .watch_descriptor = std::bind_front(&net::Endpoint::watch_descriptor, &endpoint),
      .initial_spare_bytes = config.process.preallocated_log_bytes,
      .verify_old_data = std::bind_front(shard::verify_old_data, node.get_shard(), config.engine),
  });
  if (const auto* message = std::get_if<std::string>(&result)) {
    throw std::runtime_error(*message);
  }
  return std::get<0>(std::move(result));
}

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

replication::ReplicaOptions make_replica_options(const config::ClusterConfig& config,
                                                 const NodeSettings& settings) {
  replication::ReplicaOptions options = config.replication;
  if (options.leader_sync_interval == Duration()) {
    options.leader_sync_interval = settings.leader_sync_interval;
  }
  options.read_busy_time = read_thread_cpu_time;
  if (settings.shares_cpus) {
    // A successor would wait for the same CPUs.
    options.read_busy_time = [] { return read_thread_cpu_time() + net::read_cpu_wait_time(); };
  }
  return options;
}

EngineOptions make_engine_options(const config::ClusterConfig& config, NodeId node) {
  EngineOptions options = config.engine;
  if (!options.row_memory_limit_bytes) {
    options.row_memory_limit_bytes = derive_row_memory_limit(config, node, read_available_memory());
  }
  return options;
}

/// Owns a node's components. The calling thread runs the shard, and a control thread handles
/// signals and the cluster file.
class Node {
 public:
  Node(ConfigWatcher& watcher, const net::EndpointOptions& endpoint_options, const NodeLog& log,
       const NodeSettings& settings)
      : id_(*endpoint_options.node),
        watcher_(watcher),
        log_(log),
        endpoint_(endpoint_options),
        log_store_(open_log_store(watcher.get_config(), id_, endpoint_)),
        shard_(
            shard::create_shard(make_shard_options(settings), endpoint_, *log_store_, endpoint_)),
        host_({id_, *shard_, endpoint_, *log_store_, log, endpoint_options.emulation.get(),
               settings}) {
    endpoint_.set_error_handler([&log](std::string_view message) {
      log.write_warning("connection_failed", {{"message", message}});
    });
    if (const std::string warning = log_store_->get_recovery_warning(); !warning.empty()) {
      log.write_warning("corruption_discarded", {{"message", warning}});
    }
  }

  void run_until_stopped() {
    const std::jthread control_thread([this](const std::stop_token& stop) { run_control(stop); });
    endpoint_.run(host_);
    if (!host_.get_failure().empty()) {
      throw std::runtime_error(host_.get_failure());
    }
  }

 private:
  shard::ShardOptions make_shard_options(const NodeSettings& settings) {
    const config::ClusterConfig& config = watcher_.get_config();
    std::random_device entropy;
    return {.node = id_,
            .topology = config::derive_topology(config),
            .engine = make_engine_options(config, id_),
            .replication = make_replica_options(config, settings),
            .random_seed = std::uniform_int_distribution<std::uint64_t>()(entropy),
            .should_clear_rollback = settings.should_clear_rollback,
            .accepts_unverified_files = settings.accepts_unverified_files,
            .is_new_cluster = settings.is_new_cluster,
            .is_added_at_upgrade = settings.is_added_at_upgrade,
            .boot_id = read_boot_id(),
            .extend_status = [this](protocol::StatusReply& status) {
              append_runtime_metrics(endpoint_, *log_store_, status.metrics);
              describe_certificate_expiry(endpoint_, status);
              describe_disk_space(log_store_->get_disk_space(), status);
            }};
  }

  void run_control(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const ControlSignal signal = wait_for_control_signal(kConfigPollInterval);
      if (signal == ControlSignal::kStop) {
        const bool has_followers = watcher_.get_config().get_replicas(id_.get_shard()).size() > 1;
        endpoint_.post([this, has_followers] { host_.begin_shutdown(has_followers); });
        return;
      }
      if (signal == ControlSignal::kReload || watcher_.has_file_changed()) {
        reload_config();
      }
    }
  }

  void reload_config() {
    try {
      watcher_.reload_config();
    } catch (const config::ConfigError& error) {
      log_.write_warning("config_rejected", {{"message", error.what()}});
      return;
    }
    const config::ClusterConfig& config = watcher_.get_config();
    endpoint_.set_directory(config::make_directory(config));
    endpoint_.post([this, topology = config::derive_topology(config)]() mutable {
      shard_->update_topology(std::move(topology));
    });
    log_.write_info("config_reloaded", {{"site_count", config.sites.size()},
                                        {"restart_required", watcher_.is_restart_required()}});
  }

  NodeId id_;
  ConfigWatcher& watcher_;
  const NodeLog& log_;
  net::Endpoint endpoint_;
  std::unique_ptr<storage::FileLogStore> log_store_;
  std::unique_ptr<shard::Shard> shard_;
  ShardHost host_;
};

}  // namespace

int run_node(const std::filesystem::path& cluster_file, NodeId node, const NodeSettings& settings) {
  block_control_signals();
  install_allocation_failure_handler(node);
  const NodeLog log(node, std::make_shared<spdlog::sinks::stderr_sink_st>());
  try {
    ConfigWatcher watcher(cluster_file, node);
    const config::ClusterConfig& config = watcher.get_config();
    set_time_slice(config.process.time_slice);
    net::EndpointOptions endpoint_options = config::make_node_endpoint_options(config, node);
    endpoint_options.transport.use_send_thread = settings.use_send_thread;
    endpoint_options.transport.max_client_count =
        config.engine.max_client_count + kMaxRefusedClientCount;
    endpoint_options.shares_cpus = settings.shares_cpus;
    Node server(watcher, endpoint_options, log, settings);
    prefault_heap(config.process.prefault_heap_bytes);
    enable_block_cache();
    log.write_info("started",
                   {{"cluster", config.name},
                    {"address", config::format_address(config.get_replica(node).address)},
                    {"directory", config.get_node_directory(node)},
                    {"pid", ::getpid()}});
    for (const std::string& message : diagnose_host_settings()) {
      log.write_info("host_setting", {{"message", message}});
    }
    server.run_until_stopped();
  } catch (const std::runtime_error& error) {
    log.write_error("failed", {{"message", error.what()}});
    return EXIT_FAILURE;
  }
  log.write_info("stopped");
  return EXIT_SUCCESS;
}

}  // namespace firmdb::server
