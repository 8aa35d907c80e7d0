// One MQTT 5 connection with a clean session, with its own thread. It does not reconnect,
// because the library would then resend commands without a look at their deadlines.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "connect_mqtt/arrival_clock.h"
#include "connect_mqtt/message.h"

struct mosquitto;
struct mosquitto_message;  // NOLINT(readability-identifier-naming): the library names it.

namespace firmdb::connect::mqtt {

class BrokerSession {
 public:
  /// They run on the session's thread, and must not throw or destroy the session.
  struct Handlers {
    /// The broker has accepted the connection and answered the subscriptions. It takes
    /// `window_size` unanswered publications.
    std::function<void(std::size_t window_size)> on_ready;
    std::function<void(const std::string& topic_filter, const char* reason)>
        on_refused_subscription;
    /// Once for each matching topic filter.
    std::function<void(std::size_t filter_index, const Message& message)> on_message;
    std::function<void(int message_id, int reason_code)> on_reply;
    /// No call follows.
    std::function<void(const std::string& cause)> on_closed;
    /// Precedes on_closed() if the broker has sent a DISCONNECT with an error. May be empty.
    std::function<void(int reason_code)> on_disconnect{};
  };

  /// Starts to connect. The subscriptions deliver no message that was retained before them, and
  /// unless they are shared, none of this session's own. Throws std::runtime_error.
  BrokerSession(const BrokerOptions& options, std::vector<std::string> topic_filters,
                Handlers handlers);
  BrokerSession(const BrokerSession&) = delete;
  BrokerSession& operator=(const BrokerSession&) = delete;
  /// Waits for the thread.
  ~BrokerSession();

  /// Publishes with QoS 1, and returns the message id. The broker discards the message after
  /// `time_left`, rounded up to seconds. Returns 0 if it exceeds the broker's size limit, and
  /// throws std::runtime_error for other failures.
  int publish_message(const Message& message, std::optional<Duration> time_left);

 private:
  void set_callbacks();
  void run_loop(const BrokerOptions& options);
  int poll_socket();
  void handle_message(const mosquitto_message& received);
  void handle_connection_reply(int reason_code, std::size_t window_size);
  void handle_subscription_reply(int message_id, int reason_code);
  void close_session(const std::string& cause);

  std::vector<std::string> topic_filters_;
  Handlers handlers_;
  std::optional<Duration> max_backlog_age_;
  ArrivalClock arrival_clock_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> handle_;
  /// The index of each unanswered subscription, by message id.
  std::map<int, std::size_t> subscriptions_;
  std::size_t window_size_ = 0;
  /// The library's log has the cause of a TLS failure.
  std::string first_logged_error_;
  std::atomic<bool> is_closed_ = false;
  std::thread thread_;
};

}  // namespace firmdb::connect::mqtt
