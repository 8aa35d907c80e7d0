// The threaded client against real processes.
#include <gmock/gmock.h>

#include <thread>

#include "config/endpoint_config.h"
#include "firmdb/stream_reader.h"
#include "tests/net/endpoint_fixture.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb {
namespace {

using namespace std::chrono_literals;
using test_support::kTestTimeout;

constexpr const char* kIncrement = "UPDATE counter SET total = total + 1 WHERE site = 0";

class ClientClusterTest : public test_support::ClusterFixture {
 protected:
  void start_with_counter(ReplicaIndex replica_count) {
    start_cluster(test_support::make_test_config(1, replica_count));
    apply_definitions(
        "CREATE TABLE counter (site integer PRIMARY KEY, total bigint) WITH (site_column = site)");
    commit_statement("INSERT INTO counter VALUES (0, 0)");
  }

  static Value read_next_total(StreamReader<Change>& reader) {
    while (true) {
      const auto event = reader.read_event(kTestTimeout).value();
      if (const auto* change = std::get_if<StreamRecord<Change>>(&event)) {
        return change->record.row.at(1);
      }
    }
  }
};

TEST_F(ClientClusterTest, WritesAndChangesAreExactlyOnceAcrossFailovers) {
  start_with_counter(3);
  StreamReader<Change> changes(get_client(), {.start_sequence = 0});
  std::int64_t commit_count = 0;
  for (int round = 0; round < 3; ++round) {
    const NodeId leader = wait_for_leader(0);
    std::vector<Future<TransactionResult>> results(200);
    for (const auto& result : results) {
      get_client().execute_sql(kIncrement, {}, {.timeout = 20s}, result.get_callback());
      if (&result == &results[results.size() / 2]) {
        get_processes().pause_node(leader);
      }
      std::this_thread::sleep_for(50us);
    }
    for (auto& result : results) {
      commit_count += resolve_outcome(result.wait_for_result()).status == Status::kCommitted;
    }
    get_processes().resume_node(leader);
    wait_until_caught_up(leader);
  }
  EXPECT_GT(commit_count, 0);
  ASSERT_EQ(query_integer("SELECT total FROM counter"), commit_count);
  for (std::int64_t expected = 0; expected <= commit_count; ++expected) {
    ASSERT_EQ(read_next_total(changes), Value(expected));
  }
}

TEST_F(ClientClusterTest, WriteToPausedSiteResolvesAfterRepair) {
  start_with_counter(1);
  get_processes().pause_node({});
  const TransactionResult result =
      BlockingClient(get_client()).execute_sql(kIncrement, {}, {.timeout = 300ms});
  get_processes().resume_node({});
  const bool is_committed = resolve_outcome(result).status == Status::kCommitted;
  EXPECT_EQ(query_integer("SELECT total FROM counter"), is_committed ? 1 : 0);
}

TEST_F(ClientClusterTest, ConnectErrorNamesBothRangesOfWireVersions) {
  start_cluster(test_support::make_test_config(1, 1));
  get_processes().kill_node({});
  net::EndpointOptions options = config::make_node_endpoint_options(get_cluster().get_config(), {});
  options.transport.wire_versions = {200, 201};
  net::TestProcess node(options);
  const std::jthread node_thread([&] { node.endpoint.run(node); });
  const std::string expected = "the peer supports wire versions 200 to 201, and this process 7 to";
  std::string message;
  // The timeout grows until it covers a handshake on this machine.
  for (Duration timeout = 200ms;
       timeout < kTestTimeout && message.find(expected) == std::string::npos; timeout *= 2) {
    message = std::get<Error>(Client::connect({.cluster_file = get_cluster().get_cluster_file(),
                                               .connect_timeout = timeout}))
                  .message;
  }
  node.endpoint.stop();
  EXPECT_THAT(message, testing::HasSubstr(expected));
}

TEST_F(ClientClusterTest, ClientsShareOneThreadAndAnswerEverythingWhenDestroyed) {
  start_with_counter(1);
  const ClientOptions options{.cluster_file = get_cluster().get_cluster_file(),
                              .io_thread = IoThread::create()};
  std::map<std::thread::id, int> callback_counts;
  const auto run_client = [&] {
    const auto client = std::get<0>(Client::connect(options));
    for (int index = 0; index < 500; ++index) {
      client->execute_sql(kIncrement, {}, {},
                          [&](auto&&) { ++callback_counts[std::this_thread::get_id()]; });
    }
  };
  {
    const std::jthread first(run_client);
    const std::jthread second(run_client);
  }
  EXPECT_THAT(callback_counts, testing::ElementsAre(testing::Pair(testing::_, 1000)));
}

}  // namespace
}  // namespace firmdb
