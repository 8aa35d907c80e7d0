#include "connect_c37118/connector.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <boost/asio/steady_timer.hpp>

#include <thread>

#include "connect_c37118/stream.h"

namespace firmdb::connect::c37118 {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;
using Clock = std::chrono::steady_clock;

/// At most one batch is published in this time. journal/connectors.md has the trade-off.
constexpr Duration kBatchInterval = std::chrono::microseconds(200);
/// Streams are polled in this many groups, so that polling does not delay a batch.
constexpr std::size_t kPollGroupCount = 50;
constexpr int kListenerBufferBytes = 4 << 20U;
constexpr int kMaxDatagramsPerWait = 16;

/// A UDP port at which any number of streams arrive.
class Listener {
 public:
  Listener(asio::io_context& io_context, const udp::endpoint& endpoint, Metrics& metrics,
           ReceiveBuffer& buffer) try
      : name_(fmt::format("listen_port {}", endpoint.port())),
        metrics_(metrics),
        buffer_(buffer),
        socket_(io_context, endpoint) {
    socket_.set_option(udp::socket::receive_buffer_size(kListenerBufferBytes));
    ReceiveBuffer::enable_timestamps(socket_.native_handle());
    wait_for_datagrams();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on IP address {}, UDP port {}: {}",
                                         endpoint.address().to_string(), endpoint.port(),
                                         error.code().message()));
  }

  void add_stream(const StreamMapping& mapping, StreamDecoder& decoder) {
    decoders_[{mapping.host, mapping.id}] = &decoder;
  }

 private:
  void wait_for_datagrams() {
    socket_.async_wait(udp::socket::wait_read, [this](boost::system::error_code) {
      try {
        for (int count = 0; count < kMaxDatagramsPerWait; ++count) {
          const auto received = buffer_.read_socket(socket_.native_handle());
          if (!received) {
            break;
          }
          dispatch_datagram(*received);
        }
      } catch (const boost::system::system_error& error) {
        metrics_.report_error(name_, "connection", error.code().message());
      }
      wait_for_datagrams();
    });
  }

  void dispatch_datagram(const ReceivedBytes& received) {
    const std::uint16_t id = peek_stream_id(received.bytes);
    if (const auto found = decoders_.find({received.sender.address(), id});
        found != decoders_.end()) {
      found->second->receive_datagram(received.bytes, received.arrived_at);
    } else {
      metrics_.report_error(name_, "frame",
                            fmt::format("no stream has the host {} and the id {}",
                                        received.sender.address().to_string(), id));
    }
  }

  std::string name_;
  Metrics& metrics_;
  ReceiveBuffer& buffer_;
  udp::socket socket_;
  std::map<std::pair<asio::ip::address, std::uint16_t>, StreamDecoder*> decoders_;
};

class ThreadedConnector final : public Connector {
 public:
  ThreadedConnector(Mapping mapping, const ConnectorContext& context)
      : mapping_(std::move(mapping)), publisher_(context) {
    for (const StreamMapping& stream : mapping_.streams) {
      streams_.emplace_back(io_context_, stream, context.metrics, publisher_, buffer_);
      if (stream.listen_port != 0) {
        const udp::endpoint endpoint(mapping_.listen_host, stream.listen_port);
        listeners_.try_emplace(stream.listen_port, io_context_, endpoint, context.metrics, buffer_)
            .first->second.add_stream(stream, streams_.back().get_decoder());
      }
    }
    poll_streams(0);
    thread_ = std::jthread([this] { run_loop(); });
  }

  ~ThreadedConnector() override { io_context_.stop(); }

 private:
  void poll_streams(std::size_t group) {
    const Clock::time_point now = Clock::now();
    for (std::size_t index = group; index < streams_.size(); index += kPollGroupCount) {
      streams_[index].poll_connection(now);
    }
    timer_.expires_after(Stream::kPollInterval / kPollGroupCount);
    timer_.async_wait(
        [this, group](boost::system::error_code) { poll_streams((group + 1) % kPollGroupCount); });
  }

  void run_loop() {
    ::prctl(PR_SET_TIMERSLACK, 1);
    while (io_context_.run_one() > 0) {
      const Clock::time_point batch_end = Clock::now() + kBatchInterval;
      while (Clock::now() < batch_end && io_context_.poll_one() > 0) {
      }
      publisher_.publish_rows();
      // On one core, both calls let the client's thread send the batch.
      std::this_thread::yield();
      std::this_thread::sleep_until(batch_end);
    }
  }

  const Mapping mapping_;
  BatchPublisher publisher_;
  ReceiveBuffer buffer_;
  asio::io_context io_context_{1};
  asio::steady_timer timer_{io_context_};
  std::deque<Stream> streams_;
  std::map<std::uint16_t, Listener> listeners_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Connector> Connector::create(Mapping mapping, const ConnectorContext& context) {
  return std::make_unique<ThreadedConnector>(std::move(mapping), context);
}

}  // namespace firmdb::connect::c37118
