// The receiving end of one stream, without I/O: frames go in, rows and commands come out.
// Not thread-safe.
//
// Invariant: a data frame is decoded only by a configuration that arrived after the last change of
// any unit's configuration-change bit. A new scale or channel order need not change a frame's size.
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
  /// Asks for the configuration, or for data if none has followed it. Call it on each new
  /// connection, and periodically.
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
  };

  [[nodiscard]] Duration get_frame_period() const;
  void receive_frame(ByteView bytes, WallTime arrived_at);
  void adopt_configuration(ByteView body);
  void decode_held_frames();
  /// Returns false if `frame` needs a new configuration.
  bool check_configuration(const Frame& frame);
  void decode_data(const Frame& frame, WallTime arrived_at);
  [[nodiscard]] std::vector<bool> read_change_bits(const Frame& frame) const;

  const StreamMapping& mapping_;
  Metrics& metrics_;
  RowSink& sink_;
  std::function<void(Command)> send_command_;
  Counter& frame_count_;
  std::vector<UnitDecoder> units_;
  Bytes partial_frame_;

  bool is_configured_ = false;
  /// These four describe the last configuration.
  std::uint32_t time_base_ = 1;
  std::int16_t data_rate_ = 0;
  std::vector<std::size_t> block_offsets_;
  std::size_t body_bytes_ = 0;
  /// Of each unit in the last data frame. nullopt: none has followed the configuration.
  std::optional<std::vector<bool>> change_bits_;
  std::optional<WallTime> last_sampled_at_;
  /// Data frames that wait for a requested configuration.
  std::deque<HeldFrame> held_frames_;
};

}  // namespace firmdb::connect::c37118
