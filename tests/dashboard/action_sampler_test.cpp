#include "dashboard/action_sampler.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace firmdb::dashboard {
namespace {

SampleRank make_rank(Criticality criticality, bool is_miss, int time_seconds) {
  return {{criticality, is_miss}, WallTime(std::chrono::seconds(time_seconds))};
}

void expect_order(const SampleRank& lower, const SampleRank& higher) {
  EXPECT_TRUE(higher.can_displace(lower));
  EXPECT_FALSE(lower.can_displace(higher));
}

TEST(SampleRank, OrdersByCriticalityThenMissThenTime) {
  expect_order(make_rank(14, true, 5), make_rank(15, false, 1));
  expect_order(make_rank(15, false, 5), make_rank(15, true, 1));
  expect_order(make_rank(15, true, 1), make_rank(15, true, 5));
}

TEST(SampleRank, OldOutcomeYieldsToAllButCriticalityZero) {
  expect_order(make_rank(15, true, 1), make_rank(1, false, 12));
  expect_order(make_rank(0, true, 12), make_rank(15, false, 1));
}

/// The id's second part is `number`.
NodeStatus::Action make_action(std::uint64_t number, Criticality criticality, int time_seconds,
                               Reason reason = Reason::kNone, bool has_parent = false) {
  return {
      {0, number}, WallTime(std::chrono::seconds(time_seconds)), criticality, reason, has_parent};
}

/// Reports each action from a site of its own, in every order.
void expect_choice(std::vector<NodeStatus::Action> actions, std::uint64_t expected_number) {
  do {
    std::vector<launcher::NodeReport> reports{{.status = Error{}}};
    reports.reserve(actions.size() + 1);
    for (const NodeStatus::Action& action : actions) {
      reports.push_back({.status = NodeStatus{.latest_actions = {action}}});
    }
    ActionSampler sampler;
    sampler.record_actions(reports);
    EXPECT_EQ(sampler.find_recent_action(), (TransactionId{0, expected_number}));
  } while (std::ranges::next_permutation(actions, {}, &NodeStatus::Action::id).found);
}

TEST(ActionSampler, ChoosesTheMostSevereActionOfTheLastTenSeconds) {
  expect_choice({make_action(1, 15, 1), make_action(2, 12, 9), make_action(3, 3, 17)}, 2);
  expect_choice({make_action(1, 15, 1, Reason::kOverload), make_action(2, 15, 5)}, 1);
  expect_choice({make_action(1, 1, 1), make_action(2, 0, 100)}, 1);
}

TEST(ActionSampler, PrefersAChildAndIgnoresWhatDidNotAct) {
  expect_choice({make_action(1, 8, 1, Reason::kNone, true), make_action(2, 8, 1)}, 1);
  expect_choice({make_action(1, 8, 1), make_action(2, 15, 1, Reason::kHeldOff)}, 1);
}

}  // namespace
}  // namespace firmdb::dashboard
