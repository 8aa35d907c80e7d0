#include "connect_mqtt/broker_session.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <random>

#include "base/milliseconds.h"
#include "connect_mqtt/broker_address.h"
#include "net/clocks.h"

namespace firmdb::connect::mqtt {
namespace {

/// The library's minimum. It notices a silent broker after twice this time.
constexpr int kKeepAliveSeconds = 5;
constexpr auto kConnectTimeout = std::chrono::seconds(5);
constexpr int kLoopTimeoutMs = 50;
constexpr int kAtLeastOnce = 1;
/// The library's default limit on unanswered publications, beyond which it would queue them.
constexpr std::uint16_t kMaxWindowSize = 20;

std::string describe_result(int result) {
  return result == MOSQ_ERR_ERRNO        ? std::generic_category().message(errno)
         : result >= MQTT_RC_UNSPECIFIED ? mosquitto_reason_string(result)
         : result == MOSQ_ERR_KEEPALIVE  ? "the broker does not respond"
                                         : mosquitto_strerror(result);
}

void check_result(int result, std::string_view operation) {
  if (result != MOSQ_ERR_SUCCESS) {
    throw std::runtime_error(fmt::format("cannot {}: {}", operation, describe_result(result)));
  }
}

const char* get_optional_text(const std::string& text) {
  return text.empty() ? nullptr : text.c_str();
}

/// With TLS, mosquitto_loop() of 2.0.11 keeps reporting success on a refused connection.
bool is_socket_closed(mosquitto* handle) {
  pollfd socket{mosquitto_socket(handle)};
  return ::poll(&socket, 1, 0) == 1;
}

/// A broker with Nagle's algorithm holds its next packet until this TCP acknowledgement, which the
/// kernel would delay by 40 ms. A failure only costs that time.
void flush_tcp_acknowledgement(mosquitto* handle) {
  const int is_enabled = 1;
  ::setsockopt(mosquitto_socket(handle), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof is_enabled);
}

mosquitto* create_handle(BrokerSession* session) {
  static const int result = mosquitto_lib_init();
  check_result(result, "initialize libmosquitto");
  // Every broker accepts 23 letters and digits. A repeated identifier would end the other session.
  std::random_device random;
  const std::string client_id = fmt::format("firmdb{:08x}{:08x}", random(), random());
  mosquitto* handle = mosquitto_new(client_id.c_str(), true, session);
  check_result(handle == nullptr ? MOSQ_ERR_ERRNO : MOSQ_ERR_SUCCESS, "create an MQTT client");
  return handle;
}

}  // namespace

BrokerSession::BrokerSession(const BrokerOptions& options, std::vector<std::string> topic_filters,
                             Handlers handlers)
    : topic_filters_(std::move(topic_filters)),
      handlers_(std::move(handlers)),
      max_backlog_age_(options.max_backlog_age),
      handle_(create_handle(this), mosquitto_destroy) {
  mosquitto* const handle = handle_.get();
  mosquitto_int_option(handle, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5);
  mosquitto_int_option(handle, MOSQ_OPT_TCP_NODELAY, 1);
  // A backlog then waits in the socket, where ArrivalClock sees it, instead of in the broker.
  mosquitto_int_option(handle, MOSQ_OPT_RECEIVE_MAXIMUM, UINT16_MAX);
  check_result(mosquitto_username_pw_set(handle, get_optional_text(options.username),
                                         get_optional_text(options.password)),
               "set the credentials");
  if (!options.ca_file.empty()) {
    // Without a callback, OpenSSL would ask the terminal for the password of an encrypted key.
    check_result(mosquitto_tls_set(handle, options.ca_file.c_str(), nullptr,
                                   get_optional_text(options.certificate_file),
                                   get_optional_text(options.key_file),
                                   [](char*, int, int, void*) { return 0; }),
                 "read the TLS files");
  }
  set_callbacks();
  mosquitto_threaded_set(handle, true);
  thread_ = std::thread([this, options] { run_loop(options); });
}

BrokerSession::~BrokerSession() {
  is_closed_ = true;
  thread_.join();
}

// mosquitto.h pairs mosquitto_connect_async() with the library's own thread. In 2.0.11, that thread
// ends without a callback after a TLS error, and reconnects with a call that can block for minutes.
void BrokerSession::run_loop(const BrokerOptions& options) {
  const auto addresses = resolve_host(options.host);
  BrokerOptions selection = options;
  if (addresses.size() > 1) {
    try {
      selection.address_index = probe_addresses(options, addresses, kConnectTimeout, is_closed_);
    } catch (const std::runtime_error& error) {
      close_session(error.what());
      return;
    }
  }
  const BrokerAddress address = select_broker_address(selection, addresses);
  int result = (address.is_blocking ? mosquitto_connect_bind : mosquitto_connect_bind_async)(
      handle_.get(), address.host.c_str(), options.port, kKeepAliveSeconds,
      get_optional_text(address.bind_address));
  const auto deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  while (result == MOSQ_ERR_SUCCESS && !is_closed_) {
    const bool is_overdue = window_size_ == 0 && std::chrono::steady_clock::now() > deadline;
    result = is_overdue ? MOSQ_ERR_KEEPALIVE : poll_socket();
    if (result == MOSQ_ERR_SUCCESS && window_size_ == 0 && is_socket_closed(handle_.get())) {
      // The library first reads what the broker has sent, which can be the cause.
      result = mosquitto_loop(handle_.get(), 0, 1);
      result = result == MOSQ_ERR_SUCCESS ? MOSQ_ERR_CONN_LOST : result;
    }
  }
  close_session(describe_result(result));
  mosquitto_disconnect(handle_.get());
  mosquitto_loop_write(handle_.get(), 1);
}

int BrokerSession::poll_socket() {
  const auto now = ArrivalClock::Clock::now();
  // No message precedes the connection's acceptance.
  if (pollfd socket{mosquitto_socket(handle_.get()), POLLIN};
      !max_backlog_age_ || window_size_ == 0 || ::poll(&socket, 1, 0) == 0) {
    arrival_clock_.record_empty_socket(now);
  }
  return mosquitto_loop(handle_.get(),
                        max_backlog_age_ ? ArrivalClock::kResolution.count() : kLoopTimeoutMs, 1);
}

void BrokerSession::handle_message(const mosquitto_message& received) {
  const auto* payload = static_cast<const char*>(received.payload);
  Message message{received.topic,
                  {payload, payload + received.payloadlen},
                  received.retain,
                  net::read_wall_clock()};
  if (max_backlog_age_) {
    // A pause between the two clocks can only make the message older.
    const auto now = ArrivalClock::Clock::now();
    if (const Duration age = arrival_clock_.get_backlog_age(now); age > *max_backlog_age_) {
      close_session(fmt::format("dropped the messages that have waited for up to {:.0f} ms",
                                Milliseconds(age).count()));
    }
    message.arrived_at = arrival_clock_.assign_arrival_time(now, message.arrived_at);
  }
  for (std::size_t index = 0; index < topic_filters_.size(); ++index) {
    bool is_match = false;
    mosquitto_topic_matches_sub(strip_share_prefix(topic_filters_[index]).c_str(), received.topic,
                                &is_match);
    if (is_match && !is_closed_) {
      handlers_.on_message(index, message);
    }
  }
}

void BrokerSession::set_callbacks() {
  static constexpr auto kGetSession = [](void* data) { return static_cast<BrokerSession*>(data); };
  mosquitto* const handle = handle_.get();
  mosquitto_log_callback_set(handle, [](mosquitto*, void* data, int level, const char* text) {
    if (level == MOSQ_LOG_ERR && kGetSession(data)->first_logged_error_.empty()) {
      kGetSession(data)->first_logged_error_ = fmt::format(" ({})", text);
    }
  });
  mosquitto_connect_v5_callback_set(handle, [](mosquitto*, void* data, int reason_code, int,
                                               const mosquitto_property* properties) {
    std::uint16_t window_size = kMaxWindowSize;
    mosquitto_property_read_int16(properties, MQTT_PROP_RECEIVE_MAXIMUM, &window_size, false);
    kGetSession(data)->handle_connection_reply(reason_code, std::min(window_size, kMaxWindowSize));
  });
  mosquitto_disconnect_callback_set(handle, [](mosquitto*, void* data, int result) {
    BrokerSession& session = *kGetSession(data);
    if (result >= MQTT_RC_UNSPECIFIED && !session.is_closed_ && session.handlers_.on_disconnect) {
      session.handlers_.on_disconnect(result);
    }
    session.close_session(describe_result(result));
  });
  mosquitto_subscribe_callback_set(
      handle, [](mosquitto*, void* data, int message_id, int count, const int* reason_codes) {
        kGetSession(data)->handle_subscription_reply(
            message_id, count > 0 ? *reason_codes : MQTT_RC_UNSPECIFIED);
      });
  mosquitto_publish_v5_callback_set(handle, [](mosquitto* client, void* data, int message_id,
                                               int reason_code, const mosquitto_property*) {
    flush_tcp_acknowledgement(client);
    if (!kGetSession(data)->is_closed_) {
      kGetSession(data)->handlers_.on_reply(message_id, reason_code);
    }
  });
  mosquitto_message_callback_set(handle,
                                 [](mosquitto*, void* data, const mosquitto_message* received) {
                                   kGetSession(data)->handle_message(*received);
                                 });
}

void BrokerSession::handle_connection_reply(int reason_code, std::size_t window_size) {
  if (reason_code != MQTT_RC_SUCCESS) {
    close_session(
        fmt::format("the broker refused the connection: {}", mosquitto_reason_string(reason_code)));
    return;
  }
  window_size_ = window_size;
  for (std::size_t index = 0; index < topic_filters_.size(); ++index) {
    // MQTT 5 forbids No Local for a shared subscription. A bridge resends its retained messages as
    // new ones, which only their flag reveals.
    const bool is_shared = strip_share_prefix(topic_filters_[index]) != topic_filters_[index];
    const int flags = (is_shared ? 0 : MQTT_SUB_OPT_NO_LOCAL) | MQTT_SUB_OPT_SEND_RETAIN_NEVER |
                      MQTT_SUB_OPT_RETAIN_AS_PUBLISHED;
    int message_id = 0;
    const int result = mosquitto_subscribe_v5(
        handle_.get(), &message_id, topic_filters_[index].c_str(), kAtLeastOnce, flags, nullptr);
    if (result != MOSQ_ERR_SUCCESS) {
      close_session("cannot subscribe: " + describe_result(result));
      return;
    }
    subscriptions_[message_id] = index;
  }
  if (subscriptions_.empty() && !is_closed_) {
    handlers_.on_ready(window_size_);
  }
}

void BrokerSession::handle_subscription_reply(int message_id, int reason_code) {
  const auto subscription = subscriptions_.extract(message_id);
  if (subscription.empty() || is_closed_) {
    return;
  }
  if (reason_code >= MQTT_RC_UNSPECIFIED) {
    handlers_.on_refused_subscription(topic_filters_[subscription.mapped()],
                                      mosquitto_reason_string(reason_code));
  }
  if (subscriptions_.empty()) {
    handlers_.on_ready(window_size_);
  }
}

void BrokerSession::close_session(const std::string& cause) {
  if (!is_closed_.exchange(true)) {
    handlers_.on_closed(cause + first_logged_error_);
  }
}

int BrokerSession::publish_message(const Message& message, std::optional<Duration> time_left) {
  mosquitto_property* properties = nullptr;
  const absl::Cleanup free_properties = [&] { mosquitto_property_free_all(&properties); };
  if (time_left) {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(*time_left).count();
    check_result(
        mosquitto_property_add_int32(&properties, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, seconds),
        "set the message expiry");
  }
  int message_id = 0;
  const int result = mosquitto_publish_v5(handle_.get(), &message_id, message.topic.c_str(),
                                          static_cast<int>(message.payload.size()),
                                          message.payload.data(), kAtLeastOnce, false, properties);
  if (result == MOSQ_ERR_OVERSIZE_PACKET) {
    return 0;
  }
  check_result(result, "publish");
  return message_id;
}

}  // namespace firmdb::connect::mqtt
