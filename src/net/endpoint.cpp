#include "net/endpoint.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/cpu_affinity.h"
#include "net/cpu_saturation.h"
#include "net/iteration_pacer.h"
#include "net/load_monitor.h"
#include "net/loop_lease.h"
#include "net/transport.h"
#include "net/worker_pool.h"

namespace firmdb::net {
namespace {

/// If the socket was read longer ago than this, it is read again before Actor::poll, so that a
/// pause of this process does not look like the silence of its peers.
constexpr Duration kMaxInputAge = std::chrono::microseconds(500);
constexpr int kMaxReceiveBatchCount = 8;
/// Timers run only between reads of the socket, so a backlog must not prolong one. The second batch
/// is exempt, because of kMaxInputAge.
constexpr Duration kMaxDrainTime = std::chrono::milliseconds(2);

/// A longer interval is a stall, or the sleep of an idle loop.
constexpr Duration kMaxPollInterval = std::chrono::microseconds(2500);

/// A smaller shortage has no effect that would justify reading the statistics of every CPU.
constexpr double kMinSampledShortage = 0.02;

constexpr Duration kMaxMaintenanceInterval = std::chrono::seconds(1);
constexpr Duration kMaintenanceBatchInterval = std::chrono::milliseconds(10);
/// The kernel looks for an idle CPU when a thread wakes. Without this sleep, a saturated leader can
/// share one with another for 200 ms: journal/cpu-placement.md.
constexpr Duration kMigrationSleep = std::chrono::microseconds(30);
constexpr unsigned long kTimerSlackNs = 10'000;
/// A tenth of the normal CPU share. With SCHED_IDLE, a saturated node would never load a catalog.
constexpr int kLowPriorityNiceIncrement = 10;

EndpointOptions validate_options(EndpointOptions options) {
  const std::size_t byte_count = options.transport.max_datagram_bytes;
  if (byte_count != 0 && (byte_count < kMinDatagramBytes || byte_count > kMaxDatagramBytes)) {
    throw std::runtime_error(fmt::format("max_datagram_bytes is {}, but must be 0 or from {} to {}",
                                         byte_count, kMinDatagramBytes, kMaxDatagramBytes));
  }
  return options;
}

}  // namespace

class Endpoint::Loop {
 public:
  explicit Loop(EndpointOptions options) : context(std::move(options)), transport(context) {}

  /// Returns when the next iteration is due.
  MonotonicTime run_iteration(Actor& actor) {
    context.actor = &actor;
    context.refresh_now();
    context.poller.run_posted_functions();
    drain_socket(actor);
    const MonotonicTime poll_time = poll_actor(actor);
    transport.flush_peers(context.now.monotonic);
    context.actor = nullptr;
    return std::min({poll_time, transport.get_next_time(), maintenance_time_});
  }

  void sample_cpus(MonotonicTime now) {
    pacer.add_sample(read_cpu_wait_time(), now);
    if (is_paced && !context.options.shares_cpus &&
        pacer.get_cpu_shortage() > kMinSampledShortage && saturation.is_sample_due(now)) {
      std::ifstream statistics("/proc/stat");
      saturation.add_sample(statistics, list_allowed_cpus(), now);
    }
  }

  /// Created on demand, because an epoll instance adds a callback to each received datagram.
  int get_epoll_descriptor() {
    if (!epoll_) {
      epoll_.emplace(::epoll_create1(EPOLL_CLOEXEC), "create an epoll instance");
      const auto [client_socket, node_socket] = context.socket.get_descriptors();
      for (const int descriptor :
           {client_socket, node_socket, context.poller.get_wake_descriptor()}) {
        epoll_event event{.events = EPOLLIN};
        check_system_call(
            descriptor < 0 || ::epoll_ctl(epoll_->get(), EPOLL_CTL_ADD, descriptor, &event) == 0,
            "add to an epoll instance");
      }
    }
    return epoll_->get();
  }

  LoopContext context;
  Transport transport;
  LoopLease lease{context.poller};
  WorkerPool workers{context.poller, 0};
  WorkerPool low_priority_workers{context.poller, kLowPriorityNiceIncrement};
  IterationPacer pacer;
  CpuSaturation saturation;
  bool is_paced = true;
  bool is_stopped = false;

 private:
  // Another stall may follow before the backlog is read, and the two would look like a failure.
  void send_overdue_heartbeats(Actor& actor) {
    if (context.now.monotonic - polled_at_ > kMaxPollInterval) {
      polled_at_ = context.now.monotonic;
      actor.send_heartbeats(context.now);
      transport.flush_peers(polled_at_);
    }
  }

  // Clients get one batch in each iteration, and more only while no node's datagram waits.
  void drain_socket(Actor& actor) {
    const MonotonicTime end_time = context.refresh_now().monotonic + kMaxDrainTime;
    const auto send_heartbeats = [&] { send_overdue_heartbeats(actor); };
    for (int count = 0; count < kMaxReceiveBatchCount; ++count) {
      const MonotonicTime start = context.now.monotonic;
      send_heartbeats();
      bool has_more = transport.receive_datagrams(Origin::kNode, send_heartbeats);
      if (count == 0 || !has_more) {
        has_more = transport.receive_datagrams(Origin::kClient, send_heartbeats) || has_more;
      }
      const MonotonicTime now = context.refresh_now().monotonic;
      if (now - start < kMaxInputAge && !has_more) {
        break;
      }
      if (count > 0 && now >= end_time) {
        transport.receive_datagrams(Origin::kNode, send_heartbeats);
        context.refresh_now();
        break;
      }
    }
    if (const MonotonicTime now = context.now.monotonic; now >= maintenance_time_) {
      const Duration interval =
          transport.get_peers().maintain_peers(now)
              ? std::min(context.options.transport.idle_timeout / 8, kMaxMaintenanceInterval)
              : kMaintenanceBatchInterval;
      maintenance_time_ = context.refresh_now().monotonic + interval;
    }
  }

  MonotonicTime poll_actor(Actor& actor) {
    const MonotonicTime slice_end = context.now.monotonic + pacer.get_interval();
    while (true) {
      const Instant start = context.now;
      polled_at_ = start.monotonic;
      const MonotonicTime poll_time = actor.poll(start);
      const bool has_more = poll_time <= start.monotonic;
      if (context.refresh_now().monotonic >= slice_end || !has_more) {
        return poll_time;
      }
    }
  }

  MonotonicTime maintenance_time_;
  MonotonicTime polled_at_;
  std::optional<Descriptor> epoll_;
};

Endpoint::Endpoint(EndpointOptions options)
    : loop_(std::make_unique<Loop>(validate_options(std::move(options)))) {}

Endpoint::~Endpoint() { loop_->lease.stop_grants(); }

void Endpoint::run(Actor& actor) {
  LoopContext& context = loop_->context;
  ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  LoadMonitor load(read_monotonic_clock());
  IterationPacer& pacer = loop_->pacer;
  MonotonicTime start = read_monotonic_clock();
  const auto wait_until = [&](MonotonicTime deadline, std::span<const int> sockets) {
    const MonotonicTime sent_at = read_monotonic_clock();
    if (const auto blocked_time = context.poller.wait_until(deadline, sockets)) {
      load.add_blocked_time(*blocked_time);
      ++context.counters.wakeups;
    }
    const MonotonicTime end = read_monotonic_clock();
    context.counters.add_iteration(start, context.now.monotonic, sent_at, deadline, end);
    return end;
  };
  while (true) {
    const std::uint64_t received_count = context.counters.datagrams_received;
    const MonotonicTime deadline = loop_->run_iteration(actor);
    if (loop_->is_stopped) {
      break;
    }
    const MonotonicTime now = context.now.monotonic;
    loop_->transport.set_busy(load.update_state(now));
    if ((loop_->is_paced || context.options.shares_cpus) && pacer.is_sample_due(now)) {
      loop_->sample_cpus(now);
    }
    // After a lone datagram the loop is nearly idle, and reacts to the next one at once.
    const MonotonicTime paced_start = start + pacer.get_interval();
    if (loop_->is_paced && deadline > now && paced_start > now &&
        (deadline <= paced_start || context.counters.datagrams_received > received_count + 1)) {
      loop_->transport.flush_peers(paced_start - IterationPacer::kMinInterval);
      start = wait_until(paced_start, {});
    } else if (loop_->is_paced && context.options.shares_cpus &&
               deadline <= now + kMigrationSleep && pacer.take_migration_request()) {
      start = wait_until(read_monotonic_clock() + kMigrationSleep, {});
    } else {
      start = wait_until(deadline, context.socket.get_descriptors());
    }
  }
  loop_->transport.set_busy(false);
  loop_->transport.flush_peers(kNever);
  loop_->lease.stop_grants();
  loop_->workers.stop_threads();
  loop_->low_priority_workers.stop_threads();
}

MonotonicTime Endpoint::run_iteration(Actor& actor) {
  LoopContext& context = loop_->context;
  context.poller.end_external_wait();
  const MonotonicTime deadline = loop_->run_iteration(actor);
  return context.poller.begin_external_wait() ? deadline : context.now.monotonic;
}

int Endpoint::get_descriptor() const { return loop_->get_epoll_descriptor(); }

void Endpoint::stop() {
  post([this] { loop_->is_stopped = true; });
}

void Endpoint::post(std::function<void()> function) {
  loop_->context.poller.post_function(std::move(function));
}

void Endpoint::wake() { loop_->context.poller.wake_loop(); }

void Endpoint::set_pacing(bool is_enabled) { loop_->is_paced = is_enabled; }

void Endpoint::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  loop_->context.poller.watch_descriptor(descriptor, std::move(on_readable));
}

void Endpoint::unwatch_descriptor(int descriptor) {
  loop_->context.poller.unwatch_descriptor(descriptor);
}

void Endpoint::set_directory(Directory directory) {
  post([this, directory = std::move(directory)] {
    loop_->transport.get_peers().set_directory(directory);
  });
}

void Endpoint::set_error_handler(std::function<void(std::string_view)> handler) {
  loop_->context.error_handler = std::move(handler);
}

void Endpoint::set_refusal_handlers(std::function<Bytes(NodeId)> encode_notice,
                                    std::function<void(NodeId, ByteView, Instant)> handle_notice) {
  loop_->context.encode_refusal_notice = std::move(encode_notice);
  loop_->context.handle_refusal_notice = std::move(handle_notice);
}

Instant Endpoint::read_clocks() const { return loop_->context.clocks.read_instant(); }

std::uint16_t Endpoint::get_port() const { return loop_->context.socket.get_address().get_port(); }

const EndpointCounters& Endpoint::get_counters() const { return loop_->context.counters; }

CertificateExpiry Endpoint::find_earliest_expiry() const {
  return loop_->transport.get_peers().find_earliest_expiry();
}

void Endpoint::send_message(PeerId peer, ByteView message, const SendOptions& options) {
  const LoopContext& context = loop_->context;
  loop_->transport.send_message(
      peer, message, options,
      context.actor != nullptr ? context.now.monotonic : read_monotonic_clock());
}

std::optional<Duration> Endpoint::get_round_trip(PeerId peer) const {
  const Peer* found = loop_->transport.get_peers().find_peer(peer);
  return found != nullptr && found->session ? found->session->connection.get_round_trip()
                                            : std::nullopt;
}

std::optional<SessionVersion> Endpoint::get_session_version(PeerId peer) const {
  const Peer* found = loop_->transport.get_peers().find_peer(peer);
  return found != nullptr && found->session ? std::optional(found->session->version) : std::nullopt;
}

double Endpoint::get_cpu_shortage() const {
  if (loop_->context.options.shares_cpus) {
    return loop_->pacer.get_shared_cpu_shortage();
  }
  return loop_->is_paced ? loop_->pacer.get_cpu_shortage() * loop_->saturation.get_ratio() : 0;
}

Duration Endpoint::get_receive_delay() const { return loop_->context.receive_delay; }

std::size_t Endpoint::get_backlog_bytes(PeerId peer) const {
  const Peer* found = loop_->transport.get_peers().find_peer(peer);
  if (found == nullptr) {
    return 0;
  }
  return found->queue.get_byte_count() +
         (found->session ? found->session->connection.get_in_flight_bytes() : 0);
}

Priority Endpoint::get_min_prompt_priority(PeerId peer, Duration max_delay) const {
  const Peer* found = loop_->transport.get_peers().find_peer(peer);
  return found != nullptr && found->session
             ? found->session->connection.get_min_prompt_priority(max_delay)
             : 0;
}

std::size_t Endpoint::get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                      std::size_t max_bytes) const {
  const Peer* found = loop_->transport.get_peers().find_peer(peer);
  return found != nullptr && found->session
             ? found->session->connection.get_spare_bytes(priority, max_delay, max_bytes)
             : 0;
}

void Endpoint::submit_work(std::function<void()> work, std::function<void()> completion) {
  submit_request_work(kMaxCriticality, std::move(work), std::move(completion));
}

void Endpoint::submit_request_work(Criticality criticality, std::function<void()> work,
                                   std::function<void()> completion) {
  loop_->workers.submit_work(criticality, std::move(work), std::move(completion));
}

void Endpoint::run_exclusively(const std::function<void()>& function) {
  loop_->lease.run_exclusively(function);
}

void Endpoint::submit_low_priority_work(std::function<void()> work,
                                        std::function<void()> completion) {
  loop_->low_priority_workers.submit_work(0, std::move(work), std::move(completion));
}

}  // namespace firmdb::net
