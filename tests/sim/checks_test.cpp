// Corrupts the history of a correct run and expects the matching check to fail.
#include "sim/checks/checks.h"

#include <gmock/gmock.h>

#include "sim/faults/fault_injector.h"
#include "sim/simulation.h"
#include "state/firing_id.h"
#include "txn/firing_factory.h"

namespace firmdb::sim {
namespace {

using testing::Contains;

TEST(FindingsTest, FormatsCharacterPointersAndArraysAsText) {
  Findings findings;
  const char* const pointer = "pointer";
  findings.expect(false, "check", "{} {}", pointer, "array");
  ASSERT_EQ(findings.violations.size(), 1);
  EXPECT_EQ(findings.violations.front().description, R"("pointer" "array")");
}

Scenario make_scenario() {
  Scenario scenario{.sensors = SensorWorkloadOptions{}, .has_lagging_subscriber = true};
  scenario.transactions.interactive_ratio = 0;
  for (const char* name : {"set_tags", "read_accounts", "read_sensors", "trigger_contingency"}) {
    scenario.transactions.operations.push_back(&get_operation(name));
  }
  return scenario;
}

struct ChecksTest : testing::Test {
  ChecksTest() {
    Simulation simulation(scenario);
    EXPECT_THAT(simulation.run().violations, testing::IsEmpty());
    history = simulation.get_history();
  }

  std::set<std::string> list_failed_checks(const std::vector<OverdueLock>& overdue_locks = {}) {
    Findings findings;
    const Audit audit(history, faults, scenario.cluster, findings);
    check_history(audit);
    check_overdue_locks(audit, overdue_locks);
    std::set<std::string> checks;
    for (const Violation& violation : findings.violations) {
      checks.insert(violation.check);
    }
    return checks;
  }

  ClientTransaction& find_commit(std::string_view operation) {
    const auto found = std::ranges::find_if(history.transactions, [&](const auto& transaction) {
      return transaction.steps.front().operation->name == operation &&
             transaction.answer.value->status == Status::kCommitted;
    });
    FIRMDB_ASSERT(found != history.transactions.end());
    return *found;
  }

  /// Applies `edit` to every record of the outcome streams.
  void edit_outcomes(const std::function<void(Outcome&)>& edit) {
    for (Subscription& subscription : history.subscriptions) {
      for (auto& entry : subscription.outcomes.entries) {
        edit(entry.record);
      }
    }
  }

  Scenario scenario = make_scenario();
  FaultLog faults{scenario.cluster.site_count, scenario.cluster.replica_count};
  History history;
};

TEST_F(ChecksTest, DetectsAnAbortAnswerForACommit) {
  find_commit("set_tags").answer.value = {Status::kAborted, {Reason::kConflict}};
  EXPECT_THAT(list_failed_checks(), Contains("P1.abort_is_final"));
}

TEST_F(ChecksTest, DetectsASiteThatAppliedNothing) {
  history.subscriptions[1].changes.entries.clear();
  EXPECT_THAT(list_failed_checks(), Contains("P1.all_sites_commit"));
}

TEST_F(ChecksTest, DetectsAWrongFinalRow) {
  history.final_rows.begin()->second.back() = -1;
  EXPECT_THAT(list_failed_checks(), Contains("P1.final_row"));
}

TEST_F(ChecksTest, DetectsACommitThatDoesNotFollowItsClientsPreviousOne) {
  ClientTransaction& transaction = find_commit("set_tags");
  transaction.session_timestamp = transaction.answer.value->timestamp;
  EXPECT_THAT(list_failed_checks(), Contains("P3.session_order"));
}

TEST_F(ChecksTest, OnlyAFailoverExcusesATimestampAheadOfRealTime) {
  const auto lead_real_time = [&](Duration lead) {
    ClientTransaction& transaction = find_commit("set_tags");
    const std::chrono::nanoseconds time =
        (transaction.answer.completed_at + lead).time_since_epoch();
    transaction.answer.value->timestamp = Timestamp(time.count());
    edit_outcomes([&](Outcome& outcome) {
      if (outcome.info.id == transaction.id) {
        outcome.decision.timestamp = transaction.answer.value->timestamp;
      }
    });
    return list_failed_checks().contains("P3.real_time_order");
  };
  EXPECT_TRUE(lead_real_time(90ms));
  FaultRecord& fault = faults.add_record({"kill", kStartTime, WallTime::max(), {{0, 0}}});
  EXPECT_TRUE(lead_real_time(90ms));
  fault.leader_sites = {0};
  EXPECT_FALSE(lead_real_time(90ms));
  EXPECT_TRUE(lead_real_time(200ms));
  fault.leader_sites.clear();
  fault.nodes = {{0, 1}, {0, 2}};
  EXPECT_TRUE(lead_real_time(90ms));
  fault.has_deposed_leader = true;
  EXPECT_FALSE(lead_real_time(90ms));
  EXPECT_TRUE(lead_real_time(200ms));
}

TEST_F(ChecksTest, DetectsAResultThatIsGivenUpBeforeTheDeadline) {
  ClientTransaction& transaction = find_commit("set_tags");
  transaction.answer.value->error.reason = Reason::kResultUnavailable;
  EXPECT_THAT(list_failed_checks(), Contains("P2.result_awaited"));
  transaction.answer.completed_at = transaction.deadline;
  EXPECT_THAT(list_failed_checks(), testing::Not(Contains("P2.result_awaited")));
}

TEST_F(ChecksTest, DetectsALateAnswer) {
  ClientTransaction& transaction = find_commit("set_tags");
  transaction.answer.completed_at = transaction.deadline + kAnswerGrace + 1us;
  EXPECT_THAT(list_failed_checks(), Contains("P2.answer_in_time"));
}

TEST_F(ChecksTest, OnlyAMajorityFaultExcusesAnUnknownOutcome) {
  ClientTransaction& transaction = find_commit("set_tags");
  transaction.answer.value = Decision{};
  const SiteId home = transaction.id.get_home();
  faults.add_record({"pause", kStartTime, transaction.deadline, {{home, 0}}});
  EXPECT_THAT(list_failed_checks(), Contains("P2.answer_is_known"));
  faults = FaultLog(scenario.cluster.site_count, scenario.cluster.replica_count);
  faults.add_record({"pause", kStartTime, transaction.deadline, {{home, 0}, {home, 1}}});
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
}

TEST_F(ChecksTest, FaultsOfSeveralLeadersDoNotExcuseALock) {
  const WallTime deadline = kStartTime + 200ms;
  for (const SiteId site : {0, 1, 2}) {
    faults.add_record(
        {"pause", kStartTime, deadline + kRecoveryAllowance, {{site, 1}}, {}, {}, {site}});
  }
  const OverdueLock overdue{{1, 0}, {TransactionId{}, deadline}, deadline + 21ms};
  EXPECT_THAT(list_failed_checks({overdue}), Contains("P2.locks_released"));
}

TEST_F(ChecksTest, FrozenHomeDoesNotExcuseALockThatHasWitnesses) {
  faults.add_record({"pause", kStartTime, kStartTime + 1s, {}, {0}});
  const OverdueLock overdue{
      {1, 0}, {TransactionId{}, kStartTime, {ShardId{1}, ShardId{2}}}, kStartTime + 21ms};
  EXPECT_THAT(list_failed_checks({overdue}), Contains("P2.locks_released"));
}

TEST_F(ChecksTest, DetectsAWrongResult) {
  find_commit("read_accounts").steps.front().result->rows = {{-1}};
  EXPECT_THAT(list_failed_checks(), Contains("P3.result"));
}

TEST_F(ChecksTest, DetectsAReadOfRowsThatAreLoadedAfterItsSnapshot) {
  find_commit("read_accounts").answer.value->timestamp = Timestamp{1};
  EXPECT_THAT(list_failed_checks(), Contains("P3.result"));
}

TEST_F(ChecksTest, OnlyWrongClocksLetAReadPrecedeAnotherClientsLoad) {
  ClientTransaction& transaction = find_commit("read_accounts");
  const SiteId home = transaction.id.get_home();
  history.load_timestamps[home] = transaction.answer.value->timestamp = Timestamp{1};
  EXPECT_THAT(list_failed_checks(), Contains("P3.follows_load"));
  faults.add_record(
      {std::string(kClockStepFault), kStartTime, transaction.deadline, {{home, 0}, {home, 1}}});
  EXPECT_THAT(list_failed_checks(), testing::Not(Contains("P3.follows_load")));
  history.load_timestamps[home] = Timestamp{2};
  EXPECT_THAT(list_failed_checks(), Contains("P3.follows_load"));
}

TEST_F(ChecksTest, ALaterClockStepExcusesNoReadBeforeTheLoad) {
  ClientTransaction& transaction = find_commit("read_accounts");
  const SiteId home = transaction.id.get_home();
  history.load_timestamps[home] = transaction.answer.value->timestamp = Timestamp{1};
  const WallTime stepped_at = history.workload_started_at + 101ms;
  transaction.answer.completed_at = stepped_at + 1ms;
  faults.add_record(
      {std::string(kClockStepFault), stepped_at, WallTime::max(), {{home, 0}, {home, 1}}});
  EXPECT_THAT(list_failed_checks(), Contains("P3.follows_load"));
}

TEST_F(ChecksTest, DetectsALateHandoffNoticeWithoutAFault) {
  for (const Subscription& subscription : std::deque(history.subscriptions)) {
    for (auto entry : subscription.outcomes.entries) {
      const SiteId source = get_site(state::get_firing_source(entry.record.info.id));
      if (entry.record.info.parent && source != subscription.site) {
        entry.record.decision = Decision{};
        entry.received_at += 10s;
        history.subscriptions[source].outcomes.entries.push_back(entry);
      }
    }
  }
  EXPECT_THAT(list_failed_checks(),
              testing::IsSupersetOf({"P2.notice_needs_fault", "P2.notice_in_time"}));
}

TEST_F(ChecksTest, OnlyARestartOfItsOwnSiteExcusesAnInterruption) {
  edit_outcomes([](Outcome& outcome) {
    if (!outcome.info.parent && !outcome.info.rule.empty() && outcome.info.id.get_home() == 0) {
      outcome.decision.error.message = state::kInterruptionMessage;
    }
  });
  faults.add_record({"slow_disk", kStartTime, WallTime::max(), {{0, 0}, {0, 1}}});
  faults.add_record({"kill", kStartTime, WallTime::max(), {{2, 0}, {2, 1}}});
  EXPECT_THAT(list_failed_checks(), Contains("P4.interruption_needs_restart"));
  faults.add_record({"kill", kStartTime, WallTime::max(), {{0, 0}, {0, 1}}});
  EXPECT_THAT(list_failed_checks(), testing::Not(Contains("P4.interruption_needs_restart")));
}

TEST_F(ChecksTest, DetectsAStaleReading) {
  Decision& decision = *find_commit("read_sensors").answer.value;
  decision.decided_at = decision.readings.front().expires_at + 1us;
  EXPECT_THAT(list_failed_checks(), Contains("P3.reading_is_fresh"));
}

TEST_F(ChecksTest, DetectsAChildWithoutAParent) {
  edit_outcomes([](Outcome& outcome) { outcome.info.parent = TransactionId{}; });
  EXPECT_THAT(list_failed_checks(),
              testing::IsSupersetOf({"P4.parent_committed", "P4.child_has_outcome"}));
}

TEST_F(ChecksTest, DetectsAContingencyThatCommitsWithItsAction) {
  edit_outcomes([](Outcome& outcome) {
    if (outcome.decision.error.reason == Reason::kNotNeeded) {
      outcome.decision = {Status::kCommitted};
    }
  });
  EXPECT_THAT(list_failed_checks(), Contains("P4.contingency_is_exclusive"));
}

TEST_F(ChecksTest, DetectsAMissingFiring) {
  edit_outcomes([](Outcome& outcome) { outcome.firing_reading.reset(); });
  EXPECT_THAT(list_failed_checks(), Contains("P4.rule_fires_on_edge"));
}

TEST_F(ChecksTest, DetectsInvertedShedding) {
  for (ClientTransaction& transaction : history.transactions) {
    transaction.burst = 0;
    transaction.criticality %= 2;
    transaction.answer.value->error.reason =
        transaction.criticality == 1 ? Reason::kOverload : Reason::kNone;
  }
  EXPECT_THAT(list_failed_checks(), Contains("P5.shedding_order"));
}

TEST_F(ChecksTest, DetectsInvertedSheddingAmongFewKnownAnswers) {
  history.transactions.resize(40);
  for (int index = 0; ClientTransaction & transaction : history.transactions) {
    transaction.burst = 0;
    transaction.criticality = index % 2;
    transaction.answer.value->error.reason = index % 2 == 1 ? Reason::kOverload : Reason::kNone;
    ++index;
  }
  history.transactions.front().answer.value = Decision{};
  Findings findings;
  check_shedding_order(Audit(history, faults, scenario.cluster, findings));
  EXPECT_THAT(findings.violations,
              Contains(testing::Field(&Violation::check, "P5.shedding_order")));
}

TEST_F(ChecksTest, DetectsSubscribersThatDisagree) {
  history.lagging_subscriptions.front().changes.entries.back().record.row.back() = -1;
  EXPECT_THAT(list_failed_checks(), Contains("stream.agreement"));
}

}  // namespace
}  // namespace firmdb::sim
