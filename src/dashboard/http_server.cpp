#include "dashboard/http_server.h"

#include <fmt/format.h>
#include <fmt/ostream.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include <algorithm>
#include <atomic>

namespace firmdb::dashboard {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;
using Request = http::request<http::empty_body>;

constexpr int kMaxConnectionCount = 128;
constexpr std::uint32_t kMaxHeaderBytes = 16 << 10U;
constexpr auto kIoTimeout = std::chrono::seconds(10);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);

/// DNS rebinding needs a host name, so IP addresses are always allowed.
bool is_host_allowed(std::string_view header, const std::vector<std::string>& allowed_hosts) {
  const std::string host(header.starts_with('[') ? header.substr(1, header.find(']') - 1)
                                                 : header.substr(0, header.find(':')));
  const auto matches_host = [&](const std::string& name) { return beast::iequals(name, host); };
  beast::error_code error;
  asio::ip::make_address(host, error);
  return !error || matches_host("localhost") || std::ranges::any_of(allowed_hosts, matches_host);
}

http::response<http::string_body> make_message(HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::allow, "GET");
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  message.set("X-Content-Type-Options", "nosniff");
  message.keep_alive(keep_alive);
  message.body() = std::move(response.body);
  message.prepare_payload();
  return message;
}

class BeastServer final : public HttpServer {
 public:
  BeastServer(const HttpOptions& options, Handler handler)
      : allowed_hosts_(options.allowed_hosts),
        handler_(std::move(handler)),
        acceptor_(threads_, {asio::ip::make_address(options.listen_host), options.port}),
        url_(fmt::format("http://{}/", fmt::streamed(acceptor_.local_endpoint()))) {
    asio::co_spawn(threads_, accept_connections(), asio::detached);
  }

  ~BeastServer() override {
    threads_.stop();
    threads_.join();
  }

  [[nodiscard]] std::string get_url() const override { return url_; }

 private:
  asio::awaitable<void> accept_connections() {
    while (true) {
      beast::error_code error;
      const auto strand = asio::make_strand(threads_);
      tcp::socket socket(strand);
      co_await acceptor_.async_accept(socket, asio::redirect_error(use_awaitable, error));
      if (error) {
        asio::steady_timer timer(threads_, kAcceptRetryDelay);
        co_await timer.async_wait(use_awaitable);
      } else if (connection_count_ < kMaxConnectionCount) {
        ++connection_count_;
        // An I/O error or a timeout ends only this connection.
        asio::co_spawn(strand, serve_connection(std::move(socket)),
                       [this](const std::exception_ptr&) { --connection_count_; });
      }
    }
  }

  asio::awaitable<void> serve_connection(tcp::socket socket) {
    beast::tcp_stream stream(std::move(socket));
    beast::flat_buffer buffer;
    for (bool keep_alive = true; keep_alive;) {
      http::request_parser<http::empty_body> parser;
      parser.header_limit(kMaxHeaderBytes);
      parser.body_limit(0);
      beast::error_code error;
      stream.expires_after(kIoTimeout);
      co_await http::async_read(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
      if (error == http::error::end_of_stream) {
        co_return;
      }
      HttpResponse response = handle_request(parser.get(), error);
      keep_alive = response.status == 200 && parser.keep_alive();
      const auto message = make_message(std::move(response), keep_alive);
      stream.expires_after(kIoTimeout);
      co_await http::async_write(stream, message, use_awaitable);
    }
  }

  HttpResponse handle_request(const Request& request, beast::error_code parse_error) const {
    if (parse_error == http::error::header_limit) {
      return {431, fmt::format("the request header exceeds {} bytes\n", kMaxHeaderBytes)};
    }
    if (parse_error) {
      return {400, fmt::format("invalid request: {}\n", parse_error.message())};
    }
    if (!is_host_allowed(request[http::field::host], allowed_hosts_)) {
      return {403, "the name in the Host header is not allowed; add it with --allow-host\n"};
    }
    if (request.method() != http::verb::get) {
      return {405, "the dashboard is read-only; the method must be GET\n"};
    }
    try {
      const std::string_view target = request.target();
      return handler_(target.substr(0, target.find('?')), request[http::field::authorization]);
    } catch (const std::exception& error) {
      return {503, error.what()};
    }
  }

  const std::vector<std::string> allowed_hosts_;
  const Handler handler_;
  std::atomic<int> connection_count_ = 0;
  asio::thread_pool threads_{kMaxConnectionCount + 1};
  tcp::acceptor acceptor_;
  const std::string url_;
};

}  // namespace

std::unique_ptr<HttpServer> HttpServer::create(const HttpOptions& options, Handler handler) {
  try {
    return std::make_unique<BeastServer>(options, std::move(handler));
  } catch (const beast::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on IP address {}, port {}: {}",
                                         options.listen_host, options.port,
                                         error.code().message()));
  }
}

}  // namespace firmdb::dashboard
