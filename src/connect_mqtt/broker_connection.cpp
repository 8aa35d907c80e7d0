#include "connect_mqtt/broker_connection.h"

#include <fmt/format.h>
#include <mqtt_protocol.h>
#include <boost/asio/post.hpp>

namespace firmdb::connect::mqtt {
namespace {

constexpr auto kRetryDelay = std::chrono::milliseconds(100);
/// The reasons of a DISCONNECT with which MQTT 5 lets a broker answer a PUBLISH.
constexpr std::array kRefusalCodes{MQTT_RC_MALFORMED_PACKET,        MQTT_RC_PROTOCOL_ERROR,
                                   MQTT_RC_IMPLEMENTATION_SPECIFIC, MQTT_RC_NOT_AUTHORIZED,
                                   MQTT_RC_TOPIC_NAME_INVALID,      MQTT_RC_PACKET_TOO_LARGE,
                                   MQTT_RC_PAYLOAD_FORMAT_INVALID,  MQTT_RC_QOS_NOT_SUPPORTED};

}  // namespace

BrokerConnection::BrokerConnection(boost::asio::io_context& io_context, std::string name,
                                   const BrokerOptions& options,
                                   std::vector<std::string> topic_filters, Metrics& metrics,
                                   Handlers handlers)
    : io_context_(io_context),
      name_(std::move(name)),
      options_(options),
      topic_filters_(std::move(topic_filters)),
      metrics_(metrics),
      handlers_(std::move(handlers)),
      is_connected_(metrics.get_counter("is_connected", "device", name_)),
      retry_timer_(io_context) {
  boost::asio::post(io_context_, [this] { open_session(); });
}

template <typename Handler>
auto BrokerConnection::bind_to_session(Handler handler) {
  return [this, handler, number = session_number_](const auto&... arguments) {
    boost::asio::post(io_context_, [this, handler, number, arguments...] {
      if (number == session_number_) {
        handler(arguments...);
      }
    });
  };
}

void BrokerConnection::open_session() {
  BrokerSession::Handlers handlers{
      .on_ready = bind_to_session([this](std::size_t window_size) {
        window_size_ = window_size;
        is_connected_ = 1;
        metrics_.write_log(name_, fmt::format("connected to {}:{}", options_.host, options_.port));
        if (handlers_.on_ready) {
          handlers_.on_ready();
        }
      }),
      .on_refused_subscription =
          [this](const std::string& topic_filter, const char* reason) {
            metrics_.report_error(topic_filter, "subscription", reason);
          },
      .on_message = handlers_.on_message,
      .on_reply = bind_to_session([this](int message_id, int reason_code) {
        if (const auto tag = tags_.extract(message_id)) {
          handlers_.on_reply(tag.mapped(), reason_code);
        }
      }),
      .on_closed = bind_to_session([this](const std::string& cause) { close_session(cause); }),
      .on_disconnect = bind_to_session([this](int reason_code) {
        if (!tags_.empty() && std::ranges::count(kRefusalCodes, reason_code) > 0) {
          refusal_code_ = reason_code;
        }
      })};
  try {
    session_.emplace(options_, topic_filters_, std::move(handlers));
  } catch (const std::runtime_error& error) {
    close_session(error.what());
  }
}

void BrokerConnection::close_session(const std::string& cause) {
  metrics_.report_error(name_, "connection",
                        fmt::format("{}:{}: {}", options_.host, options_.port, cause));
  session_.reset();
  // An address that has worked gets another attempt.
  options_.address_index += window_size_ == 0 ? 1 : 0;
  ++session_number_;
  window_size_ = 0;
  is_connected_ = 0;
  tags_.clear();
  // A broker that refuses one publication is ready for the others.
  const int refusal_code = std::exchange(refusal_code_, 0);
  retry_timer_.expires_after(refusal_code != 0 ? Duration() : kRetryDelay);
  retry_timer_.async_wait([this](boost::system::error_code) { open_session(); });
  if (handlers_.on_closed) {
    handlers_.on_closed(refusal_code);
  }
}

void BrokerConnection::publish_message(std::uint64_t tag, const Message& message,
                                       std::optional<Duration> time_left) {
  int message_id = 0;
  try {
    message_id = session_->publish_message(message, time_left);
  } catch (const std::runtime_error& error) {
    close_session(error.what());
    return;
  }
  if (message_id == 0) {
    handlers_.on_reply(tag, MQTT_RC_PACKET_TOO_LARGE);
  } else {
    tags_[message_id] = tag;
  }
}

}  // namespace firmdb::connect::mqtt
