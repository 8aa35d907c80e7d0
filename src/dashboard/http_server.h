// An HTTP/1.1 server for GET requests without a body. It bounds the number of connections, the
// size of a request and the time for each read and write.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace firmdb::dashboard {

struct HttpOptions {
  std::string listen_host = "127.0.0.1";
  /// 0 chooses a free port.
  std::uint16_t port = 7380;
  /// Names that the Host header may have, besides "localhost" and IP addresses.
  std::vector<std::string> allowed_hosts;
};

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  /// Must have static storage duration.
  std::string_view content_type = "text/plain; charset=utf-8";
};

class HttpServer {
 public:
  /// May block, since there is a thread for each connection. An exception becomes a response with
  /// status 503.
  /// `authorization` is the value of that header, or empty.
  using Handler =
      std::function<HttpResponse(std::string_view path, std::string_view authorization)>;

  /// Serves until destruction. Throws std::runtime_error if it cannot listen.
  static std::unique_ptr<HttpServer> create(const HttpOptions& options, Handler handler);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual std::string get_url() const = 0;
};

}  // namespace firmdb::dashboard
