#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include <list>

#include "config/cluster_config.h"
#include "gateway/connection.h"
#include "gateway/initial_password.h"
#include "net/credentials.h"

namespace firmdb::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr auto kLoginTimeout = std::chrono::seconds(20);
constexpr auto kSweepInterval = std::chrono::milliseconds(200);
/// libpq guarantees only this much buffer space for one read. Its asynchronous interface leaves the
/// rest of a larger record in OpenSSL and then waits for the socket, forever after the last record.
constexpr int kMaxTlsRecordBytes = 8192;

asio::ssl::context make_tls_context(const GatewayOptions& options,
                                    const std::filesystem::path& credentials_directory) {
  const std::filesystem::path certificate_file =
      options.tls_certificate_file.empty()
          ? net::issue_role_certificate(credentials_directory, options.client.role)
          : options.tls_certificate_file;
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_max_send_fragment(tls.native_handle(), kMaxTlsRecordBytes);
  try {
    tls.use_certificate_chain_file(certificate_file);
    tls.use_private_key_file(options.tls_key_file.empty() ? certificate_file : options.tls_key_file,
                             asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot load the TLS certificate {} and its key: {}",
                                         certificate_file.string(), error.what()));
  }
  return tls;
}

tcp::acceptor open_acceptor(asio::io_context& io, const GatewayOptions& options) {
  try {
    const asio::ip::address address = asio::ip::make_address(options.listen_host);
    if (!address.is_loopback() && options.tls_certificate_file.empty()) {
      throw std::runtime_error(fmt::format(
          "listening on {} requires --tls-certificate, because it is not a loopback address",
          options.listen_host));
    }
    return {io, {address, options.port}};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("the gateway cannot listen on IP address {}, port {}: {}",
                                         options.listen_host, options.port,
                                         error.code().message()));
  }
}

}  // namespace

class Gateway::Server {
 public:
  Server(const GatewayOptions& options, const std::filesystem::path& credentials_directory)
      : acceptor_(open_acceptor(io_, options)),
        address_(acceptor_.local_endpoint()),
        services_{ClusterAccess(options.client,
                                load_or_create_password(credentials_directory / kPasswordFileName)),
                  make_tls_context(options, credentials_directory),
                  options.is_tls_required || !address_.address().is_loopback(),
                  SessionLimit(options.max_connection_count)} {
    sweep_periodically();
    thread_ = std::thread([this] { io_.run(); });
  }

  ~Server() {
    io_.stop();
    thread_.join();
    for (const Connection& connection : connections_) {
      connection.shut_down_socket();
    }
  }

  [[nodiscard]] const tcp::endpoint& get_address() const { return address_; }

 private:
  void accept_next_connection() {
    is_accepting_ = true;
    acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
      // After a failure, such as running out of descriptors, the next sweep resumes accepting.
      is_accepting_ = false;
      if (error) {
        spdlog::warn("accepting a connection failed: {}", error.message());
        return;
      }
      try {
        connections_.emplace_front(std::move(socket), services_);
        sweep_connections();
      } catch (const std::system_error& thread_error) {
        spdlog::warn("starting a connection thread failed: {}", thread_error.what());
      }
    });
  }

  void sweep_periodically() {
    sweep_connections();
    timer_.expires_after(kSweepInterval);
    timer_.async_wait([this](const boost::system::error_code&) { sweep_periodically(); });
  }

  /// Closes the logins that are too slow, and the oldest beyond the bound, so idle sockets cannot
  /// keep a new client out.
  void sweep_connections() {
    connections_.remove_if([](const Connection& connection) { return connection.has_finished(); });
    const auto oldest_allowed = std::chrono::steady_clock::now() - kLoginTimeout;
    std::size_t login_count = 0;
    for (const Connection& connection : connections_) {
      if (!connection.is_authenticated() && (++login_count > services_.sessions.get_max_count() ||
                                             connection.get_accept_time() < oldest_allowed)) {
        connection.shut_down_socket();
      }
    }
    if (!is_accepting_ && login_count <= 2 * services_.sessions.get_max_count()) {
      accept_next_connection();
    }
  }

  asio::io_context io_;
  tcp::acceptor acceptor_;
  const tcp::endpoint address_;
  asio::steady_timer timer_{io_};
  ConnectionServices services_;
  /// Newest first.
  std::list<Connection> connections_;
  bool is_accepting_ = false;
  std::thread thread_;
};

Gateway::Gateway(const GatewayOptions& options)
    : server_(std::make_unique<Server>(
          options,
          config::load_cluster_config(options.client.cluster_file).credentials_directory)) {}

Gateway::~Gateway() = default;

std::uint16_t Gateway::get_port() const { return server_->get_address().port(); }

}  // namespace firmdb::gateway
