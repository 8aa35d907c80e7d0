#include "gateway/connection.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <boost/asio/write.hpp>

#include "gateway/query_loop.h"
#include "gateway/startup.h"

namespace firmdb::gateway {
namespace {

namespace asio = boost::asio;

/// The session of a host that has lost its power ends after two minutes instead of two hours.
constexpr std::array<std::pair<int, int>, 3> kKeepAliveOptions{
    {{TCP_KEEPIDLE, 60}, {TCP_KEEPINTVL, 10}, {TCP_KEEPCNT, 6}}};

void throw_if_failed(const boost::system::error_code& error) {
  if (error) {
    throw ConnectionClosed(error.message());
  }
}

}  // namespace

Connection::Connection(asio::ip::tcp::socket socket, ConnectionServices& services)
    : services_(services),
      socket_(std::move(socket)),
      descriptor_(socket_.native_handle()),
      thread_([this] { run_thread(); }) {}

Connection::~Connection() {
  shut_down_socket();
  thread_.join();
}

void Connection::shut_down_socket() const { shutdown(descriptor_, SHUT_RDWR); }

void Connection::run_thread() {
  boost::system::error_code ignored;
  const std::string peer = socket_.remote_endpoint(ignored).address().to_string();
  MessageStream stream(*this);
  const auto report_fatal_error = [&](const SqlError& error) {
    spdlog::warn("closing the connection from {}: {}", peer, absl::CHexEscape(error.what()));
    write_error(stream, "FATAL", error);
    stream.flush_output();
  };
  try {
    try {
      serve_client(stream);
    } catch (const SqlError& error) {
      report_fatal_error(error);
    } catch (const FramingError& error) {
      report_fatal_error({sqlstate::kProtocolViolation, error.what()});
    }
  } catch (const ConnectionClosed& error) {
    spdlog::debug("the connection from {} ended: {}", peer, error.what());
  } catch (const std::exception& error) {
    spdlog::error("the connection from {} failed: {}", peer, absl::CHexEscape(error.what()));
  }
  shut_down_socket();
  has_finished_ = true;
}

void Connection::serve_client(MessageStream& stream) {
  socket_.set_option(asio::ip::tcp::no_delay(true));
  socket_.set_option(asio::socket_base::keep_alive(true));
  for (const auto& [option, value] : kKeepAliveOptions) {
    setsockopt(descriptor_, IPPROTO_TCP, option, &value, sizeof value);
  }
  const auto request = read_startup_request(stream, services_.is_tls_required);
  if (!request) {
    return;
  }
  const RoleCredentials credentials =
      services_.cluster.fetch_credentials(request->role, request->home_site);
  authenticate_client(stream, request->role, credentials.verifier);

  services_.sessions.add_session(*this, request->role, *credentials.catalog);
  const absl::Cleanup release_session = [this] { services_.sessions.remove_session(*this); };
  is_authenticated_ = true;
  const auto role_client =
      services_.cluster.connect_as(request->role, credentials.role_id, request->home_site);
  write_startup_response(stream, request->settings);
  QueryLoop(stream, *role_client->client, role_client->catalogs, request->settings)
      .serve_messages();
}

std::size_t Connection::read_bytes(char* buffer, std::size_t capacity) {
  boost::system::error_code error;
  const auto target = asio::buffer(buffer, capacity);
  const std::size_t byte_count =
      tls_stream_ ? tls_stream_->read_some(target, error) : socket_.read_some(target, error);
  throw_if_failed(error);
  return byte_count;
}

void Connection::write_bytes(std::string_view bytes) {
  boost::system::error_code error;
  if (tls_stream_) {
    asio::write(*tls_stream_, asio::buffer(bytes), error);
  } else {
    asio::write(socket_, asio::buffer(bytes), error);
  }
  throw_if_failed(error);
}

void Connection::start_tls() {
  tls_stream_.emplace(socket_, services_.tls).handshake(asio::ssl::stream_base::server);
}

}  // namespace firmdb::gateway
