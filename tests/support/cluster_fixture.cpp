#include "tests/support/cluster_fixture.h"

#include <fmt/format.h>

#include <cstdio>

#include "launcher/child_process.h"
#include "session/sql_error.h"

namespace firmdb::test_support {
namespace {

constexpr TransactionOptions kTransactionOptions{.timeout = std::chrono::seconds(10)};

void require_condition(std::string_view description, const std::function<bool()>& condition) {
  if (!wait_until(condition)) {
    throw std::runtime_error(fmt::format("timeout while waiting until {}", description));
  }
}

/// True for the failures that a stalled host or an injected fault causes.
bool is_transient(Reason reason) {
  return reason == Reason::kOverload || reason == Reason::kSiteUnreachable ||
         reason == Reason::kNoEffect;
}

}  // namespace

config::ClusterConfig make_test_config(SiteId site_count, ReplicaIndex replica_count,
                                       config::Placement placement) {
  config::ClusterConfig config =
      config::make_local_config({site_count, replica_count, placement, 0});
  config.process.pin_leaders = false;
  config.process.preallocated_log_bytes = std::size_t{4} << 20U;
  config.process.prefault_heap_bytes = std::size_t{1} << 20U;
  return config;
}

void ClusterFixture::start_cluster(config::ClusterConfig config,
                                   const std::filesystem::path& executable) {
  close_clients();
  cluster_.emplace(launcher::LocalClusterOptions{
      .cluster_file = get_directory() / fmt::format("cluster-{}/cluster.toml", cluster_count_++),
      .config = std::move(config),
      .executable = executable,
  });
  cluster_->start_nodes();
  cluster_->wait_until_ready(kTestTimeout);
}

void ClusterFixture::TearDown() {
  if (!cluster_) {
    return;
  }
  for (const launcher::NodeExit& exit : get_processes().collect_exits()) {
    ADD_FAILURE() << exit.description;
  }
  if (HasFailure()) {
    for (const NodeId node : cluster_->get_config().list_nodes()) {
      fmt::print(stderr, "{}", launcher::read_log_tail(get_processes().get_log_file(node)));
    }
  }
}

Client& ClusterFixture::get_client(SiteId home_site) {
  std::unique_ptr<Client>& client = clients_[home_site];
  if (!client) {
    client = session::get_or_throw(Client::connect({.cluster_file = cluster_->get_cluster_file(),
                                                    .home_site = home_site,
                                                    .connect_timeout = kTestTimeout,
                                                    .request_timeout = kTestTimeout / 3}));
  }
  return *client;
}

void ClusterFixture::apply_definitions(const std::string& script) {
  session::get_or_throw(BlockingClient(get_client()).apply_definitions(script));
}

Decision ClusterFixture::resolve_outcome(const TransactionResult& result) {
  Decision decision = result.decision;
  const bool is_known = wait_until([&] {
    if (decision.status == Status::kOutcomeUnknown) {
      const auto reply = BlockingClient(get_client(result.id.get_home())).get_outcome(result.id);
      if (const auto* outcome = std::get_if<Outcome>(&reply)) {
        decision = outcome->decision;
      }
    }
    return decision.status != Status::kOutcomeUnknown;
  });
  if (!is_known) {
    throw std::runtime_error(fmt::format("the outcome of {} stays unknown: {}",
                                         to_string(result.id), to_string(decision.error.reason)));
  }
  return decision;
}

std::vector<Row> ClusterFixture::commit_statement(const std::string& statement,
                                                  const Row& parameters, SiteId home_site) {
  const BlockingClient client(get_client(home_site));
  Decision decision;
  const bool is_final = wait_until([&] {
    decision = resolve_outcome(client.execute_sql(statement, parameters, kTransactionOptions));
    return !is_transient(decision.error.reason);
  });
  if (!is_final || decision.status != Status::kCommitted) {
    throw std::runtime_error(fmt::format("{:.200} failed with {}: {}", statement,
                                         to_string(decision.error.reason), decision.error.message));
  }
  return decision.result.rows;
}

std::int64_t ClusterFixture::query_integer(const std::string& statement, SiteId home_site) {
  return std::get<std::int64_t>(commit_statement(statement, {}, home_site).at(0).at(0));
}

CommandResult ClusterFixture::run_cluster_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.end(), {"--cluster", cluster_->get_cluster_file()});
  return run_firmdb(std::move(arguments));
}

NodeId ClusterFixture::wait_for_leader(SiteId site) {
  std::optional<NodeId> leader;
  require_condition(fmt::format("site {} has a leader", site), [&] {
    leader = cluster_->find_leader(site);
    return leader.has_value();
  });
  return *leader;
}

void ClusterFixture::wait_until_caught_up(NodeId node) {
  const BlockingClient client(get_client(node.site));
  const NodeStatus leader =
      session::get_or_throw(client.get_node_status(node.site, wait_for_leader(node.site).replica));
  require_condition(fmt::format("node {} is caught up", config::format_node(node)), [&] {
    const Result<NodeStatus> result = client.get_node_status(node.site, node.replica);
    const auto* status = std::get_if<NodeStatus>(&result);
    return status != nullptr && status->role != "recovering" &&
           status->applied_index >= leader.applied_index;
  });
}

double ClusterFixture::read_metric(NodeId node, std::string_view name_part) {
  Future<Result<NodeStatus>> result;
  get_client(node.site).get_shard_status(node.site, node.shard_index, node.replica,
                                         result.get_callback());
  const NodeStatus status = session::get_or_throw(result.wait_for_result());
  for (const NodeStatus::Metric& metric : status.metrics) {
    if (metric.name.find(name_part) != std::string::npos) {
      return metric.value;
    }
  }
  throw std::runtime_error(fmt::format("no metric name contains {}", name_part));
}

bool ClusterFixture::wait_for_log_text(NodeId node, std::string_view text) {
  return wait_until([&] { return read_node_log(node).find(text) != std::string::npos; });
}

std::string ClusterFixture::read_node_log(NodeId node) {
  return read_file(get_processes().get_log_file(node));
}

}  // namespace firmdb::test_support
