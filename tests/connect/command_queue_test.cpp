#include "connect_mqtt/command_queue.h"

#include <gmock/gmock.h>

#include "tests/connect/test_tables.h"

namespace firmdb::connect::mqtt {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr WallTime kStart(1'800'000'000s);

class CommandQueueTest : public ::testing::Test {
 protected:
  static Change make_change(const std::string& breaker, Duration time_left = 100ms) {
    return {.transaction = {1, 2},
            .deadline = kStart + time_left,
            .table = "command",
            .row = {0, breaker, 4}};
  }

  /// Returns each publication's topic, or for a report its reason.
  static std::vector<std::string> take_publications(CommandQueue& queue, Duration elapsed) {
    std::vector<std::string> names;
    while (const auto publication = queue.take_publication(kStart + elapsed)) {
      names.push_back(
          Json::parse(publication->message.payload).value("reason", publication->message.topic));
    }
    return names;
  }

  Mapping mapping_ = parse_mapping("cursor = 'bay'\nbroker.host = 'broker'\n" + kBreakerCommand,
                                   "m.toml", find_test_table);
  MetricsRecorder recorder_;
  CommandQueue queue_{mapping_, 3, {}, recorder_.metrics};
  CommandQueue standby_{mapping_, 3, 20ms, recorder_.metrics};
};

TEST_F(CommandQueueTest, FormatsACommand) {
  mapping_.commands[0].grace = 5ms;
  queue_.add_change(10, make_change("a"), nullptr, kStart);
  const auto publication = queue_.take_publication(kStart + 104ms).value();
  EXPECT_EQ(publication.message.topic, "breaker/a/set");
  EXPECT_EQ(publication.time_left, 1ms);
  EXPECT_EQ(Json::parse(publication.message.payload),
            (Json{{"site", 3},
                  {"sequence", "10"},
                  {"transaction", to_string(TransactionId{1, 2})},
                  {"deadline", "2027-01-15T08:00:00.105000Z"},
                  {"table", "command"},
                  {"row", {{"site", 0}, {"breaker", "a"}, {"step", 4}}}}));
}

TEST_F(CommandQueueTest, CursorStopsBeforeTheFirstUnansweredCommand) {
  Change deletion = make_change("a");
  deletion.is_delete = true;
  queue_.add_change(10, make_change("a"), nullptr, kStart);
  queue_.add_change(11, {.table = "note"}, nullptr, kStart);
  queue_.add_change(12, make_change("b"), nullptr, kStart);
  queue_.add_change(13, make_change("c"), nullptr, kStart);
  queue_.add_change(14, deletion, nullptr, kStart);
  EXPECT_THAT(take_publications(queue_, 0ms),
              ElementsAre("breaker/a/set", "breaker/b/set", "breaker/c/set"));
  queue_.handle_reply(13, kPublishSuccess);
  EXPECT_EQ(queue_.get_finished_sequence(), std::nullopt);
  queue_.handle_reply(10, kPublishSuccess);
  EXPECT_EQ(queue_.get_finished_sequence(), 11);
  queue_.handle_reply(12, kPublishSuccess);
  EXPECT_EQ(queue_.get_finished_sequence(), 14);
}

TEST_F(CommandQueueTest, ReconnectionResendsOnlyBeforeTheDeadlineAndReportsLast) {
  queue_.add_change(10, make_change("a", 50ms), nullptr, kStart);
  queue_.add_change(11, make_change("b"), nullptr, kStart);
  EXPECT_EQ(take_publications(queue_, 0ms).size(), 2);
  queue_.requeue_publications();
  EXPECT_THAT(take_publications(queue_, 50ms), ElementsAre("breaker/b/set", "expired"));
  queue_.handle_reply(11, kPublishSuccess);
  queue_.requeue_publications();
  EXPECT_THAT(take_publications(queue_, 60ms), ElementsAre("expired"));
  EXPECT_EQ(queue_.get_finished_sequence(), std::nullopt);
  queue_.handle_reply(10, kNoMatchingSubscribers);
  EXPECT_EQ(queue_.get_finished_sequence(), 11);
  EXPECT_EQ(recorder_.get_count("expired"), 1);
}

TEST_F(CommandQueueTest, ReportsRefusalsAndGaps) {
  queue_.add_change(10, make_change("a"), nullptr, kStart);
  queue_.add_change(11, make_change("b"), nullptr, kStart);
  take_publications(queue_, 0ms);
  queue_.handle_reply(10, 0x87);
  queue_.handle_reply(11, kNoMatchingSubscribers);
  queue_.add_gap(12, 5);
  EXPECT_THAT(take_publications(queue_, 0ms), ElementsAre("refused", "no_subscriber", "gap"));
  for (const std::uint64_t sequence : {10, 11, 12}) {
    queue_.handle_reply(sequence, kPublishSuccess);
  }
  EXPECT_EQ(queue_.get_finished_sequence(), 16);
}

TEST_F(CommandQueueTest, ValueCannotAddressAnotherTopic) {
  std::uint64_t sequence = 0;
  for (const char* breaker : {"a/b", "+", "#", "", "$SYS", "a\nb"}) {
    queue_.add_change(++sequence, make_change(breaker), nullptr, kStart);
    EXPECT_THAT(take_publications(queue_, 0ms), ElementsAre("invalid")) << breaker;
  }
}

TEST_F(CommandQueueTest, ReportsARowOfAReplacedTable) {
  queue_.add_change(10, make_change("a"), find_test_table("meter").get(), kStart);
  EXPECT_THAT(take_publications(queue_, 0ms), ElementsAre("invalid"));
}

TEST_F(CommandQueueTest, StandbySendsOnlyWhatItHasNotSeen) {
  queue_.add_change(10, make_change("a"), nullptr, kStart);
  queue_.add_change(11, make_change("a"), nullptr, kStart);
  standby_.handle_peer_message(queue_.take_publication(kStart)->message);
  standby_.add_change(10, make_change("a"), nullptr, kStart);
  standby_.add_change(11, make_change("a"), nullptr, kStart);
  standby_.add_change(12, make_change("b"), nullptr, kStart);
  standby_.handle_peer_message(queue_.take_publication(kStart)->message);
  EXPECT_THAT(take_publications(standby_, 19ms), IsEmpty());
  EXPECT_EQ(standby_.get_finished_sequence(), 11);
  EXPECT_THAT(take_publications(standby_, 20ms), ElementsAre("breaker/b/set"));
}

TEST_F(CommandQueueTest, StandbyKeepsTheOrderAndAShortDeadline) {
  standby_.add_change(10, make_change("a"), nullptr, kStart);
  standby_.add_change(11, make_change("b", 10ms), nullptr, kStart);
  EXPECT_EQ(standby_.get_next_send_time(), kStart + 5ms);
  EXPECT_THAT(take_publications(standby_, 5ms), ElementsAre("breaker/a/set", "breaker/b/set"));
}

}  // namespace
}  // namespace firmdb::connect::mqtt
