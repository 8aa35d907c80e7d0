// The receiving end of one stream, without I/O: frames go in, rows and commands come out.
// Not thread-safe.
//
// Invariant: no data frame is decoded with a configuration that may be outdated. A new scale or
// channel order need not change a frame's size, and only these two facts exclude one:
//  - A run of frames without a configuration-change bit, a change of size or a timeout has one
//    configuration. The standard of 2005 sets the bit after a change, and that of 2011 before it,
//    so only a CFG-2 frame between two frames of the run describes it.
//  - The frames between two identical CFG-2 frames have that configuration, since CFGCNT counts
//    the changes.
// A CFG-2 frame with which a device starts its stream unrequested also describes the first run.
// Unless one TCP connection carries both, a CFG-2 frame and data frames can overtake each other. A
// reply then follows only the frames that had arrived before its request was sent.
#pragma once

#include <deque>

#include "connect_c37118/unit_decoder.h"

namespace firmdb::connect::c37118 {

class StreamDecoder {
 public:
  /// The references must outlive the decoder. `send_command` may lose commands.
  StreamDecoder(const StreamMapping& mapping, Metrics& metrics, RowSink& sink,
                std::function<void(Command)> send_command);

  /// Forgets the configuration and any partial frame.
  void reset_stream();
  /// Forgets the requests that preceded the connection, and sends the first one.
  void start_connection();
  /// Asks for the configuration, or for data if none has followed it. Call it periodically.
  void send_requests();
  /// Handles the next bytes of a TCP connection. Throws FrameError if the frame boundaries are
  /// lost.
  void receive_bytes(ByteView bytes, WallTime arrived_at);
  void receive_datagram(ByteView datagram, WallTime arrived_at);

  /// The number of data frames that were decoded.
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  /// The mapping's timeout, or three frame periods if that is longer.
  [[nodiscard]] Duration get_timeout() const;

 private:
  struct HeldFrame {
    Bytes bytes;
    WallTime arrived_at;
    /// By the configuration at its arrival.
    bool has_change_bit = false;
    /// `held_frame_count_` before this frame, or before a dropped one of its run.
    std::uint64_t index = 0;
  };

  [[nodiscard]] Duration get_frame_period() const;
  /// True if replies and data frames can overtake each other.
  [[nodiscard]] bool can_reorder() const;
  void receive_frame(ByteView bytes, WallTime arrived_at, Protocol protocol);
  /// Discards the configuration if the device may have restarted, or flagged a change unseen.
  void check_continuity(WallTime arrived_at);
  void discard_configuration();
  void receive_configuration(ByteView body, WallTime arrived_at, Protocol protocol);
  /// Removes the request that a CFG-2 frame answers. Returns the HeldFrame::index below which
  /// frames were sent before that CFG-2 frame.
  std::uint64_t complete_request(Protocol protocol);
  void adopt_configuration(ByteView body);
  void receive_data(ByteView bytes, const Frame& frame, WallTime arrived_at);
  /// True if `frame` has the size of the last configuration, and no configuration-change bit.
  [[nodiscard]] bool is_unflagged(const Frame& frame) const;
  /// True if `held` is unflagged, and had no change bit at its arrival either.
  [[nodiscard]] bool is_run_frame(const HeldFrame& held) const;
  [[nodiscard]] bool has_change_bit(const Frame& frame) const;
  void request_configuration();
  void drop_frames(std::deque<HeldFrame>& frames, std::size_t frame_count);
  void decode_frames(std::deque<HeldFrame>& frames);
  void decode_data(const Frame& frame, WallTime arrived_at);

  const StreamMapping& mapping_;
  Metrics& metrics_;
  RowSink& sink_;
  std::function<void(Command)> send_command_;
  Counter& frame_count_;
  std::vector<UnitDecoder> units_;
  Bytes partial_frame_;

  /// The body of the last CFG-2 frame. Empty: it was invalid, or a timeout has followed it.
  Bytes configuration_body_;
  /// These four describe the last valid configuration.
  std::uint32_t time_base_ = 1;
  std::int16_t data_rate_ = 0;
  std::vector<std::size_t> block_offsets_;
  std::size_t body_bytes_ = 0;
  /// The configuration describes the next data frame if that is_unflagged().
  bool is_current_ = false;
  /// The next CFG-2 frame is current, unless a data frame is held.
  bool is_next_configuration_current_ = true;
  bool is_request_pending_ = false;
  /// `held_frame_count_` at each unanswered request, if can_reorder().
  std::deque<std::uint64_t> requests_;
  /// `last_arrived_at_` at the last request.
  WallTime requested_at_;
  /// The calls of send_requests() with held frames since the last CFG-2 frame.
  std::uint64_t unanswered_poll_count_ = 0;
  /// Of all frames that were ever held.
  std::uint64_t held_frame_count_ = 0;
  /// A frame that arrives before this time may precede the last change of configuration.
  WallTime min_confirmable_time_;
  /// No data frame has followed a new configuration.
  bool needs_start_command_ = false;
  std::optional<WallTime> last_arrived_at_;
  std::optional<WallTime> last_sampled_at_;
  /// The undecoded data frames since the last CFG-2 frame.
  std::deque<HeldFrame> held_frames_;
  /// The run before a new configuration. It is decoded if the next data frame continues it.
  std::deque<HeldFrame> preceding_frames_;
};

}  // namespace firmdb::connect::c37118
