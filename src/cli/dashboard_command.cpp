// `firmdb dashboard`: serves the live page and the Prometheus metrics.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "dashboard/dashboard.h"
#include "server/control_signals.h"

namespace firmdb::cli {
namespace {

void run_dashboard_command(const dashboard::DashboardOptions& options) {
  server::block_control_signals();
  const dashboard::Dashboard dashboard(options);
  fmt::print("Listening on {0} and {0}metrics\n", dashboard.get_url());
  std::fflush(stdout);
  wait_for_stop_signal();
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto options = std::make_shared<dashboard::DashboardOptions>();
  CLI::App& command =
      *app.add_subcommand("dashboard", "Serve a live web page and Prometheus metrics");
  command.footer(
      "The page is read-only. Its timelines show the arguments of the transactions that --role\n"
      "may read, and need dashboard.token from the credentials directory, which this command\n"
      "creates.");
  add_client_options(command, options->monitor.client);
  command.add_option("--allow-host", options->http.allowed_hosts,
                     "Host name that requests may use, besides localhost and IP addresses");
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", options->http.listen_host, "IP address to listen on");
  command.add_option("--port", options->http.port, "TCP port; 0 chooses a free one");
  command
      .add_option("--interval-ms", options->monitor.poll_interval_ms,
                  "Time between polls of the nodes, and the timeout of each")
      ->check(CLI::Range(100, 60'000));
  command.callback([options] { run_dashboard_command(*options); });
}

}  // namespace firmdb::cli
