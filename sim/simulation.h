// Runs one scenario: setup, load with faults, repair, and all checks.
#pragma once

#include "sim/checks/lock_monitor.h"
#include "sim/faults/membership_operator.h"
#include "sim/faults/upgrade_operator.h"
#include "sim/scenario.h"
#include "sim/workloads/actuator.h"
#include "sim/workloads/frame_workload.h"
#include "sim/workloads/meter_workload.h"

namespace firmdb::sim {

struct SimulationResult {
  std::vector<Violation> violations;
  /// Engine metrics, injected faults and applied checks.
  Counters counters;
  std::uint64_t trace_hash = 0;
};

/// Returns one client for each site.
std::vector<ClientProcess*> add_clients(Cluster& cluster);
SimulationResult make_result(Cluster& cluster, const FaultLog& faults, Findings findings);
/// Runs the simulation until `condition` holds, which must happen within kProgressTimeout.
bool expect_progress(Cluster& cluster, Findings& findings, std::string_view check,
                     const std::function<bool()>& condition);

class Simulation {
 public:
  explicit Simulation(const Scenario& scenario);

  /// Call once.
  SimulationResult run();

  [[nodiscard]] Cluster& get_cluster() { return cluster_; }
  [[nodiscard]] const History& get_history() const { return history_; }
  [[nodiscard]] const FaultLog& get_fault_log() const { return injector_.get_log(); }

 private:
  // A step that returns false has recorded a progress violation.
  bool load_database();
  void wait_for_load_timestamps();
  void start_workloads(WallTime end_time);
  void schedule_burst(WallTime end_time);
  void schedule_disarming(WallTime end_time);
  void schedule_batch(WallTime end_time);
  bool retire_meters();
  bool drain_work();
  bool resolve_outcomes();
  bool probe_sites();
  bool wait_for_subscribers();
  bool scan_final_rows();
  bool wait_for_replicas();

  bool expect_progress(std::string_view check, const std::function<bool()>& condition);
  bool define_retry_rules();
  bool define_signal_rules();
  /// Adds the scenario's shard options to the tables that `script` creates.
  bool apply_script(std::string script);

  Scenario scenario_;
  History history_;
  Findings findings_;
  Cluster cluster_;
  /// One for each site.
  std::vector<ClientProcess*> clients_;
  FaultInjector injector_;
  FaultGenerator fault_generator_;
  MembershipOperator membership_operator_{cluster_, injector_, clients_};
  UpgradeOperator upgrade_operator_{cluster_, injector_, clients_};
  LockMonitor lock_monitor_;
  TransactionWorkload transactions_;
  std::deque<SensorWorkload> sensors_;
  std::optional<Actuator> actuator_;
  std::deque<MeterWorkload> meters_;
  std::deque<FrameWorkload> frames_;
};

}  // namespace firmdb::sim
