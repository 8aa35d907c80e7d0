#include "bench/score/eligibility.h"

#include <set>

#include "bench/score/key_users.h"
#include "bench/score/probe_plan.h"
#include "tests/bench/test_workload.h"

namespace firmdb::bench {
namespace {

/// Rule 0 reads sensors at sites 0 and 1, and its action 0 writes keys at sites 0 and 3.
Trace make_fixed_rule_trace(const std::vector<std::string>& overrides) {
  Trace trace = make_test_trace(overrides);
  trace.rules[0].readings = {0, trace.sites[1].first_sensor};
  trace.actions[0].keys = {{0, 1}, {3, 1}};
  trace.actions[0].quantile = 0;
  return trace;
}

/// Whether that action is eligible in a top-class event at `t0`, which allows it 50 ms.
bool is_eligible(const std::vector<std::string>& overrides, Duration t0 = 3500ms) {
  const Trace trace = make_fixed_rule_trace(overrides);
  return Eligibility(trace).is_action_eligible({.t0 = t0}, trace.actions[0]);
}

Duration get_reference_time(const std::vector<std::string>& overrides) {
  const Trace trace = make_fixed_rule_trace(overrides);
  return Eligibility(trace).get_reference_time(trace.actions[0], {3500ms, 3550ms});
}

TEST(EligibilityTest, ComputesTheReferenceTime) {
  const Duration fixed_time = 2ms + 4600us + 10ms + 2 * 7200us;
  EXPECT_EQ(get_reference_time({}), fixed_time + 3 * 200us);
  EXPECT_EQ(get_reference_time({"cluster.fsync_ms=2"}), fixed_time + 3 * 2200us);
  EXPECT_EQ(get_reference_time({"cluster.placement=nearest_sites"}), fixed_time + 3 * 4600us);
  EXPECT_EQ(get_reference_time(
                {make_fault_override("kind = 'degrade_link', sites = [3], extra_rtt_ms = 5")}),
            fixed_time + 3 * 200us + 2 * 5ms);
}

TEST(EligibilityTest, AddsOneGenerationForEachAncestor) {
  const Trace trace = make_fixed_rule_trace({});
  const Action child{.depth = 1, .origin = 3, .parent = 0, .keys = {{3, 0}, {2, 0}}};
  EXPECT_EQ(Eligibility(trace).get_reference_time(child, {}),
            get_reference_time({}) + 2 * 4600us + 3 * 200us);
}

TEST(EligibilityTest, ExcludesDeadlinesBelowTheReference) {
  EXPECT_TRUE(is_eligible({"classes.0.deadline_ms.0=31.6"}));
  EXPECT_FALSE(is_eligible({"classes.0.deadline_ms.0=31.5"}));
}

TEST(EligibilityTest, ExcludesAPausedSiteUntilOneSecondAfter) {
  const std::string pause = make_fault_override("kind = 'pause', sites = [3], target = 'all'");
  EXPECT_TRUE(is_eligible({pause}, 2949ms));
  EXPECT_FALSE(is_eligible({pause}, 2951ms));
  EXPECT_FALSE(is_eligible({pause}, 4999ms));
  EXPECT_TRUE(is_eligible({pause}, 5001ms));
  EXPECT_TRUE(is_eligible({pause, "faults.0.sites=[2]"}));
  EXPECT_FALSE(is_eligible({pause, "faults.0.kind=power_loss"}, 7900ms));
}

TEST(EligibilityTest, GivesNoAllowanceForFailover) {
  EXPECT_TRUE(
      is_eligible({make_fault_override("kind = 'kill', sites = [0], target = 'leader'")}, 3s));
}

TEST(EligibilityTest, KeepsTheKeysButNotTheSensorsOfASpanningShard) {
  const std::string pause = make_fault_override("kind = 'pause', sites = [3], target = 'all'");
  const std::string placement = "cluster.placement=nearest_sites";
  EXPECT_TRUE(is_eligible({placement, pause}));
  EXPECT_FALSE(is_eligible({placement, pause, "faults.0.sites=[1]"}));
  EXPECT_FALSE(is_eligible({placement, pause, "faults.0.sites=[2, 3]"}));
}

TEST(EligibilityTest, ExcludesOnlyPartitionsBetweenNeededSites) {
  const std::string partition = make_fault_override("kind = 'partition', sites = [3], peers = [0]");
  EXPECT_FALSE(is_eligible({partition}));
  EXPECT_TRUE(is_eligible({partition, "faults.0.peers=[2]"}));
}

TEST(EligibilityTest, ExcludesSensorsWithoutAFreshSample) {
  EXPECT_FALSE(is_eligible(
      {make_fault_override("kind = 'feed_stall', sites = [1], replay_multiplier = 9")}, 3s));
  EXPECT_TRUE(is_eligible({}, 100ms));
  EXPECT_FALSE(is_eligible({"feed.drop_ratio=1"}, 100ms));
}

/// For a fault from 3 s to 4 s.
constexpr int kAuditCount = 25;

TEST(ProbePlanTest, AuditsEvery50MsFromTheStartOfAnyFaultUntilAfterItsRepair) {
  for (const char* const fault : {"kind = 'pause', sites = [1], target = 'all'",
                                  "kind = 'degrade_link', sites = [1], loss_ratio = 0.1"}) {
    Duration expected_time = 3s;
    for (const PlannedAudit& audit :
         plan_lock_probes(make_test_trace({make_fault_override(fault)})).audits) {
      if (audit.site == 0) {
        ASSERT_EQ(audit.interval.begin, expected_time);
        expected_time += 50ms;
      }
    }
    EXPECT_EQ(expected_time, 3s + (kAuditCount * 50ms));
  }
}

TEST(ProbePlanTest, ProbesOnlyUnusedKeysAtRunningSitesDuringTheFault) {
  EXPECT_TRUE(plan_lock_probes(make_test_trace()).probes.empty());
  const Trace trace =
      make_test_trace({make_fault_override("kind = 'pause', sites = [1], target = 'all'")});
  const auto [probes, audits] = plan_lock_probes(trace);
  for (const PlannedAudit& audit : audits) {
    ASSERT_TRUE(audit.site != 1 || audit.interval.begin >= 4s);
  }
  EXPECT_GT(probes.size(), 50);
  for (const PlannedProbe& probe : probes) {
    ASSERT_NE(probe.key.site, 1);
    ASSERT_GE(probe.interval.begin, 3s);
    ASSERT_LE(probe.interval.end, 4s);
    for_each_key_user(trace, [&](const KeyUser& user) {
      ASSERT_FALSE(probe.interval.overlaps(user.interval) &&
                   std::ranges::count(user.keys, probe.key) > 0);
    });
  }
}

TEST(ProbePlanTest, ProbesEverySiteThatHasAPathThroughAThirdSite) {
  const ProbePlan plan = plan_lock_probes(
      make_test_trace({make_fault_override("kind = 'partition', sites = [0], peers = [1, 2]")}));
  for (SiteId site = 0; site < 4; ++site) {
    EXPECT_EQ(std::ranges::count(plan.audits, site, &PlannedAudit::site), kAuditCount);
    EXPECT_GT(
        std::ranges::count(plan.probes, site, [](const auto& probe) { return probe.key.site; }),
        10);
  }
}

TEST(ProbePlanTest, SkipsOnlyTheKeysThatAnIsolatedSiteMayHoldInDoubt) {
  const Trace trace = make_test_trace({make_fault_override("kind = 'partition', sites = [0]")});
  const ProbePlan plan = plan_lock_probes(trace);
  EXPECT_EQ(std::ranges::count(plan.audits, 0, &PlannedAudit::site), kAuditCount);
  std::set<KeyId> probed_keys;
  for (const PlannedProbe& probe : plan.probes) {
    if (probe.key.site == 0) {
      probed_keys.insert(probe.key);
    }
  }
  EXPECT_GT(probed_keys.size(), 10);
  for_each_key_user(trace, [&](const KeyUser& user) {
    if (user.interval.overlaps({3s, 3s}) && user.keys.front().site != user.keys.back().site) {
      for (const KeyId key : user.keys) {
        ASSERT_FALSE(probed_keys.contains(key));
      }
    }
  });
}

}  // namespace
}  // namespace firmdb::bench
