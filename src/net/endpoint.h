// An event loop that drives one Actor over one UDP port, with an encrypted session for each peer.
//
// Threading: the thread that calls run() is the loop thread. Methods marked "any thread" are
// thread-safe. Call the others on the loop thread, or while run() is not running.
// Failure: the constructor throws std::runtime_error. Later network faults only lose messages.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/actor.h"
#include "net/endpoint_options.h"

namespace firmdb::net {

class Endpoint final : public Network, public BackgroundExecutor {
 public:
  /// Binds the socket. The helper threads that it starts block all signals.
  explicit Endpoint(EndpointOptions options);
  /// Notifies the peers that their sessions are closed.
  ~Endpoint() override;

  /// Drives `actor` until stop(). Before it returns, it transmits the queued messages once, waits
  /// for the background work that is running and discards the rest. Call it once.
  /// A node that restarts causes on_disconnect and then on_connect.
  void run(Actor& actor);
  /// An alternative to run(), so that endpoints can share a thread: one iteration that never
  /// blocks. Call it again by the returned time, when get_descriptor() is readable, and after
  /// send_message.
  MonotonicTime run_iteration(Actor& actor);
  [[nodiscard]] int get_descriptor() const;

  /// Any thread, also before run(). Functions posted before this call still run.
  void stop();
  /// Any thread. Runs `function` on the loop thread, in order of posting, followed by Actor::poll.
  /// The caller bounds the number of pending functions.
  void post(std::function<void()> function);
  /// Any thread. Causes a call of Actor::poll. It makes a system call only if the loop is blocked.
  void wake();
  /// Selects whether run() trades latency for larger batches.
  void set_pacing(bool is_enabled);

  /// Calls `on_readable`, followed by Actor::poll, while `descriptor` is readable. The caller owns
  /// the descriptor. A thread of this process reaches the loop sooner with wake().
  void watch_descriptor(int descriptor, std::function<void()> on_readable);
  void unwatch_descriptor(int descriptor);

  /// Any thread. Closes the sessions of nodes that are removed or have another address.
  void set_directory(Directory directory);
  /// `handler` receives the cause of a failed handshake or host name lookup on the loop thread, at
  /// most once a second.
  void set_error_handler(std::function<void(std::string_view)> handler);
  /// A node at an address that the directory does not list gets no session. It gets the short
  /// result of `encode_notice`, unless that is empty, encrypted with the keys of the refused
  /// handshake. Its `handle_notice` receives that and the refusing node. Both run on the loop
  /// thread.
  void set_refusal_handlers(std::function<Bytes(NodeId)> encode_notice,
                            std::function<void(NodeId, ByteView, Instant)> handle_notice);

  /// Any thread. Includes the emulated clock offset.
  [[nodiscard]] Instant read_clocks() const;
  /// Any thread.
  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] const EndpointCounters& get_counters() const;
  /// Among this endpoint's certificate, its connected clients' and their authorities'.
  [[nodiscard]] CertificateExpiry find_earliest_expiry() const;

  void send_message(PeerId peer, ByteView message, const SendOptions& options) override;
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override;
  [[nodiscard]] std::optional<SessionVersion> get_session_version(PeerId peer) const override;
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId peer) const override;
  [[nodiscard]] Priority get_min_prompt_priority(PeerId peer, Duration max_delay) const override;
  [[nodiscard]] std::size_t get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                            std::size_t max_bytes) const override;
  [[nodiscard]] double get_cpu_shortage() const override;
  [[nodiscard]] Duration get_receive_delay() const override;
  void submit_work(std::function<void()> work, std::function<void()> completion) override;
  void submit_request_work(Criticality criticality, std::function<void()> work,
                           std::function<void()> completion) override;
  void run_exclusively(const std::function<void()>& function) override;
  void submit_low_priority_work(std::function<void()> work,
                                std::function<void()> completion) override;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace firmdb::net
