// The data path of an Endpoint: socket, link emulation, records, connections and the Actor.
// Loop thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/delay_queue.h"
#include "net/linger_policy.h"
#include "net/peer_table.h"

namespace firmdb::net {

class Transport {
 public:
  using Hook = absl::FunctionRef<void()>;

  explicit Transport(LoopContext& context);

  void send_message(PeerId id, ByteView message, SendOptions options, MonotonicTime now);
  /// Delivers one batch from the queue of `origin`. Returns true if more datagrams may be ready.
  /// A batch can take many milliseconds, so `between_datagrams` runs after each. It may send.
  bool receive_datagrams(Origin origin, Hook between_datagrams);
  /// Serves the peers that are due by `horizon`.
  void flush_peers(MonotonicTime horizon);

  /// While the loop is busy, messages linger longer and the send thread is used.
  void set_busy(bool is_busy) {
    linger_policy_.set_busy(is_busy);
    context_.socket.set_offloaded(is_busy && context_.options.transport.use_send_thread);
  }
  /// When flush_peers() or receive_datagrams() next has work without new input.
  [[nodiscard]] MonotonicTime get_next_time() const;
  [[nodiscard]] PeerTable& get_peers() { return peers_; }

 private:
  /// Handles one batch of the due datagrams. Returns true if more may be due.
  bool release_datagrams(DelayQueue& queue, Hook between_datagrams);
  void handle_datagram(const ReceivedDatagram& datagram);
  void handle_unknown_record(Peer* peer, const ReceivedDatagram& datagram, SessionId id);
  void handle_reset(Peer& peer);
  void handle_record(Peer& peer, SessionKeys& keys, ByteView datagram, MonotonicTime arrived_at);
  void handle_dropped_record(Peer& peer, RecordStatus status);
  void handle_renewal_request(Peer& peer, SessionKeys& keys);
  void flush_peer(Peer& peer, MonotonicTime now);
  void send_packet(const Session& session, ByteView packet);

  LoopContext& context_;
  /// Indexed by Origin. Empty without link emulation.
  std::vector<DelayQueue> delay_queues_;
  /// Indexed by Origin. Every datagram that arrived before this time has been handled.
  std::array<MonotonicTime, kOriginCount> read_until_{};
  FlushSchedule schedule_;
  PeerTable peers_;
  LingerPolicy linger_policy_;
  ByteWriter packet_;
  std::array<char, kMaxDatagramBytes> plaintext_{};
};

}  // namespace firmdb::net
