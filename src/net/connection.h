// The reliability protocol of one session: packets and time in, packets and messages out.
// No I/O; not thread-safe. A callback may push to the SendQueue but must not call the Connection's
// mutating methods.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/congestion_window.h"
#include "net/loss_burst_estimator.h"
#include "net/path_mtu.h"
#include "net/probe_timer.h"
#include "net/reassembler.h"
#include "net/retransmit_buffer.h"
#include "net/round_trip_estimator.h"
#include "net/sequence_set.h"

namespace firmdb::net {

/// How long the copy of a redundant message waits for a packet to share, by default.
inline constexpr Duration kCopyDelay = std::chrono::microseconds(700);

struct ConnectionOptions {
  std::size_t max_packet_bytes = 0;
  /// The peer's share of this end's socket buffer.
  std::uint32_t receive_window_bytes = 0;
  /// The limit until a probe shows that larger packets arrive.
  std::size_t base_packet_bytes = SIZE_MAX;
};

class Connection {
 public:
  /// The bytes are valid only during the call.
  using Sink = absl::FunctionRef<void(ByteView)>;

  /// `queue` and `counters` must outlive the connection.
  Connection(const ConnectionOptions& options, SendQueue& queue, EndpointCounters& counters,
             MonotonicTime now);

  /// `arrived_at` is when the packet reached the machine, which precedes `now` if the process was
  /// busy or paused. Returns false, having ignored the rest, at the first malformed field.
  bool receive_packet(ByteView packet, MonotonicTime arrived_at, MonotonicTime now,
                      Sink deliver_message);
  /// Emits a bounded burst: what is due, then queued chunks in priority order as the window allows.
  /// If packets that arrived after `read_until` may be unread, no later timeout expires.
  void write_packets(MonotonicTime now, ByteWriter& scratch, Sink send_packet,
                     MonotonicTime read_until = kNever);
  /// When write_packets() is next needed, not counting messages queued since its last call.
  [[nodiscard]] MonotonicTime get_next_write_time() const;

  /// Makes the next write_packets() ask the peer for an immediate acknowledgement.
  void request_ack();
  void set_copy_delay(Duration delay) { copy_delay_ = delay; }
  /// Returns the unacknowledged chunks to the queue. The connection must not be used afterwards.
  void restore_chunks() { in_flight_.restore_chunks(queue_); }

  [[nodiscard]] std::optional<Duration> get_round_trip() const {
    return round_trip_.get_estimate();
  }
  [[nodiscard]] const PathMtu& get_path_mtu() const { return mtu_; }
  [[nodiscard]] std::size_t get_in_flight_bytes() const { return in_flight_.get_byte_count(); }
  /// See Network::get_min_prompt_priority().
  [[nodiscard]] Priority get_min_prompt_priority(Duration max_delay) const;
  /// How many bytes the kernel may get as one segmented buffer. A traffic shaper passes such a run
  /// at once and then pauses, which would hide the rate of a narrow link.
  [[nodiscard]] std::size_t get_max_run_bytes() const {
    return congestion_.get_capacity_bytes(std::chrono::milliseconds(1)).value_or(SIZE_MAX);
  }
  /// See Network::get_spare_bytes().
  [[nodiscard]] std::size_t get_spare_bytes(Priority priority, Duration max_delay,
                                            std::size_t max_bytes) const;

 private:
  struct Candidate {
    const Chunk* chunk = nullptr;
    /// Set if the chunk was transmitted before.
    std::optional<std::uint64_t> sequence;
  };

  void receive_ack(const Ack& ack, std::uint64_t stamp, MonotonicTime arrived_at,
                   MonotonicTime now);
  bool receive_chunks(ByteView body, MonotonicTime now, Sink deliver_message);
  bool accept_sequence(const ChunkFrame& frame, MonotonicTime now);
  bool deliver_chunk(const ChunkFrame& frame, Sink deliver_message);

  /// Returns the bytes sent.
  std::size_t write_burst(MonotonicTime now, ByteWriter& scratch, Sink send_packet);
  void write_header(MonotonicTime now, bool has_ack, ByteWriter& packet, PacketKind kind);
  void write_chunks(MonotonicTime now, ByteWriter& packet);
  /// Moves the oldest queued chunk of `priority` to `in_flight_`.
  const RetransmitBuffer::Entry& start_chunk(Priority priority, std::uint64_t stamp,
                                             MonotonicTime now);
  /// It was cut for a larger packet than the present limit.
  [[nodiscard]] bool is_oversized(const Chunk& chunk) const {
    return chunk.payload.size() + kPacketOverheadBytes > mtu_.get_packet_bytes();
  }
  Candidate find_sendable_chunk(MonotonicTime now);
  [[nodiscard]] bool is_window_open(Priority priority) const;
  [[nodiscard]] MonotonicTime get_probe_time() const;
  [[nodiscard]] std::uint64_t get_next_stamp(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime to_time(std::uint64_t stamp) const;

  // connection_mtu.cpp
  /// Ends a burst of `burst_bytes`, which `is_timeout` if it repeats unanswered chunks.
  void write_mtu_probe(MonotonicTime now, std::size_t burst_bytes, bool is_timeout,
                       ByteWriter& scratch, Sink send_packet);
  /// Sends an oversized chunk after the burst's first packet. Returns the bytes sent.
  std::size_t write_pieces(MonotonicTime now, const Candidate& candidate, ByteWriter& scratch,
                           Sink send_packet);
  bool receive_piece(ByteView body, MonotonicTime now, Sink deliver_message);

  ConnectionOptions options_;
  SendQueue& queue_;
  /// The time of stamp 0.
  MonotonicTime epoch_;

  RetransmitBuffer in_flight_;
  PathMtu mtu_;
  RoundTripEstimator round_trip_;
  CongestionWindow congestion_;
  LossBurstEstimator loss_bursts_;
  std::uint64_t sent_stamp_ = 0;
  std::uint64_t echoed_stamp_ = 0;
  std::size_t peer_window_bytes_;
  ProbeTimer probe_timer_;
  Duration copy_delay_ = kCopyDelay;
  bool is_ack_requested_ = false;
  /// The next packet is a probe, whose retransmissions ignore the window.
  bool is_probing_ = false;
  /// Chunks may be waiting for an ack to open the window.
  bool is_blocked_ = false;
  /// When to continue with the chunks that the last write_packets() left.
  MonotonicTime resume_time_ = kNever;

  SequenceSet received_;
  Reassembler reassembler_;
  /// The pieces of oversized chunks, by sequence number.
  Reassembler pieces_;
  std::size_t largest_received_bytes_ = 0;
  std::uint64_t received_stamp_ = 0;
  MonotonicTime received_stamp_arrival_;
  std::size_t unacknowledged_bytes_ = 0;
  /// When a packet is due even if it has no chunk.
  MonotonicTime ack_time_ = kNever;
};

}  // namespace firmdb::net
