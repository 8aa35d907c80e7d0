#include "launcher/status_probe.h"

#include "firmdb/blocking.h"
#include "net/clocks.h"
#include "session/sql_error.h"

namespace firmdb::launcher {
namespace {

/// Outside the emulated network, so that its delays and partitions do not affect the probe.
constexpr SiteId kProbeLocation = kMaxSiteCount - 1;

}  // namespace

std::string_view NodeReport::get_role() const {
  const auto* reply = std::get_if<NodeStatus>(&status);
  return reply != nullptr ? std::string_view(reply->role) : "unreachable";
}

StatusProbe::StatusProbe(const std::filesystem::path& cluster_file, std::string role,
                         Duration timeout, SiteId home_site)
    : client_(session::get_or_throw(Client::connect({.cluster_file = cluster_file,
                                                     .role = std::move(role),
                                                     .home_site = home_site,
                                                     .location = kProbeLocation,
                                                     .connect_timeout = Duration::zero(),
                                                     .request_timeout = timeout}))) {}

std::vector<NodeReport> StatusProbe::query_nodes(const std::vector<NodeId>& nodes) const {
  std::vector<Future<NodeReport>> futures;
  for (const NodeId node : nodes) {
    client_->get_shard_status(
        node.site, node.shard_index, node.replica,
        [node, sent_at = net::read_wall_clock(),
         callback = futures.emplace_back().get_callback()](Result<NodeStatus>&& status) {
          callback({node, std::move(status), sent_at, net::read_wall_clock()});
        });
  }
  std::vector<NodeReport> reports;
  reports.reserve(nodes.size());
  for (Future<NodeReport>& future : futures) {
    reports.push_back(future.wait_for_result());
  }
  return reports;
}

std::optional<NodeId> find_reported_leader(const std::vector<NodeReport>& reports, ShardId shard) {
  std::optional<NodeId> leader;
  std::uint32_t highest_term = 0;
  for (const NodeReport& report : reports) {
    if (report.node.get_shard() == shard && report.get_role() == "leader" &&
        std::get<NodeStatus>(report.status).term >= highest_term) {
      leader = report.node;
      highest_term = std::get<NodeStatus>(report.status).term;
    }
  }
  return leader;
}

}  // namespace firmdb::launcher
