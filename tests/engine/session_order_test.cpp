// A client reads its own samples at any site.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

/// Its round trips are shorter than the lead of a new leader's timestamps.
class SessionOrderTest : public EngineTest {
 public:
  SessionOrderTest()
      : EngineTest([](ClusterOptions& options) { options.links.base_round_trip = 1ms; }) {
    // The heartbeats of a subscription would carry the timestamp too.
    clients[0] = &connect_client(0, "admin");
    run_for(100ms);
  }
};

TEST_F(SessionOrderTest, ClientReadsItsSampleAtAnotherSiteAfterATransfer) {
  for (int round = 0; round < 3; ++round) {
    faults.transfer_leadership(get_leader(1));
    for (int index = 0; index < 5; ++index) {
      const double mw = (5 * round) + index;
      const auto reply = clients[0]->start_request<PublishResult>(
          &ClientCore::publish_readings, "flow", std::vector<Row>{{1, 0, mw, cluster.get_time()}});
      for (int step = 0; step < 10'000 && !reply->value; ++step) {
        run_for(100us);
      }
      ASSERT_EQ(reply->value.value().accepted_count, 1);
      EXPECT_EQ(query_rows(0, "SELECT mw FROM flow WHERE site = 1 AND line = 0"),
                (std::vector<Row>{{mw}}));
    }
    run_for(1s);
  }
}

}  // namespace
}  // namespace firmdb::sim
