// `firmdb transfer-leadership`: moves a site's leadership to another replica.
#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "config/cluster_config.h"
#include "firmdb/blocking.h"
#include "launcher/status_probe.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

constexpr std::chrono::seconds kHandoverTimeout{5};
constexpr std::chrono::milliseconds kRequestInterval{500};
constexpr std::chrono::milliseconds kProbeInterval{10};

struct TransferArguments {
  ClientOptions client;
  unsigned shard_index = 0;
  std::optional<unsigned> target;
};

struct Handover {
  std::optional<NodeId> previous_leader;
  ReplicaIndex target = 0;
};

/// Without `target`, selects the follower that has applied the most. A request that names its
/// target can be repeated, whereas another would make the new leader hand over again.
Handover plan_handover(const launcher::StatusProbe& probe, const std::vector<NodeId>& nodes,
                       std::optional<unsigned> target) {
  if (target) {
    return {.target = static_cast<ReplicaIndex>(*target)};
  }
  const ShardId shard = nodes.front().get_shard();
  const auto deadline = std::chrono::steady_clock::now() + kHandoverTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    std::vector<launcher::NodeReport> reports = probe.query_nodes(nodes);
    const std::optional<NodeId> leader = launcher::find_reported_leader(reports, shard);
    std::erase_if(reports, [](const auto& report) { return report.get_role() != "follower"; });
    if (leader && !reports.empty()) {
      const auto get_applied_index = [](const launcher::NodeReport& report) {
        return std::get<NodeStatus>(report.status).applied_index;
      };
      return {leader, std::ranges::max_element(reports, {}, get_applied_index)->node.replica};
    }
    std::this_thread::sleep_for(kProbeInterval);
  }
  throw std::runtime_error(fmt::format("site {} has no leader with a caught-up follower", shard));
}

void transfer_leadership(const TransferArguments& arguments) {
  const auto client = session::get_or_throw(Client::connect(arguments.client));
  const SiteId site = arguments.client.home_site;
  const auto shard_index = static_cast<ShardIndex>(arguments.shard_index);
  const ShardId shard = make_shard_id(site, shard_index);
  const launcher::StatusProbe probe(arguments.client.cluster_file, arguments.client.role);
  std::vector<NodeId> nodes =
      config::load_cluster_config(arguments.client.cluster_file).list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return node.get_shard() != shard; });
  if (nodes.empty()) {
    throw std::runtime_error(fmt::format("site {} has no shard {}", site, shard_index));
  }
  if (arguments.target && std::ranges::count(nodes, *arguments.target, &NodeId::replica) == 0) {
    throw std::runtime_error(fmt::format("site {} has no replica {}", shard, *arguments.target));
  }
  if (nodes.size() == 1) {
    throw std::runtime_error(fmt::format("site {} has only one replica", shard));
  }

  const Handover handover = plan_handover(probe, nodes, arguments.target);
  const auto request_transfer = [&] {
    Future<std::optional<Error>> result;
    client->transfer_shard_leadership(site, shard_index, handover.target, result.get_callback());
    if (const auto error = result.wait_for_result()) {
      throw std::runtime_error(error->message);
    }
    return std::chrono::steady_clock::now();
  };
  auto requested_at = request_transfer();
  const auto deadline = requested_at + kHandoverTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const auto leader = launcher::find_reported_leader(probe.query_nodes(nodes), shard);
    if (leader && (arguments.target ? leader->replica == arguments.target
                                    : leader != handover.previous_leader)) {
      fmt::print("Node {} leads site {}.\n", config::format_node(*leader), shard);
      return;
    }
    // A leader hands over to another follower if the target is slow to reply.
    if (leader && std::chrono::steady_clock::now() >= requested_at + kRequestInterval) {
      requested_at = request_transfer();
    }
    std::this_thread::sleep_for(kProbeInterval);
  }
  throw std::runtime_error(
      fmt::format("site {} did not hand over within {} s; the target must be a caught-up follower",
                  shard, kHandoverTimeout.count()));
}

}  // namespace

void add_transfer_leadership_command(CLI::App& app) {
  const auto arguments = std::make_shared<TransferArguments>();
  CLI::App& command = *app.add_subcommand(
      "transfer-leadership", "Move a site's leadership to another replica and wait for it");
  add_client_options(command, arguments->client);
  command.add_option("--site", arguments->client.home_site, "The site")->required();
  command.add_option("--shard", arguments->shard_index, "Its shard; by default, the first")
      ->check(CLI::Range(0U, kMaxShardCount - 1));
  command.add_option("--to", arguments->target,
                     "Index of the new leader; by default, the most up-to-date follower");
  command.callback([arguments] { transfer_leadership(*arguments); });
}

}  // namespace firmdb::cli
