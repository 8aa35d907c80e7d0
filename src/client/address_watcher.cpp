#include "client/address_watcher.h"

#include "config/endpoint_config.h"

namespace firmdb::client {
namespace {

constexpr Duration kMaxSilentTime = std::chrono::seconds(3);

}  // namespace

AddressWatcher::AddressWatcher(const std::filesystem::path& cluster_file)
    : cluster_file_(std::filesystem::absolute(cluster_file)),
      modification_time_(read_modification_time()) {
  const config::ClusterConfig initial = config::load_cluster_config(cluster_file);
  cluster_name_ = initial.name;
  checked_layout_ = initial_layout_ = compute_layout(config::derive_topology(initial));
}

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
  const std::array layouts{report.layout, is_cluster_silent_ ? initial_layout_ : report.layout};
  const auto adopted = std::make_shared<std::optional<Topology>>();
  const auto reload_addresses = [&endpoint, file = cluster_file_, name = cluster_name_, layouts,
                                 adopted] {
    try {
      const config::ClusterConfig next = config::load_cluster_config(file);
      const Topology topology = config::derive_topology(next);
      if (next.name == name && std::ranges::any_of(layouts, [&](const ClusterLayout& layout) {
            return extends_layout(topology, layout);
          })) {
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
