#include "site/site_router.h"

#include <gmock/gmock.h>

namespace firmdb::site {
namespace {

/// The round trip to site n is n ms.
class LinearNetwork final : public Network {
 public:
  void send_message(PeerId /*peer*/, ByteView /*message*/,
                    const SendOptions& /*options*/) override {}
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override {
    return std::chrono::milliseconds(to_node_id(peer).site);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }
};

// A witness outside the neighbors would become their contact too, and so on across the cluster.
TEST(SiteRouterTest, PrefersTheNearestNeighborsToNearerContactsAsWitnesses) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(6), .network = network};
  node.topology[0] = {.replica_locations = {0}, .neighbors = {5, 4, 3}};
  SiteRouter router(node);
  router.prepare_contact(1);
  router.prepare_contact(2);
  router.send_heartbeats({});
  EXPECT_THAT(router.get_witnesses(), testing::ElementsAre(3, 4));
}

TEST(SiteRouterTest, CountsTheSilenceOfASiteOnlyWhileItAsksForHeartbeats) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(2, {.replica_locations = {0}}), .network = network};
  SiteRouter router(node);
  router.set_own_term(state::Term{1});
  const auto advance_time = [&](int milliseconds) {
    node.now.monotonic += std::chrono::milliseconds(milliseconds);
    router.send_heartbeats({});
  };
  // A former leader of site 1 keeps its contacts, which the new leader does not have.
  router.observe_envelope({1, 0}, {.message = Heartbeat{.is_needed = true}});
  advance_time(1000);
  EXPECT_TRUE(router.is_reachable(1));

  router.prepare_contact(1);
  advance_time(60);
  EXPECT_TRUE(router.is_reachable(1));
  advance_time(60);
  EXPECT_FALSE(router.is_reachable(1));
}

}  // namespace
}  // namespace firmdb::site
