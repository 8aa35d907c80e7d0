// One client's socket and the thread that serves it.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include <atomic>
#include <thread>

#include "gateway/cluster_access.h"
#include "gateway/session_limit.h"
#include "gateway/wire.h"

namespace firmdb::gateway {

/// Shared by all connections of a gateway.
struct ConnectionServices {
  ClusterAccess cluster;
  boost::asio::ssl::context tls;
  bool is_tls_required = false;
  SessionLimit sessions;
};

/// The public methods are for the acceptor's thread.
class Connection final : private Transport, public LimitedSession {
 public:
  /// Starts the thread. `services` must outlive the connection.
  Connection(boost::asio::ip::tcp::socket socket, ConnectionServices& services);
  /// Waits for the running statement, which ends by its deadline.
  ~Connection() override;

  void shut_down_socket() const override;
  [[nodiscard]] bool has_finished() const { return has_finished_; }
  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] std::chrono::steady_clock::time_point get_accept_time() const {
    return accept_time_;
  }

 private:
  void run_thread();
  void serve_client(MessageStream& stream);

  std::size_t read_bytes(char* buffer, std::size_t capacity) override;
  void write_bytes(std::string_view bytes) override;
  void start_tls() override;

  ConnectionServices& services_;
  boost::asio::ip::tcp::socket socket_;
  const int descriptor_;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_stream_;
  const std::chrono::steady_clock::time_point accept_time_ = std::chrono::steady_clock::now();
  std::atomic<bool> is_authenticated_ = false;
  std::atomic<bool> has_finished_ = false;
  std::thread thread_;
};

}  // namespace firmdb::gateway
