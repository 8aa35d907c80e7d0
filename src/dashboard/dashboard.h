// `firmdb dashboard`: the live page and the Prometheus endpoint (docs/monitoring.md). It is a
// client of the cluster and writes nothing.
#pragma once

#include <memory>

#include "dashboard/http_server.h"
#include "dashboard/monitor.h"

namespace firmdb::dashboard {

/// In the credentials directory.
inline constexpr std::string_view kTokenFileName = "dashboard.token";

struct DashboardOptions {
  MonitorOptions monitor;
  HttpOptions http;
};

/// Serves on its own threads until destruction. The cluster need not be running.
class Dashboard {
 public:
  /// Throws std::runtime_error.
  explicit Dashboard(const DashboardOptions& options);

  [[nodiscard]] std::string get_url() const { return server_->get_url(); }

 private:
  HttpResponse handle_request(std::string_view path, std::string_view authorization);
  HttpResponse serve_timeline(std::string_view id_text, std::string_view authorization);

  const std::unique_ptr<Client> client_;
  /// Timelines show transactions' arguments, so they need it. With an error, only they fail.
  const Result<std::string> access_token_;
  ActionSampler sampler_;
  Monitor monitor_;

  std::unique_ptr<HttpServer> server_;
};

}  // namespace firmdb::dashboard
