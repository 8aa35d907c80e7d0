// Endpoints on loopback that the test's thread drives, so a test can pause one by not driving it.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <thread>

#include "net/clocks.h"
#include "net/endpoint.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::net {

using namespace std::chrono_literals;

inline constexpr NodeId kFirstNode{0, 0};
inline constexpr NodeId kSecondNode{1, 0};
inline constexpr SendOptions kReliable{.lifetime = 60s, .is_urgent = true};

struct RecordingActor : Actor {
  void on_connect(PeerId peer, std::string_view identity, Instant /*now*/) override {
    connected_peers.push_back(peer);
    identities.emplace_back(identity);
  }
  void on_disconnect(PeerId peer, Instant /*now*/) override { disconnected_peers.push_back(peer); }
  void on_message(PeerId /*peer*/, ByteView message, Instant /*now*/) override {
    messages.emplace_back(message);
  }
  MonotonicTime poll(Instant /*now*/) override { return MonotonicTime::max(); }

  std::vector<PeerId> connected_peers;
  std::vector<PeerId> disconnected_peers;
  std::vector<std::string> identities;
  std::vector<Bytes> messages;
};

struct TestProcess : RecordingActor {
  explicit TestProcess(const EndpointOptions& initial_options)
      : options(initial_options), endpoint(initial_options) {
    options.listen_address.port = endpoint.get_port();
    endpoint.set_error_handler([this](std::string_view error) { errors += error; });
  }

  [[nodiscard]] DirectoryEntry get_entry() const { return {*options.node, options.listen_address}; }

  EndpointOptions options;
  Endpoint endpoint;
  std::string errors;
  bool is_paused = false;
};

class EndpointTest : public testing::Test {
 protected:
  EndpointOptions make_node_options(NodeId node, const std::string& authority = "main") {
    create_authority(directory_ / authority);
    issue_node_certificate(directory_ / authority, node);
    return {.credentials = load_node_credentials(directory_ / authority, node),
            .node = node,
            .listen_address = {"127.0.0.1", 0},
            .location = node.site,
            .emulation = emulation_,
            .transport = transport_};
  }

  EndpointOptions make_client_options(const TestProcess& node,
                                      const std::string& authority = "main") {
    create_authority(directory_ / authority);
    issue_role_certificate(directory_ / authority, "feed");
    return {.credentials = load_role_credentials(directory_ / authority, "feed"),
            .directory = {node.get_entry()},
            .transport = transport_};
  }

  TestProcess& start_process(const EndpointOptions& options) {
    return processes_.emplace_back(options);
  }
  TestProcess& start_node(NodeId node) { return start_process(make_node_options(node)); }
  void stop_process(const TestProcess& process) {
    processes_.remove_if([&](const TestProcess& other) { return &other == &process; });
  }

  /// Gives every process the addresses of the running nodes.
  void publish_directory() {
    Directory directory;
    for (const TestProcess& process : processes_) {
      if (process.options.node) {
        directory.push_back(process.get_entry());
      }
    }
    for (TestProcess& process : processes_) {
      process.options.directory = directory;
      process.endpoint.set_directory(directory);
      process.endpoint.run_iteration(process);
    }
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const MonotonicTime deadline = read_monotonic_clock() + 60s; !condition();) {
      if (read_monotonic_clock() > deadline) {
        return false;
      }
      for (TestProcess& process : processes_) {
        if (!process.is_paused) {
          process.endpoint.run_iteration(process);
        }
      }
      std::this_thread::sleep_for(100us);
    }
    return true;
  }

  void run_for(Duration duration) {
    const MonotonicTime end = read_monotonic_clock() + duration;
    EXPECT_TRUE(run_until([&] { return read_monotonic_clock() >= end; }));
  }

  void expect_delivery(TestProcess& sender, TestProcess& node, const Bytes& message) {
    sender.endpoint.send_message(to_peer_id(*node.options.node), message, kReliable);
    ASSERT_TRUE(run_until([&] { return std::ranges::count(node.messages, message) > 0; }))
        << sender.errors << node.errors;
  }

  void expect_error(const TestProcess& process, std::string_view text) {
    EXPECT_TRUE(run_until([&] { return process.errors.find(text) != std::string::npos; }))
        << process.errors;
  }

  test_support::TemporaryDirectory root_;
  const std::filesystem::path directory_ = root_.get_path();
  /// These apply to the processes that start later.
  std::shared_ptr<LinkEmulation> emulation_;
  TransportOptions transport_;
  std::list<TestProcess> processes_;
};

}  // namespace firmdb::net
