#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

using bench::Fault;
using bench::FaultKind;
using bench::FaultTarget;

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

TEST_F(CheckerTest, FindsTheOutcomeOfAChildThatRanAtAnotherSite) {
  FiredRecord& action = find_action(Reason::kConstraintViolation);
  action.answer.id = history.sites[1].actions.at(0).answer.id;
  action.answer.id.sequence = ~action.answer.id.sequence;
  history.sites[1].actions.push_back(action);
  erase_record(get_site().actions, action);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(CheckerTest, RejectsBlockedProbe) {
  bench::ProbeRecord& probe = get_site().probes.emplace_back(bench::ProbeRecord{
      .answer = {.id = {0, 1}, .status = Status::kAborted, .reason = Reason::kConflict}});
  EXPECT_THAT(list_violations(), IsEmpty());
  probe.is_conclusive = true;
  expect_violation("lock_release: the write to keys 0 to 0 of site 0 .* was aborted");
}

TEST_F(CheckerTest, RejectsOverdueLocks) {
  get_site().lock_audits = {{1ms, 0}, {2ms, 3}};
  EXPECT_THAT(list_violations(),
              testing::ElementsAre("lock_release: site 0 held 3 overdue locks at 2000 us"));
}

TEST_F(CheckerTest, RejectsUnprobedKeys) {
  get_site().probes[0].first_key = 2;
  expect_violation("lock_release: 2 keys of site 0 were not written after the run");
}

class UnknownOutcomeTest : public CheckerTest {
 public:
  UnknownOutcomeTest() {
    get_site().resolutions.push_back(transaction.answer);
    get_site().resolutions[0].answered_at = repaired_at + 5s;
    transaction.answer.status = Status::kOutcomeUnknown;
  }

  /// Whether the unknown outcome is accepted if `faults` are in force during the transaction.
  bool is_permitted(std::vector<Fault> faults) {
    history.fault_intervals.assign(faults.size(), {transaction.start, repaired_at});
    trace.workload.faults = std::move(faults);
    const CheckResult result = check_history(trace, history);
    EXPECT_EQ(result.get_violation_count() + result.unknown_outcome_count, 1);
    return result.unknown_outcome_count == 1;
  }

  SubmittedRecord& transaction = find_commit(get_site().background);
  Duration repaired_at = transaction.start + 1s;
};

TEST_F(UnknownOutcomeTest, RequiresStoppedOrigin) {
  EXPECT_FALSE(is_permitted({}));
  EXPECT_TRUE(is_permitted({{.sites = {0}}}));
  EXPECT_TRUE(is_permitted({{.kind = FaultKind::kPowerLoss, .sites = {0}}}));
  EXPECT_FALSE(is_permitted({{.sites = {1}}}));
  EXPECT_FALSE(is_permitted({{.kind = FaultKind::kSlowDisk, .sites = {0}}}));
}

TEST_F(UnknownOutcomeTest, RequiresLossOfMajority) {
  const Fault leader{.sites = {0}, .target = FaultTarget::kLeader};
  EXPECT_FALSE(is_permitted({leader}));
  EXPECT_TRUE(is_permitted({leader, {.sites = {0}, .target = FaultTarget::kFollower}}));
}

TEST_F(UnknownOutcomeTest, RequiresPartitionFromBothWitnesses) {
  EXPECT_FALSE(is_permitted({{.kind = FaultKind::kPartition, .sites = {0}, .peers = {1, 3}}}));
  EXPECT_TRUE(is_permitted({{.kind = FaultKind::kPartition, .sites = {0}, .peers = {1, 2}}}));
}

TEST_F(UnknownOutcomeTest, RequiresTimelyAnswer) {
  transaction.answer.answered_at = transaction.start + 121ms;
  EXPECT_FALSE(is_permitted({{.sites = {0}}}));
}

TEST_F(UnknownOutcomeTest, RequiresTimelyResolution) {
  get_site().resolutions[0].answered_at += 1us;
  EXPECT_FALSE(is_permitted({{.sites = {0}}}));
  get_site().resolutions.clear();
  EXPECT_FALSE(is_permitted({{.sites = {0}}}));
}

}  // namespace
}  // namespace firmdb::checker
