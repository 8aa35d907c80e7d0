// A participant whose clock steps back while it waits for an outcome.
#include "tests/participant/voter_fixture.h"

namespace firmdb::participant {
namespace {

struct BackwardStepTest : VoterTest {
  BackwardStepTest() { node.steps.observe_time(node.now, {}, kTolerance); }

  void step_back() {
    node.steps.observe_time(node.now, {}, kTolerance);
    node.now.wall -= 20s;
    node.steps.observe_time(node.now, {}, kTolerance);
  }

  static constexpr Duration kTolerance = 12ms;
};

TEST_F(BackwardStepTest, VoteAsksHomeAtTheTimeThatItHadLeft) {
  vote_on_block(1, {{1, {{"a", kSet, 20}}}});
  step_back();
  EXPECT_EQ(wait_for_output(9s), Lines{});
  EXPECT_EQ(wait_for_output(1s), Lines{"to 1: Inquire b1{0}"});
}

TEST_F(BackwardStepTest, PrepareThatArrivesJustAfterTheStepMayPrecedeIt) {
  const WallTime deadline = node.now.wall + 10s;
  step_back();
  state::TestSlot slot{1, {{"a", kSet, 20}}};
  slot.deadline = deadline;
  vote_on_block(1, {slot});
  EXPECT_EQ(wait_for_output(10s), Lines{"to 1: Inquire b1{0}"});
}

}  // namespace
}  // namespace firmdb::participant
