#include "sim/catalog_simulation.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr Duration kMaxDefinitionTime = 1s;

}  // namespace

CatalogSimulation::CatalogSimulation(const Scenario& scenario)
    : scenario_(scenario), cluster_(scenario.cluster), clients_(add_clients(cluster_)) {}

SimulationResult CatalogSimulation::run() {
  cluster_.get_scheduler().run_for(1s);
  const WallTime end_time = cluster_.get_time() + (2 * scenario_.load_duration);
  fault_generator_.start(end_time);
  submit_requests(end_time);
  cluster_.get_scheduler().run_for(
      std::max(injector_.get_repair_time() - cluster_.get_time(), Duration()));
  for (const Request& request : requests_) {
    clients_.front()->wait_for(request.answer);
  }
  const bool is_moved = expect_progress(cluster_, findings_, "progress.catalog_move", [&] {
    ClientProcess& client = *clients_[cluster_.draw_site()];
    return client.wait_for(submit_move(client, cluster_.get_site_count() - 1).answer).index() == 0;
  });
  if (const auto catalog = is_moved ? fetch_common_catalog() : std::nullopt) {
    check_answers(*catalog);
    check_center_loss();
  }
  SimulationResult result = make_result(cluster_, injector_.get_log(), std::move(findings_));
  result.counters.merge(counters_);
  return result;
}

const CatalogSimulation::Request& CatalogSimulation::submit_script(ClientProcess& client) {
  const std::string role = fmt::format("role_{}", requests_.size());
  std::string script = "CREATE ROLE " + role;
  // Such a version has several chunks.
  if (cluster_.get_random().draw_boolean(0.05)) {
    script += fmt::format(
        "; CREATE OR REPLACE PROCEDURE large() LANGUAGE plpgsql AS $$ BEGIN /* {} {} */ END $$",
        role, std::string(60'000, 'x'));
  }
  return requests_.emplace_back(Request{role, client.start_request<Result<DefinitionResult>>(
                                                  &ClientCore::apply_definitions, script)});
}

const CatalogSimulation::Request& CatalogSimulation::submit_move(ClientProcess& client,
                                                                 SiteId site) {
  return requests_.emplace_back(Request{
      .answer = client.start_request<Result<DefinitionResult>>(&ClientCore::move_catalog, site)});
}

void CatalogSimulation::submit_requests(WallTime end_time) {
  Random& random = cluster_.get_random();
  const Duration max_interval = random.draw_duration(20ms, 120ms);
  while (cluster_.get_time() < end_time) {
    ClientProcess& client = *clients_[cluster_.draw_site()];
    if (random.draw_boolean(0.4)) {
      submit_move(client, cluster_.draw_site());
    } else {
      submit_script(client);
    }
    cluster_.get_scheduler().run_for(random.draw_duration({}, max_interval));
  }
}

std::optional<CatalogSnapshot> CatalogSimulation::fetch_common_catalog() {
  std::vector<CatalogSnapshot> catalogs;
  const std::uint64_t min_version = std::get<0>(*requests_.back().answer->value).catalog_version;
  for (ClientProcess* const client : clients_) {
    if (!expect_progress(cluster_, findings_, "progress.catalog_spreads", [&] {
          auto result = client->run_request<Result<CatalogSnapshot>>(&ClientCore::fetch_catalog);
          const bool is_current = result.index() == 0 && std::get<0>(result).version >= min_version;
          if (is_current) {
            catalogs.push_back(std::get<0>(std::move(result)));
          }
          return is_current;
        })) {
      return std::nullopt;
    }
    findings_.expect(format_value(catalogs.back()) == format_value(catalogs.front()),
                     "catalog.equal_at_all_sites", "site {} differs from site 0",
                     client->get_home());
  }
  return catalogs.front();
}

void CatalogSimulation::check_answers(const CatalogSnapshot& catalog) {
  std::uint64_t max_version = 0;
  for (const Request& request : requests_) {
    const auto* error = std::get_if<Error>(&*request.answer->value);
    const bool is_unknown = error != nullptr && error->reason == Reason::kInProgress;
    max_version += error == nullptr || is_unknown ? 1 : 0;
    ++counters_[fmt::format("catalog:{}_{}", request.role.empty() ? "move" : "script",
                            error != nullptr ? to_string(error->reason) : "applied")];
    if (!request.role.empty() && !is_unknown) {
      const bool is_defined =
          std::ranges::count(catalog.definitions, request.role, &CatalogDefinition::name) > 0;
      findings_.expect(is_defined == (error == nullptr), "catalog.matches_answers",
                       "{} has is_defined = {} after {}", request.role, is_defined,
                       *request.answer->value);
    }
  }
  findings_.expect(catalog.version <= max_version, "catalog.at_most_once",
                   "{} requests have made {} versions", max_version, catalog.version);
}

void CatalogSimulation::check_center_loss() {
  // The repaired replicas catch up, and every client hears of the last move.
  cluster_.get_scheduler().run_for(2s);
  const auto center = static_cast<SiteId>(cluster_.get_random().draw_integer(0, 2));
  injector_.cut_power(cluster_.list_nodes_at(center), 1h);
  ClientProcess& client = *clients_[(center + 1) % 3];
  const WallTime lost_at = cluster_.get_time();
  const Future<Result<DefinitionResult>> answer = submit_script(client).answer;
  const Result<DefinitionResult> result = client.wait_for(answer);
  findings_.expect(result.index() == 0 && answer->completed_at - lost_at <= kMaxDefinitionTime,
                   "catalog.survives_center_loss", "{} after {} without center {}", result,
                   answer->completed_at - lost_at, center);
}

}  // namespace firmdb::sim
