#include "connect_mqtt/command_queue.h"

#include <gmock/gmock.h>

#include <random>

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
  static std::shared_ptr<const ChangedTable> describe_table(const std::string& name) {
    const TablePointer table = find_test_table(name);
    ChangedTable description{table->id};
    for (const program::Column& column : table->columns) {
      description.columns.push_back({column.name, column.type});
    }
    return std::make_shared<const ChangedTable>(description);
  }

  static Change make_change(const std::string& breaker, Duration time_left = 100ms,
                            Criticality criticality = 0) {
    return {.transaction = {1, 2},
            .deadline = kStart + time_left,
            .table = "command",
            .row = {0, breaker, 4},
            .definition = describe_table("command"),
            .criticality = criticality};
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
  queue_.add_change(10, make_change("a"), kStart);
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
  queue_.add_change(10, make_change("a"), kStart);
  queue_.add_change(11, {.table = "note"}, kStart);
  queue_.add_change(12, make_change("b"), kStart);
  queue_.add_change(13, make_change("c"), kStart);
  queue_.add_change(14, deletion, kStart);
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
  queue_.add_change(10, make_change("a", 50ms), kStart);
  queue_.add_change(11, make_change("b"), kStart);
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
  queue_.add_change(10, make_change("a"), kStart);
  queue_.add_change(11, make_change("b"), kStart);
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
    queue_.add_change(++sequence, make_change(breaker), kStart);
    EXPECT_THAT(take_publications(queue_, 0ms), ElementsAre("invalid")) << breaker;
  }
}

TEST_F(CommandQueueTest, ReportsARowOfAReplacedTable) {
  Change change = make_change("a");
  change.definition = describe_table("meter");
  queue_.add_change(10, change, kStart);
  EXPECT_THAT(take_publications(queue_, 0ms), ElementsAre("invalid"));
}

TEST_F(CommandQueueTest, CriticalCommandLeavesBeforeTenThousandMinorOnes) {
  for (std::uint64_t sequence = 1; sequence <= 10'000; ++sequence) {
    queue_.add_change(sequence, make_change(std::to_string(sequence)), kStart);
  }
  queue_.add_change(10'001, make_change("trip", 100ms, kMaxCriticality), kStart);
  EXPECT_EQ(queue_.take_publication(kStart)->sequence, 10'001);
  EXPECT_EQ(take_publications(queue_, 0ms).size(), 10'000);
}

class TopicOrderTest : public CommandQueueTest {
 protected:
  /// Each command has its own row. The second one has committed before the first.
  std::vector<std::string> publish_commands(const std::string& topic) {
    mapping_.commands =
        parse_mapping(
            "cursor = 'bay'\nbroker.host = 'broker'\n[[command]]\ntable = 'command'\n"
            "topic = '" +
                topic + "'",
            "m.toml", find_test_table)
            .commands;
    std::uint64_t sequence = 0;
    for (const auto& [step, criticality, timestamp] :
         {std::tuple(1, 15, 5U), {1, 8, 4U}, {2, 8, 4U}, {1, 8, 7U}, {1, 15, 6U}}) {
      Change change = make_change(std::to_string(++sequence), 100ms, criticality);
      change.row.back() = step;
      change.timestamp = Timestamp{timestamp};
      queue_.add_change(sequence, change, kStart);
    }
    return take_publications(queue_, 0ms);
  }
};

TEST_F(TopicOrderTest, OlderMinorCommandDoesNotUndoATripOfItsDevice) {
  EXPECT_THAT(publish_commands("device/{step}"),
              ElementsAre("device/1", "device/1", "device/1", "device/2", "superseded"));
  EXPECT_THAT(recorder_.log, testing::HasSubstr(R"("sequence":"2")"));
}

TEST_F(TopicOrderTest, TopicThatNamesNoDeviceLosesNoCommand) {
  EXPECT_EQ(publish_commands("bay/{site}"), std::vector<std::string>(5, "bay/0"));
}

TEST_F(CommandQueueTest, ReportsACommandThatTheBrokerAcceptsAfterItsDeadline) {
  queue_.add_change(10, make_change("a"), kStart);
  take_publications(queue_, 0ms);
  queue_.handle_reply(10, kPublishSuccess, kStart + 100ms);
  EXPECT_THAT(take_publications(queue_, 100ms), ElementsAre("expired"));
  EXPECT_EQ(queue_.get_command_count(), 0);
  EXPECT_EQ(queue_.get_report_count(), 1);
}

TEST_F(CommandQueueTest, BackwardStepExtendsNoDeadline) {
  queue_.add_change(10, make_change("a"), kStart);
  queue_.expire_commands(kStart - 10s);
  EXPECT_THAT(take_publications(queue_, 100ms - 10s), ElementsAre("expired"));
}

TEST_F(CommandQueueTest, GapHasTheNumbersOfTheFirstShard) {
  queue_.add_gap(110, 5, 10);
  EXPECT_EQ(Json::parse(queue_.take_publication(kStart)->message.payload).at("sequence"), "10");
}

TEST_F(CommandQueueTest, CursorWaitsUntilTheLogHasEachReport) {
  recorder_.is_log_full = true;
  queue_.add_change(10, make_change("a"), kStart);
  EXPECT_THAT(take_publications(queue_, 100ms), ElementsAre("expired"));
  queue_.handle_reply(10, kNoMatchingSubscribers);
  EXPECT_EQ(queue_.get_finished_sequence(), std::nullopt);
  recorder_.is_log_full = false;
  queue_.expire_commands(kStart + 120ms);
  EXPECT_THAT(recorder_.log, testing::HasSubstr("expired"));
  EXPECT_EQ(queue_.get_finished_sequence(), 10);
}

// The broker ends the connection at each command for one topic, and also at random. Each device
// ignores a `sequence` that is not above the last one of its topic.
TEST_F(CommandQueueTest, EveryCommandReachesItsDeviceOrIsReported) {
  constexpr std::uint64_t kCommandCount = 300;
  for (unsigned seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    CommandQueue queue(mapping_, 3, seed % 4 < 2 ? 0ms : 2ms, recorder_.metrics);
    std::map<std::string, std::uint64_t> last_sequences;
    std::map<std::uint64_t, std::string> expected_results;
    std::map<std::uint64_t, std::string> results;
    for (int round = 0; round < 3000 && queue.get_finished_sequence() != kCommandCount; ++round) {
      const WallTime now = kStart + (round * 1ms);
      for (unsigned count = random() % 8; count > 0 && expected_results.size() < kCommandCount;
           --count) {
        const std::string breaker = std::to_string(random() % 12);
        const std::uint64_t sequence = expected_results.size() + 1;
        expected_results[sequence] = breaker == "0" ? "refused" : "executed";
        queue.add_change(sequence, make_change(breaker, 10s, random() % 4), now);
      }
      std::vector<CommandQueue::Publication> window;
      for (std::optional<CommandQueue::Publication> publication;
           window.size() < 3 && (publication = queue.take_publication(now));) {
        window.push_back(*publication);
      }
      for (const auto& [sequence, message, time_left] : window) {
        if (message.topic == "breaker/0/set") {
          queue.requeue_publications(seed % 2 == 0 ? 0x87 : 0);
          break;
        }
        if (!time_left) {
          results.try_emplace(sequence, Json::parse(message.payload).at("reason"));
        } else if (std::uint64_t& last = last_sequences[message.topic]; sequence > last) {
          last = sequence;
          results[sequence] = "executed";
        }
        if (random() % 30 == 0) {
          queue.requeue_publications();
          break;
        }
        queue.handle_reply(sequence, kPublishSuccess);
      }
    }
    EXPECT_EQ(queue.get_finished_sequence(), kCommandCount);
    ASSERT_EQ(results, expected_results);
  }
}

TEST_F(CommandQueueTest, StandbySendsOnlyWhatItHasNotSeen) {
  queue_.add_change(10, make_change("a"), kStart);
  queue_.add_change(11, make_change("a"), kStart);
  standby_.handle_peer_message(queue_.take_publication(kStart)->message);
  standby_.add_change(10, make_change("a"), kStart);
  standby_.add_change(11, make_change("a"), kStart);
  standby_.add_change(12, make_change("b"), kStart);
  standby_.handle_peer_message(queue_.take_publication(kStart)->message);
  EXPECT_THAT(take_publications(standby_, 19ms), IsEmpty());
  EXPECT_EQ(standby_.get_finished_sequence(), 11);
  EXPECT_THAT(take_publications(standby_, 20ms), ElementsAre("breaker/b/set"));
}

TEST_F(CommandQueueTest, StandbyKeepsTheOrderAndAShortDeadline) {
  standby_.add_change(10, make_change("a"), kStart);
  standby_.add_change(11, make_change("b", 10ms), kStart);
  EXPECT_EQ(standby_.get_next_send_time(), kStart + 5ms);
  EXPECT_THAT(take_publications(standby_, 5ms), ElementsAre("breaker/a/set", "breaker/b/set"));
}

}  // namespace
}  // namespace firmdb::connect::mqtt
