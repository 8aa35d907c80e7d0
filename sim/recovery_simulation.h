// Runs a scenario of Variant::kSiteRecovery: destroys and recovers sites among its other faults. An
// accepted loss voids most checks of a Simulation, so it has its own workload and checker.
#pragma once

#include "sim/checks/recovery_checker.h"
#include "sim/faults/recovery_operator.h"
#include "sim/simulation.h"

namespace firmdb::sim {

class RecoverySimulation {
 public:
  explicit RecoverySimulation(const Scenario& scenario);

  /// Call once.
  SimulationResult run();

 private:
  // A step that returns false has recorded a progress violation.
  bool load_database();
  bool run_round();
  /// Returns the sources from which `sites` can be recovered.
  std::vector<SourceFactory> destroy_sites(const std::set<SiteId>& sites);
  void erase_sites(const std::set<SiteId>& sites);
  /// Repeats the command, with interruptions and competitors until `fault_end_time`.
  bool recover_sites(const std::vector<SourceFactory>& sources, WallTime fault_end_time);
  /// Sets `completed_` if the command succeeds. Returns false if it is refused or times out.
  bool run_command(SimulatedEnvironment& environment, const SourceFactory& make_source);
  bool probe_cluster();
  bool check_rows();
  void submit_definition();
  bool expect_progress(std::string_view check, const std::function<bool()>& condition);
  void run_for_up_to(Duration max_duration);

  Scenario scenario_;
  Findings findings_;
  Cluster cluster_;
  std::vector<ClientProcess*> clients_;
  FaultInjector injector_{cluster_};
  FaultGenerator fault_generator_{cluster_, injector_, scenario_.faults};
  MarkWorkload workload_{cluster_, clients_, scenario_.transactions.mean_interval / 2,
                         scenario_.has_unwritten_buckets};
  std::shared_ptr<const program::Catalog> tables_;
  std::optional<RecoveryChecker> checker_;
  std::set<SiteId> lost_sites_;
  std::optional<CompletedRecovery> completed_;
  /// The `in_doubt` transactions of every report of this round.
  std::set<TransactionId> reported_discards_;
  std::string last_refusal_;
  int definition_count_ = 0;
  Counters counters_;
};

}  // namespace firmdb::sim
