// Keeps a BrokerSession open, and counts its errors. It runs on the thread of its io_context, which
// must stop before it is destroyed.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "connect/metrics.h"
#include "connect_mqtt/broker_session.h"

namespace firmdb::connect::mqtt {

class BrokerConnection {
 public:
  struct Handlers {
    /// Runs on the session's thread, so that a slow handler slows the broker's sending.
    std::function<void(std::size_t filter_index, const Message& message)> on_message;
    /// These run on the io_context, and may be empty. `tag` is that of publish_message().
    std::function<void(std::uint64_t tag, int reason_code)> on_reply;
    std::function<void()> on_ready;
    /// The unanswered publications are forgotten. `refusal_code` is not 0 if the broker has ended
    /// the connection with a reason that one of them can have caused.
    std::function<void(int refusal_code)> on_closed;
  };

  /// `name` labels its metrics. The references must outlive the connection.
  BrokerConnection(boost::asio::io_context& io_context, std::string name,
                   const BrokerOptions& options, std::vector<std::string> topic_filters,
                   Metrics& metrics, Handlers handlers);

  /// True if a publication would be sent without waiting in a queue.
  [[nodiscard]] bool can_publish() const { return tags_.size() < window_size_; }
  /// Requires can_publish(). on_reply() or on_closed() follows, possibly inside this call.
  void publish_message(std::uint64_t tag, const Message& message,
                       std::optional<Duration> time_left);

 private:
  void open_session();
  void close_session(const std::string& cause);
  /// Returns a function for the session's thread that runs `handler` on the io_context, unless the
  /// present session is closed by then.
  template <typename Handler>
  auto bind_to_session(Handler handler);

  boost::asio::io_context& io_context_;
  std::string name_;
  BrokerOptions options_;
  std::vector<std::string> topic_filters_;
  Metrics& metrics_;
  Handlers handlers_;
  Counter& is_connected_;
  boost::asio::steady_timer retry_timer_;
  std::uint64_t session_number_ = 0;
  /// For Handlers::on_closed().
  int refusal_code_ = 0;
  /// 0 unless the session is ready.
  std::size_t window_size_ = 0;
  /// Of the unanswered publications, by message id.
  std::map<int, std::uint64_t> tags_;
  std::optional<BrokerSession> session_;
};

}  // namespace firmdb::connect::mqtt
