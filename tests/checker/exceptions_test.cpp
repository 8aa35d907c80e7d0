// The two exceptions of violation 6. Every deadline is 100 ms after the start.
#include "tests/checker/outage_fixture.h"

namespace firmdb::checker {
namespace {

constexpr Duration kDueOffset = 120ms;

class ExceptionTest : public OutageTest {
 public:
  void expect_exceptions(std::uint64_t stopped_origin_count,
                         std::uint64_t lost_quorum_count) const {
    EXPECT_THAT(list_violations(), IsEmpty());
    const CheckResult result = check_history(trace, history);
    EXPECT_EQ(result.stopped_origin_count, stopped_origin_count);
    EXPECT_EQ(result.lost_quorum_count, lost_quorum_count);
  }

  void expect_no_outage(std::vector<Fault> faults) {
    set_faults(std::move(faults));
    expect_violation("timeliness: .* its origin had a path to a deciding quorum");
  }

  /// Gives `submitted` outcome_unknown, and its outcome after the repair, both at the last moment.
  void report_unknown(SubmittedRecord& submitted) {
    outage = {submitted.start, submitted.start + 1s};
    get_site().resolutions.push_back(submitted.answer);
    get_site().resolutions.back().answered_at = outage.end + 5s;
    submitted.answer.status = Status::kOutcomeUnknown;
    submitted.answer.answered_at = submitted.start + kDueOffset;
  }

  void report_unknown(FiredRecord& fired) {
    outage = {fired.event_time, fired.event_time + 1s};
    fired.answer.answered_at = outage.end + 5s;
    get_site().unknown_notices.push_back(
        {.id = fired.answer.id, .answered_at = fired.event_time + kDueOffset});
  }

  SubmittedRecord& find_background(bool writes_remotely, bool is_abandoned = false) {
    return find_record(get_site().background, [&](const SubmittedRecord& record) {
      const bench::BackgroundTransaction& plan = trace.background[record.subject];
      return plan.is_abandoned == is_abandoned &&
             bench::has_remote_key(0, plan.keys) == writes_remotely;
    });
  }
};

TEST_F(ExceptionTest, ExcusesOnlyAWhollyStoppedOrigin) {
  report_unknown(find_background(true));
  for (const FaultKind kind : {FaultKind::kPause, FaultKind::kKill, FaultKind::kPowerLoss}) {
    set_faults({{.kind = kind, .sites = {0}}});
    expect_exceptions(1, 0);
  }
  for (const FaultKind kind : {FaultKind::kSlowDisk, FaultKind::kSlowCpu, FaultKind::kStalls}) {
    expect_no_outage({{.kind = kind, .sites = {0}}});
  }
  expect_no_outage({});
  expect_no_outage({make_pause({1})});
  expect_no_outage({make_pause({0}, FaultTarget::kLeader)});
}

TEST_F(ExceptionTest, RequiresTheOutageBetweenTheStartAndTheDueTime) {
  SubmittedRecord& background = find_background(true);
  report_unknown(background);
  outage.begin = background.start + kDueOffset + 1us;
  expect_no_outage({make_pause({0})});
  outage = {background.start - 1s, background.start};
  expect_no_outage({{.kind = FaultKind::kKill, .sites = {0}}});
}

TEST_F(ExceptionTest, RequiresTheClientToReportUnknownInTime) {
  SubmittedRecord& background = find_background(true);
  report_unknown(background);
  background.answer.answered_at += 1us;
  set_faults({make_pause({0})});
  expect_violation("its client did not report outcome_unknown in time");
  set_faults({make_isolation()});
  expect_violation("and outcome_unknown was not reported in time");
}

TEST_F(ExceptionTest, RequiresTheResolutionWithinFiveSecondsOfTheRepair) {
  report_unknown(find_background(true));
  get_site().resolutions[0].answered_at += 1us;
  for (const Fault& fault : {make_pause({0}), make_isolation()}) {
    set_faults({fault});
    expect_violation("was not resolved within 5000000 us of the repair");
  }
  get_site().resolutions.clear();
  expect_violation("was not resolved within");
}

TEST_F(ExceptionTest, RequiresTheResolutionOfAProbe) {
  const bench::ProbeRecord probe{.answer = {.id = {0, 1}, .answered_at = 100ms},
                                 .interval = {0ms, 100ms}};
  get_site().probes.push_back(probe);
  outage = {50ms, 1s};
  set_faults({make_pause({0})});
  expect_violation("probe .* was not resolved within");
  get_site().resolutions.push_back({.id = {0, 1}, .answered_at = 2s, .status = Status::kAborted});
  expect_exceptions(1, 0);
}

TEST_F(ExceptionTest, ExcusesALostQuorumOnlyWithoutAnyPath) {
  report_unknown(find_background(true));
  set_faults({make_isolation()});
  expect_exceptions(0, 1);
  set_faults({make_partition({0}, {1, 2}), make_pause({3})});
  expect_exceptions(0, 1);
  set_faults({make_pause({0}, FaultTarget::kLeader), make_pause({0}, FaultTarget::kFollower)});
  expect_exceptions(0, 1);
  expect_no_outage({make_partition({0}, {1, 2})});
  expect_no_outage({make_partition({0, 1}, {2, 3})});
  expect_no_outage({make_pause({2, 3})});
}

TEST_F(ExceptionTest, RequiresDecidersThatWereReachable100MsBefore) {
  report_unknown(find_background(true));
  outage.begin -= 100ms - 1us;
  set_faults({make_isolation()});
  expect_exceptions(0, 1);
  outage.begin -= 1us;
  expect_no_outage({make_isolation()});
  set_faults({make_pause({0}, FaultTarget::kLeader), make_pause({0}, FaultTarget::kFollower)});
  expect_violation("its deciders were already unreachable 100 ms before it began");
}

TEST_F(ExceptionTest, DecidesASingleSiteTransactionAmongItsReplicas) {
  report_unknown(find_background(false));
  expect_no_outage({make_isolation()});
  trace.workload.cluster.spans_sites = true;
  expect_exceptions(0, 1);
  expect_no_outage({make_partition({0}, {1, 2})});
}

TEST_F(ExceptionTest, DoesNotExcuseAnOutageThatEndedBeforeTheThinkTime) {
  SubmittedRecord& background = find_background(true);
  report_unknown(background);
  trace.background[background.subject].think_time = 50ms;
  get_site().resolutions[0].answered_at = background.start + 1s;
  outage.end = background.start + 50ms;
  set_faults({make_isolation()});
  expect_violation("background .* the outage had ended before it proposed commit");
  outage.end += 1us;
  set_faults({make_isolation()});
  expect_exceptions(0, 1);
}

TEST_F(ExceptionTest, DoesNotExcuseAnOutageThatEndedBeforeTheProposal) {
  FiredRecord& action = find_action();
  report_unknown(action);
  action.answer.answered_at = action.event_time + 1s;
  action.stages = {.started_us = 10'000, .proposed_us = 20'000};
  outage.end = action.event_time + 29ms;
  set_faults({make_isolation()});
  expect_violation("action .* the outage had ended before it proposed commit");
  outage.end = action.event_time + 30ms;
  set_faults({make_isolation()});
  expect_exceptions(0, 1);
}

TEST_F(ExceptionTest, DoesNotExcuseAnAbandonedTransaction) {
  report_unknown(find_background(true, true));
  set_faults({make_isolation()});
  expect_violation("background .* it never proposed commit");
}

TEST_F(ExceptionTest, DoesNotExcuseAReadOnlyCheck) {
  report_unknown(find_commit(get_site().checks));
  trace.workload.cluster.spans_sites = true;
  set_faults({make_isolation()});
  expect_violation("check .* it never proposed commit");
}

TEST_F(ExceptionTest, RequiresANoticeOnTheStreamOfARunningOrigin) {
  report_unknown(find_action());
  expect_no_outage({});
  set_faults({make_isolation()});
  expect_exceptions(0, 1);
  get_site().unknown_notices[0].answered_at += 1us;
  expect_violation("action .* outcome_unknown was not reported in time");
  get_site().unknown_notices.clear();
  expect_violation("action .* outcome_unknown was not reported in time");
  set_faults({make_pause({0})});
  expect_exceptions(1, 0);
}

TEST_F(ExceptionTest, RequiresTheOutcomeAfterANotice) {
  FiredRecord& action = find_action();
  report_unknown(action);
  set_faults({make_isolation()});
  action.answer.answered_at += 1us;
  expect_violation("action .* was not resolved within");
  action.answer.answered_at = action.event_time + 50ms;
  expect_violation("action .* was reported outcome_unknown after its outcome");
  erase_record(get_site().actions, action);
  expect_violation("was reported outcome_unknown at site 0 .* and never resolved");
}

TEST_F(ExceptionTest, AcceptsANoticeWhoseOutcomeIsStillOnTime) {
  FiredRecord& action = find_action();
  report_unknown(action);
  action.answer.answered_at = action.event_time + kDueOffset;
  get_site().unknown_notices[0].answered_at -= 1ms;
  expect_exceptions(0, 0);
}

TEST_F(ExceptionTest, DoesNotExcuseAnActionThatNeverProposed) {
  FiredRecord& action = find_action(Reason::kConstraintViolation);
  report_unknown(action);
  set_faults({make_isolation()});
  action.answer.reason = Reason::kSiteUnreachable;
  action.attempt_count = 1;
  expect_violation("action .* it never proposed commit");
  action.stages.proposed_us = 1;
  expect_exceptions(0, 1);
  action.answer.status = Status::kRefused;
  expect_violation("action .* it never proposed commit");
}

class ChildExceptionTest : public ExceptionTest {
 public:
  /// Delays the outcome of a parent at site 0, and returns its childless child at `site`.
  FiredRecord& delay_parent_of_child(SiteId site) {
    FiredRecord& child = find_record(history.sites[site].actions, [&](const FiredRecord& action) {
      const bench::Action& plan = trace.actions[action.subject];
      return plan.depth > 0 && plan.child_count == 0 && trace.actions[plan.parent].origin == 0;
    });
    report_unknown(find_record(get_site().actions, [&](const FiredRecord& action) {
      return action.answer.id == child.parent;
    }));
    return child;
  }
};

TEST_F(ChildExceptionTest, DoesNotExcuseARemoteChildInASplit) {
  FiredRecord& child = delay_parent_of_child(1);
  set_faults({make_isolation()});
  child.answer.answered_at = child.event_time + kDueOffset + kAnswerGrace;
  expect_exceptions(0, 1);
  child.answer.answered_at += 1us;
  expect_violation("action .*origin 1.* its origin had a path to a deciding quorum");
}

TEST_F(ChildExceptionTest, CountsALocalChildFromItsParentsOutcome) {
  FiredRecord& child = delay_parent_of_child(0);
  set_faults({make_isolation()});
  child.answer.answered_at = outage.end + 5s + kAnswerGrace;
  expect_exceptions(0, 1);
  child.answer.answered_at += 1us;
  expect_violation("action .* outcome_unknown was not reported in time");
}

TEST_F(ChildExceptionTest, DoesNotExcuseAChildWhoseParentsSiteStopsAfterItsAnswer) {
  FiredRecord& child = find_record(history.sites[1].actions, [](const FiredRecord& action) {
    return action.parent.get_home() == 0;
  });
  outage = {child.answer.decided_at, child.event_time + 1s};
  child.answer.answered_at = outage.end;
  expect_no_outage({make_pause({0})});
}

}  // namespace
}  // namespace firmdb::checker
