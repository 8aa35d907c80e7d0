// A client behind an address translator.
#include "net/udp_socket.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

class Translator {
 public:
  explicit Translator(const Address& node)
      : node_(resolve_address(node, AF_INET, Lookup::kNumericOnly).addresses.at(0)) {
    change_port();
  }

  /// The previous port stays bound, so the new one differs.
  void change_port() { outer_sockets_.emplace_back(Address{"127.0.0.1", 0}, counters_); }
  [[nodiscard]] std::uint16_t get_port() const { return inner_socket_.get_address().get_port(); }

  void forward_datagrams() {
    for (const ReceivedDatagram& datagram : inner_socket_.receive_batch()) {
      client_ = datagram.source;
      forward_datagram(outer_sockets_.back(), node_, datagram.bytes);
    }
    for (const ReceivedDatagram& datagram : outer_sockets_.back().receive_batch()) {
      forward_datagram(inner_socket_, client_, datagram.bytes);
    }
  }

 private:
  static void forward_datagram(UdpSocket& socket, const SocketAddress& destination,
                               ByteView bytes) {
    socket.send_datagram(destination, parse_envelope(bytes).value(),
                         bytes.substr(sizeof(Envelope)));
  }

  EndpointCounters counters_;
  UdpSocket inner_socket_{Address{"127.0.0.1", 0}, counters_};
  std::list<UdpSocket> outer_sockets_;
  SocketAddress node_;
  SocketAddress client_;
};

using AddressTranslationTest = EndpointTest;

TEST_F(AddressTranslationTest, ClientReconnectsAfterItsPortChanges) {
  transport_.idle_timeout = 1h;
  TestProcess& node = start_node(kFirstNode);
  Translator translator(node.options.listen_address);
  EndpointOptions options = make_client_options(node);
  options.directory[0].address.port = translator.get_port();
  TestProcess& client = start_process(options);
  for (const std::string message : {"first port", "second port"}) {
    client.endpoint.send_message(to_peer_id(kFirstNode), message, kReliable);
    ASSERT_TRUE(run_until([&] {
      translator.forward_datagrams();
      return client.endpoint.get_backlog_bytes(to_peer_id(kFirstNode)) == 0 &&
             std::ranges::count(node.messages, message) > 0;
    }));
    translator.change_port();
  }
  EXPECT_THAT(node.connected_peers, testing::SizeIs(2));
}

}  // namespace
}  // namespace firmdb::net
