// Delivers arbitrary replies to a ClientCore that has one operation of each kind outstanding, and
// checks that each operation still ends with exactly one callback.
#include "base/assert.h"
#include "client/client_core.h"
#include "protocol/client_messages.h"

namespace firmdb::client {
namespace {

struct DiscardingNetwork final : Network {
  void send_message(PeerId, ByteView, const SendOptions&) override {}
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId) const override { return {}; }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId) const override { return 0; }
};

/// `unfinished_count` follows the operations' callbacks.
void start_operations(ClientCore& core, Instant now, int& unfinished_count) {
  const auto make_callback = [&] {
    ++unfinished_count;
    return [&unfinished_count](auto&&) { --unfinished_count; };
  };
  const protocol::LeaderInfo leader{.is_leader = true, .hello_sent_at = now.monotonic};
  ByteWriter writer;
  protocol::encode_envelope<protocol::Reply>(writer, protocol::Term{1}, leader);
  core.on_message(to_peer_id({}), writer.get_view(), now);

  const TransactionTicket ticket = core.create_ticket({}, now.monotonic);
  core.begin_transaction(ticket, make_callback(), now);
  core.execute_statement(ticket.id, "SELECT 1", {}, make_callback(), now);
  core.commit_transaction(ticket.id, now);
  core.publish_readings("t", {{0, 1}}, make_callback(), now);
  core.get_outcome(ticket.id, make_callback(), now);
  core.apply_definitions("", make_callback(), now);
  core.fetch_catalog(make_callback(), now);
  core.scan_table({}, make_callback(), now);
  core.get_node_status({}, make_callback(), now);
  core.transfer_leadership(0, 0, {}, make_callback(), now);
  core.follow_outcomes(core.create_stream_id(), {}, {.on_error = make_callback()}, now);
  core.follow_changes(core.create_stream_id(), {}, {.on_error = make_callback()}, now);
}

void deliver_replies(ByteReader input) {
  DiscardingNetwork network;
  const auto core =
      create_client_core({.topology = Topology(1, {.replica_locations = {0, 0, 0}})}, network);
  Instant now;
  int unfinished_count = 0;
  start_operations(*core, now, unfinished_count);
  while (!input.is_at_end()) {
    const std::uint8_t control = input.read_byte();
    now.monotonic += std::chrono::milliseconds(control / 4);
    core->on_message(PeerId{control % 4U}, input.read_raw(input.read_byte()), now);
    core->poll(now);
  }
  core->close(now);
  FIRMDB_ASSERT(unfinished_count == 0);
}

}  // namespace
}  // namespace firmdb::client

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  firmdb::client::deliver_replies(firmdb::ByteReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}
