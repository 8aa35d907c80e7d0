#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

class CausalityTest : public CheckerTest {
 public:
  FiredRecord& child = find_record(get_site().actions, [&](const FiredRecord& action) {
    return action.answer.status == Status::kCommitted && trace.actions[action.subject].depth == 0;
  });
  FiredRecord& parent = find_record(get_site().firing_checks, [&](const FiredRecord& check) {
    return check.answer.id == child.parent;
  });
};

TEST_F(CausalityTest, RejectsChildOfAbortedParent) {
  parent.answer.status = Status::kAborted;
  expect_violation("causality: .* committed but its parent .* did not");
}

TEST_F(CausalityTest, RejectsUnrelatedParent) {
  child.parent = find_commit(get_site().checks).answer.id;
  expect_violation("causality: .* which does not trigger it");
}

TEST_F(CausalityTest, RejectsChildSerializedBeforeParent) {
  parent.answer.timestamp = to_timestamp(child.answer.decided_at + 1us);
  expect_violation("serializability: .* is serialized before its parent");
}

TEST_F(CausalityTest, RejectsSecondCommitForOneEvent) {
  get_site().actions.push_back(child);
  expect_violation("causality: .* has two outcomes");
  get_site().actions.back().answer.id.sequence = 1;
  expect_violation("causality: .* committed twice for one event");
}

TEST_F(CausalityTest, RejectsActionWithoutEvent) {
  child.event_time += 1us;
  expect_violation("causality: .* committed without an event");
}

TEST_F(CausalityTest, RejectsCommitOfDeliberateRollback) {
  trace.rules[trace.sensors[parent.subject].rule].rolls_back = true;
  expect_violation("causality: .* although its rule's check rolls back");
}

TEST_F(CausalityTest, AllowsGraceAfterLateParent) {
  parent.answer.answered_at = parent.event_time + 115ms;
  child.answer.answered_at = parent.answer.answered_at + kAnswerGrace;
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_EQ(check_history(trace, history).late_parent_count, 1);
  child.answer.answered_at += 1us;
  expect_violation("timeliness: action .* 35001 us after its deadline");
}

}  // namespace
}  // namespace firmdb::checker
