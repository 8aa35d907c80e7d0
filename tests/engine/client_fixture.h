// Follows change streams and repeats captured requests, for the tests of the client protocol.
#pragma once

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {

/// What one subscription has received.
struct ChangeFollower {
  std::vector<std::string> tables;
  std::vector<std::uint64_t> sequences;
  std::uint64_t missed_count = 0;
  std::optional<Reason> error;
};

class ClientProtocolTest : public EngineTest {
 public:
  using EngineTest::EngineTest;

  const ChangeFollower& follow_changes(ClientProcess& client, const StreamOptions& options = {}) {
    ChangeFollower& follower = followers_.emplace_back();
    const StreamHandler<Change> handler{
        .on_record =
            [&](std::uint64_t sequence, Change&& change) {
              follower.tables.push_back(change.table);
              follower.sequences.push_back(sequence);
            },
        .on_gap = [&](std::uint64_t, std::uint64_t count) { follower.missed_count += count; },
        .on_error = [&](const Error& error) { follower.error = error.reason; }};
    client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(), options, handler);
    run_for(100ms);
    return follower;
  }

  /// Updates a cursor at site 0. `sequence` nullopt drops it.
  static Reason update_cursor(ClientProcess& client, const std::string& name,
                              std::optional<std::uint64_t> sequence) {
    return client
        .run_request<std::optional<Error>>(&client::ClientCore::update_cursor, SiteId{0}, name,
                                           sequence)
        .value_or(Error())
        .reason;
  }

  static PublishResult publish_rows(ClientProcess& client, const std::string& table,
                                    const std::vector<Row>& rows) {
    return client.run_request<PublishResult>(&client::ClientCore::publish_readings, table, rows);
  }

  static std::string make_table_definition(std::string_view name) {
    return fmt::format(
        "CREATE TABLE {} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);",
        name);
  }

  /// Returns the first `Message` that a client sends while `action` runs.
  template <typename Message>
  Bytes capture_request(const std::function<void()>& action) {
    Bytes request;
    cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
      const auto envelope =
          host.node ? std::nullopt : decode_bytes<protocol::Envelope<protocol::Request>>(message);
      if (envelope && std::holds_alternative<Message>(envelope->body) && request.empty()) {
        request = message;
      }
    };
    action();
    cluster.get_world().send_observer = nullptr;
    EXPECT_FALSE(request.empty());
    return request;
  }

  /// Delivers a late copy of `request` to the leader of site 0.
  void repeat_request(ClientProcess& client, ByteView request) {
    client.get_endpoint().send_message(to_peer_id(get_leader(0).get_id()), request, {});
    run_for(200ms);
  }

 private:
  std::deque<ChangeFollower> followers_;
};

}  // namespace firmdb::sim
