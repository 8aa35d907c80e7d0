#include "dashboard/dashboard.h"

#include <fmt/format.h>

#include "config/cluster_config.h"
#include "dashboard/prometheus.h"
#include "dashboard/timeline.h"
#include "gateway/initial_password.h"
#include "session/sql_error.h"
#include "sql/scram.h"

namespace firmdb::dashboard {
namespace {

constexpr auto kRequestTimeout = std::chrono::seconds(2);
constexpr std::string_view kJsonType = "application/json";
constexpr std::string_view kTimelinePrefix = "/api/timeline/";

std::unique_ptr<Client> connect_client(ClientOptions options) {
  options.connect_timeout = Duration::zero();
  options.request_timeout = kRequestTimeout;
  return session::get_or_throw(Client::connect(options));
}

Result<std::string> load_access_token(const std::filesystem::path& cluster_file) {
  try {
    return gateway::load_or_create_password(
        config::load_cluster_config(cluster_file).credentials_directory / kTokenFileName);
  } catch (const std::runtime_error& error) {
    return Error{Reason::kPermissionDenied, error.what()};
  }
}

HttpResponse serve_page_file(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kFiles{
#include "page_files.inc"
  };
  static const std::map<std::string_view, std::string_view> kContentTypes{
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  const auto file = kFiles.find(path);
  if (file == kFiles.end()) {
    return {404, "unknown path; the page is at / and the metrics are at /metrics\n"};
  }
  return {200, std::string(file->second), kContentTypes.at(path.substr(path.rfind('.')))};
}

}  // namespace

Dashboard::Dashboard(const DashboardOptions& options)
    : client_(connect_client(options.monitor.client)),
      access_token_(load_access_token(options.monitor.client.cluster_file)),
      monitor_(options.monitor, sampler_),
      server_(HttpServer::create(options.http, std::bind_front(&Dashboard::handle_request, this))) {
}

HttpResponse Dashboard::handle_request(std::string_view path, std::string_view authorization) {
  if (path == "/metrics") {
    return {200, format_prometheus_metrics(monitor_.get_reports()), kPrometheusContentType};
  }
  if (path == "/api/state") {
    return {200, monitor_.get_state(), kJsonType};
  }
  if (path.starts_with(kTimelinePrefix)) {
    return serve_timeline(path.substr(kTimelinePrefix.size()), authorization);
  }
  return serve_page_file(path == "/" ? "/index.html" : path);
}

HttpResponse Dashboard::serve_timeline(std::string_view id_text, std::string_view authorization) {
  if (const auto* error = std::get_if<Error>(&access_token_)) {
    return {503, error->message};
  }
  // The time of a comparison of digests reveals nothing of the token.
  if (sql::compute_sha256(authorization) !=
      sql::compute_sha256("Bearer " + std::get<std::string>(access_token_))) {
    const bool has_token = authorization.size() > std::string_view("Bearer ").size();
    return {403,
            fmt::format("{}timelines need the access token from {} in the credentials directory",
                        has_token ? "the token is wrong: " : "", kTokenFileName)};
  }
  const bool is_recent = id_text == "recent";
  if (const auto id = is_recent ? sampler_.find_recent_action() : parse_transaction_id(id_text)) {
    return {200, fetch_timeline(*client_, *id), kJsonType};
  }
  if (is_recent) {
    return {200, "null", kJsonType};
  }
  return {400, "a transaction id is two hexadecimal numbers joined by a hyphen"};
}

}  // namespace firmdb::dashboard
