#include "sim/faults/fault_injector.h"

#include <gtest/gtest.h>

namespace firmdb::sim {
namespace {

/// Delays the syncs of a starting node by `extra_sync_delay` for 100 ms. Returns the time for which
/// the fault log counts the node as faulty.
Duration measure_logged_duration(Duration extra_sync_delay) {
  Cluster cluster({.site_count = 1, .replica_count = 1});
  FaultInjector injector(cluster);
  injector.slow_disks(cluster.list_replicas(0), extra_sync_delay, 100ms);
  cluster.get_scheduler().run_for(2s);
  const FaultRecord& record =
      *injector.get_log().list_faults({kStartTime, WallTime::max()}).front();
  return record.end - record.begin;
}

TEST(FaultInjectorTest, SlowDiskIsFaultyUntilItsDelayedSyncCompletes) {
  const Duration logged_duration = measure_logged_duration(1s);
  EXPECT_GE(logged_duration, 750ms);
  EXPECT_LE(logged_duration, 1350ms);
}

TEST(FaultInjectorTest, SyncWithinTheRecoveryAllowanceDoesNotExtendTheFault) {
  EXPECT_EQ(measure_logged_duration(160ms), 100ms + kRecoveryAllowance);
}

}  // namespace
}  // namespace firmdb::sim
