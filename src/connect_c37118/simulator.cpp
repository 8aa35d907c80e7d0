#include "connect_c37118/simulator.h"

#include <fmt/format.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/system_timer.hpp>
#include <boost/asio/write.hpp>

#include <thread>

#include "base/milliseconds.h"
#include "connect_c37118/simulated_unit.h"
#include "net/clocks.h"

namespace firmdb::connect::c37118 {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using asio::ip::udp;
using boost::system::error_code;
using FrameSender = std::function<void(ByteView)>;

constexpr double kDipHz = 59;
constexpr double kRadiansPerUnitId = 1e-3;
/// Coprime to the usual unit counts, so that the dips cover the whole order of sending.
constexpr std::int64_t kDipStride = 7919;

struct SimulatedStream {
  Configuration configuration;
  /// Where the last kStartData came from. Empty: data is off.
  FrameSender send_data;
};

class ThreadedSimulator final : public Simulator {
 public:
  explicit ThreadedSimulator(const SimulatorOptions& options)
      : options_(options),
        acceptor_(io_context_, {asio::ip::make_address(options.listen_host), options.port}),
        udp_socket_(io_context_, {asio::ip::make_address(options.listen_host), options.port}),
        streams_(options.stream_count) {
    const bool is_float = !options.is_integer;
    std::uint16_t unit_id = 0;
    for (SimulatedStream& stream : streams_) {
      stream.configuration.data_rate = static_cast<std::int16_t>(options.frames_per_second);
      while (stream.configuration.units.size() < options.units_per_stream) {
        stream.configuration.units.push_back(make_simulated_unit(
            ++unit_id, {!options.is_rectangular, is_float, is_float, is_float}));
      }
      if (!options.spontaneous_host.empty()) {
        stream.send_data =
            make_udp_sender({asio::ip::make_address(options.spontaneous_host), options.data_port});
      }
    }
    // Throws here, instead of on the thread, if the frame is too large.
    encode_configuration_frame(1, streams_.at(0).configuration, {});
    asio::co_spawn(io_context_, accept_connections(), asio::detached);
    asio::co_spawn(io_context_, serve_datagrams(), asio::detached);
    asio::co_spawn(io_context_, send_frames(), asio::detached);
    thread_ = std::jthread([this] { io_context_.run(); });
  }

  ~ThreadedSimulator() override { io_context_.stop(); }

 private:
  FrameSender make_udp_sender(const udp::endpoint& receiver) {
    return [this, receiver](ByteView frame) {
      error_code ignored;
      udp_socket_.send_to(asio::buffer(frame), receiver, 0, ignored);
    };
  }

  asio::awaitable<void> accept_connections() {
    while (true) {
      asio::co_spawn(io_context_, serve_connection(co_await acceptor_.async_accept(use_awaitable)),
                     asio::detached);
    }
  }

  /// An I/O error or a FrameError ends it.
  asio::awaitable<void> serve_connection(tcp::socket accepted) {
    const auto socket = std::make_shared<tcp::socket>(std::move(accepted));
    socket->set_option(tcp::no_delay(true));
    socket->non_blocking(true);
    const FrameSender send_frame = [weak_socket = std::weak_ptr(socket)](ByteView frame) {
      error_code error;
      if (const auto receiver = weak_socket.lock();
          receiver && asio::write(*receiver, asio::buffer(frame), error) < frame.size()) {
        std::ignore = receiver->close(error);
      }
    };
    std::array<char, 256> buffer{};
    for (Bytes received;;) {
      received.append(buffer.data(),
                      co_await socket->async_read_some(asio::buffer(buffer), use_awaitable));
      received = Bytes(handle_commands(received, socket->remote_endpoint().address(), send_frame));
    }
  }

  asio::awaitable<void> serve_datagrams() {
    std::array<char, 256> buffer{};
    for (udp::endpoint sender;;) {
      error_code error;
      const std::size_t size = co_await udp_socket_.async_receive_from(
          asio::buffer(buffer), sender, asio::redirect_error(use_awaitable, error));
      try {
        handle_commands({buffer.data(), size}, sender.address(), make_udp_sender(sender));
      } catch (const FrameError& frame_error) {
        fmt::print(stderr, "ignored a datagram: {}\n", frame_error.what());
      }
    }
  }

  /// Returns the bytes of an incomplete frame.
  ByteView handle_commands(ByteView bytes, const asio::ip::address& host,
                           const FrameSender& reply) {
    for (ByteView next; !(next = take_frame(bytes)).empty();) {
      const Frame frame = decode_frame(next);
      if (frame.type != FrameType::kCommand || frame.body.size() < sizeof(Command) ||
          frame.stream_id == 0 || frame.stream_id > streams_.size()) {
        continue;
      }
      SimulatedStream& stream = streams_[frame.stream_id - 1];
      const Command command{load_big_endian<std::uint16_t>(frame.body)};
      if (command == Command::kSendConfiguration) {
        reply(encode_configuration_frame(frame.stream_id, stream.configuration,
                                         net::read_wall_clock()));
      } else if (command == Command::kStartData) {
        stream.send_data =
            options_.data_port != 0 ? make_udp_sender({host, options_.data_port}) : reply;
      } else if (command == Command::kStopData) {
        stream.send_data = nullptr;
      }
    }
    return bytes;
  }

  /// Sends every frame, also if it is late.
  asio::awaitable<void> send_frames() {
    const std::int64_t rate = options_.frames_per_second;
    asio::system_timer timer(io_context_);
    for (std::int64_t index = (std::time(nullptr) + 1) * rate;; ++index) {
      const WallTime time(std::chrono::seconds(index / rate) +
                          Duration(std::lround(1e6 * (index % rate) / rate)));
      for (std::size_t id = 1; id <= streams_.size(); ++id) {
        const Milliseconds latency(options_.spread_ms * (id - 1) / streams_.size());
        if (const WallTime send_time = time + std::chrono::round<Duration>(latency);
            id == 1 || send_time > net::read_wall_clock()) {
          timer.expires_at(send_time);
          co_await timer.async_wait(use_awaitable);
        }
        send_stream_frame(id, index, time);
      }
    }
  }

  void send_stream_frame(std::uint16_t id, std::int64_t frame_index, WallTime time) {
    const SimulatedStream& stream = streams_[id - 1];
    if (!stream.send_data) {
      return;
    }
    if (!options_.spontaneous_host.empty() && frame_index % options_.frames_per_second == 0) {
      stream.send_data(encode_configuration_frame(id, stream.configuration, time));
    }
    const std::int64_t interval = options_.dip_interval_frames;
    const std::int64_t unit_count = options_.stream_count * options_.units_per_stream;
    const std::int64_t dip_id = interval > 0 && frame_index % interval == 0
                                    ? 1 + (frame_index / interval * kDipStride % unit_count)
                                    : 0;
    Bytes body;
    for (const UnitConfiguration& unit : stream.configuration.units) {
      append_measurement(body, unit,
                         make_simulated_measurement(unit.id == dip_id ? kDipHz : unit.nominal_hz,
                                                    unit.id * kRadiansPerUnitId));
    }
    stream.send_data(encode_data_frame(id, stream.configuration, time, body));
  }

  const SimulatorOptions options_;
  asio::io_context io_context_{1};
  tcp::acceptor acceptor_;
  udp::socket udp_socket_;
  std::vector<SimulatedStream> streams_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Simulator> Simulator::create(const SimulatorOptions& options) {
  if (const auto count = std::uint64_t{options.stream_count} * options.units_per_stream;
      count > kMaxId) {
    throw std::runtime_error(fmt::format("{} units exceed the maximum of {}", count, kMaxId));
  }
  try {
    return std::make_unique<ThreadedSimulator>(options);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve on IP address {}, port {}: {}",
                                         options.listen_host, options.port,
                                         error.code().message()));
  }
}

}  // namespace firmdb::connect::c37118
