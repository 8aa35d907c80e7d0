#include "client/address_watcher.h"

#include "config/endpoint_config.h"

namespace firmdb::client {
namespace {

constexpr Duration kMaxSilentTime = std::chrono::seconds(3);

}  // namespace

AddressWatcher::AddressWatcher(const std::filesystem::path& cluster_file)
    : cluster_file_(std::filesystem::absolute(cluster_file)),
      modification_time_(read_modification_time()),
      initial_config_(
          std::make_shared<config::ClusterConfig>(config::load_cluster_config(cluster_file))),
      checked_layout_(compute_layout(config::derive_topology(*initial_config_))) {}

std::filesystem::file_time_type AddressWatcher::read_modification_time() const {
  std::error_code ignored;
  return std::filesystem::last_write_time(cluster_file_, ignored);
}

void AddressWatcher::poll(net::Endpoint& endpoint, ClientCore& core, MonotonicTime now) {
  if (now < next_check_time_) {
    return;
  }
  next_check_time_ = now + std::chrono::seconds(1);
  const LayoutReport report = core.get_layout_report();
  const bool has_same_layout = report.layout.site_count == 0 ||
                               std::exchange(checked_layout_, report.layout) == report.layout;
  const auto previous_time = std::exchange(modification_time_, read_modification_time());
  const bool was_silent =
      std::exchange(is_cluster_silent_, now > report.next_report_time + kMaxSilentTime);
  if (previous_time == modification_time_ && has_same_layout &&
      (was_silent || !is_cluster_silent_)) {
    return;
  }
  const auto adopted = std::make_shared<std::optional<Topology>>();
  const auto reload_addresses = [&endpoint, file = cluster_file_, initial = initial_config_,
                                 layout = report.layout, is_silent = is_cluster_silent_, adopted] {
    try {
      const config::ClusterConfig next = config::load_cluster_config(file);
      const Topology topology = config::derive_topology(next);
      if ((next.name == initial->name && extends_layout(topology, layout)) ||
          (is_silent && !find_forbidden_change(*initial, next))) {
        endpoint.set_directory(config::make_directory(next));
        *adopted = topology;
      }
    } catch (const config::ConfigError&) {
      // The current addresses stay in use until the file is valid again.
      return;
    }
  };
  endpoint.submit_work(reload_addresses, [&core, adopted] {
    if (*adopted) {
      core.update_replicas(**adopted, {});
    }
  });
}

}  // namespace firmdb::client
