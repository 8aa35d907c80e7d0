#include <random>

#include "net/dtls.h"
#include "net/udp_socket.h"
#include "tests/net/endpoint_fixture.h"
#include "tests/net/relay.h"

namespace firmdb::net {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using SecurityTest = EndpointTest;

auto throws_error(const std::string& text) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
}

TEST_F(SecurityTest, NodeRejectsAClientOfAnotherAuthority) {
  TestProcess& node = start_node(kFirstNode);
  EndpointOptions options = make_client_options(node, "other");
  options.credentials.authority_pem = node.options.credentials.authority_pem;
  start_process(options).endpoint.send_message(to_peer_id(kFirstNode), "request", kReliable);
  expect_error(node, "certificate verify failed");
  EXPECT_THAT(node.connected_peers, IsEmpty());
}

TEST_F(SecurityTest, ClientRejectsANodeOfAnotherAuthority) {
  TestProcess& client = start_process(make_client_options(start_node(kFirstNode), "other"));
  client.endpoint.send_message(to_peer_id(kFirstNode), "request", kReliable);
  expect_error(client, "certificate verify failed");
  EXPECT_THAT(client.connected_peers, IsEmpty());
}

TEST_F(SecurityTest, ClientRejectsAnotherNodeAtTheAddress) {
  EndpointOptions options = make_client_options(start_node(kFirstNode));
  options.directory[0].node = kSecondNode;
  TestProcess& client = start_process(options);
  client.endpoint.send_message(to_peer_id(kSecondNode), "request", kReliable);
  expect_error(client, "expected node-1.0, but the certificate is that of node-0.0");
  EXPECT_THAT(client.connected_peers, IsEmpty());
}

TEST_F(SecurityTest, RoleCertificateCannotActAsANode) {
  const TestProcess& node = start_node(kFirstNode);
  EXPECT_THAT([&] { issue_role_certificate(directory_ / "main", "node-1.0"); },
              throws_error("must be 1 to 63"));
  EndpointOptions options = make_node_options(kSecondNode);
  options.credentials = make_client_options(node).credentials;
  EXPECT_THAT([&] { start_process(options); }, throws_error("not issued to node-1.0"));

  // A program that omits that check still cannot answer a handshake.
  const DtlsContext node_context(node.options.credentials);
  const DtlsContext role_context(options.credentials);
  DtlsSession initiator(node_context, 4000);
  DtlsSession challenger(role_context, 4000);
  DtlsSession responder(role_context, 4000);
  initiator.continue_handshake({});
  ASSERT_FALSE(challenger.verify_cookie(initiator.take_output().at(0), "address"));
  initiator.continue_handshake(challenger.take_output().at(0));
  const Bytes hello = initiator.take_output().at(0);
  EXPECT_FALSE(DtlsSession(role_context, 4000).verify_cookie(hello, "another address"));
  ASSERT_TRUE(responder.verify_cookie(hello, "address"));
  responder.continue_handshake({});
  EXPECT_EQ(initiator.continue_handshake(responder.take_output().at(0)), HandshakeState::kFailed);
  EXPECT_THAT(initiator.describe_failure(), testing::HasSubstr("certificate purpose"));
}

TEST_F(SecurityTest, ChangingAnAddressFencesTheReplacedReplica) {
  TestProcess& node = start_node(kFirstNode);
  TestProcess& replaced = start_node(kSecondNode);
  publish_directory();
  expect_delivery(replaced, node, "before");

  EndpointOptions options = make_node_options(kSecondNode);
  options.directory = {node.get_entry()};
  TestProcess& replacement = start_process(options);
  node.endpoint.set_directory({replacement.get_entry()});
  ASSERT_TRUE(run_until([&] { return !node.disconnected_peers.empty(); }));
  replaced.endpoint.send_message(to_peer_id(kFirstNode), "fenced", kReliable);
  expect_error(node, "does not list node-1.0 at this address");
  expect_delivery(replacement, node, "after");
  EXPECT_THAT(node.messages, ElementsAre("before", "after"));
}

/// `node_` lists kSecondNode at the address of `listed_node_`.
class RefusalTest : public EndpointTest {
 protected:
  RefusalTest() {
    publish_directory();
    node_.endpoint.set_refusal_handlers(
        [](NodeId refused) { return "for " + make_node_identity(refused).name; }, {});
  }

  TestProcess& start_unlisted_node() {
    EndpointOptions options = make_node_options(kSecondNode);
    options.directory = {{kFirstNode, {"127.0.0.1", relay_.get_port()}}};
    TestProcess& process = start_process(options);
    process.endpoint.set_refusal_handlers({}, [this](NodeId sender, ByteView notice, Instant) {
      EXPECT_EQ(sender, kFirstNode);
      notices_.emplace_back(notice);
    });
    process.endpoint.send_message(to_peer_id(kFirstNode), "relayed", kReliable);
    return process;
  }

  [[nodiscard]] bool forward_until(const std::function<bool()>& condition) {
    return run_until([&] {
      relay_.forward_datagrams();
      return condition();
    });
  }

  TestProcess& node_ = start_node(kFirstNode);
  TestProcess& listed_node_ = start_node(kSecondNode);
  Relay relay_{node_.options.listen_address};
  std::vector<Bytes> notices_;
};

TEST_F(RefusalTest, UnlistedNodeGetsTheNoticeButNoSession) {
  expect_delivery(listed_node_, node_, "before");
  const TestProcess& unlisted_node = start_unlisted_node();
  ASSERT_TRUE(forward_until([&] { return !notices_.empty(); }));
  expect_delivery(listed_node_, node_, "after");
  EXPECT_THAT(notices_, ElementsAre("for node-1.0"));
  EXPECT_THAT(unlisted_node.connected_peers, IsEmpty());
  EXPECT_THAT(node_.messages, ElementsAre("before", "after"));
  EXPECT_THAT(node_.connected_peers, ElementsAre(to_peer_id(kSecondNode)));
  EXPECT_THAT(node_.disconnected_peers, IsEmpty());
}

TEST_F(RefusalTest, NextHandshakeRepeatsALostNotice) {
  int refusal_count = 0;
  relay_.set_drop_filter(
      [&](DatagramType type) { return type == DatagramType::kRefusal && ++refusal_count == 1; });
  start_unlisted_node();
  ASSERT_TRUE(forward_until([&] { return !notices_.empty(); }));
  EXPECT_GT(refusal_count, 1);
  EXPECT_THAT(node_.messages, IsEmpty());
  EXPECT_THAT(node_.connected_peers, IsEmpty());
}

TEST_F(RefusalTest, RefusedNodeConnectsOnceItIsListed) {
  start_unlisted_node();
  ASSERT_TRUE(forward_until([&] { return !notices_.empty(); }));
  node_.endpoint.set_directory({{kSecondNode, {"127.0.0.1", relay_.get_port()}}});
  ASSERT_TRUE(forward_until([&] { return !node_.messages.empty(); }));
  EXPECT_THAT(node_.messages, ElementsAre("relayed"));
}

TEST_F(RefusalTest, RefusalWithAWrongTagHasNoEffect) {
  node_.endpoint.set_directory({{kSecondNode, {"127.0.0.1", relay_.get_port()}}});
  relay_.start_forging_refusals();
  const TestProcess& caller = start_unlisted_node();
  ASSERT_TRUE(forward_until([&] { return !node_.messages.empty(); }));
  EXPECT_THAT(notices_, IsEmpty());
  EXPECT_GT(caller.endpoint.get_counters().datagrams_rejected, 0);
}

TEST_F(SecurityTest, RefusesClientsBeyondTheLimit) {
  transport_.max_client_count = 1;
  TestProcess& node = start_node(kFirstNode);
  TestProcess& first = start_process(make_client_options(node));
  TestProcess& second = start_process(make_client_options(node));
  expect_delivery(first, node, "first");
  second.endpoint.send_message(to_peer_id(kFirstNode), "second", kReliable);
  expect_error(node, "max_client_count (1) is reached");
  EXPECT_THAT(second.connected_peers, IsEmpty());
  stop_process(first);
  expect_delivery(second, node, "third");
}

TEST_F(SecurityTest, CorruptReplayedAndResetDatagramsDoNotDisturbASession) {
  TestProcess& node = start_node(kFirstNode);
  Relay relay(node.options.listen_address);
  EndpointOptions options = make_client_options(node);
  options.directory[0].address.port = relay.get_port();
  TestProcess& client = start_process(options);
  for (std::size_t count = 1; count <= 3; ++count) {
    client.endpoint.send_message(to_peer_id(kFirstNode), std::to_string(count), kReliable);
    ASSERT_TRUE(run_until([&] {
      relay.forward_datagrams();
      return client.endpoint.get_backlog_bytes(to_peer_id(kFirstNode)) == 0;
    }));
    relay.start_corrupting();
  }
  EXPECT_THAT(node.messages, ElementsAre("1", "2", "3"));
  EXPECT_THAT(node.disconnected_peers, IsEmpty());
  EXPECT_THAT(client.disconnected_peers, IsEmpty());
  EXPECT_GT(node.endpoint.get_counters().datagrams_rejected, 100);
}

TEST_F(SecurityTest, RepeatedRequestsDoNotRestartAFinishedHandshake) {
  TestProcess& node = start_node(kFirstNode);
  Relay relay(node.options.listen_address);
  relay.start_repeating();
  EndpointOptions options = make_client_options(node);
  options.directory[0].address.port = relay.get_port();
  start_process(options).endpoint.send_message(to_peer_id(kFirstNode), "relayed", kReliable);
  ASSERT_TRUE(run_until([&] {
    relay.forward_datagrams();
    return !node.messages.empty();
  }));
  // This handshake finishes after the node has processed all the copies.
  expect_delivery(start_process(make_client_options(node)), node, "direct");
  EXPECT_EQ(node.errors, "");
}

TEST_F(SecurityTest, NodeServesClientsAfterRandomAndOversizedDatagrams) {
  TestProcess& node = start_node(kFirstNode);
  EndpointCounters counters;
  const UdpSocket socket(Address{"127.0.0.1", 0}, counters);
  const SocketAddress destination =
      resolve_address(node.options.listen_address, AF_INET, Lookup::kNumericOnly).addresses.at(0);
  std::mt19937 random;
  for (int index = 0; index < 1000; ++index) {
    Bytes body(index % 97 == 0 ? 20'000 : random() % 300, '\0');
    std::ranges::generate(body, [&] { return static_cast<char>(random()); });
    socket.send_datagram(
        destination, {.type = static_cast<DatagramType>(index % 5), .session = SessionId{random()}},
        body);
    node.endpoint.run_iteration(node);
  }
  expect_delivery(start_process(make_client_options(node)), node, "request");
  EXPECT_THAT(node.identities, ElementsAre("feed"));
}

TEST_F(SecurityTest, AcceptsThePreviousAuthorityUntilItIsRetired) {
  const fs::path directory = directory_ / "main";
  const TestProcess& first_node = start_node(kFirstNode);
  make_client_options(first_node);
  rotate_authority(directory);
  EXPECT_THAT([&] { rotate_authority(directory); }, throws_error("already has 2 authorities"));
  EXPECT_THAT([&] { retire_authority(directory); }, throws_error("renew it first"));
  EndpointOptions old_client = make_client_options(first_node);
  const auto call_new_node = [&]() -> const TestProcess& {
    const TestProcess& node = start_node(kFirstNode);
    old_client.directory = {node.get_entry()};
    start_process(old_client).endpoint.send_message(to_peer_id(kFirstNode), "hello", kReliable);
    EXPECT_TRUE(run_until([&] { return !node.messages.empty() || !node.errors.empty(); }));
    return node;
  };
  EXPECT_EQ(renew_certificates(directory, 1), 2);
  const TestProcess& node = call_new_node();
  EXPECT_THAT(node.messages, testing::ElementsAre("hello"));
  const CertificateExpiry expiry = node.endpoint.find_earliest_expiry();
  EXPECT_EQ(expiry.client_role, "");
  EXPECT_EQ(std::chrono::round<std::chrono::hours>(expiry.time - node.endpoint.read_clocks().wall),
            24h);

  retire_authority(directory);
  EXPECT_THAT(call_new_node().errors, testing::HasSubstr("certificate verify failed"));
}

TEST_F(SecurityTest, InterruptedRotationMustBeRepeated) {
  make_node_options(kFirstNode);
  const fs::path directory = directory_ / "main";
  fs::copy_file(directory / "ca.key", directory_ / "old.key");
  const fs::path old_certificate = directory_ / "old.pem";
  fs::copy_file(issue_node_certificate(directory, kFirstNode), old_certificate);
  rotate_authority(directory);
  fs::rename(directory_ / "old.key", directory / "ca.key");
  EXPECT_THAT([&] { renew_certificates(directory, 1); }, throws_error("did not finish"));
  EXPECT_THAT([&] { retire_authority(directory); }, throws_error("did not finish"));

  rotate_authority(directory);
  renew_certificates(directory, 1);
  retire_authority(directory);
  fs::rename(old_certificate, issue_node_certificate(directory, kFirstNode));
  EXPECT_THAT([&] { load_node_credentials(directory, kFirstNode); },
              throws_error("verification against ca.crt failed"));
}

TEST_F(SecurityTest, AuthorityIsNotCreatedAgainBesideItsCertificates) {
  make_node_options(kFirstNode);
  const fs::path directory = directory_ / "main";
  fs::rename(directory / "ca.crt", directory_ / "ca.crt");
  EXPECT_THAT([&] { create_authority(directory); }, throws_error("ca.crt is missing"));
  fs::rename(directory_ / "ca.crt", directory / "ca.crt");
  EXPECT_EQ(renew_certificates(directory, 1), 1);
}

TEST_F(SecurityTest, KeysArePrivateAndLoadingNamesAMisplacedFile) {
  make_node_options(kFirstNode);
  make_node_options(kSecondNode, "other");
  const fs::path directory = directory_ / "main";
  for (const char* name : {"ca.key", "node-0.0.pem"}) {
    EXPECT_EQ(fs::status(directory / name).permissions(),
              fs::perms::owner_read | fs::perms::owner_write);
  }
  const auto load_second = [&] { load_node_credentials(directory, kSecondNode); };
  EXPECT_THAT(load_second, throws_error("node-1.0.pem: No such file"));
  fs::rename(directory / "node-0.0.pem", directory / "node-1.0.pem");
  EXPECT_THAT(load_second,
              throws_error("node-1.0.pem: the certificate was not issued to node-1.0"));
  fs::rename(directory_ / "other/node-1.0.pem", directory / "node-1.0.pem");
  EXPECT_THAT(load_second, throws_error("node-1.0.pem: verification against ca.crt failed"));
}

}  // namespace
}  // namespace firmdb::net
