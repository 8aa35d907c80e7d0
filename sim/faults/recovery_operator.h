// The operator's side of `firmdb site recover` in a simulated cluster. Methods run the simulation,
// so they must not be called from an event.
#pragma once

#include "recovery/backup_source.h"
#include "recovery/site_recovery.h"
#include "sim/runtime/cluster.h"

namespace firmdb::sim {

/// Makes a new source for each command.
using SourceFactory = std::function<std::unique_ptr<recovery::RowSource>()>;

/// Thrown by an interrupted command.
struct Interruption {};

/// One process of the command.
class SimulatedEnvironment final : public recovery::Environment {
 public:
  /// With `call_limit`, that many rounds of calls succeed. The next sends some of its requests, and
  /// throws Interruption.
  explicit SimulatedEnvironment(Cluster& cluster, std::optional<int> call_limit = std::nullopt,
                                std::string role = "admin")
      : cluster_(cluster),
        role_(std::move(role)),
        client_(cluster.add_client(0, role_)),
        call_limit_(call_limit) {}

  std::vector<Result<Bytes>> run_calls(std::vector<Call> calls) override;
  Result<CatalogSnapshot> fetch_catalog(SiteId site) override {
    return (site == client_.get_home() ? client_ : cluster_.add_client(site, role_))
        .run_request<Result<CatalogSnapshot>>(&client::ClientCore::fetch_catalog);
  }
  void sleep_for(Duration duration) override { cluster_.get_scheduler().run_for(duration); }
  void print_progress(std::string_view line) override {
    cluster_.get_world().trace.print_event("recovery: {}", line);
  }

  /// If set, it runs before each round of calls.
  std::function<void()> before_calls;

 private:
  Cluster& cluster_;
  std::string role_;
  ClientProcess& client_;
  std::optional<int> call_limit_;
};

recovery::RecoveryOptions make_recovery_options(Cluster& cluster, std::set<SiteId> lost_sites);

/// Fences running sites at one survivor after the other, as a command does that cannot hear them.
void fence_running_sites(Cluster& cluster, const std::set<SiteId>& sites, Duration max_interval);

/// Returns nullopt if a request fails. It sets `timestamp`, if that is Timestamp{}.
std::optional<std::vector<Row>> scan_rows(ClientProcess& client, SiteId site,
                                          const std::string& table, Timestamp& timestamp);

/// Saves the durable rows and hold-offs of `sites`, and skips the other sites of `cluster`. Without
/// `cluster`, it has no ledgers, as in format 3. The result is empty if a request fails.
SourceFactory take_backup(ClientProcess& client, const std::set<SiteId>& sites,
                          Cluster* cluster = nullptr);
/// Copies the disks of `nodes`, which must be one replica of each lost shard.
SourceFactory copy_replicas(const std::vector<Node*>& nodes);

}  // namespace firmdb::sim
