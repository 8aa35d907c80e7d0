// Runs `firmdb connect c37118` between simulated units and a cluster.

#include <csignal>

#include <absl/strings/str_replace.h>

#include "tests/connect/connector_fixture.h"

namespace firmdb::connect {
namespace {

class C37118ConnectorTest : public ConnectorFixture {
 protected:
  void start_simulator(const std::string& name, std::uint16_t port,
                       std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(),
                     {"connect", "simulate-pmu", "--port", std::to_string(port)});
    start_program(name, test_support::get_firmdb_program(), std::move(arguments));
    wait_for_output(name, "Ready");
  }

  static std::string make_mapping(const std::vector<std::string>& streams) {
    return fmt::format("listen_host = '127.0.0.1'\n{}[[stream]]\nhost = '127.0.0.1'\n{}\n",
                       kPhasorColumns, fmt::join(streams, "\n[[stream]]\nhost = '127.0.0.1'\n"));
  }

  /// Waits until this many units have a correct sample that is newer than the call.
  [[nodiscard]] bool wait_for_samples(std::int64_t unit_count) {
    const Value start_time = get_client().get_site_time();
    return test_support::wait_until([&] {
      return commit_statement(
                 R"(SELECT count(*) FROM phasor WHERE is_fresh(sampled_at) AND sampled_at > $1
          AND hz = 60 AND abs(volts - 132000) < 5 AND abs(degrees + 120 - unit * 0.0573) < 0.01)",
                 {start_time})[0][0] == Value(unit_count);
    });
  }
};

TEST_F(C37118ConnectorTest, ReadsEveryTransportBesideFaultyDevices) {
  const std::uint16_t port = ports_.allocate_port();
  const std::uint16_t mixed_port = ports_.allocate_port();
  const std::uint16_t listen_port = ports_.allocate_port();
  const std::string data_port = std::to_string(listen_port);
  start_simulator("commanded", port,
                  {"--streams=3", "--units-per-stream=2", "--integer", "--rectangular"});
  start_simulator("mixed", mixed_port, {"--streams=7", "--data-port", data_port});
  start_simulator("spontaneous", ports_.allocate_port(),
                  {"--streams=6", "--data-port", data_port, "--spontaneous=127.0.0.1"});
  start_connector(
      "connector", "c37118",
      make_mapping(
          {fmt::format("id = 1\nport = {}\nunit = [{{id = 1}}, {{id = 2}}, {{id = 99}}]", port),
           fmt::format("id = 2\nport = {}\nprotocol = 'udp'\nunit = [{{id = 4}}]", port),
           fmt::format("id = 3\nport = {}\nunit = [{{id = 5}}]\nconstants.site = 9", port),
           fmt::format("id = 6\nlisten_port = {}", listen_port),
           fmt::format("id = 7\nport = {}\nlisten_port = {}", mixed_port, listen_port),
           fmt::format("id = 8\nport = {}", ports_.allocate_port())}));
  EXPECT_TRUE(wait_for_samples(5)) << read_output("connector");
  wait_for_output("connector",
                  "/1 unit 99: mapping error 1: 0 of the stream's 2 units have this id");
  wait_for_output("connector", "/8: connection error 1: Connection refused");
  wait_for_output("connector", "no stream has the host 127.0.0.1 and the id");
  wait_for_output("connector", "table phasor: invalid_request error 1: ");
  EXPECT_TRUE(wait_for_samples(5));
}

TEST_F(C37118ConnectorTest, PublishesToEveryShardOfASite) {
  start_sharded_cluster();
  apply_definitions(absl::StrReplaceAll(
      kTestSchema, {{"(site, unit))\n    WITH (",
                     "(site, unit)) WITH (shard_column = unit, shard_range_size = 1, "}}));
  const std::uint16_t port = ports_.allocate_port();
  start_simulator("units", port, {"--streams=2"});
  start_connector("connector", "c37118",
                  make_mapping({fmt::format("id = 1\nport = {}", port),
                                fmt::format("id = 2\nport = {}", port)}));
  EXPECT_TRUE(wait_for_samples(2)) << read_output("connector");
  EXPECT_GT(read_metric({.shard_index = 1}, "readings_accepted_total"), 0);
}

TEST_F(C37118ConnectorTest, ReconnectsAfterARestartAndAfterSilence) {
  const std::uint16_t port = ports_.allocate_port();
  start_simulator("units", port, {"--streams=2"});
  start_connector("connector", "c37118",
                  make_mapping({fmt::format("id = 1\nport = {}", port),
                                fmt::format("id = 2\nport = {}\nprotocol = 'udp'", port)}));
  ASSERT_TRUE(wait_for_samples(2));
  // The frames keep their size, and change their meaning.
  start_simulator("units", port, {"--streams=2", "--rectangular"});
  ASSERT_TRUE(wait_for_samples(2));

  start_connector("connector", "c37118", make_mapping({fmt::format("id = 1\nport = {}", port)}));
  ASSERT_TRUE(wait_for_samples(1));
  programs_.at("units").send_signal(SIGSTOP);
  wait_for_output("connector", "no valid data frame for 2000 ms");
  programs_.at("units").send_signal(SIGCONT);
  EXPECT_TRUE(wait_for_samples(1));
}

}  // namespace
}  // namespace firmdb::connect
