#include "sim/scale.h"

#include <sys/resource.h>

#include <algorithm>

#include "sim/runtime/cluster.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using Clients = std::vector<ClientProcess*>;

constexpr int kCallsPerSecond = 10;
constexpr const char* kSchema = R"(
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE PROCEDURE add_load(p_first integer, p_second integer) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE feeder SET load_kw = load_kw + 1 WHERE site IN (p_first, p_second);
END $$;
)";

std::size_t get_peak_memory_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<std::size_t>(usage.ru_maxrss) << 10U;
}

Future<TransactionResult> submit_sql(ClientProcess& client, const std::string& statement) {
  return client.start_request<TransactionResult>(&ClientCore::execute_sql, client.create_ticket({}),
                                                 statement, Row{});
}

Duration measure_catalog_delay(Cluster& cluster, ClientProcess& client) {
  const WallTime start_time = cluster.get_time();
  const auto definition =
      client.start_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, kSchema);
  for (const Node& node : cluster.get_nodes()) {
    while (node.get_shard().get_status().catalog_version == 0) {
      FIRMDB_ASSERT(cluster.get_time() < start_time + 1min);
      cluster.get_scheduler().run_for(1ms);
    }
  }
  const Duration delay = cluster.get_time() - start_time;
  client.wait_for(definition);
  return delay;
}

/// Runs the load for one second.
TrafficReport measure_traffic(Cluster& cluster, const Clients& clients) {
  std::map<NodeId, std::uint64_t> initial_message_counts;
  for (Node& node : cluster.get_nodes()) {
    initial_message_counts[node.get_id()] = node.get_endpoint().get_sent_message_count();
  }
  std::vector<Future<TransactionResult>> answers;
  for (int round = 0; round < kCallsPerSecond; ++round) {
    for (ClientProcess* client : clients) {
      const SiteId home = client->get_home();
      const SiteId neighbor = get_site(cluster.get_random().draw_element(
          cluster.get_world().topology[get_first_shard(home)].neighbors));
      answers.push_back(client->start_request<TransactionResult>(
          &ClientCore::call_procedure, client->create_ticket({80ms}), "add_load",
          Row{std::int64_t{home}, std::int64_t{neighbor}}));
    }
    cluster.get_scheduler().run_for(Duration(1s) / kCallsPerSecond);
  }

  TrafficReport report;
  const auto add_sample = [&](NodeStatistic& statistic, std::uint64_t value) {
    statistic.mean += static_cast<double>(value) / cluster.get_nodes().size();
    statistic.max = std::max(statistic.max, static_cast<double>(value));
  };
  for (Node& node : cluster.get_nodes()) {
    const Endpoint& endpoint = node.get_endpoint();
    add_sample(report.messages_per_second,
               endpoint.get_sent_message_count() - initial_message_counts[node.get_id()]);
    add_sample(report.session_count, endpoint.get_session_count());
  }
  const auto commit_count = std::ranges::count_if(answers, [](const auto& answer) {
    return answer->value && answer->value->decision.status == Status::kCommitted;
  });
  report.commit_share = static_cast<double>(commit_count) / answers.size();
  return report;
}

}  // namespace

ScaleReport measure_scale(SiteId site_count) {
  const std::size_t initial_memory_bytes = get_peak_memory_bytes();
  const auto column_count = static_cast<int>(std::ceil(std::sqrt(site_count)));
  Cluster cluster({.site_count = site_count, .links = {.column_count = column_count}});
  Clients clients(site_count);
  for (SiteId site = 0; site < site_count; ++site) {
    clients[site] = &cluster.add_client(site);
  }
  cluster.get_scheduler().run_for(300ms);

  ScaleReport report;
  report.catalog_delay = measure_catalog_delay(cluster, *clients.front());
  report.definer_session_count = clients.front()->get_endpoint().get_session_count();
  // As a command-line tool would exit, so that its sessions are not part of the steady load.
  clients.front()->get_process().stop();
  clients.front()->get_endpoint().discard_sessions();
  clients.front() = &cluster.add_client(0);
  for (Node& node : cluster.get_nodes()) {
    node.get_endpoint().reset_sessions();
  }
  cluster.get_scheduler().run_for(1s);

  for (ClientProcess* client : clients) {
    submit_sql(*client, fmt::format("INSERT INTO feeder VALUES ({}, 0)", client->get_home()));
  }
  report.neighbor_traffic = measure_traffic(cluster, clients);
  report.memory_bytes_per_node =
      (get_peak_memory_bytes() - initial_memory_bytes) / cluster.get_nodes().size();
  clients.front()->wait_for(submit_sql(*clients.front(), "SELECT sum(load_kw) FROM feeder"));
  report.traffic_after_global_query = measure_traffic(cluster, clients);
  return report;
}

}  // namespace firmdb::sim
