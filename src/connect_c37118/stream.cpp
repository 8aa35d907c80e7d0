#include "connect_c37118/stream.h"

#include <fmt/format.h>

#include "base/milliseconds.h"

namespace firmdb::connect::c37118 {

namespace asio = boost::asio;
using boost::system::error_code;

Stream::Stream(asio::io_context& io_context, const StreamMapping& mapping, Metrics& metrics,
               RowSink& sink, ReceiveBuffer& buffer)
    : mapping_(mapping),
      metrics_(metrics),
      buffer_(buffer),
      is_connected_(metrics.get_counter("is_connected", "device", mapping.name)),
      decoder_(mapping, metrics, sink, [this](Command command) { send_command(command); }),
      tcp_socket_(io_context),
      udp_socket_(io_context) {}

void Stream::poll_connection(std::chrono::steady_clock::time_point now) {
  if (std::exchange(last_frame_count_, decoder_.get_frame_count()) != decoder_.get_frame_count() &&
      last_progress_time_) {
    last_progress_time_ = now;
    is_connected_ = 1;
  }
  if (last_progress_time_ && now - *last_progress_time_ > decoder_.get_timeout()) {
    close_connection("connection", fmt::format("no valid data frame for {} ms",
                                               Milliseconds(decoder_.get_timeout()).count()));
  }
  if (last_progress_time_) {
    decoder_.send_requests();
    return;
  }
  last_progress_time_ = now;
  if (mapping_.port != 0) {
    mapping_.protocol == Protocol::kTcp ? connect_socket(tcp_socket_) : connect_socket(udp_socket_);
  }
}

template <typename Socket>
void Stream::connect_socket(Socket& socket) {
  socket.async_connect({mapping_.host, mapping_.port},
                       [this, &socket, number = connection_number_](const error_code& error) {
                         if (number != connection_number_) {
                           return;
                         }
                         if (error) {
                           close_connection("connection", error.message());
                           return;
                         }
                         ReceiveBuffer::enable_timestamps(socket.native_handle());
                         is_established_ = true;
                         decoder_.start_connection();
                         wait_for_bytes(socket);
                       });
}

template <typename Socket>
void Stream::wait_for_bytes(Socket& socket) {
  socket.async_wait(Socket::wait_read, [this, &socket, number = connection_number_](error_code) {
    if (number != connection_number_) {
      return;
    }
    try {
      // One read for each wait, so that no device delays the others by more than one buffer.
      if (const auto received = buffer_.read_socket(socket.native_handle())) {
        if (mapping_.protocol == Protocol::kUdp) {
          decoder_.receive_datagram(received->bytes, received->arrived_at);
        } else if (received->bytes.empty()) {
          close_connection("connection", "the device closed the connection");
          return;
        } else {
          decoder_.receive_bytes(received->bytes, received->arrived_at);
        }
      }
      wait_for_bytes(socket);
    } catch (const FrameError& error) {
      close_connection("frame", error.what());
    } catch (const boost::system::system_error& error) {
      close_connection("connection", error.code().message());
    }
  });
}

void Stream::send_command(Command command) {
  if (!is_established_) {
    return;
  }
  const Bytes frame = encode_command(mapping_.id, command, std::time(nullptr));
  // A command that is lost is repeated, and a failed connection ends in a read error or a timeout.
  ::send(tcp_socket_.is_open() ? tcp_socket_.native_handle() : udp_socket_.native_handle(),
         frame.data(), frame.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Stream::close_connection(std::string_view error_kind, std::string_view cause) {
  metrics_.report_error(mapping_.name, error_kind, cause);
  if (udp_socket_.is_open()) {
    // The device cannot tell that this socket is closed.
    send_command(Command::kStopData);
  }
  error_code ignored;
  std::ignore = tcp_socket_.close(ignored);
  std::ignore = udp_socket_.close(ignored);
  ++connection_number_;
  is_established_ = false;
  is_connected_ = 0;
  last_progress_time_.reset();
  // A spontaneous stream has no connection, and its CFG-2 frame may have just arrived.
  if (mapping_.port != 0) {
    decoder_.reset_stream();
  }
}

}  // namespace firmdb::connect::c37118
