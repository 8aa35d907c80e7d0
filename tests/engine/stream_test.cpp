// The change stream.
#include "base/timestamp.h"
#include "sim/workloads/subscriber.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class StreamTest : public EngineTest {
 public:
  StreamTest()
      : EngineTest(
            [](ClusterOptions& options) { options.engine.change_retention_bytes = 256'000; }) {}
};

TEST_F(StreamTest, ChangeCarriesItsTransactionAndDeadline) {
  const auto& changes = subscriptions[3].changes.entries;
  const std::size_t initial_count = changes.size();
  run_sql(0, "CALL shed_pair(1, 1000)");
  const Submission call = submit_call(0, "shed_pair", {1, 10});
  run_for(50ms);
  ASSERT_EQ(changes.size(), initial_count + 1);
  const Change& change = changes.back().record;
  EXPECT_EQ(change.transaction, call.id);
  EXPECT_EQ(change.deadline, call.id.get_client_deadline());
  EXPECT_EQ(change.row, (Row{3, 1, 90}));
}

TEST_F(StreamTest, ResumingOutsideTheStreamIsAnError) {
  const StreamHistory<Change>& changes = subscriptions[0].changes;
  for (const std::uint64_t sequence :
       {std::uint64_t{1}, changes.origin.value() - 1, changes.get_next_sequence() + 1}) {
    const auto message = std::make_shared<std::string>();
    clients[0]->invoke(&client::ClientCore::follow_changes, clients[0]->create_stream_id(),
                       StreamOptions{.start_sequence = sequence},
                       StreamHandler<Change>{.on_error = [message](const Error& error) {
                         *message = error.message;
                       }});
    run_for(20ms);
    EXPECT_THAT(*message,
                testing::HasSubstr(fmt::format("start_sequence {} is outside", sequence)));
  }
}

TEST_F(StreamTest, ManySubscribersShareBatchesWithinAQuarterOfEachChangesSlack) {
  constexpr int kSubscriberCount = 240;
  int change_count = 0;
  int batch_count = 0;
  Duration max_delay{};
  Duration min_slack = Duration::max();
  for (int index = 0; index < kSubscriberCount; ++index) {
    ClientProcess& client = connect_client(0, "admin");
    client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(), StreamOptions(),
                  StreamHandler<Change>{.on_record = [&, received_at = WallTime()](
                                                         std::uint64_t, Change&& change) mutable {
                    ++change_count;
                    batch_count +=
                        std::exchange(received_at, cluster.get_time()) != cluster.get_time() ? 1
                                                                                             : 0;
                    max_delay = std::max(max_delay, cluster.get_time() - to_time(change.timestamp));
                    min_slack = std::min(min_slack, change.deadline - cluster.get_time());
                  }});
  }
  run_for(500ms);
  const auto write_changes = [&](int count, Duration timeout) {
    for (int index = 0; index < count; ++index) {
      submit_call(0, "shed", {0, 0, 0}, {.timeout = timeout});
      run_for(2ms);
    }
  };
  write_changes(1, 1s);
  run_for(30ms);
  const Duration idle_delay = max_delay;
  EXPECT_LT(idle_delay, 8ms);
  write_changes(199, 1s);
  run_for(30ms);
  EXPECT_EQ(change_count, 200 * kSubscriberCount);
  EXPECT_LT(batch_count, change_count / 8);
  EXPECT_LT(max_delay, idle_delay + 27ms);

  max_delay = {};
  write_changes(100, 40ms);
  run_for(30ms);
  EXPECT_EQ(change_count, 300 * kSubscriberCount);
  EXPECT_LT(max_delay, idle_delay + 11ms);
  EXPECT_GT(min_slack, 20ms);
}

TEST_F(StreamTest, HiddenRecordsCostNoMessageOfTheirOwn) {
  define(R"(CREATE TABLE note (site integer PRIMARY KEY) WITH (site_column = site);
            CREATE ROLE viewer; GRANT SELECT ON note TO viewer)");
  const auto count_replies = [&] {
    int reply_count = 0;
    cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
      reply_count += host.node && static_cast<Channel>(message.front()) == Channel::kClient ? 1 : 0;
    };
    for (int count = 0; count < 100; ++count) {
      submit_call(0, "shed", {0, 0, 0});
      run_for(3ms);
    }
    cluster.get_world().send_observer = nullptr;
    return reply_count;
  };
  const int count_without_viewer = count_replies();
  Subscription subscription{0};
  follow_streams(cluster, connect_client(0, "viewer"), subscription);
  EXPECT_LT(count_replies(), count_without_viewer + 100);

  query_rows(0, "INSERT INTO note VALUES (0)");
  run_for(3ms);
  ASSERT_EQ(subscription.changes.entries.size(), 1);
  EXPECT_EQ(subscription.changes.entries[0].sequence,
            subscriptions[0].changes.entries.back().sequence);
  EXPECT_EQ(subscription.changes.missed_count, 0);
}

TEST_F(StreamTest, ChangeOfATableThatTheSiteDoesNotKnowYetIsNotHidden) {
  define("CREATE ROLE viewer");
  Subscription subscription{3};
  follow_streams(cluster, connect_client(3, "viewer"), subscription);
  for (Node* node : cluster.list_replicas(3)) {
    node->get_process().set_extra_background_delay(5s);
  }
  const std::uint64_t end_sequence = subscriptions[3].changes.get_next_sequence();
  clients[0]->start_request<Result<DefinitionResult>>(
      &client::ClientCore::apply_definitions,
      "CREATE TABLE note (site integer PRIMARY KEY) WITH (site_column = site); "
      "GRANT SELECT ON note TO viewer");
  run_for(200ms);
  query_rows(0, "INSERT INTO note VALUES (3)");
  run_for(100ms);
  EXPECT_THAT(subscription.changes.entries, testing::IsEmpty());
  run_for(6s);
  ASSERT_EQ(subscription.changes.entries.size(), 1);
  EXPECT_EQ(subscription.changes.entries[0].sequence, end_sequence);
}

TEST_F(StreamTest, SlowSubscriberDelaysNoCommitAndLearnsOfItsGap) {
  define("CREATE TABLE note (site integer PRIMARY KEY, body text) WITH (site_column = site)");
  query_rows(0, "INSERT INTO note VALUES (0, '')");
  ClientProcess& subscriber = connect_client(0, "admin");
  Subscription subscription{0};
  follow_streams(cluster, subscriber, subscription);
  run_for(10ms);

  subscriber.get_process().pause();
  for (int index = 0; index < 200; ++index) {
    const Submission update =
        submit_sql(0, "UPDATE note SET body = repeat('x', 10000) WHERE site = 0");
    EXPECT_THAT(wait_for_answer(update), is_committed());
    EXPECT_LT(update.get_latency(), 5ms);
  }
  subscriber.get_process().resume();
  run_for(500ms);

  EXPECT_GT(subscription.changes.missed_count, 0);
  EXPECT_FALSE(subscription.changes.is_broken);
  EXPECT_EQ(subscription.changes.get_next_sequence(), subscriptions[0].changes.get_next_sequence());
}

TEST_F(StreamTest, SubscriberDetectsSilenceAndResumption) {
  std::vector<std::string> events;
  const StreamHandler<Change> handler{
      .on_live = [&](std::uint64_t) { events.emplace_back("live"); },
      .on_silence = [&] { events.emplace_back("silence"); }};
  clients[1]->invoke(&client::ClientCore::follow_changes, clients[1]->create_stream_id(),
                     StreamOptions{0}, handler);
  run_for(1s);
  faults.pause_nodes(cluster.list_nodes_at(0), 500ms);
  run_for(kStreamSilenceTimeout + kRoundTrip);
  EXPECT_THAT(events, testing::ElementsAre("live", "silence"));
  run_for(500ms);
  EXPECT_THAT(events, testing::ElementsAre("live", "silence", "live"));
}

}  // namespace
}  // namespace firmdb::sim
