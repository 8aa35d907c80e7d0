// Runs a scenario of Variant::kCatalogMoves: every client sends DDL and moves the catalog among the
// scenario's faults. Then the control site gets the catalog, and one center is lost.
#pragma once

#include "sim/simulation.h"

namespace firmdb::sim {

class CatalogSimulation {
 public:
  explicit CatalogSimulation(const Scenario& scenario);

  /// Call once.
  SimulationResult run();

 private:
  struct Request {
    /// The role that the script creates, or empty for a move.
    std::string role;
    Future<Result<DefinitionResult>> answer;
  };

  const Request& submit_script(ClientProcess& client);
  const Request& submit_move(ClientProcess& client, SiteId site);
  void submit_requests(WallTime end_time);
  /// Returns the catalog that every site has, or nullopt after a violation.
  std::optional<CatalogSnapshot> fetch_common_catalog();
  void check_answers(const CatalogSnapshot& catalog);
  void check_center_loss();

  Scenario scenario_;
  Findings findings_;
  Cluster cluster_;
  std::vector<ClientProcess*> clients_;
  FaultInjector injector_{cluster_};
  FaultGenerator fault_generator_{cluster_, injector_, scenario_.faults};
  std::deque<Request> requests_;
  Counters counters_;
};

}  // namespace firmdb::sim
