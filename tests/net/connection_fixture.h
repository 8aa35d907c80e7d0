// Two connections joined by a link in simulated time.
#pragma once

#include <gmock/gmock.h>

#include <random>

#include "net/connection.h"
#include "net/link_emulation.h"

namespace firmdb::net::simulated {

using namespace std::chrono_literals;

inline constexpr ConnectionOptions kOptions{.max_packet_bytes = 1351,
                                            .receive_window_bytes = 64 << 10};
inline constexpr MonotonicTime kStart{1s};
inline constexpr Duration kDelay = 5ms;
inline constexpr SendOptions kReliable{.lifetime = 60s};

struct End {
  SiteId location = 0;
  ConnectionOptions options = kOptions;
  EndpointCounters counters;
  SendQueue queue{4 * kMaxMessageBytes, options.max_packet_bytes, counters};
  Connection connection{options, queue, counters, kStart};
  std::vector<Bytes> messages;
  std::size_t packet_count = 0;
  std::size_t byte_count = 0;
  /// It sends and reads nothing before this time.
  MonotonicTime paused_until;
  /// Its kernel is paused too, so it dates a packet's arrival after the pause.
  bool is_machine_paused = false;
  MonotonicTime stalled_until;
};

class ConnectionTest : public testing::TestWithParam<unsigned> {
 protected:
  explicit ConnectionTest(const ConnectionOptions& options = kOptions)
      : sender_{0, options}, receiver_{1, options} {}

  void send_message(ByteView message, const SendOptions& options) {
    sender_.queue.push_message(message, options, now_);
    write_packets(sender_, receiver_);
  }

  void write_packets(End& from, End& to) {
    from.connection.write_packets(now_, scratch_, [&](ByteView packet) {
      EXPECT_LE(packet.size(), from.options.max_packet_bytes);
      ++from.packet_count;
      from.byte_count += packet.size();
      for (int copy = draw_event(duplicate_ratio_) ? 2 : 1; copy > 0; --copy) {
        const auto arrival =
            emulation_->transmit_datagram(from.location, to.location, packet.size(), now_, {});
        if (arrival && !draw_event(loss_ratio_)) {
          const Duration jitter(random_() % (max_jitter_.count() + 1));
          if (max_stall_ > Duration() && *arrival > to.stalled_until) {
            to.stalled_until = *arrival + Duration(random_() % max_stall_.count());
          }
          link_.emplace(std::max(*arrival + jitter, to.stalled_until),
                        std::pair(&to, Bytes(packet)));
        }
      }
    });
  }

  void deliver_packets() {
    for (auto entry = link_.begin(); entry != link_.end() && entry->first <= now_;) {
      End& to = *entry->second.first;
      if (now_ < to.paused_until) {
        ++entry;
        continue;
      }
      const MonotonicTime arrived_at =
          to.is_machine_paused ? std::max(entry->first, to.paused_until) : entry->first;
      EXPECT_TRUE(to.connection.receive_packet(
          entry->second.second, arrived_at, now_,
          [&](ByteView message) { to.messages.emplace_back(message); }));
      entry = link_.erase(entry);
    }
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 100us;
      deliver_packets();
      for (const auto& [from, to] : {std::pair(&sender_, &receiver_), {&receiver_, &sender_}}) {
        if (std::max(from->connection.get_next_write_time(), from->paused_until) <= now_) {
          write_packets(*from, *to);
        }
      }
    }
  }

  void measure_round_trip() {
    sender_.connection.request_ack();
    run_for(20ms);
    sender_.packet_count = 0;
  }

  void send_and_lose(ByteView message, const SendOptions& options) {
    loss_ratio_ = 1;
    send_message(message, options);
    loss_ratio_ = 0;
  }

  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(random_); }

  MonotonicTime now_ = kStart;
  End sender_;
  End receiver_;
  std::shared_ptr<LinkEmulation> emulation_ =
      LinkEmulation::create_in_memory({.rtt_ms = {{0, 10}, {10, 0}}});
  double loss_ratio_ = 0;
  double duplicate_ratio_ = 0;
  Duration max_jitter_{};
  /// The hosts forward packets only between random stalls of up to this duration.
  Duration max_stall_{};
  std::mt19937 random_;
  std::multimap<MonotonicTime, std::pair<End*, Bytes>> link_;
  ByteWriter scratch_;
};

}  // namespace firmdb::net::simulated
