// Runs `firmdb connect mqtt` between a cluster and a mosquitto on the loopback interface.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <pwd.h>

#include <csignal>
#include <thread>

#include "connect_mqtt/broker_session.h"
#include "tests/connect/connector_fixture.h"

namespace firmdb::connect::mqtt {
namespace {

using Json = nlohmann::json;
using test_support::wait_until;
using test_support::write_file;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// Publishes readings, and records the commands and reports.
class Device {
 public:
  explicit Device(const BrokerOptions& broker)
      : session_(
            broker, {"breaker/#", "firmdb/#"},
            {.on_ready = [this](std::size_t) { is_ready_ = true; },
             .on_refused_subscription = [](const std::string&, const char*) {},
             .on_message =
                 [this](std::size_t, const Message& message) {
                   const Json object = Json::parse(message.payload);
                   const std::lock_guard lock(mutex_);
                   events_.push_back(fmt::format("{} {}", object.value("reason", "sent"),
                                                 object.value(Json::json_pointer("/row/step"), 0)));
                   sequences_.push_back(std::stoull(object.at("sequence").get<std::string>()));
                 },
             .on_reply = [](int, int) {},
             .on_closed = [](const std::string&) {}}) {
    EXPECT_TRUE(wait_until([this] { return is_ready_.load(); }));
  }

  void publish_message(const Message& message) { session_.publish_message(message, std::nullopt); }

  /// Returns the events so far, such as "sent 1" and "expired 2", once they include `event`.
  std::vector<std::string> wait_for_event(const std::string& event) {
    EXPECT_TRUE(wait_until([&] {
      const std::lock_guard lock(mutex_);
      return std::ranges::count(events_, event) > 0;
    })) << event;
    const std::lock_guard lock(mutex_);
    return events_;
  }

  std::vector<std::uint64_t> get_sequences() {
    const std::lock_guard lock(mutex_);
    return sequences_;
  }

 private:
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;
  std::vector<std::string> events_;
  std::vector<std::uint64_t> sequences_;
  BrokerSession session_;
};

class MqttConnectorTest : public ConnectorFixture {
 protected:
  /// Also connects the device, to a listener without TLS or passwords.
  void start_broker(const std::string& extra_listeners = "") {
    device_.reset();
    const std::string file = get_directory() / "mosquitto.conf";
    passwd entry{};
    passwd* user = nullptr;
    std::array<char, 4096> buffer{};
    ::getpwuid_r(::geteuid(), &entry, buffer.data(), buffer.size(), &user);
    write_file(file,
               fmt::format("user {}\nper_listener_settings true\nlistener {} 127.0.0.1\n"
                           "allow_anonymous true\nmax_queued_messages 0\nset_tcp_nodelay true\n{}",
                           user != nullptr ? user->pw_name : "nobody", port_, extra_listeners));
    start_program("broker", "/usr/sbin/mosquitto", {"-c", file});
    wait_for_output("broker", "running");
    device_.emplace(BrokerOptions{"127.0.0.1", port_});
  }

  [[nodiscard]] std::string make_mapping(const std::string& entries) const {
    return fmt::format("cursor = 'bay'\n[broker]\nhost = '127.0.0.1'\nport = {}\n{}", port_,
                       entries);
  }

  void start_actuator(const std::string& name, std::vector<std::string> arguments = {}) {
    start_connector(name, "mqtt", make_mapping(kBreakerCommand), std::move(arguments));
    wait_for_output(name, "following");
    wait_for_output(name, "connected");
  }

  void commit_command(int step, Duration timeout = kMaxTimeout) {
    ASSERT_TRUE(wait_until([&] {
      return resolve_outcome(BlockingClient(get_client())
                                 .execute_sql("INSERT INTO command VALUES (0, $1, $2)",
                                              {std::to_string(step), step}, {.timeout = timeout}))
                 .status == Status::kCommitted;
    }));
  }

  void commit_expired_command(int step) {
    constexpr Duration kTimeout = std::chrono::milliseconds(500);
    commit_command(step, kTimeout);
    std::this_thread::sleep_for(2 * kTimeout);
  }

  void wait_for_acknowledgement() {
    ASSERT_TRUE(wait_for_integer("SELECT lag_records FROM firmdb_cursors", 0));
  }

  /// `command` is split at spaces, and each @ becomes the test's directory.
  void run_tool(const std::string& command) {
    const auto result =
        test_support::run_program("/usr/bin/env", absl::StrSplit(expand_directory(command), ' '));
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }

  std::string expand_directory(const std::string& text) {
    return absl::StrReplaceAll(text, {{"@", get_directory().string() + "/"}});
  }

  std::uint16_t port_ = ports_.allocate_port();
  std::optional<Device> device_;
};

TEST_F(MqttConnectorTest, PublishesReadingsBesideMalformedAndRetainedOnes) {
  start_broker();
  const auto make_payload = [&](double age_seconds) {
    const std::chrono::duration<double> now = get_client().get_site_time().time_since_epoch();
    return Json{{"power", {{"w", 1500}}}, {"label", "a"}, {"time", now.count() - age_seconds}}
        .dump();
  };
  run_tool(fmt::format("mosquitto_pub -h 127.0.0.1 -p {} -q 1 -r -t meter/1 -m {}", port_,
                       make_payload(1)));
  start_connector("connector", "mqtt", make_mapping(kMeterReading + kBreakerCommand));
  wait_for_output("connector", "readings: connected");
  device_->publish_message({"meter/2", "{\"power\":"});
  device_->publish_message({"meter/3", make_payload(3600)});
  device_->publish_message({"meter/4", make_payload(1)});
  EXPECT_TRUE(wait_for_integer("SELECT count(*) FROM meter WHERE kw = 1.5 AND id >= 4", 1));
  EXPECT_EQ(query_integer("SELECT count(*) FROM meter"), 1);
  EXPECT_THAT(read_output("connector"),
              HasSubstr("meter/+: message error 1: topic meter/2: column kw"));
  EXPECT_THAT(read_output("connector"), HasSubstr("meter/+: timestamp error 1: a sample's age"));
}

class MqttArrivalTest : public MqttConnectorTest {
 protected:
  void start_feed(const std::string& topic_filter, const std::string& other_readings = "") {
    start_connector("connector", "mqtt",
                    fmt::format(R"(broker = {{ host = "127.0.0.1", port = {} }}
        [[reading]]
        topic = "{}"
        table = "meter"
        constants = {{ site = 0, label = "" }}
        columns = {{ id = "topic:2", kw = "payload", sampled_at = "arrival" }}
        {})",
                                port_, topic_filter, other_readings));
    wait_for_output("connector", "readings: connected");
  }

  void store_reading(int id) {
    device_->publish_message({fmt::format("meter/{}", id), "1"});
    ASSERT_TRUE(
        wait_for_integer(fmt::format("SELECT count(*) FROM meter WHERE id + 0 = {}", id), 1));
  }
};

TEST_F(MqttArrivalTest, MessageWithTheRetainFlagIsDropped) {
  start_broker();
  start_feed("meter/+");
  run_tool(fmt::format("mosquitto_pub -h 127.0.0.1 -p {} -q 1 -r -t meter/1 -m 1", port_));
  store_reading(2);
  EXPECT_EQ(query_integer("SELECT count(*) FROM meter"), 1);
  EXPECT_THAT(read_output("connector"), HasSubstr("the message is retained"));
}

TEST_F(MqttArrivalTest, PauseDoesNotRenewTheWaitingMessages) {
  start_broker();
  start_feed("meter/+");
  programs_.at("connector").send_signal(SIGSTOP);
  // More than a broker's default window of 20. The tool returns when the broker has them all.
  run_tool(
      fmt::format("mosquitto_pub -h 127.0.0.1 -p {} -q 1 -t meter/1 -m 1 --repeat 100", port_));
  const Value published_at = get_client().get_site_time() + std::chrono::milliseconds(500);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  programs_.at("connector").send_signal(SIGCONT);
  store_reading(2);
  EXPECT_EQ(commit_statement("SELECT sampled_at < $1 FROM meter WHERE site = 0 AND id = 1",
                             {published_at})[0][0],
            Value(true));
}

TEST_F(MqttArrivalTest, PauseDropsOnlyTheBacklogOfAShortValidity) {
  apply_definitions(R"(CREATE TABLE pulse (site integer PRIMARY KEY, sampled_at timestamptz)
      WITH (site_column = site, time_column = sampled_at, valid_for = '500ms'))");
  start_broker();
  start_feed("meter/+", R"([[reading]]
        topic = "pulse"
        table = "pulse"
        constants = { site = 0 }
        columns = { sampled_at = "arrival" })");
  programs_.at("connector").send_signal(SIGSTOP);
  run_tool(fmt::format("mosquitto_pub -h 127.0.0.1 -p {} -q 1 -t meter/1 -m 1", port_));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  programs_.at("connector").send_signal(SIGCONT);
  EXPECT_TRUE(wait_for_integer("SELECT count(*) FROM meter", 1));
}

TEST_F(MqttArrivalTest, SharedSubscriptionDeliversReadings) {
  start_broker();
  start_feed("$share/feeds/meter/+");
  store_reading(7);
}

TEST_F(MqttConnectorTest, ConnectsToABrokerThatRequiresAClientIdentifier) {
  const std::uint16_t port = ports_.allocate_port();
  start_broker(fmt::format(
      "listener {} 127.0.0.1\nallow_anonymous true\nallow_zero_length_clientid false\n", port));
  start_connector("connector", "mqtt",
                  fmt::format("[broker]\nhost = '127.0.0.1'\nport = {}\n{}", port, kMeterReading));
  EXPECT_NO_THROW(wait_for_output("connector", "readings: connected"));
}

TEST_F(MqttConnectorTest, AfterACrashSendsLiveCommandsAndReportsExpiredOnes) {
  start_broker();
  start_actuator("actuator");
  commit_command(1);
  device_->wait_for_event("sent 1");
  wait_for_acknowledgement();
  programs_.erase("actuator");
  // The cursor names only the tables of its commands.
  commit_statement("INSERT INTO note VALUES (0, 2)");
  wait_for_acknowledgement();
  commit_expired_command(2);
  commit_statement("INSERT INTO note VALUES (0, 1)");
  commit_command(3);
  start_actuator("actuator");
  device_->wait_for_event("expired 2");
  commit_command(4);
  EXPECT_THAT(device_->wait_for_event("sent 4"),
              ::testing::UnorderedElementsAre("sent 1", "expired 2", "sent 3", "sent 4"));
}

TEST_F(MqttConnectorTest, CommandThatExpiresWithoutABrokerIsNeverSent) {
  start_broker();
  start_actuator("actuator");
  programs_.erase("broker");
  wait_for_output("actuator", "connection error");
  commit_expired_command(1);
  commit_command(2);
  wait_for_output("actuator", R"("reason":"expired")");
  EXPECT_TRUE(wait_for_integer("SELECT lag_records FROM firmdb_cursors", 2));
  // The device subscribes before the actuator reconnects.
  programs_.at("actuator").send_signal(SIGSTOP);
  start_broker();
  programs_.at("actuator").send_signal(SIGCONT);
  EXPECT_THAT(device_->wait_for_event("expired 1"), ElementsAre("sent 2", "expired 1"));
  wait_for_acknowledgement();
}

TEST_F(MqttConnectorTest, StandbySendsOnlyWhatThePrimaryHasNot) {
  start_broker();
  start_actuator("primary");
  start_actuator("standby", {"--standby", "--standby-delay-ms=30000"});
  commit_command(1);
  device_->wait_for_event("sent 1");
  wait_for_acknowledgement();
  programs_.erase("primary");
  // Half of this timeout is the standby's delay.
  commit_command(2, std::chrono::seconds(6));
  EXPECT_THAT(device_->wait_for_event("sent 2"), ElementsAre("sent 1", "sent 2"));
  wait_for_acknowledgement();
}

TEST_F(MqttConnectorTest, UsesTlsCredentialsAndReportsRefusals) {
  for (const char* name : {"broker", "client"}) {
    run_tool(
        fmt::format("openssl req -x509 -newkey ed25519 -nodes -subj /CN={0} -addext "
                    "subjectAltName=IP:127.0.0.1 -keyout @{0}.key -out @{0}.pem",
                    name));
  }
  run_tool("mosquitto_passwd -b -c @passwords relay secret");
  write_file(get_directory() / "acl", "user relay\ntopic breaker/1/set\ntopic firmdb/#\n");
  const std::uint16_t tls_port = ports_.allocate_port();
  start_broker(expand_directory(fmt::format(
      "listener {} 127.0.0.1\ncertfile @broker.pem\nkeyfile @broker.key\ncafile @client.pem\n"
      "require_certificate true\npassword_file @passwords\nacl_file @acl\n",
      tls_port)));
  const auto start_tls_connector = [&](const std::string& ca_file, const std::string& password) {
    write_file(get_directory() / "password", password + "\r\n");
    start_connector("actuator", "mqtt",
                    fmt::format(R"(cursor = "bay"
        [broker]
        host = "127.0.0.1"
        port = {}
        ca_file = "{}"
        certificate_file = "client.pem"
        key_file = "client.key"
        username = "relay"
        password_file = "password"
        {})",
                                tls_port, ca_file, kBreakerCommand));
  };
  // A refused connection must not be taken for a silent broker, which takes seconds.
  start_connector("refused", "mqtt",
                  fmt::format("cursor = 'other'\n[broker]\nhost = '127.0.0.1'\nport = {}\n"
                              "ca_file = 'broker.pem'\n{}",
                              ports_.allocate_port(), kBreakerCommand));
  wait_for_output("refused", "commands: connection error");
  EXPECT_THAT(read_output("refused"), testing::Not(HasSubstr("does not respond")));
  programs_.erase("refused");
  start_tls_connector("client.pem", "secret");
  wait_for_output("actuator", "certificate verify failed");
  start_tls_connector("broker.pem", "wrong");
  wait_for_output("actuator", "the broker refused the connection: Not authorized");
  start_tls_connector("broker.pem", "secret");
  wait_for_output("actuator", "following");
  commit_command(1);
  commit_command(2);
  EXPECT_THAT(device_->wait_for_event("refused 2"), ElementsAre("sent 1", "refused 2"));

  launcher::ChildProcess& actuator = programs_.at("actuator");
  actuator.send_signal(SIGTERM);
  ASSERT_TRUE(wait_until([&] { return actuator.has_exited(); }));
  EXPECT_EQ(actuator.get_exit_code(), 0);
}

TEST_F(MqttConnectorTest, ResendsACommandThatTheBrokerDidNotAnswer) {
  start_broker();
  start_actuator("actuator");
  programs_.at("broker").send_signal(SIGSTOP);
  commit_command(1);
  ASSERT_TRUE(wait_for_integer("SELECT lag_records FROM firmdb_cursors", 1));
  programs_.at("actuator").send_signal(SIGSTOP);
  start_broker();
  programs_.at("actuator").send_signal(SIGCONT);
  EXPECT_THAT(device_->wait_for_event("sent 1"), ElementsAre("sent 1"));
  wait_for_acknowledgement();
}

TEST_F(MqttConnectorTest, SendsABacklogBeyondItsQueueOnceAndInOrder) {
  constexpr int kBatchSize = 1'000;
  constexpr int kCommandCount = 17 * kBatchSize;
  start_broker();
  programs_.at("broker").send_signal(SIGSTOP);
  start_connector("actuator", "mqtt", make_mapping(kBreakerCommand + "grace_ms = 600000"));
  wait_for_output("actuator", "following");
  for (int first = 1; first < kCommandCount; first += kBatchSize) {
    commit_statement(
        fmt::format("DO $$ BEGIN FOR n IN {}..{} LOOP INSERT INTO command "
                    "VALUES (0, (100000 + n)::text, n); END LOOP; END $$",
                    first, first + kBatchSize - 1));
  }
  wait_for_output("actuator", "backlog error");
  programs_.at("actuator").send_signal(SIGSTOP);
  start_broker();
  programs_.at("actuator").send_signal(SIGCONT);
  const auto events = device_->wait_for_event(fmt::format("sent {}", kCommandCount));
  ASSERT_EQ(events.size(), kCommandCount);
  for (int index = 0; index < kCommandCount; ++index) {
    ASSERT_EQ(events[index], fmt::format("sent {}", index + 1));
  }
}

TEST_F(MqttConnectorTest, AtASiteWithShardsNumbersCommandsByTheFirstShardAlone) {
  start_sharded_cluster();
  apply_definitions(fmt::format(
      "{} CREATE TABLE split (site integer, breaker integer, PRIMARY KEY (site, breaker)) "
      "WITH (site_column = site, shard_column = breaker, shard_range_size = 1)",
      kTestSchema));
  start_broker();
  start_actuator("actuator");
  commit_command(1);
  commit_statement("INSERT INTO split VALUES (0, 1), (0, 3)");
  wait_for_acknowledgement();
  commit_command(2);
  device_->wait_for_event("sent 2");
  const std::vector<std::uint64_t> sequences = device_->get_sequences();
  EXPECT_THAT(sequences, ElementsAre(sequences.at(0), sequences.at(0) + 1));

  start_connector(
      "split", "mqtt",
      make_mapping(absl::StrReplaceAll(kBreakerCommand, {{"\"command\"", "\"split\""}})));
  wait_for_output("split", "command table split has a shard_column");
}

TEST_F(MqttConnectorTest, AtASiteWithShardsAcknowledgesABacklogThatOutlastsAReopening) {
  constexpr int kCommandCount = 50;
  start_sharded_cluster();
  apply_definitions(
      fmt::format("{} CREATE TABLE split (site integer, id integer, PRIMARY KEY (site, id)) "
                  "WITH (site_column = site, shard_column = id, shard_range_size = 1)",
                  kTestSchema));
  start_broker();
  start_actuator("actuator");
  programs_.at("broker").send_signal(SIGSTOP);
  for (int step = 1; step <= kCommandCount; ++step) {
    commit_statement(fmt::format("INSERT INTO split VALUES (0, {})", (2 * step) + 1));
    commit_command(step);
  }
  for (int step = 1; step <= kCommandCount; ++step) {
    commit_statement(fmt::format("DELETE FROM split WHERE site = 0 AND id = {}", (2 * step) + 1));
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  programs_.at("broker").send_signal(SIGCONT);
  device_->wait_for_event(fmt::format("sent {}", kCommandCount));
  EXPECT_TRUE(wait_for_integer("SELECT max(lag_records) FROM firmdb_cursors", 0));
}

TEST_F(MqttConnectorTest, ReportsTheCommandsOfDroppedAndRedefinedTables) {
  start_broker();
  start_actuator("actuator");
  programs_.erase("actuator");
  commit_command(1);
  const auto replace_table = [&](std::string_view columns) {
    apply_definitions(fmt::format(
        "DROP TABLE command; CREATE TABLE command (site integer, {}, PRIMARY KEY (site, breaker)) "
        "WITH (site_column = site)",
        columns));
  };
  replace_table("breaker text, step integer");
  start_actuator("actuator");
  device_->wait_for_event("invalid 0");
  replace_table("breaker text, step integer, cause text");
  commit_command(2);
  device_->wait_for_event("sent 2");
  replace_table("bay text, breaker text, step integer");
  commit_statement("INSERT INTO command VALUES (0, '3', '7', 3)");
  EXPECT_THAT(device_->wait_for_event("invalid 3"),
              ElementsAre("invalid 0", "sent 2", "invalid 3"));
}

TEST_F(MqttConnectorTest, CreatesADroppedCursorAgain) {
  start_broker();
  start_actuator("actuator");
  ASSERT_FALSE(BlockingClient(get_client()).drop_cursor(0, "bay"));
  ASSERT_TRUE(wait_for_integer("SELECT count(*) FROM firmdb_cursors", 1));
  programs_.erase("actuator");
  commit_command(1);
  start_actuator("actuator");
  EXPECT_THAT(device_->wait_for_event("sent 1"), ElementsAre("sent 1"));
}

TEST_F(MqttConnectorTest, SendsACriticalCommandBeforeWaitingMinorOnes) {
  start_broker();
  programs_.at("broker").send_signal(SIGSTOP);
  start_connector("actuator", "mqtt", make_mapping(kBreakerCommand + "grace_ms = 600000"));
  wait_for_output("actuator", "following");
  const auto commit_step = [&](const std::string& breaker, int step, Criticality criticality) {
    const TransactionResult result =
        BlockingClient(get_client())
            .execute_sql(
                "INSERT INTO command VALUES (0, $1, $2) "
                "ON CONFLICT (site, breaker) DO UPDATE SET step = excluded.step",
                {breaker, step}, {.timeout = kMaxTimeout, .criticality = criticality});
    ASSERT_EQ(resolve_outcome(result).status, Status::kCommitted);
  };
  commit_step("a", 1, 0);
  commit_step("b", 2, 0);
  commit_step("b", 3, kMaxCriticality);
  // Its report shows that the connector has received the earlier commands.
  commit_step("+", 4, 0);
  wait_for_output("actuator", R"("reason":"invalid")");
  programs_.at("actuator").send_signal(SIGSTOP);
  start_broker();
  programs_.at("actuator").send_signal(SIGCONT);
  EXPECT_THAT(device_->wait_for_event("invalid 4"),
              ElementsAre("sent 2", "sent 3", "sent 1", "invalid 4"));
}

TEST_F(MqttConnectorTest, ExitsIfTheSiteRefusesTheCursor) {
  start_broker();
  start_connector("actuator", "mqtt",
                  absl::StrReplaceAll(make_mapping(kBreakerCommand), {{"bay", "bay 1"}}));
  launcher::ChildProcess& actuator = programs_.at("actuator");
  ASSERT_TRUE(wait_until([&] { return actuator.has_exited(); }));
  EXPECT_EQ(actuator.get_exit_code(), 1);
  EXPECT_THAT(read_output("actuator"), HasSubstr("cannot follow cursor bay 1: "));
}

}  // namespace
}  // namespace firmdb::connect::mqtt
