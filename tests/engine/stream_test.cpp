// The change stream.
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

TEST_F(StreamTest, ResumingBeyondTheEndIsAnError) {
  const auto message = std::make_shared<std::string>();
  clients[0]->invoke(&client::ClientCore::follow_changes, clients[0]->create_stream_id(),
                     StreamOptions{.start_sequence = 1000},
                     StreamHandler<Change>{
                         .on_error = [message](const Error& error) { *message = error.message; }});
  run_for(20ms);
  EXPECT_THAT(*message, testing::HasSubstr("start_sequence 1000 is beyond the end"));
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
  EXPECT_EQ(subscription.changes.get_next_sequence(), subscriptions[0].changes.entries.size());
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
