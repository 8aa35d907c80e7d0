#include <gmock/gmock.h>

#include "site/site_router.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Site 0 of six, which have one replica each and have all just been heard.
class RelayTest : public testing::Test, public Network {
 public:
  RelayTest() {
    router.set_own_term(state::Term{1});
    for (const SiteId site : {1, 2, 3, 4, 5}) {
      router.prepare_contact(get_first_shard(site));
      receive_heartbeat(site);
    }
  }

  void send_message(PeerId peer, ByteView message, const SendOptions& /*options*/) override {
    if (std::holds_alternative<Relayed>(decode_bytes<Envelope>(message)->message)) {
      relay_receivers.push_back(to_node_id(peer).site);
    }
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId /*peer*/) const override {
    return 10ms;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }

  void receive_heartbeat(SiteId site, Heartbeat heartbeat = {}) {
    router.observe_envelope({site, 0}, {.term = state::Term{1}, .message = std::move(heartbeat)});
  }

  /// Sends a message to site 5, and returns the relays that got a copy.
  std::vector<SiteId> list_relays(Priority priority, bool is_for_all_replicas = false) {
    router.send_message(ShardId{5}, Inquire{}, {priority}, is_for_all_replicas);
    return std::exchange(relay_receivers, {});
  }

  /// Exhausts the relays that one heartbeat interval allows for working links.
  void expect_speculative_relays() {
    for (int count = 0; count < 8; ++count) {
      EXPECT_THAT(list_relays(kCompletionPriority, true), ElementsAre(1, 2, 3));
    }
  }

  std::vector<SiteId> relay_receivers;
  NodeContext node{.topology = Topology(6, {.replica_locations = {0}}), .network = *this};
  SiteRouter router{node};
  const Bytes inquiry = encode_bytes(Envelope{.term = state::Term{1}, .message = Inquire{}});
};

TEST_F(RelayTest, WorkingLinkRelaysOnlyTheFirstMessagesNearTheirDeadline) {
  EXPECT_THAT(list_relays(kCompletionPriority), IsEmpty());
  expect_speculative_relays();
  EXPECT_THAT(list_relays(kCompletionPriority, true), IsEmpty());
  router.send_heartbeats({});
  expect_speculative_relays();
}

TEST_F(RelayTest, ShortSilenceRelaysOnlyMessagesNearTheirDeadline) {
  expect_speculative_relays();
  EXPECT_THAT(list_relays(kCompletionPriority, true), IsEmpty());
  node.now.monotonic += 10ms;
  EXPECT_THAT(list_relays(kCompletionPriority), IsEmpty());
  // The copy for the destination itself reports the silence.
  EXPECT_THAT(list_relays(kCompletionPriority, true), ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(list_relays(kCompletionPriority, true), ElementsAre(1, 2, 3));
}

TEST_F(RelayTest, SilenceThatAStallOfThisNodeExplainsRelaysNothing) {
  node.now.monotonic += 40ms;
  for (const SiteId site : {1, 2, 3, 4}) {
    receive_heartbeat(site);
  }
  receive_heartbeat(5, {.silence = 40ms});
  EXPECT_THAT(list_relays(kCompletionPriority), IsEmpty());
  receive_heartbeat(5, {.silence = 80ms});
  EXPECT_THAT(list_relays(kCompletionPriority), ElementsAre(1, 2, 3));
}

TEST_F(RelayTest, ShortSilencesLeaveTheBudgetOfALongerOne) {
  const auto count_relayed_messages = [this] {
    std::size_t relayed_count = 0;
    for (int count = 0; count < 6000; ++count) {
      relayed_count += list_relays(kCompletionPriority, true).empty() ? 0 : 1;
    }
    return relayed_count;
  };
  // A relay through three sites takes six messages.
  constexpr double kRelayCapacity = HedgeBudget::kCapacity / 6;
  node.now.monotonic += 5ms;
  EXPECT_NEAR(count_relayed_messages(), kRelayCapacity / 8, 1);
  router.send_heartbeats({});
  EXPECT_NEAR(count_relayed_messages(), 6000 / 10.0 / 6, 1);
  node.now.monotonic += 10ms;
  EXPECT_NEAR(count_relayed_messages(), kRelayCapacity * 7 / 8, 1);
}

TEST_F(RelayTest, SilenceThatThePeersRecurringStallsExplainRelaysNothing) {
  expect_speculative_relays();
  receive_heartbeat(5, {.recurring_stall_time = 20ms});
  node.now.monotonic += 24ms;
  EXPECT_THAT(list_relays(kCompletionPriority, true), IsEmpty());
  node.now.monotonic += 1ms;
  EXPECT_TRUE(router.has_heard_recently(ShardId{5}));
  for (const SiteId site : {1, 2, 3}) {
    receive_heartbeat(site);
  }
  EXPECT_THAT(list_relays(kCompletionPriority, true), ElementsAre(1, 2, 3, 5));
}

TEST_F(RelayTest, ReportedSilenceRelaysNoNewWork) {
  receive_heartbeat(5, {.silence = 30ms});
  EXPECT_THAT(list_relays(kMaxCriticality), IsEmpty());
  EXPECT_THAT(list_relays(kCompletionPriority), ElementsAre(1, 2, 3));
}

TEST_F(RelayTest, SiteThatDoesNotReachTheDestinationIsNoRelay) {
  receive_heartbeat(5, {.silence = 30ms});
  receive_heartbeat(1, {.silent_shards = {ShardId{5}}});
  receive_heartbeat(2, {.silence = 30ms});
  EXPECT_THAT(list_relays(kCompletionPriority), ElementsAre(3, 4));
}

TEST_F(RelayTest, MessageIsForwardedOnlyFromItsSource) {
  const Relayed relayed{.source = {1, 0}, .destination = {5, 0}, .envelope = inquiry};
  EXPECT_FALSE(router.handle_relayed({2, 0}, relayed));
  EXPECT_THAT(relay_receivers, IsEmpty());
  EXPECT_FALSE(router.handle_relayed({1, 0}, relayed));
  EXPECT_THAT(relay_receivers, ElementsAre(5));
}

TEST_F(RelayTest, OnlyTheFirstValidCopyIsDelivered) {
  EXPECT_FALSE(router.handle_relayed({1, 0}, {.source = {6, 0}, .envelope = inquiry}));
  EXPECT_FALSE(router.handle_relayed({1, 0}, {.source = {5, 0}, .envelope = "truncated"}));
  EXPECT_TRUE(router.handle_relayed({1, 0}, {.source = {5, 0}, .envelope = inquiry}));
  EXPECT_FALSE(router.handle_relayed({2, 0}, {.source = {5, 0}, .envelope = inquiry}));
}

}  // namespace
}  // namespace firmdb::site
