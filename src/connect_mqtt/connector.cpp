#include "connect_mqtt/connector.h"

#include <fmt/format.h>

#include <future>

#include "connect_mqtt/actuator.h"

namespace firmdb::connect::mqtt {
namespace {

/// An io_context with its own thread, which ends at the first exception.
class Worker {
 public:
  void start_thread() {
    result_ = std::async(std::launch::async, [this] {
      const auto work = boost::asio::make_work_guard(io_context);
      io_context.run();
    });
  }

  void stop_thread() {
    io_context.stop();
    result_ = {};
  }

  void rethrow_exception() {
    if (result_.valid() && result_.wait_for(Duration()) == std::future_status::ready) {
      result_.get();
    }
  }

  boost::asio::io_context io_context;

 private:
  std::future<void> result_;
};

class ThreadedConnector final : public Connector {
 public:
  ThreadedConnector(Mapping mapping, Duration standby_delay, const ConnectorContext& context)
      : mapping_(std::move(mapping)), context_(context), publisher_(context) {
    if (!mapping_.readings.empty()) {
      std::vector<std::string> topic_filters;
      topic_filters.reserve(mapping_.readings.size());
      for (const ReadingMapping& reading : mapping_.readings) {
        topic_filters.push_back(reading.topic_filter);
      }
      reading_connection_.emplace(
          reading_worker_.io_context, "readings", mapping_.broker, topic_filters, context.metrics,
          BrokerConnection::Handlers{std::bind_front(&ThreadedConnector::publish_reading, this)});
      reading_worker_.start_thread();
    }
    if (!mapping_.commands.empty()) {
      actuator_.emplace(command_worker_.io_context, mapping_, standby_delay, context);
      command_worker_.start_thread();
    }
  }

  ~ThreadedConnector() override {
    command_worker_.stop_thread();
    reading_worker_.stop_thread();
  }

  void check_failure() override {
    command_worker_.rethrow_exception();
    reading_worker_.rethrow_exception();
  }

 private:
  void publish_reading(std::size_t reading_index, const Message& message) {
    const ReadingMapping& reading = mapping_.readings[reading_index];
    try {
      publisher_.add_row(reading.topic_filter, reading.row,
                         decode_reading(reading, message, message.arrived_at), message.arrived_at);
      publisher_.publish_rows();
      ++context_.metrics.get_counter("messages_total", "device", reading.topic_filter);
    } catch (const MessageError& error) {
      context_.metrics.report_error(reading.topic_filter, "message",
                                    fmt::format("topic {:.200}: {}", message.topic, error.what()));
    }
  }

  const Mapping mapping_;
  ConnectorContext context_;
  BatchPublisher publisher_;
  Worker reading_worker_;
  Worker command_worker_;
  std::optional<BrokerConnection> reading_connection_;
  std::optional<Actuator> actuator_;
};

}  // namespace

std::unique_ptr<Connector> Connector::create(Mapping mapping, Duration standby_delay,
                                             const ConnectorContext& context) {
  for (const ReadingMapping& reading : mapping.readings) {
    if (standby_delay > Duration() && reading.uses_arrival()) {
      throw std::runtime_error(
          fmt::format("a standby cannot use \"arrival\" for {}: its copy of a message could "
                      "replace a newer one",
                      reading.topic_filter));
    }
  }
  return std::make_unique<ThreadedConnector>(std::move(mapping), standby_delay, context);
}

}  // namespace firmdb::connect::mqtt
