// Drives a ClientCore in simulated time. The test plays the nodes.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/client_core.h"
#include "protocol/client_messages.h"

namespace firmdb::client {

using namespace std::chrono_literals;

template <typename Message>
struct Sent {
  NodeId node;
  std::uint32_t term = 0;
  SendOptions options;
  Message message;
};

template <typename T>
Callback<T> append_to(std::vector<T>& results) {
  return [&results](T&& result) { results.push_back(std::move(result)); };
}

class CoreFixture : public testing::Test, private Network {
 protected:
  static constexpr SiteId kHome = 1;
  static constexpr std::size_t kMaxOutstandingRequests = 16;
  /// The site's clock minus the monotonic clock. The client's wall clock stays at 0.
  static constexpr Duration kSiteOffset = 1000h;

  explicit CoreFixture(ShardIndex home_shard_count = 1) {
    const ShardTopology shard{.replica_locations = {0, 0, 0}};
    topology_ = Topology(3, shard);
    topology_.extend_to(make_shard_id(kHome, home_shard_count - 1), shard);
    core_ = create_client_core({.topology = topology_,
                                .home_site = kHome,
                                .random_seed = 1,
                                .max_outstanding_requests = kMaxOutstandingRequests},
                               *this);
  }

  /// Returns the requests of one type that were sent since the last call.
  template <typename Message>
  std::vector<Sent<Message>> take_requests() {
    std::vector<Sent<Message>> requests;
    std::erase_if(sent_, [&](const Sent<protocol::Request>& sent) {
      const auto* message = std::get_if<Message>(&sent.message);
      if (message != nullptr) {
        requests.push_back({sent.node, sent.term, sent.options, *message});
      }
      return message != nullptr;
    });
    return requests;
  }

  void deliver_reply(NodeId node, std::uint32_t term, const protocol::Reply& reply) {
    const protocol::Envelope<protocol::Reply> envelope{.term = protocol::Term{term}, .body = reply};
    core_->on_message(to_peer_id(node), encode_bytes(envelope), now_);
    core_->poll(now_);
  }

  void announce_leader(NodeId node, std::uint32_t term) {
    deliver_reply(node, term,
                  protocol::LeaderInfo{
                      .is_leader = true,
                      .hello_sent_at = now_.monotonic,
                      .steady_time = WallTime(now_.monotonic.time_since_epoch() + kSiteOffset),
                      .shard_count = topology_.get_shard_count(node.site)});
  }

  /// Polls at exactly the times that the core asks for.
  void advance_time(Duration duration) {
    const MonotonicTime end = now_.monotonic + duration;
    for (MonotonicTime next = core_->poll(now_); next <= end; next = core_->poll(now_)) {
      now_.monotonic = std::max(now_.monotonic, next);
    }
    now_.monotonic = end;
  }

  Instant now_{MonotonicTime(1h), WallTime{}};
  Topology topology_;
  std::unique_ptr<ClientCore> core_;

 private:
  void send_message(PeerId peer, ByteView message, const SendOptions& options) override {
    // These replicas do not forward to each other.
    if (static_cast<Channel>(message.front()) == Channel::kForwarded) {
      return;
    }
    auto envelope = decode_bytes<protocol::Envelope<protocol::Request>>(message).value();
    sent_.push_back({to_node_id(peer), static_cast<std::uint32_t>(envelope.term), options,
                     std::move(envelope.body)});
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId /*peer*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }

  std::vector<Sent<protocol::Request>> sent_;
};

}  // namespace firmdb::client
