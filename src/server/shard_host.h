// Runs a shard on an endpoint: logs its state changes, applies emulated disk faults, and stops the
// endpoint after a shutdown request or a storage failure. Loop thread only.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "net/endpoint.h"
#include "server/cpu_return_policy.h"
#include "server/node_log.h"
#include "server/node_settings.h"
#include "shard/shard.h"
#include "storage/file_log_store.h"

namespace firmdb::server {

class ShardHost final : public Actor {
 public:
  /// The referenced objects must outlive the host.
  struct Components {
    NodeId node;
    shard::Shard& shard;
    net::Endpoint& endpoint;
    storage::FileLogStore& log_store;
    const NodeLog& log;
    /// May be nullptr.
    const net::LinkEmulation* emulation;
    const NodeSettings& settings;
  };

  explicit ShardHost(const Components& components);

  /// With `has_followers`, a leader hands over before the endpoint stops.
  void begin_shutdown(bool has_followers);
  /// Why the replica failed, or an empty string.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

  void on_connect(PeerId peer, std::string_view identity, Instant now) override;
  void on_disconnect(PeerId peer, Instant now) override;
  void on_message(PeerId peer, ByteView message, Instant now) override;
  MonotonicTime poll(Instant now) override;
  void send_heartbeats(Instant now) override { components_.shard.send_heartbeats(now); }

 private:
  void apply_disk_emulation();
  void check_leadership(MonotonicTime now);
  void apply_role_settings();
  void check_leader_cpu();
  void check_status();
  void log_warnings(const std::vector<std::string>& warnings);

  Components components_;
  const std::vector<int> process_cpus_;
  Duration min_sync_time_{};
  MonotonicTime next_status_time_;
  MonotonicTime stop_time_ = MonotonicTime::max();

  CpuReturnPolicy cpu_return_policy_;
  bool is_leader_ = false;
  std::string role_;
  std::set<std::string> warning_keys_;
  std::vector<SiteId> unreachable_sites_;
  std::string failure_;
};

}  // namespace firmdb::server
