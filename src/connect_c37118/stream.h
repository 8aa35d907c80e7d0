// One device's connection: it connects, sends the decoder's commands, and reconnects after an error
// or a timeout. It runs on the thread of its io_context, which must stop before it is destroyed.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "connect_c37118/receive_buffer.h"
#include "connect_c37118/stream_decoder.h"

namespace firmdb::connect::c37118 {

class Stream {
 public:
  /// The arguments must outlive the stream.
  Stream(boost::asio::io_context& io_context, const StreamMapping& mapping, Metrics& metrics,
         RowSink& sink, ReceiveBuffer& buffer);

  /// Connects, repeats requests and detects a timeout. Call it every kPollInterval.
  void poll_connection(std::chrono::steady_clock::time_point now);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(250);

  StreamDecoder& get_decoder() { return decoder_; }

 private:
  template <typename Socket>
  void connect_socket(Socket& socket);
  template <typename Socket>
  void wait_for_bytes(Socket& socket);
  void send_command(Command command);
  void close_connection(std::string_view error_kind, std::string_view cause);

  const StreamMapping& mapping_;
  Metrics& metrics_;
  ReceiveBuffer& buffer_;
  Counter& is_connected_;
  StreamDecoder decoder_;
  /// At most the one of the mapping's protocol is open.
  boost::asio::ip::tcp::socket tcp_socket_;
  boost::asio::ip::udp::socket udp_socket_;
  bool is_established_ = false;
  /// Handlers of an earlier connection do nothing.
  std::uint64_t connection_number_ = 0;
  /// When the frame count last grew or the connection attempt began. nullopt: closed.
  std::optional<std::chrono::steady_clock::time_point> last_progress_time_;
  std::uint64_t last_frame_count_ = 0;
};

}  // namespace firmdb::connect::c37118
