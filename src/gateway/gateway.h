// A PostgreSQL protocol server on top of the client library (docs/gateway.md).
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "firmdb/client.h"

namespace firmdb::gateway {

inline constexpr std::uint16_t kDefaultPort = 5433;

struct GatewayOptions {
  /// Its role must be an administrator. Its home site serves the connections that name none.
  ClientOptions client;
  /// An IP address.
  std::string listen_host = "127.0.0.1";
  /// 0 selects a free port.
  std::uint16_t port = kDefaultPort;
  /// TLS is always required if `listen_host` is not a loopback address.
  bool is_tls_required = false;
  /// A PEM chain. It may be empty only on loopback, where the certificate of the client's role then
  /// provides encryption without verification.
  std::filesystem::path tls_certificate_file;
  /// If empty, the key is in the certificate file.
  std::filesystem::path tls_key_file;
  /// Bound on the authenticated connections, and separately on those that are still logging in.
  std::size_t max_connection_count = 256;
};

class Gateway {
 public:
  /// Listens and serves on its own threads, without waiting for the cluster. Creates the password
  /// file if it is missing. Throws std::runtime_error.
  explicit Gateway(const GatewayOptions& options);
  /// Closes all connections, which rolls back their open transactions.
  ~Gateway();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace firmdb::gateway
