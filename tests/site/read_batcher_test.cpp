#include "site/read_batcher.h"

#include <gmock/gmock.h>

#include "tests/site/leader_fixture.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct ReadBatcherTest : testing::Test, LeaderFixture {
  void send_read(SiteId site, Criticality criticality, ByteView body, Duration lifetime = 1s) {
    batcher.send_body<Read>(body, {make_shard_id(site, 0), criticality, node.now.wall + lifetime});
  }

  /// Returns the site and the bodies of each batch that has been sent, and clears them.
  template <typename Body = Read>
  std::vector<std::string> take_batches() {
    std::vector<std::string> batches;
    for (const auto& [site, message] : std::exchange(network.messages, {})) {
      const auto batch = std::get<ReadBatch<Body>>(decode_bytes<Envelope>(message)->message);
      std::vector<ByteView> bodies;
      batch.visit_bodies([&](ByteView body) { bodies.push_back(body.substr(0, 1)); });
      batches.push_back(
          fmt::format("{}:{}{}", site, fmt::join(bodies, ""), batch.is_shared ? "" : " alone"));
    }
    return batches;
  }

  ReadBatcher batcher{*port};
};

TEST_F(ReadBatcherTest, OneMessageForEachDestinationAndCriticality) {
  send_read(1, 3, "a");
  send_read(2, 3, "b");
  send_read(1, 4, "c");
  send_read(1, 3, "d");
  EXPECT_THAT(take_batches(), IsEmpty());
  batcher.flush_batches();
  EXPECT_THAT(take_batches(), ElementsAre("1:ad", "2:b", "1:c"));
  send_read(2, 4, "e");
  batcher.flush_batches();
  EXPECT_THAT(take_batches(), ElementsAre("2:e"));
  EXPECT_EQ(network.last_options.priority, 4);
  batcher.flush_batches();
  EXPECT_THAT(take_batches(), IsEmpty());
}

TEST_F(ReadBatcherTest, BatchLastsUntilTheLatestDeadlineOfItsOwnReads) {
  send_read(1, 3, "a", 50ms);
  send_read(1, 3, "b", 300ms);
  send_read(1, 3, "c", 20ms);
  batcher.flush_batches();
  EXPECT_EQ(network.last_options.lifetime, 300ms);
  send_read(1, 3, "d", 40ms);
  batcher.flush_batches();
  EXPECT_EQ(network.last_options.lifetime, 40ms);
}

TEST_F(ReadBatcherTest, FullBatchAndLargeReadLeaveAtOnce) {
  for (const char name : {'a', 'b', 'c'}) {
    send_read(1, 3, Bytes(ReadBatcher::kMaxBatchBytes * 2 / 5, name));
  }
  send_read(1, 3, Bytes(ReadBatcher::kMaxBatchBytes + 1, 'd'));
  EXPECT_THAT(take_batches(), ElementsAre("1:ab", "1:d alone"));
  batcher.flush_batches();
  EXPECT_THAT(take_batches(), ElementsAre("1:c"));
}

TEST_F(ReadBatcherTest, CopiesOfARepeatedReadHaveOneKey) {
  std::vector<std::uint64_t> keys;
  for (const ByteView other : {"x", "y"}) {
    send_read(1, 3, other);
    batcher.send_body<Read>("a", {make_shard_id(1, 0), 3, node.now.wall + 1s, false});
    keys.push_back(network.last_options.deduplication_key);
    EXPECT_THAT(take_batches(), ElementsAre("1:a alone"));
  }
  EXPECT_NE(keys[0], 0);
  EXPECT_EQ(keys[0], keys[1]);
}

TEST_F(ReadBatcherTest, OnlyASmallValidationPrecedesNewWork) {
  ReadBatcher::Route route{make_shard_id(1, 0), 3, node.now.wall + 1s};
  batcher.send_body<Validate>("a", route);
  route.is_payload = true;
  batcher.send_body<Validate>("b", route);
  EXPECT_EQ(network.last_options.priority, 3);
  batcher.flush_batches();
  EXPECT_EQ(network.last_options.priority, kCompletionPriority);
  EXPECT_THAT(take_batches<Validate>(), ElementsAre("1:b alone", "1:a"));
}

TEST_F(ReadBatcherTest, ReadOfTheOwnShardWaitsForNoFlush) {
  send_read(0, 3, "a");
  EXPECT_EQ(router.get_local_messages().size(), 1);
}

}  // namespace
}  // namespace firmdb::site
