#include "launcher/node_processes.h"

#include <fmt/format.h>

#include <csignal>

#include "base/cpu_affinity.h"
#include "launcher/child_process.h"
#include "launcher/disk_interrupt.h"

namespace firmdb::launcher {
namespace {

constexpr Duration kStopTimeout = std::chrono::seconds(10);

void add_cumulative_usage(ResourceUsage& total, const ResourceUsage& addend) {
  total.cpu_time += addend.cpu_time;
  total.written_bytes += addend.written_bytes;
}

/// A replica that `plan` lacks takes the CPUs of another, and so stays off those of other leaders.
void plan_added_node(NodeId node, std::map<NodeId, NodeCpus>& plan) {
  const auto first = plan.lower_bound(make_node_id(node.get_shard(), 0));
  const auto end = plan.lower_bound(make_node_id(node.get_shard(), kMaxReplicaCount));
  if (first != end) {
    plan.try_emplace(node, std::next(first, node.replica % std::distance(first, end))->second);
  }
}

}  // namespace

NodeProcesses::NodeProcesses(NodeProcessOptions options, const config::ClusterConfig& config,
                             const std::vector<NodeId>& nodes)
    : options_(std::move(options)) {
  if (options_.cpus.empty()) {
    options_.cpus = list_allowed_cpus();
  }
  if (config.process.pin_leaders) {
    cpu_plan_ =
        plan_node_cpus(nodes, options_.cpus, find_disk_interrupt_cpu(config.data_directory));
  }
  create_log_directory();
}

void NodeProcesses::create_log_directory() const {
  if (!options_.log_directory.empty()) {
    std::filesystem::create_directories(options_.log_directory);
  }
}

NodeProcesses::~NodeProcesses() {
  for (const auto& [node, slot] : slots_) {
    if (slot.process) {
      slot.process->send_signal(SIGKILL);
    }
  }
}

bool NodeProcesses::Slot::is_running() const { return process && !process->has_exited(); }

void NodeProcesses::start_node(NodeId node) {
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_[node];
  if (slot.is_running()) {
    return;
  }
  slot.is_paused = false;
  slot.last_usage = {};
  create_log_directory();
  plan_added_node(node, cpu_plan_);
  const NodeCpus& cpus = cpu_plan_[node];
  ChildOptions child{
      .executable = options_.executable,
      .arguments = {"node", "--cluster", options_.cluster_file, "--node", config::format_node(node),
                    "--leader-sync-interval-ms",
                    std::to_string(options_.leader_sync_interval.count())},
      .output_file = get_log_file(node),
      .cpus = cpus.process_cpus.empty() ? options_.cpus : cpus.process_cpus,
  };
  if (!cpus.leader_cpus.empty()) {
    child.arguments.push_back(fmt::format("--leader-cpus={}", fmt::join(cpus.leader_cpus, ",")));
    child.arguments.push_back(
        fmt::format("--follower-cpus={}", fmt::join(cpus.follower_cpus, ",")));
  }
  if (!cpus.use_send_thread) {
    child.arguments.emplace_back("--no-send-thread");
  }
  if (cpus.shares_cpus) {
    child.arguments.emplace_back("--shared-cpus");
  }
  slot.process = std::make_unique<ChildProcess>(child);
}

void NodeProcesses::pause_node(NodeId node) { set_paused(node, true); }

void NodeProcesses::resume_node(NodeId node) { set_paused(node, false); }

void NodeProcesses::set_paused(NodeId node, bool is_paused) {
  const std::scoped_lock lock(mutex_);
  if (Slot& slot = slots_[node]; slot.process) {
    slot.process->send_signal(is_paused || slot.stall_count > 0 ? SIGSTOP : SIGCONT);
    slot.is_paused = is_paused;
  }
}

void NodeProcesses::add_stall_count(NodeId node, int delta) {
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_[node];
  slot.stall_count += delta;
  if (slot.process && !slot.is_paused) {
    slot.process->send_signal(slot.stall_count > 0 ? SIGSTOP : SIGCONT);
  }
}

void NodeProcesses::kill_node(NodeId node) { kill_nodes({node}); }

void NodeProcesses::kill_nodes(const std::vector<NodeId>& nodes) {
  terminate_nodes(nodes, SIGKILL);
}

bool NodeProcesses::stop_nodes(const std::vector<NodeId>& nodes) {
  return terminate_nodes(nodes, SIGTERM);
}

bool NodeProcesses::terminate_nodes(const std::vector<NodeId>& nodes, int signal_number) {
  std::vector<std::unique_ptr<ChildProcess>> processes;
  {
    const std::scoped_lock lock(mutex_);
    for (const NodeId node : nodes) {
      if (Slot& slot = slots_[node]; slot.is_running()) {
        add_cumulative_usage(slot.earlier_usage, measure_process(slot.process->get_pid()));
        processes.push_back(std::move(slot.process));
      }
    }
  }
  for (const auto& process : processes) {
    process->send_signal(signal_number);
    process->send_signal(SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  bool is_clean = true;
  for (const auto& process : processes) {
    is_clean = process->wait_for_exit(deadline) && process->get_exit_code() == 0 && is_clean;
  }
  return is_clean;
}

void NodeProcesses::reload_nodes() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [node, slot] : slots_) {
    if (slot.is_running()) {
      slot.process->send_signal(SIGHUP);
    }
  }
}

std::vector<NodeExit> NodeProcesses::collect_exits() {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeExit> exits;
  for (auto& [node, slot] : slots_) {
    if (slot.process && slot.process->has_exited()) {
      exits.push_back(
          {node,
           fmt::format("node {} {}", config::format_node(node), slot.process->describe_exit()),
           slot.process->get_exit_code() == 0});
      add_cumulative_usage(slot.earlier_usage, slot.last_usage);
      slot.process.reset();
    }
  }
  return exits;
}

bool NodeProcesses::has_process(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = slots_.find(node);
  return entry != slots_.end() && entry->second.process;
}

std::vector<NodeId> NodeProcesses::list_active_nodes() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeId> nodes;
  for (const auto& [node, slot] : slots_) {
    if (slot.is_running() && !slot.is_paused) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::optional<pid_t> NodeProcesses::get_pid(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = slots_.find(node);
  if (entry == slots_.end() || !entry->second.is_running()) {
    return std::nullopt;
  }
  return entry->second.process->get_pid();
}

ResourceUsage NodeProcesses::get_usage(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  ResourceUsage usage;
  if (const auto entry = slots_.find(node); entry != slots_.end()) {
    if (entry->second.is_running()) {
      usage = entry->second.last_usage = measure_process(entry->second.process->get_pid());
    } else if (entry->second.process) {
      add_cumulative_usage(usage, entry->second.last_usage);
    }
    add_cumulative_usage(usage, entry->second.earlier_usage);
  }
  return usage;
}

std::filesystem::path NodeProcesses::get_log_file(NodeId node) const {
  if (options_.log_directory.empty()) {
    return {};
  }
  return options_.log_directory / fmt::format("node-{}.log", config::format_node(node));
}

}  // namespace firmdb::launcher
