#include "tests/site/leader_fixture.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

/// The round trip to each site is 10 ms.
struct LeaderPortTest : testing::Test, LeaderFixture {
  static constexpr Criticality kTop = 9;

  LeaderPortTest() { node.policy.top_criticality = kTop; }

  SendOptions send_request(Criticality criticality, Duration time_to_control_point) {
    port->send_request(ShardId{1}, Inquire{}, criticality, node.now.wall + 1s,
                       node.now.wall + time_to_control_point);
    return network.last_options;
  }

  std::size_t count_redundant_requests(Criticality criticality) {
    std::size_t count = 0;
    for (int index = 0; index < 1000; ++index) {
      count += send_request(criticality, 20ms).is_redundant ? 1 : 0;
    }
    return count;
  }
};

TEST_F(LeaderPortTest, ALowerClassIsUrgentOnlyWithoutTimeForARetransmission) {
  EXPECT_TRUE(send_request(kTop, 500ms).is_redundant);
  const SendOptions with_slack = send_request(0, 40ms);
  EXPECT_FALSE(with_slack.is_urgent || with_slack.is_redundant);
  const SendOptions without_slack = send_request(0, 25ms);
  EXPECT_TRUE(without_slack.is_urgent && without_slack.is_redundant);
}

TEST_F(LeaderPortTest, LowerClassesLeaveHalfOfTheRedundancyBudget) {
  const std::size_t budget = node.policy.redundancy_budget;
  EXPECT_EQ(count_redundant_requests(0), budget / 2);
  EXPECT_FALSE(send_request(0, 20ms).is_urgent);
  EXPECT_EQ(count_redundant_requests(kTop), budget / 2);
}

}  // namespace
}  // namespace firmdb::site
