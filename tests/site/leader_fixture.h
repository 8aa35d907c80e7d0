// The LeaderPort of site 0, with a network and a log that only store what they are given.
#pragma once

#include <gtest/gtest.h>

#include "site/leader_port.h"
#include "state/entry_compression.h"
#include "tests/state/state_fixture.h"

namespace firmdb::site {

struct FakeNetwork final : Network {
  void send_message(PeerId peer, ByteView message, const SendOptions& options) override {
    // A transcript lists each message once, without its relayed copies.
    if (std::holds_alternative<Relayed>(decode_bytes<Envelope>(message)->message)) {
      ++relayed_count;
      return;
    }
    last_options = options;
    messages.emplace_back(to_node_id(peer).site, message);
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId /*peer*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }

  std::vector<std::pair<SiteId, Bytes>> messages;
  SendOptions last_options;
  std::size_t relayed_count = 0;
};

struct FakeLog final : replication::ReplicatedLog {
  void propose_entry(ByteView entry) override {
    Bytes buffer;
    entries.emplace_back(state::decompress_entry(entry, buffer).value());
  }
  std::uint64_t request_confirmation() override { return confirmed_round + 1; }
  [[nodiscard]] std::uint64_t get_confirmed_round() const override { return confirmed_round; }
  [[nodiscard]] Duration get_write_time() const override { return {}; }

  /// The records of the entries that are proposed but not applied.
  std::deque<Bytes> entries;
  std::uint64_t confirmed_round = 0;
};

struct LeaderFixture : state::StateFixture {
  static constexpr SiteId kSiteCount = 5;

  LeaderFixture() { start_term(); }

  /// Discards the unapplied entries. Everything that refers to `port` must be destroyed first.
  void start_term() {
    const state::Term term{++term_count};
    log.entries.clear();
    router.set_own_term(term);
    port = std::make_unique<LeaderPort>(node, router, term, LogWriter(node, log, state.clock));
  }

  void propose_entry() {
    port->log.expedite_entry(WallTime());
    port->log.poll();
  }

  /// Applies the proposed entries, but none that `observer` proposes.
  void apply_entries(state::StateObserver& observer) {
    for (const Bytes& records : std::exchange(log.entries, {})) {
      state.apply_records(records, observer);
      port->log.on_entry_applied();
    }
    ++log.confirmed_round;
    port->log.run_passed_barriers();
  }

  FakeNetwork network;
  FakeLog log;
  NodeContext node{.topology = Topology(kSiteCount, {.replica_locations = {0}}),
                   .network = network};
  SiteRouter router{node};
  std::uint32_t term_count = 0;
  std::unique_ptr<LeaderPort> port;
};

}  // namespace firmdb::site
