#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

TEST_F(CheckerTest, AllowsExactlyTheGraceAfterTheDeadline) {
  SubmittedRecord& check = find_commit(get_site().checks);
  check.answer.answered_at = check.start + 120ms;
  find_action().answer.answered_at = find_action().event_time + 120ms;
  EXPECT_THAT(list_violations(), IsEmpty());
  check.answer.answered_at += 1us;
  find_action().answer.answered_at += 1us;
  expect_violation("timeliness: check .* 20001 us after its deadline");
  expect_violation("timeliness: action .* 20001 us after its deadline");
}

TEST_F(CheckerTest, RejectsMissingAnswers) {
  get_site().checks.pop_back();
  get_site().background.pop_back();
  erase_record(get_site().actions, find_action(Reason::kConstraintViolation));
  expect_violation("timeliness: check .* has no answer");
  expect_violation("timeliness: background .* has no answer");
  expect_violation("timeliness: action [0-9]+ has no outcome");
}

class RemoteActionTest : public CheckerTest {
 public:
  /// Invalidates `action`.
  void move_answer(SiteId site) {
    action.answer.id = history.sites[site].actions.at(0).answer.id;
    action.answer.id.sequence = ~action.answer.id.sequence;
    history.sites[site].actions.push_back(action);
    erase_record(get_site().actions, action);
  }

  /// An aborted action of site 0 whose parent has another home.
  FiredRecord& action = find_record(get_site().actions, [](const FiredRecord& record) {
    return record.answer.status == Status::kAborted && record.parent.get_home() != 0;
  });
};

TEST_F(RemoteActionTest, AcceptsAnAnswerFromAnotherSiteOnlyIfTheActionsSiteIsStopped) {
  const Duration start = action.event_time;
  move_answer(action.parent.get_home());
  expect_violation("timeliness: action .* was not answered at its site 0");
  trace.workload.faults = {{.start = start, .end = start + 1s, .sites = {0}}};
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RemoteActionTest, AcceptsAnAnswerOnlyFromItsParentsHome) {
  trace.workload.faults = {
      {.start = action.event_time, .end = action.event_time + 1s, .sites = {0}}};
  move_answer((action.parent.get_home() % 3) + 1);
  expect_violation("timeliness: action .* was not answered at its site 0");
}

TEST_F(RemoteActionTest, AGapAtItsParentsHomeExcusesItOnlyIfItsSiteIsStopped) {
  history.sites[action.parent.get_home()].missed_record_count = 1;
  const Duration start = action.event_time;
  erase_record(get_site().actions, action);
  expect_violation("timeliness: action [0-9]+ has no outcome");
  trace.workload.faults = {{.start = start, .end = start + 1s, .sites = {0}}};
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(CheckerTest, CountsTheGraceFromALateReading) {
  FiredRecord& check = find_record(get_site().firing_checks, [](const FiredRecord& record) {
    return record.answer.reason == Reason::kRaisedException && record.event_time > 0s;
  });
  trace.workload.faults = {{.kind = bench::FaultKind::kFeedStall,
                            .start = check.event_time,
                            .end = check.event_time + 200ms,
                            .sites = {0},
                            .replay_multiplier = 1e6}};
  check.answer.answered_at = check.event_time + 220ms;
  EXPECT_THAT(list_violations(), IsEmpty());
  check.answer.answered_at += 1ms;
  expect_violation("timeliness: firing check .* 121000 us after its deadline");
}

}  // namespace
}  // namespace firmdb::checker
