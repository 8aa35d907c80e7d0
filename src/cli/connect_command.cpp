// `firmdb connect`: the connectors for field protocols, and a simulated device.
#include <fmt/core.h>
#include <sys/resource.h>

#include "base/milliseconds.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "connect_c37118/connector.h"
#include "connect_c37118/simulator.h"
#include "connect_mqtt/connector.h"
#include "connect_mqtt/procedure_check.h"
#include "dashboard/http_server.h"
#include "dashboard/prometheus.h"
#include "server/control_signals.h"
#include "session/catalog_cache.h"

namespace firmdb::cli {
namespace {

namespace c37118 = connect::c37118;
namespace mqtt = connect::mqtt;

constexpr Duration kFailureCheckInterval = std::chrono::milliseconds(100);

struct ConnectorArguments {
  ClientOptions client;
  std::string mapping_file;
  bool is_check_only = false;
  std::optional<std::uint16_t> metrics_port;
  dashboard::HttpOptions http;
  bool is_standby = false;
  double standby_delay_ms = 20;
};

/// Each stream needs a socket, and the usual soft limit is 1,024.
void prepare_process() {
  server::block_control_signals();
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void announce_readiness(std::string_view detail) {
  fmt::print("Ready{}\n", detail);
  std::fflush(stdout);
}

/// The client, the catalog and the metrics of a connector.
class ConnectorHost {
 public:
  explicit ConnectorHost(const ConnectorArguments& arguments)
      : arguments_(arguments),
        mapping_text_(config::read_config_text(arguments.mapping_file)),
        client_(connect_client()),
        catalog_(*client_) {}

  /// Returns nullopt after printing the mapping for --check.
  template <typename Mapping>
  std::optional<Mapping> load_mapping(Mapping (*parse_mapping)(std::string_view, const std::string&,
                                                               const connect::TableLookup&)) {
    Mapping mapping = parse_mapping(mapping_text_, arguments_.mapping_file,
                                    [this](const std::string& name) -> connect::TablePointer {
                                      const session::CatalogPointer catalog =
                                          catalog_.get_catalog({});
                                      return {catalog, catalog->find_table(name)};
                                    });
    if constexpr (std::is_same_v<Mapping, mqtt::Mapping>) {
      for (const std::string& warning :
           mqtt::list_procedure_warnings(mapping, *catalog_.get_catalog({}))) {
        metrics_.write_log("warning", warning);
      }
    }
    if (arguments_.is_check_only) {
      fmt::print("{}", format_mapping(mapping));
      return std::nullopt;
    }
    return mapping;
  }

  connect::ConnectorContext get_context() { return {*client_, *io_thread_, metrics_}; }

  /// Returns at SIGTERM or SIGINT.
  void serve_metrics(const std::function<void()>& check_failure) {
    std::unique_ptr<dashboard::HttpServer> server;
    if (arguments_.metrics_port) {
      dashboard::HttpOptions options = arguments_.http;
      options.port = *arguments_.metrics_port;
      server = dashboard::HttpServer::create(options, [this](std::string_view path, auto) {
        return path != "/metrics"
                   ? dashboard::HttpResponse{404, "the only path is /metrics\n"}
                   : dashboard::HttpResponse{200,
                                             dashboard::format_samples(metrics_.list_samples(),
                                                                       connect::get_metric_help),
                                             dashboard::kPrometheusContentType};
      });
    }
    announce_readiness(server ? fmt::format("; metrics are at {}metrics", server->get_url()) : "");
    while (server::wait_for_control_signal(kFailureCheckInterval) != server::ControlSignal::kStop) {
      check_failure();
    }
  }

 private:
  std::unique_ptr<Client> connect_client() {
    ClientOptions options = arguments_.client;
    options.io_thread = io_thread_;
    return session::get_or_throw(Client::connect(options));
  }

  const ConnectorArguments& arguments_;
  std::string mapping_text_;
  connect::Metrics metrics_{report_event};
  std::shared_ptr<IoThread> io_thread_ = IoThread::create();
  std::unique_ptr<Client> client_;
  session::CatalogCache catalog_;
};

void run_c37118_connector(const ConnectorArguments& arguments) {
  prepare_process();
  ConnectorHost host(arguments);
  if (auto mapping = host.load_mapping(c37118::parse_mapping)) {
    const auto connector = c37118::Connector::create(std::move(*mapping), host.get_context());
    host.serve_metrics([] {});
  }
}

void run_mqtt_connector(const ConnectorArguments& arguments) {
  prepare_process();
  ConnectorHost host(arguments);
  if (auto mapping = host.load_mapping(mqtt::parse_mapping)) {
    const Milliseconds standby_delay(arguments.is_standby ? arguments.standby_delay_ms : 0);
    const auto connector = mqtt::Connector::create(
        std::move(*mapping), std::chrono::round<Duration>(standby_delay), host.get_context());
    host.serve_metrics([&] { connector->check_failure(); });
  }
}

CLI::App& add_connector_command(CLI::App& parent, const std::string& name,
                                const std::string& description, ConnectorArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.footer("connectors.md in the documentation describes the mapping file.");
  command.add_option("mapping", arguments.mapping_file, "The TOML mapping file")->required();
  add_client_options(command, arguments.client);
  command.add_option("--site", arguments.client.home_site, "The home site")->capture_default_str();
  command.add_flag("--check", arguments.is_check_only,
                   "Check the mapping against the cluster's tables, print it, and exit");
  CLI::Option* port = command.add_option("--metrics-port", arguments.metrics_port,
                                         "Serve Prometheus metrics; 0 chooses a free port");
  command.add_option("--listen", arguments.http.listen_host, "IP address for the metrics")
      ->capture_default_str()
      ->needs(port);
  command
      .add_option("--allow-host", arguments.http.allowed_hosts,
                  "Host name that requests for metrics may use, besides localhost and IP addresses")
      ->needs(port);
  return command;
}

void add_simulator_command(CLI::App& parent) {
  const auto options = std::make_shared<c37118::SimulatorOptions>();
  CLI::App& command =
      *parent.add_subcommand("simulate-pmu", "Serve simulated phasor measurement units");
  command.footer(
      "Each unit has the phasors VA, VB, VC, V1, IA, IB, IC and I1, the analogs MW and MVAR, and\n"
      "the digital BREAKER. Streams and units are each numbered from 1.");
  command.add_flag("--integer", options->is_integer, "Send 16-bit integers instead of floats");
  command.add_flag("--rectangular", options->is_rectangular, "Send rectangular phasors");
  command.add_option("--dip-every", options->dip_interval_frames,
                     "In every this many frames, another unit measures 59 Hz for one frame");
  CLI::Option* data_port =
      command.add_option("--data-port", options->data_port, "Send data to this UDP port");
  command
      .add_option("--spontaneous", options->spontaneous_host,
                  "Send data and configuration to this IP address without a command")
      ->needs(data_port);
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", options->listen_host, "IP address to listen on");
  command.add_option("--port", options->port, "TCP and UDP port for commands")
      ->check(CLI::Range(1, UINT16_MAX));
  const CLI::Range id_range(1, int{c37118::kMaxId});
  command.add_option("--streams", options->stream_count, "Number of streams")->check(id_range);
  command.add_option("--units-per-stream", options->units_per_stream, "Units in each stream")
      ->check(id_range);
  command.add_option("--rate", options->frames_per_second, "Frames per second")
      ->check(CLI::Range(1, 1'000));
  command
      .add_option("--spread-ms", options->spread_ms, "Range of the streams' reporting latencies")
      ->check(CLI::Range(0.0, 1'000.0));
  command.callback([options] {
    prepare_process();
    const auto simulator = c37118::Simulator::create(*options);
    announce_readiness("");
    wait_for_stop_signal();
  });
}

}  // namespace

void add_connect_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("connect", "Connect field devices: C37.118 and MQTT");
  command.require_subcommand(1);
  const auto arguments = std::make_shared<ConnectorArguments>();
  add_connector_command(command, "c37118", "Publish IEEE C37.118.2 streams as readings", *arguments)
      .callback([arguments] { run_c37118_connector(*arguments); });
  CLI::App& mqtt_command = add_connector_command(
      command, "mqtt", "Publish MQTT messages as readings, and send changes as commands",
      *arguments);
  CLI::Option* standby =
      mqtt_command.add_flag("--standby", arguments->is_standby,
                            "Send only the commands that no other connector has sent");
  mqtt_command
      .add_option("--standby-delay-ms", arguments->standby_delay_ms,
                  "How long a standby waits to see each command at the broker")
      ->check(CLI::Range(1.0, 60'000.0))
      ->capture_default_str()
      ->needs(standby);
  mqtt_command.callback([arguments] { run_mqtt_connector(*arguments); });
  add_simulator_command(command);
}

}  // namespace firmdb::cli
