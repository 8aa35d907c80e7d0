// A link that is shaped by a token bucket passes a short burst at any rate after it has been idle.
#include "tests/net/connection_fixture.h"

namespace firmdb::net::simulated {
namespace {

/// The parameter is the one-way delay in microseconds.
class TokenBucketTest : public testing::TestWithParam<int> {
 protected:
  /// 4 Mbit/s, a bucket of 32 KiB and a queue of 64 KiB.
  static constexpr Duration kByteTime = 2us;
  static constexpr Duration kBucketTime = (32 << 10) * kByteTime;
  static constexpr Duration kQueueTime = (64 << 10) * kByteTime;
  static constexpr std::size_t kMaxRunBytes = 65'000;
  static constexpr std::size_t kHeaderBytes = 90;

  void write_packets(End& from, End& to) {
    // The kernel's shaper passes a run of datagrams together, and charges afterwards.
    MonotonicTime departure = now_;
    std::size_t run_bytes = 0;
    const std::size_t max_run_bytes = std::min(from.connection.get_max_run_bytes(), kMaxRunBytes);
    from.connection.write_packets(now_, scratch_, [&](ByteView packet) {
      if (&from == &sender_) {
        if (run_bytes == 0 || run_bytes + packet.size() > max_run_bytes) {
          run_bytes = 0;
          departure = std::max(idle_time_, now_);
        }
        run_bytes += packet.size();
        if (idle_time_ > now_ + kQueueTime) {
          return;
        }
        idle_time_ = std::max(idle_time_, now_ - kBucketTime) +
                     (static_cast<int>(packet.size() + kHeaderBytes) * kByteTime);
      }
      link_.emplace(departure + Duration(GetParam()), std::pair(&to, Bytes(packet)));
    });
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100us) {
      for (; !link_.empty() && link_.begin()->first <= now_; link_.erase(link_.begin())) {
        const auto& [to, packet] = link_.begin()->second;
        to->connection.receive_packet(packet, link_.begin()->first, now_,
                                      [&](ByteView message) { record_message(message); });
      }
      write_packets(sender_, receiver_);
      write_packets(receiver_, sender_);
    }
  }

  void record_message(ByteView message) {
    if (message.front() == 'x') {
      bulk_bytes_ += message.size();
    } else {
      delays_.push_back(now_ - kStart - Duration(std::stoll(Bytes(message)) + GetParam()));
    }
  }

  MonotonicTime now_ = kStart;
  MonotonicTime idle_time_;
  End sender_{0, {1351, 512 << 10}};
  End receiver_{1, {1351, 512 << 10}};
  std::multimap<MonotonicTime, std::pair<End*, Bytes>> link_;
  ByteWriter scratch_;
  std::vector<Duration> delays_;
  std::size_t bulk_bytes_ = 0;
};

// The source stops while the link delays it, as a home does, so the bucket keeps refilling.
TEST_P(TokenBucketTest, CriticalMessagesBypassASourceThatSheds) {
  bool is_shedding = false;
  for (int step = 0; step < 3000; ++step) {
    if (step == 500) {
      delays_.clear();
      bulk_bytes_ = 0;
    }
    if (step % 10 == 0) {
      is_shedding = sender_.connection.get_min_prompt_priority(25ms) > 0;
    }
    for (int index = 0; index < 20 && step >= 50 && !is_shedding; ++index) {
      sender_.queue.push_message(Bytes(150, 'x'), kReliable, now_);
    }
    sender_.queue.push_message(std::to_string((now_ - kStart).count()),
                               {.priority = 15, .lifetime = 10s}, now_);
    run_for(2ms);
  }
  std::ranges::sort(delays_);
  EXPECT_LE(delays_.at(delays_.size() * 95 / 100), 40ms);
  // The link carries 2.5 MB in that time, with the headers and the critical messages.
  EXPECT_GE(bulk_bytes_, 1'500'000U);
}

INSTANTIATE_TEST_SUITE_P(, TokenBucketTest, testing::Values(100, 5000));

}  // namespace
}  // namespace firmdb::net::simulated
