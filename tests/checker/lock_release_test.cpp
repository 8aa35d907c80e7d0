// Violation 7.
#include "tests/checker/outage_fixture.h"

namespace firmdb::checker {
namespace {

TEST_F(CheckerTest, RejectsBlockedProbe) {
  bench::ProbeRecord& probe = get_site().probes.emplace_back(bench::ProbeRecord{
      .answer = {.id = {0, 1}, .status = Status::kAborted, .reason = Reason::kConflict}});
  EXPECT_THAT(list_violations(), IsEmpty());
  probe.is_conclusive = true;
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was aborted");
}

class ShedProbeTest : public CheckerTest {
 public:
  ShedProbeTest() {
    get_site().lock_audits = {{.time = 250ms}};
    EXPECT_THAT(list_violations(), IsEmpty());
  }

  bench::ProbeRecord& probe = get_site().probes.emplace_back(bench::ProbeRecord{
      .answer = {.id = {0, 1}, .status = Status::kRefused, .reason = Reason::kOverload},
      .interval = {0ms, 250ms},
      .is_conclusive = true});
};

TEST_F(ShedProbeTest, IsAcceptedOnlyWhileTheWorkloadRuns) {
  probe.interval = {4s, 5s};
  get_site().lock_audits = {{.time = 4s}};
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was refused");
}

TEST_F(ShedProbeTest, IsAcceptedOnlyWithAnAnsweredAudit) {
  get_site().lock_audits[0].time += 1us;
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was refused");
}

TEST_F(ShedProbeTest, IsAcceptedOnlyForOverload) {
  probe.answer.reason = Reason::kSiteUnreachable;
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was refused");
}

TEST_F(CheckerTest, GivesAProbeNoAllowanceForFailover) {
  get_site().probes.push_back(
      {.answer = {.id = {0, 1}, .status = Status::kAborted, .reason = Reason::kLeaderChanged},
       .is_conclusive = true});
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was aborted");
}

TEST_F(CheckerTest, RejectsUnprobedKeys) {
  get_site().probes[0].first_key = 2;
  expect_violation("lock_release: 2 keys of site 0 were not written after the run");
}

class LockAuditTest : public OutageTest {
 public:
  LockAuditTest() { outage = {action.event_time, action.event_time + 1s}; }

  /// Whether `site` may hold a lock of `holder` at `offset` after the action's start.
  bool is_lock_permitted(SiteId site, std::vector<Fault> faults, Duration offset = 500ms) {
    set_faults(std::move(faults));
    history.sites[site].lock_audits = {{action.event_time + offset, {holder}}};
    const CheckResult result = check_history(trace, history);
    history.sites[site].lock_audits.clear();
    return result.violation_counts[static_cast<std::size_t>(ViolationKind::kLockRelease)] == 0;
  }

  FiredRecord& action = find_action();
  bench::LockHolder holder{action.answer.id, action.event_time + 50ms};
};

TEST_F(LockAuditTest, UsesTheWorkloadsDeadline) {
  EXPECT_TRUE(is_lock_permitted(3, {}, 120ms));
  EXPECT_FALSE(is_lock_permitted(3, {}, 120ms + 1us));
}

TEST_F(LockAuditTest, RequiresReleaseWithAPathToTwoOfThreeDeciders) {
  EXPECT_FALSE(is_lock_permitted(3, {make_pause({0})}));
  EXPECT_FALSE(is_lock_permitted(3, {make_isolation()}));
  EXPECT_FALSE(is_lock_permitted(3, {make_partition({3}, {0, 1})}));
  EXPECT_TRUE(is_lock_permitted(3, {make_pause({0, 1})}));
  EXPECT_TRUE(is_lock_permitted(3, {make_partition({0, 1}, {2, 3})}));
  EXPECT_TRUE(is_lock_permitted(0, {make_isolation()}));
}

TEST_F(LockAuditTest, RequiresReleaseWithARelayedPathToTheHomesReplicas) {
  trace.workload.cluster.spans_sites = true;
  EXPECT_FALSE(is_lock_permitted(3, {make_partition({3}, {0, 1})}));
  EXPECT_TRUE(is_lock_permitted(3, {make_partition({2, 3}, {0, 1})}));
}

TEST_F(LockAuditTest, DoesNotExcuseAnOutageThatBeginsAfterTheRelease) {
  outage.begin += 120ms + 1us;
  EXPECT_FALSE(is_lock_permitted(0, {make_isolation()}));
}

TEST_F(LockAuditTest, RequiresReleaseWithin100MsOfTheRepair) {
  EXPECT_TRUE(is_lock_permitted(0, {make_isolation()}, 1100ms - 1us));
  EXPECT_FALSE(is_lock_permitted(0, {make_isolation()}, 1100ms));
  EXPECT_FALSE(is_lock_permitted(3, {make_pause({3})}, 1100ms));
}

TEST_F(LockAuditTest, DoesNotExcuseAnOutageThatEndedLongBeforeTheDeadline) {
  outage.end = action.event_time + 10ms;
  EXPECT_FALSE(is_lock_permitted(0, {make_isolation()}, 120ms + 1us));
}

TEST_F(LockAuditTest, GivesNoTimeForARestartThatTheLockDoesNotNeed) {
  Fault power_loss{.kind = FaultKind::kPowerLoss, .sites = {3}};
  EXPECT_FALSE(is_lock_permitted(0, {make_isolation(), power_loss}, 1100ms));
  power_loss.sites = {1};
  EXPECT_TRUE(is_lock_permitted(0, {make_isolation(), power_loss}, 1100ms));
  power_loss.target = FaultTarget::kFollower;
  EXPECT_FALSE(is_lock_permitted(0, {make_isolation(), power_loss}, 1100ms));
}

TEST_F(LockAuditTest, RequiresAnAnswerUnlessTheSiteIsDownOrRecovering) {
  set_faults({make_pause({0})});
  get_site().lock_audits = {{.time = outage.end + 99ms, .is_answered = false}};
  EXPECT_THAT(list_violations(), IsEmpty());
  get_site().lock_audits[0].time += 1ms;
  expect_violation("lock_release: site 0 did not answer the audit");
}

TEST_F(LockAuditTest, RequiresReleaseWithinOneSecondOfARestart) {
  const Fault kill{.kind = FaultKind::kKill, .sites = {3}};
  EXPECT_TRUE(is_lock_permitted(3, {kill}, 2s - 1us));
  EXPECT_FALSE(is_lock_permitted(3, {kill}, 2s));
}

TEST_F(LockAuditTest, RequiresReleaseWithinFiveSecondsOfAPowerLoss) {
  const Fault power_loss{.kind = FaultKind::kPowerLoss, .sites = {3}};
  EXPECT_TRUE(is_lock_permitted(3, {power_loss}, 6s - 1us));
  EXPECT_FALSE(is_lock_permitted(3, {power_loss}, 6s));
}

TEST_F(LockAuditTest, RequiresReleaseOfAHolderWithoutAnOutcomeWithAPathToItsWitnesses) {
  for (const Duration offset : {50ms, 100ms, 150ms}) {
    holder = {{0, 1}, action.event_time + offset};
    EXPECT_FALSE(is_lock_permitted(3, {make_isolation()}));
    EXPECT_FALSE(is_lock_permitted(3, {make_pause({0})}));
    EXPECT_TRUE(is_lock_permitted(3, {make_pause({0, 1})}));
  }
}

}  // namespace
}  // namespace firmdb::checker
