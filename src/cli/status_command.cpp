// `firmdb status`: prints every node's state and the cluster's problems.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/milliseconds.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "launcher/cluster_health.h"

namespace firmdb::cli {
namespace {

using launcher::ClockOffset;
using launcher::Diagnosis;
using launcher::Health;
using launcher::NodeReport;
using Json = nlohmann::ordered_json;

/// Indexed by Health. 1 and 2 are the exit codes of errors.
constexpr std::array kExitCodes{0, 3, 4};
constexpr int kClockSampleCount = 3;

struct StatusArguments {
  ClientOptions client;
  bool is_json = false;
  unsigned timeout_ms = 2000;
};

/// The first round includes the handshakes. Later rounds bound the clock offsets more tightly.
std::vector<NodeReport> collect_reports(const launcher::StatusProbe& probe,
                                        const std::vector<NodeId>& nodes) {
  std::vector<NodeReport> reports = probe.query_nodes(nodes);
  std::vector<NodeId> responsive_nodes;
  for (const NodeReport& report : reports) {
    if (std::holds_alternative<NodeStatus>(report.status)) {
      responsive_nodes.push_back(report.node);
    }
  }
  for (int round = 0; round < kClockSampleCount; ++round) {
    for (NodeReport& sample : probe.query_nodes(responsive_nodes)) {
      NodeReport& best = *std::ranges::lower_bound(reports, sample.node, {}, &NodeReport::node);
      if (std::holds_alternative<NodeStatus>(sample.status) &&
          sample.received_at - sample.sent_at < best.received_at - best.sent_at) {
        best = std::move(sample);
      }
    }
  }
  return reports;
}

/// According to the latest catalog version. nullopt: no node has answered.
std::optional<SiteId> find_catalog_site(const std::vector<NodeReport>& reports) {
  const NodeStatus* latest = nullptr;
  for (const NodeReport& report : reports) {
    const auto* status = std::get_if<NodeStatus>(&report.status);
    if (status != nullptr &&
        (latest == nullptr || status->catalog_version > latest->catalog_version)) {
      latest = status;
    }
  }
  return latest != nullptr ? std::optional(latest->catalog_site) : std::nullopt;
}

Json make_node_json(const config::ReplicaConfig& replica, const NodeReport& report) {
  Json node = {
      {"site", report.node.site},       {"shard", report.node.shard_index},
      {"replica", report.node.replica}, {"address", config::format_address(replica.address)},
      {"location", replica.location},   {"role", report.get_role()}};
  if (const std::optional<ClockOffset> offset = measure_clock_offset(report)) {
    node["clock_offset_ms"] = {{"min", Milliseconds(offset->minimum).count()},
                               {"max", Milliseconds(offset->maximum).count()}};
  }
  if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
    node["term"] = status->term;
    node["applied_index"] = status->applied_index;
    node["catalog_version"] = status->catalog_version;
    const NodeStatus::Membership& membership = status->membership;
    node["membership"] = {{"voters", membership.voters},
                          {"old_voters", membership.old_voters},
                          {"phase", membership.phase},
                          {"awaited_replicas", membership.awaited_replicas}};
    node["versions"] = {{"supported", status->versions.supported},
                        {"accepted", status->versions.accepted},
                        {"active", status->versions.active}};
    node["warnings"] = status->warnings;
    node["unreachable_sites"] = status->unreachable_sites;
    for (const NodeStatus::Metric& metric : status->metrics) {
      if (metric.labels.empty()) {
        node["metrics"][metric.name] = metric.value;
      }
    }
  }
  return node;
}

void print_json(const config::ClusterConfig& config, const std::vector<NodeReport>& reports,
                const Diagnosis& diagnosis) {
  Json document = {{"cluster", config.name},
                   {"health", to_string(diagnosis.health)},
                   {"problems", diagnosis.problems},
                   {"operations", diagnosis.operations}};
  if (const std::optional<SiteId> site = find_catalog_site(reports)) {
    document["catalog_site"] = *site;
  }
  for (const NodeReport& report : reports) {
    document["nodes"].push_back(make_node_json(config.get_replica(report.node), report));
  }
  fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_table(const config::ClusterConfig& config, const std::vector<NodeReport>& reports,
                 const Diagnosis& diagnosis) {
  static constexpr std::string_view kRowFormat =
      "{:<6} {:<12}{:>6}{:>12}{:>9}{:>10}{:>9}  {:<11}{}\n";
  fmt::print(kRowFormat, "NODE", "ROLE", "TERM", "APPLIED", "CATALOG", "CLOCK_MS", "VERSION",
             "VOTERS", "ADDRESS");
  for (const NodeReport& report : reports) {
    const std::string node = config::format_node(report.node);
    const std::string address = config::format_address(config.get_replica(report.node).address);
    if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
      const std::optional<ClockOffset> offset = measure_clock_offset(report);
      fmt::print(
          kRowFormat, node, status->role, status->term, status->applied_index,
          status->catalog_version,
          offset ? fmt::format("{:+.1f}", Milliseconds(offset->get_midpoint()).count()) : "-",
          status->versions.supported,
          // A nonmember's voters come from its cluster file, or are outdated.
          status->role == "nonmember"
              ? "-"
              : fmt::to_string(fmt::join(launcher::list_current_voters(status->membership), ",")),
          address);
    } else {
      fmt::print(kRowFormat, node, report.get_role(), "-", "-", "-", "-", "-", "-", address);
    }
  }
  fmt::print("\n");
  if (const std::optional<SiteId> site = find_catalog_site(reports)) {
    fmt::print("Site {} orders the catalog.\n", *site);
  }
  for (const std::string& problem : diagnosis.problems) {
    fmt::print("- {}\n", problem);
  }
  for (const std::string& operation : diagnosis.operations) {
    fmt::print("In progress: {}.\n", operation);
  }
  fmt::print("Cluster {} is {}.\n", config.name, to_string(diagnosis.health));
}

void run_status_command(const StatusArguments& arguments) {
  const config::ClusterConfig config = config::load_cluster_config(arguments.client.cluster_file);
  const launcher::StatusProbe probe(arguments.client.cluster_file, arguments.client.role,
                                    std::chrono::milliseconds(arguments.timeout_ms));
  const std::vector<NodeReport> reports = collect_reports(probe, config.list_nodes());
  Diagnosis diagnosis = diagnose_cluster(config, reports);
  add_rule_warnings(reports, diagnosis);
  (arguments.is_json ? print_json : print_table)(config, reports, diagnosis);
  if (diagnosis.health != Health::kHealthy) {
    throw CLI::RuntimeError(kExitCodes[static_cast<std::size_t>(diagnosis.health)]);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand("status", "Show the state of every node");
  command.footer("Exit code: 0 healthy, 3 degraded, 4 a shard has no leader, 1 or 2 an error.");
  add_client_options(command, arguments->client);
  command.add_flag("--json", arguments->is_json, "Print JSON, with each node's unlabeled metrics");
  command.add_option("--timeout-ms", arguments->timeout_ms, "How long to wait for a node")
      ->check(CLI::Range(1, 600'000))
      ->capture_default_str();
  command.callback([arguments] { run_status_command(*arguments); });
}

}  // namespace firmdb::cli
