#include "connect_mqtt/connector.h"

#include <fmt/format.h>

#include <future>
#include <list>
#include <map>
#include <mutex>

#include "base/milliseconds.h"
#include "connect_mqtt/actuator.h"

namespace firmdb::connect::mqtt {
namespace {

/// A shorter stall is no reason to lose the messages of a reconnection.
constexpr Duration kMinBacklogAge = std::chrono::milliseconds(500);

/// Returns the indexes of the readings by the age at which their backlog is dropped, longest first.
/// A reading without "arrival" has Duration::max().
std::map<Duration, std::vector<std::size_t>, std::greater<>> group_readings(
    const Mapping& mapping) {
  std::map<Duration, std::vector<std::size_t>, std::greater<>> groups;
  for (std::size_t index = 0; index < mapping.readings.size(); ++index) {
    const ReadingMapping& reading = mapping.readings[index];
    groups[reading.uses_arrival() ? std::max(reading.row.table->valid_for, kMinBacklogAge)
                                  : Duration::max()]
        .push_back(index);
  }
  return groups;
}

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
    for (const auto& [max_backlog_age, indexes] : group_readings(mapping_)) {
      open_reading_connection(max_backlog_age, indexes);
    }
    if (!mapping_.readings.empty()) {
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
  /// Only a reconnection discards a backlog, so each `max_backlog_age` has its own connection.
  void open_reading_connection(Duration max_backlog_age, const std::vector<std::size_t>& indexes) {
    BrokerOptions options = mapping_.broker;
    if (max_backlog_age != Duration::max()) {
      options.max_backlog_age = max_backlog_age;
    }
    std::vector<std::string> topic_filters;
    topic_filters.reserve(indexes.size());
    for (const std::size_t index : indexes) {
      topic_filters.push_back(mapping_.readings[index].topic_filter);
    }
    reading_connections_.emplace_back(
        reading_worker_.io_context,
        reading_connections_.empty()
            ? "readings"
            : fmt::format("readings_{:.0f}ms", Milliseconds(max_backlog_age).count()),
        options, topic_filters, context_.metrics,
        BrokerConnection::Handlers{[this, indexes](std::size_t index, const Message& message) {
          publish_reading(indexes[index], message);
        }});
  }

  /// Each connection calls it on its own thread.
  void publish_reading(std::size_t reading_index, const Message& message) {
    const std::lock_guard lock(publisher_mutex_);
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
  std::mutex publisher_mutex_;
  BatchPublisher publisher_;
  Worker reading_worker_;
  Worker command_worker_;
  std::list<BrokerConnection> reading_connections_;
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
