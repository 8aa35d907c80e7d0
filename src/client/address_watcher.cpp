#include "client/address_watcher.h"

#include "config/endpoint_config.h"

namespace firmdb::client {

AddressWatcher::AddressWatcher(const std::filesystem::path& cluster_file)
    : cluster_file_(std::filesystem::absolute(cluster_file)),
      modification_time_(read_modification_time()),
      cluster_name_(config::load_cluster_config(cluster_file).name) {}

std::filesystem::file_time_type AddressWatcher::read_modification_time() const {
  std::error_code ignored;
  return std::filesystem::last_write_time(cluster_file_, ignored);
}

void AddressWatcher::poll(net::Endpoint& endpoint, const ClusterLayout& layout, MonotonicTime now) {
  if (now < next_check_time_) {
    return;
  }
  next_check_time_ = now + std::chrono::seconds(1);
  const auto previous_time = std::exchange(modification_time_, read_modification_time());
  if (previous_time == modification_time_) {
    return;
  }
  const auto reload_addresses = [&endpoint, file = cluster_file_, name = cluster_name_, layout] {
    try {
      const config::ClusterConfig next = config::load_cluster_config(file);
      if (next.name == name && extends_layout(config::derive_topology(next), layout)) {
        endpoint.set_directory(config::make_directory(next));
      }
    } catch (const config::ConfigError&) {
      // The current addresses stay in use until the file is valid again.
      return;
    }
  };
  endpoint.submit_work(reload_addresses, [] {});
}

}  // namespace firmdb::client
