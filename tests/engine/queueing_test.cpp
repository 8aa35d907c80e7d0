// A network path whose queue has just drained, so that the measured round trip is too long.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using QueueingTest = EngineTest;

TEST_F(QueueingTest, TheTopClassIsNotRefusedForARoundTripThatIncludedQueueing) {
  Links& links = cluster.get_world().links;
  const auto matches = [](const Host& sender, const Host& receiver) {
    return sender.location == 0 && receiver.location == 3;
  };
  const Links::FaultId fault =
      links.add_fault({.matches = matches, .loss_ratio = 0, .queue_delay = 45ms});
  run_for(25ms);
  const Submission lower = submit_call(0, "shed", {3, 0, -1}, {60ms, kMaxCriticality - 1});
  const Submission top = submit_call(0, "shed", {3, 1, -1}, {60ms, kMaxCriticality});
  links.remove_fault(fault);

  EXPECT_THAT(wait_for_answer(lower), ends_with(Status::kRefused, Reason::kDeadlineMissed));
  EXPECT_THAT(wait_for_answer(top), is_committed());
}

TEST_F(QueueingTest, AQueueAtTheWitnessesMovesTheControlPointOnlyByItsOwnLength) {
  const auto measure_control_points = [&] {
    const Submission lower = submit_call(0, "shed", {3, 0, -1}, {70ms, kMaxCriticality - 1});
    const Submission top = submit_call(0, "shed", {3, 1, -1}, {70ms, kMaxCriticality});
    return std::pair(wait_for_answer(lower).timeline.control_point / 1.0ms,
                     wait_for_answer(top).timeline.control_point / 1.0ms);
  };
  measure_control_points();
  const auto [base_lower, base_top] = measure_control_points();
  const auto matches = [](const Host& sender, const Host& receiver) {
    return sender.location == 0 && (receiver.location == 1 || receiver.location == 2);
  };
  cluster.get_world().links.add_fault({.matches = matches, .loss_ratio = 0, .queue_delay = 10ms});
  run_for(45ms);
  const auto [lower, top] = measure_control_points();
  EXPECT_NEAR(lower, base_lower - 10, 1);
  EXPECT_NEAR(top, base_top, 1);
}

}  // namespace
}  // namespace firmdb::sim
