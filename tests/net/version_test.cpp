// Endpoints that support different wire versions, as during a rolling upgrade.
#include "net/udp_socket.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

using testing::IsEmpty;
using testing::Optional;

class VersionTest : public EndpointTest {
 protected:
  TestProcess& start_node_with_versions(NodeId node, VersionRange versions) {
    transport_.wire_versions = versions;
    return start_node(node);
  }
};

TEST_F(VersionTest, NodesUseTheHighestCommonVersionAndFollowAnUpgrade) {
  TestProcess& upgraded = start_node_with_versions(kFirstNode, {7, 9});
  TestProcess& old = start_node_with_versions(kSecondNode, {7, 8});
  publish_directory();
  EXPECT_EQ(upgraded.endpoint.get_session_version(to_peer_id(kSecondNode)), std::nullopt);
  expect_delivery(upgraded, old, "before");
  EXPECT_THAT(upgraded.endpoint.get_session_version(to_peer_id(kSecondNode)),
              Optional(SessionVersion{.version = 8, .peer_max_version = 8}));
  EXPECT_THAT(old.endpoint.get_session_version(to_peer_id(kFirstNode)),
              Optional(SessionVersion{.version = 8, .peer_max_version = 9}));

  EndpointOptions options = old.options;
  options.transport.wire_versions = {9, 10};
  stop_process(old);
  expect_delivery(upgraded, start_process(options), "after");
  EXPECT_THAT(upgraded.endpoint.get_session_version(to_peer_id(kSecondNode)),
              Optional(SessionVersion{.version = 9, .peer_max_version = 10}));
}

TEST_F(VersionTest, AnOldClientUsesItsOwnVersion) {
  TestProcess& node = start_node_with_versions(kFirstNode, {7, 9});
  transport_.wire_versions = {7, 7};
  expect_delivery(start_process(make_client_options(node)), node, "request");
  EXPECT_THAT(node.endpoint.get_session_version(node.connected_peers.at(0)),
              Optional(SessionVersion{.version = 7, .peer_max_version = 7}));
}

TEST_F(VersionTest, BothEndsNameDisjointRanges) {
  TestProcess& node = start_node_with_versions(kFirstNode, {9, 10});
  transport_.wire_versions = {7, 8};
  TestProcess& client = start_process(make_client_options(node));
  client.endpoint.send_message(to_peer_id(kFirstNode), "request", kReliable);
  expect_error(node, "supports wire versions 7 to 8, and this process 9 to 10: upgrade the peer");
  expect_error(client,
               "supports wire versions 9 to 10, and this process 7 to 8: upgrade this process");
  EXPECT_THAT(node.connected_peers, IsEmpty());
  EXPECT_THAT(client.connected_peers, IsEmpty());
}

TEST_F(VersionTest, NodeReportsACallerThatCannotNegotiate) {
  const TestProcess& node = start_node_with_versions(kFirstNode, {7, 8});
  EndpointCounters counters;
  UdpSocket(Address{"127.0.0.1", 0}, counters)
      .send_datagram(resolve_address(node.options.listen_address, AF_INET, Lookup::kNumericOnly)
                         .addresses.at(0),
                     {.version = 6, .type = DatagramType::kHandshakeRequest}, "hello");
  expect_error(node, "supports wire versions 6 to 6, and this process 7 to 8: upgrade the peer");
}

}  // namespace
}  // namespace firmdb::net
