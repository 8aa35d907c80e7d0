#include "bench/driver/node_monitor.h"

#include <cmath>

#include "bench/driver/host_usage.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {

void UsageSampler::append_sample(const NodeStatus& status, Duration time,
                                 std::vector<UsageSample>& samples) {
  const std::optional<double> resident_bytes = find_metric(status, "process_resident_memory_bytes");
  if (!resident_bytes || (!samples.empty() && samples.back().time > time)) {
    return;
  }
  const double cpu_seconds = find_metric(status, "process_cpu_seconds_total").value_or(0);
  const double written_bytes = find_metric(status, "process_written_bytes_total").value_or(0);
  if (cpu_seconds < std::exchange(last_cpu_seconds_, cpu_seconds)) {
    before_restart_ = samples.back();
  }
  samples.push_back({time, static_cast<std::uint64_t>(*resident_bytes),
                     before_restart_.cpu_time + Duration(std::llround(cpu_seconds * 1e6)),
                     before_restart_.written_bytes + static_cast<std::uint64_t>(written_bytes)});
}

void NodeMonitor::add_site(Client& client, const ClusterSpec& spec) {
  for (std::size_t index = 0; index < spec.get_node_count(client.get_home_site()); ++index) {
    Node& node = *nodes_.emplace_back(std::make_shared<Node>());
    node.id = spec.get_node(client.get_home_site(), index);
    node.client = &client;
  }
}

void NodeMonitor::sample_nodes(Duration time) {
  const bool is_first = std::exchange(is_first_sample_, false);
  const bool uses_metrics = cluster_ == nullptr;
  const bool starts_peak = time == peak_.begin;
  const bool ends_peak = time == peak_.end;
  for (const std::shared_ptr<Node>& node : nodes_) {
    if (!uses_metrics) {
      const launcher::ResourceUsage usage = cluster_->get_processes().get_usage(node->id);
      const std::optional<pid_t> pid = cluster_->get_processes().get_pid(node->id);
      const std::scoped_lock lock(node->mutex);
      node->record.samples.push_back({time, usage.resident_bytes, usage.cpu_time,
                                      usage.written_bytes,
                                      pid ? read_kernel_time(*pid) : Duration{}});
    }
    if (!uses_metrics && !is_first && !samples_roles_ && !starts_peak && !ends_peak) {
      continue;
    }
    node->client->get_shard_status(
        node->id.site, node->id.shard_index, node->id.replica,
        [=](const Result<NodeStatus>& result) {
          const auto* const status = std::get_if<NodeStatus>(&result);
          const std::scoped_lock lock(node->mutex);
          if (status == nullptr) {
            return;
          }
          if (is_first) {
            node->record.initial_status = *status;
          }
          if (starts_peak || ends_peak) {
            (starts_peak ? node->record.peak_start_status : node->record.peak_end_status) = *status;
          }
          std::vector<UsageSample>& samples = node->record.samples;
          if (uses_metrics) {
            node->sampler.append_sample(*status, time, samples);
          }
          if (const auto sample = std::ranges::lower_bound(samples, time, {}, &UsageSample::time);
              sample != samples.end()) {
            sample->is_leader = status->role == "leader";
          }
        });
  }
}

std::map<SiteId, std::vector<NodeRecord>> NodeMonitor::finish_records() {
  std::vector<Future<Result<NodeStatus>>> statuses(nodes_.size());
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = *nodes_[index];
    node.client->get_shard_status(node.id.site, node.id.shard_index, node.id.replica,
                                  statuses[index].get_callback());
  }
  std::map<SiteId, std::vector<NodeRecord>> records;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Result<NodeStatus> result = statuses[index].wait_for_result();
    Node& node = *nodes_[index];
    const std::scoped_lock lock(node.mutex);
    NodeRecord& record = records[node.id.site].emplace_back(node.record);
    if (const auto* const status = std::get_if<NodeStatus>(&result)) {
      record.final_status = *status;
    }
    if (cluster_ != nullptr) {
      record.disk_bytes =
          launcher::measure_disk_bytes(cluster_->get_config().get_node_directory(node.id));
    }
  }
  return records;
}

}  // namespace firmdb::bench
