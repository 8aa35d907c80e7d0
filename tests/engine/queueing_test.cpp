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
      links.add_fault({.matches = matches, .loss_ratio = 0, .queue_delay = 30ms});
  run_for(25ms);
  const Submission lower = submit_call(0, "shed", {3, 0, -1}, {60ms, kMaxCriticality - 1});
  const Submission top = submit_call(0, "shed", {3, 1, -1}, {60ms, kMaxCriticality});
  links.remove_fault(fault);

  EXPECT_THAT(wait_for_answer(lower), ends_with(Status::kRefused, Reason::kDeadlineMissed));
  EXPECT_THAT(wait_for_answer(top), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
