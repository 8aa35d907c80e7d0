// One node sends open-loop requests to peers that echo them, and a log stream to two of the peers.
// Prints that node's CPU use, datagram and wake-up rates, and the round trip of the requests.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include <deque>
#include <random>
#include <thread>

#include "experiments/transport/measurement.h"
#include "net/clocks.h"
#include "net/endpoint.h"

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRunTime = 1s;
constexpr Duration kWorkUnit = 20us;
constexpr std::size_t kMaxRequestBytes = 150;
constexpr std::size_t kLogMessageBytes = 15'000;

struct Settings {
  SiteId peer_count = 10;
  double request_rate = 600'000;
  double log_megabyte_rate = 100;
  int linger_us = 300;
  std::size_t datagram_bytes = 0;
  double rtt_ms = 0;
  bool is_saturated = false;
  bool use_send_thread = true;
};

class EchoNode : public Actor {
 public:
  explicit EchoNode(EndpointOptions options) : endpoint(std::move(options)) {}

  void on_connect(PeerId /*peer*/, std::string_view /*identity*/, Instant /*now*/) override {}
  void on_disconnect(PeerId /*peer*/, Instant /*now*/) override {}
  void on_message(PeerId peer, ByteView message, Instant /*now*/) override {
    if (!message.empty() && message.size() <= kMaxRequestBytes) {
      send_request(peer, message);
    }
  }
  MonotonicTime poll(Instant /*now*/) override { return MonotonicTime::max(); }

  void send_request(PeerId peer, ByteView message) {
    endpoint.send_message(peer, message,
                          {.priority = static_cast<Priority>(message.size() % 4), .lifetime = 10s});
  }

  Endpoint endpoint;
};

class LoadNode : public EchoNode {
 public:
  LoadNode(EndpointOptions options, const Settings& settings)
      : EchoNode(std::move(options)), settings_(settings) {}

  void on_message(PeerId /*peer*/, ByteView message, Instant now) override {
    if (++response_count_ % 16 == 0) {
      const MonotonicTime sent_at{Duration(ByteReader(message).read_fixed64())};
      round_trips_.push_back(now.monotonic - sent_at);
    }
  }

  MonotonicTime poll(Instant now) override {
    if (endpoint.get_counters().session_count < settings_.peer_count) {
      return MonotonicTime::max();
    }
    if (!start_) {
      start_ = now.monotonic;
      start_cpu_seconds_ = read_thread_cpu_seconds();
    }
    const Duration elapsed = now.monotonic - *start_;
    send_due_messages(std::chrono::duration<double>(std::min(elapsed, kRunTime)).count(),
                      now.monotonic);
    if (elapsed >= kRunTime && (response_count_ == request_count_ || elapsed >= 3 * kRunTime)) {
      endpoint.stop();
    }
    if (!settings_.is_saturated || elapsed >= kRunTime) {
      return now.monotonic + 100us;
    }
    for (const MonotonicTime end = read_monotonic_clock() + kWorkUnit;
         read_monotonic_clock() < end;) {
    }
    work_time_ += kWorkUnit;
    return now.monotonic;
  }

  /// Returns true if every request was answered. Call it on the loop thread.
  bool print_report(MonotonicTime connect_start) {
    const EndpointCounters& counters = endpoint.get_counters();
    std::ranges::sort(round_trips_);
    fmt::print(
        "work {} ms, connect {} ms, CPU {:.0f} ms, datagrams {} out {} in, wake-ups {}, "
        "retransmissions {}, "
        "round trip p50 {} us p99 {} us, unanswered {}\n",
        work_time_ / 1ms, (*start_ - connect_start) / 1ms,
        (read_thread_cpu_seconds() - start_cpu_seconds_) * 1e3, counters.datagrams_sent,
        counters.datagrams_received, counters.wakeups, counters.retransmissions,
        round_trips_.at(round_trips_.size() / 2).count(),
        round_trips_.at(round_trips_.size() * 99 / 100).count(), request_count_ - response_count_);
    return request_count_ == response_count_;
  }

 private:
  void send_due_messages(double elapsed_seconds, MonotonicTime now) {
    std::memcpy(payload_.data(), &now, sizeof now);
    for (; request_count_ < settings_.request_rate * elapsed_seconds; ++request_count_) {
      const std::uint32_t sample = random_();
      send_request(to_peer_id({static_cast<SiteId>(1 + sample % settings_.peer_count), 0}),
                   {payload_.data(), kMaxRequestBytes - sample % 131});
    }
    for (; log_count_ * kLogMessageBytes < settings_.log_megabyte_rate * 1e6 * elapsed_seconds;
         ++log_count_) {
      endpoint.send_message(to_peer_id({static_cast<SiteId>(1 + log_count_ % 2), 0}), payload_,
                            {.priority = kCompletionPriority, .lifetime = 1s, .is_urgent = true});
    }
  }

  const Settings settings_;
  std::optional<MonotonicTime> start_;
  double start_cpu_seconds_ = 0;
  Duration work_time_{};
  std::size_t request_count_ = 0;
  std::size_t response_count_ = 0;
  std::size_t log_count_ = 0;
  std::vector<Duration> round_trips_;
  Bytes payload_ = Bytes(kLogMessageBytes, 'x');
  std::minstd_rand random_{std::random_device()()};
};

bool run_benchmark(const Settings& settings) {
  const TemporaryAuthority authority;
  const std::size_t site_count = settings.peer_count + 1;
  const auto emulation = LinkEmulation::create_in_memory(
      {.rtt_ms = std::vector(site_count, std::vector(site_count, settings.rtt_ms)),
       .jitter_mean_ms = 0.2,
       .jitter_max_ms = 2,
       .loss_ratio = 0.0001,
       .bandwidth_mbps = 1000});
  const auto make_options = [&](SiteId site) {
    return EndpointOptions{.credentials = authority.issue_credentials({site, 0}),
                           .node = NodeId{site, 0},
                           .listen_address = {"127.0.0.1", 0},
                           .location = site,
                           .emulation = settings.rtt_ms > 0 ? emulation : nullptr,
                           .transport = {.max_datagram_bytes = settings.datagram_bytes,
                                         .remote_linger = Duration(settings.linger_us),
                                         .use_send_thread = settings.use_send_thread}};
  };
  LoadNode sender(make_options(0), settings);
  Directory directory{{{0, 0}, {"127.0.0.1", sender.endpoint.get_port()}}};
  std::deque<EchoNode> peers;
  std::deque<std::jthread> threads;
  for (SiteId site = 1; site <= settings.peer_count; ++site) {
    EchoNode& peer = peers.emplace_back(make_options(site));
    peer.endpoint.set_directory({directory.front()});
    directory.push_back({{site, 0}, {"127.0.0.1", peer.endpoint.get_port()}});
    threads.emplace_back([&peer] { peer.endpoint.run(peer); });
  }
  sender.endpoint.set_directory(directory);
  sender.endpoint.post([&] {
    for (const DirectoryEntry& entry : directory) {
      sender.send_request(to_peer_id(entry.node), "");
    }
  });
  const MonotonicTime connect_start = read_monotonic_clock();
  sender.endpoint.run(sender);
  for (EchoNode& peer : peers) {
    peer.endpoint.stop();
  }
  return sender.print_report(connect_start);
}

}  // namespace
}  // namespace firmdb::net

int main(int argument_count, char** arguments) {
  firmdb::net::Settings settings;
  CLI::App app("Loads one endpoint for a second");
  app.add_option("--peers", settings.peer_count)->check(CLI::Range(2, 200));
  app.add_option("--requests", settings.request_rate, "Requests per second");
  app.add_option("--log-megabytes", settings.log_megabyte_rate, "Log MB per second, in total");
  app.add_option("--linger-us", settings.linger_us);
  app.add_option("--datagram-bytes", settings.datagram_bytes);
  app.add_option("--rtt-ms", settings.rtt_ms, "Above 0, enables link emulation");
  app.add_flag("--saturate", settings.is_saturated, "Fill the spare time with work");
  app.add_flag("!--no-send-thread", settings.use_send_thread);
  CLI11_PARSE(app, argument_count, arguments);
  return firmdb::net::run_benchmark(settings) ? 0 : 1;
}
