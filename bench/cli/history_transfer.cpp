#include "bench/cli/history_transfer.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include <fstream>

#include "base/codec.h"
#include "bench/workload/workload_file.h"
#include "config/cluster_config.h"
#include "net/credentials.h"

namespace firmdb::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using TlsStream = asio::ssl::stream<tcp::socket>;

constexpr std::string_view kMagic = "firmdb-bench record 1\n";
constexpr const char* kAdministratorRole = "admin";
constexpr std::uint64_t kMaxHistoryBytes = std::uint64_t{64} << 30U;

ByteWriter encode_history(const checker::History& history) {
  ByteWriter writer;
  writer.write_raw(kMagic);
  encode_to(writer, history);
  return writer;
}

checker::History decode_history(ByteView bytes, std::string_view source) {
  std::optional<checker::History> history;
  if (bytes.starts_with(kMagic)) {
    history = decode_bytes<checker::History>(bytes.substr(kMagic.size()));
  }
  if (!history) {
    throw std::runtime_error(
        fmt::format("{} is not a complete record of this version of firmdb-bench", source));
  }
  return std::move(*history);
}

asio::ssl::context make_tls_context(const std::filesystem::path& cluster_file) {
  const net::Credentials credentials = net::load_role_credentials(
      config::load_cluster_config(cluster_file).credentials_directory, kAdministratorRole);
  asio::ssl::context context(asio::ssl::context::tlsv13);
  context.add_certificate_authority(asio::buffer(credentials.authority_pem));
  context.use_certificate(asio::buffer(credentials.identity_pem), asio::ssl::context::pem);
  context.use_private_key(asio::buffer(credentials.identity_pem), asio::ssl::context::pem);
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  context.set_verify_callback(asio::ssl::host_name_verification(kAdministratorRole));
  // Role certificates are issued for clients, and here the TLS server presents one too.
  SSL_CTX_set_purpose(context.native_handle(), X509_PURPOSE_SSL_CLIENT);
  return context;
}

tcp::resolver::results_type resolve_address(asio::io_context& io_context, const std::string& text) {
  const std::size_t separator = text.rfind(':');
  if (separator == std::string::npos) {
    throw std::runtime_error(fmt::format("address '{}' is not host:port", text));
  }
  return tcp::resolver(io_context).resolve(text.substr(0, separator), text.substr(separator + 1));
}

/// Serves its connections concurrently, so that a silent one delays no other.
class Collector {
 public:
  Collector(const std::string& address, const std::filesystem::path& cluster_file,
            std::ostream& log)
      : log_(log),
        tls_context_(make_tls_context(cluster_file)),
        acceptor_(io_context_, resolve_address(io_context_, address).begin()->endpoint()) {}

  std::vector<checker::History> collect_parts() {
    log_ << "Waiting for the generators on " << acceptor_.local_endpoint() << '\n' << std::flush;
    accept_connection();
    io_context_.run();
    return std::move(parts_);
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
      if (!error) {
        asio::co_spawn(io_context_, receive_part(std::move(socket)), asio::detached);
      }
      accept_connection();
    });
  }

  asio::awaitable<void> receive_part(tcp::socket socket) {
    try {
      TlsStream stream(std::move(socket), tls_context_);
      co_await stream.async_handshake(TlsStream::server, asio::use_awaitable);
      std::uint64_t size = 0;
      co_await asio::async_read(stream, asio::buffer(&size, sizeof size), asio::use_awaitable);
      if (size > kMaxHistoryBytes) {
        throw std::runtime_error(
            fmt::format("{} bytes exceed the limit of {}", size, kMaxHistoryBytes));
      }
      Bytes bytes(size, '\0');
      co_await asio::async_read(stream, asio::buffer(bytes), asio::use_awaitable);
      checker::History part = decode_history(bytes, "the data");
      co_await asio::async_write(stream, asio::buffer(&size, sizeof size), asio::use_awaitable);
      add_part(std::move(part));
    } catch (const std::exception& error) {
      log_ << "Ignored a connection: " << error.what() << '\n' << std::flush;
    }
  }

  void add_part(checker::History part) {
    const SiteId expected_count =
        parse_workload(part.source.workload_text, "workload", part.source.overrides)
            .cluster.site_count;
    site_count_ += part.sites.size();
    parts_.push_back(std::move(part));
    log_ << fmt::format("Received {} of {} sites\n", site_count_, expected_count) << std::flush;
    if (site_count_ >= expected_count) {
      io_context_.stop();
    }
  }

  std::ostream& log_;
  asio::ssl::context tls_context_;
  asio::io_context io_context_;
  tcp::acceptor acceptor_;
  std::vector<checker::History> parts_;
  std::size_t site_count_ = 0;
};

}  // namespace

void send_history(const checker::History& history, const std::string& address,
                  const std::filesystem::path& cluster_file) {
  const ByteWriter writer = encode_history(history);
  asio::ssl::context tls_context = make_tls_context(cluster_file);
  asio::io_context io_context;
  TlsStream stream(io_context, tls_context);
  std::uint64_t size = writer.size();
  try {
    asio::connect(stream.lowest_layer(), resolve_address(io_context, address));
    stream.handshake(TlsStream::client);
    asio::write(stream, asio::buffer(&size, sizeof size));
    asio::write(stream, asio::buffer(writer.get_view()));
    // The collector echoes the size as its acknowledgement.
    asio::read(stream, asio::buffer(&size, sizeof size));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("sending the record to {} failed: {}", address, error.code().message()));
  }
}

std::vector<checker::History> collect_histories(const std::string& address,
                                                const std::filesystem::path& cluster_file,
                                                std::ostream& log) {
  return Collector(address, cluster_file, log).collect_parts();
}

void save_history(const checker::History& history, const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << encode_history(history).get_view() << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

checker::History load_history(const std::filesystem::path& path) {
  Bytes bytes(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  return decode_history(bytes, path.string());
}

}  // namespace firmdb::bench
