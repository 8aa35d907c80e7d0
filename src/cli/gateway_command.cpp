// `firmdb gateway`: serves the PostgreSQL protocol.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/connection_hints.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "gateway/gateway.h"
#include "server/control_signals.h"

namespace firmdb::cli {
namespace {

void run_gateway_command(const gateway::GatewayOptions& options) {
  server::block_control_signals();
  const gateway::Gateway gateway(options);
  fmt::print("Listening on port {}. Log in with:\n  {}\n", gateway.get_port(),
             format_psql_command(config::load_cluster_config(options.client.cluster_file),
                                 {options.listen_host, gateway.get_port()}));
  std::fflush(stdout);
  wait_for_stop_signal();
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  const auto options = std::make_shared<gateway::GatewayOptions>();
  CLI::App& command = *app.add_subcommand("gateway", "Serve the PostgreSQL protocol");
  command.footer(
      "Until ALTER ROLE gives admin a password, it is the one in admin.password in the\n"
      "credentials directory, which this command creates.");
  add_client_options(command, options->client);
  command.add_flag("--require-tls", options->is_tls_required,
                   "Require TLS on a loopback address too");
  CLI::Option* certificate =
      command
          .add_option("--tls-certificate", options->tls_certificate_file,
                      "PEM certificate chain; required unless --listen is a loopback address")
          ->check(CLI::ExistingFile);
  command.add_option("--tls-key", options->tls_key_file, "PEM private key")
      ->check(CLI::ExistingFile)
      ->needs(certificate);
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", options->listen_host, "IP address to listen on");
  command.add_option("--port", options->port, "TCP port; 0 chooses a free one");
  command.add_option("--site", options->client.home_site,
                     "Home site of the connections whose database name is not site<N>");
  command.add_option("--max-connections", options->max_connection_count, "Connection limit")
      ->check(CLI::Range(1, 10'000));
  command.callback([options] { run_gateway_command(*options); });
}

}  // namespace firmdb::cli
