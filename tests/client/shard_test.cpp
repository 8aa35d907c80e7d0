// A client whose home site has three shards.
#include <fmt/format.h>

#include "tests/client/core_fixture.h"

namespace firmdb::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

class ShardTest : public CoreFixture {
 protected:
  static constexpr ShardIndex kShardCount = 3;

  ShardTest() : CoreFixture(kShardCount) {}

  void SetUp() override {
    for (ShardIndex index = 0; index < kShardCount; ++index) {
      announce_leader(get_leader(index), 1);
    }
  }

  static NodeId get_leader(ShardIndex index) { return {kHome, 0, index}; }

  template <typename Message>
  std::vector<int> take_receivers() {
    std::vector<int> indexes;
    for (const auto& request : take_requests<Message>()) {
      indexes.push_back(request.node.shard_index);
    }
    return indexes;
  }

  TransactionId start_call(const TransactionOptions& options = {}) {
    const TransactionTicket ticket = core_->create_ticket(options, now_.monotonic);
    core_->call_procedure(ticket, "work", {}, append_to(results_), now_);
    return ticket.id;
  }

  std::vector<TransactionResult> results_;
};

TEST_F(ShardTest, TransactionsUseEachShardInTurnUnlessTheyNameOne) {
  for (int count = 0; count < kShardCount; ++count) {
    start_call();
  }
  EXPECT_THAT(take_receivers<protocol::Execute>(), testing::UnorderedElementsAre(0, 1, 2));
  const TransactionId id = start_call({.home_shard = 2});
  start_call({.home_shard = 5});
  EXPECT_THAT(take_receivers<protocol::Execute>(), ElementsAre(2, 2));
  core_->get_outcome(id, nullptr, now_);
  EXPECT_THAT(take_receivers<protocol::GetOutcome>(), ElementsAre(2));
}

TEST_F(ShardTest, ShardWithoutALeaderIsNoHome) {
  deliver_reply(get_leader(1), 2, protocol::LeaderInfo{.shard_count = kShardCount});
  start_call({.home_shard = 1});
  EXPECT_THAT(take_receivers<protocol::Execute>(), ElementsAre(2));
}

TEST_F(ShardTest, CatalogFetchLeavesASilentShard) {
  std::vector<Result<CatalogSnapshot>> catalogs;
  core_->fetch_schema(append_to(catalogs), now_);
  EXPECT_THAT(take_receivers<protocol::GetCatalog>(), ElementsAre(0));
  for (int count = 0; count < 10; ++count) {
    advance_time(25ms);
    announce_leader(get_leader(2), 1);
  }
  const auto requests = take_requests<protocol::GetCatalog>();
  ASSERT_FALSE(requests.empty());
  const auto& request = requests.back();
  EXPECT_EQ(request.node, get_leader(2));
  deliver_reply(request.node, 1, protocol::CatalogReply{request.message.request_id, {1, 17}});
  EXPECT_THAT(catalogs, SizeIs(1));
}

TEST_F(ShardTest, CommitAtOneShardPrecedesTheNextTransactionAtAnother) {
  const TransactionId id = start_call({.home_shard = 0});
  deliver_reply(get_leader(0), 1,
                protocol::Answer{id, {.status = Status::kCommitted, .timestamp = Timestamp{77}}});
  start_call({.home_shard = 1});
  EXPECT_EQ(take_requests<protocol::Execute>().at(1).message.min_timestamp, Timestamp{77});
}

TEST_F(ShardTest, SiteWithAnotherShardCountIsRejected) {
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    deliver_reply(get_leader(index), 2, protocol::LeaderInfo{.is_leader = true, .shard_count = 4});
  }
  start_call();
  core_->poll(now_);
  EXPECT_THAT(results_.at(0).decision.error.message, HasSubstr("site 1 has 4 shards"));
}

TEST_F(ShardTest, PublicationGoesToTheOwnersAndHasOneResult) {
  std::vector<PublishResult> results;
  std::vector<Row> rows;
  for (const Value& line : {Value(0), Value(10), Value(11.0), Value(20), Value(30)}) {
    rows.push_back({std::int64_t{kHome}, line, WallTime{}});
  }
  core_->publish_readings("flow", rows, append_to(results), now_);
  const program::Definition table{
      .id = 16,
      .name = "flow",
      .sql =
          "CREATE TABLE flow (site integer, line integer, at timestamptz, PRIMARY KEY (site, "
          "line)) WITH (site_column = site, time_column = at, valid_for = '500ms', "
          "shard_column = line, shard_range_size = 10)"};
  deliver_reply(
      get_leader(0), 1,
      protocol::CatalogReply{take_requests<protocol::GetCatalog>().at(0).message.request_id,
                             {1, 17, {table}}});
  const auto requests = take_requests<protocol::Publish>();
  ASSERT_THAT(requests, SizeIs(3));
  deliver_reply(get_leader(0), 1, protocol::PublishReply{requests[0].message.request_id, 2});
  deliver_reply(get_leader(2), 1, protocol::PublishReply{requests[2].message.request_id, 1});
  EXPECT_THAT(results, IsEmpty());
  advance_time(400ms);
  ASSERT_THAT(results, SizeIs(1));
  EXPECT_EQ(results[0].accepted_count, 3);
  EXPECT_THAT(results[0].unconfirmed_indexes, ElementsAre(1, 2));
  EXPECT_THAT(results[0].unreachable_sites, ElementsAre(kHome));
}

TEST_F(ShardTest, ScanReadsAllShardsAtTheLatestOfTheirTimestamps) {
  std::vector<Result<ScanPage>> pages;
  core_->scan_table({.site = kHome, .table = "item"}, append_to(pages), now_);
  for (const auto& [node, term, options, scan] : take_requests<protocol::Scan>()) {
    deliver_reply(node, term,
                  protocol::ScanReply{scan.request_id, Timestamp{node.shard_index == 1 ? 9U : 5U}});
  }
  for (const auto& [node, term, options, scan] : take_requests<protocol::Scan>()) {
    EXPECT_EQ(scan.timestamp, Timestamp{9});
    deliver_reply(node, term,
                  protocol::ScanReply{scan.request_id,
                                      scan.timestamp,
                                      {encode_bytes(Row{std::int64_t{node.shard_index}})},
                                      node.shard_index == 2 ? "next" : ""});
  }
  const ScanPage page = std::get<ScanPage>(pages.at(0));
  EXPECT_THAT(page.rows, SizeIs(3));
  core_->scan_table({kHome, "item", page.timestamp, page.next_key}, nullptr, now_);
  const auto requests = take_requests<protocol::Scan>();
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].node, get_leader(2));
  EXPECT_EQ(requests[0].message.start_key, "next");
}

/// The streams of the shards start at 100, 200 and 300.
class MergedStreamTest : public ShardTest {
 protected:
  static std::uint64_t get_origin(ShardIndex index) { return 100 * (index + 1ULL); }

  void follow_outcomes(const StreamOptions& options) {
    core_->cancel_stream(stream_, now_);
    stream_ = core_->create_stream_id();
    events_.clear();
    core_->follow_outcomes(
        stream_, options,
        {[this](auto sequence, Outcome&&) { events_.push_back(fmt::to_string(sequence)); },
         [this](auto first, auto count) {
           events_.push_back(fmt::format("gap {}+{}", first, count));
         },
         [this](auto next) { events_.push_back(fmt::format("live {}", next)); },
         [this] { events_.emplace_back("silence"); },
         [this](const Error& error) { events_.push_back(error.message); },
         [this](const StreamPosition& position) { position_ = position; }},
        now_);
  }

  void deliver_batch(ShardIndex index, std::uint64_t first_sequence, std::size_t record_count,
                     std::uint64_t missed_count = 0) {
    deliver_reply(get_leader(index), 1,
                  protocol::StreamBatch{static_cast<protocol::RequestId>(stream_), first_sequence,
                                        missed_count, std::vector<ByteView>(record_count, record_),
                                        get_origin(index)});
  }

  /// Each shard reports the cursor at its origin, and then sends a heartbeat.
  void follow_cursor(std::uint64_t restore_gap_count = 0) {
    follow_outcomes({.cursor = "bay"});
    for (ShardIndex index = 0; index < kShardCount; ++index) {
      deliver_batch(index, get_origin(index), 0, restore_gap_count);
      deliver_batch(index, get_origin(index), 0);
    }
  }

  /// Returns the acknowledged sequence number by shard index, after confirming each.
  std::map<int, std::uint64_t> acknowledge_sequence(std::uint64_t sequence) {
    core_->update_cursor(kHome, "bay", sequence, append_to(errors_), now_);
    core_->poll(now_);
    std::map<int, std::uint64_t> sequences;
    for (const auto& [node, term, options, update] : take_requests<protocol::UpdateCursor>()) {
      sequences[node.shard_index] = update.sequence.value();
      deliver_reply(node, term, protocol::Acknowledgement{update.request_id});
    }
    return sequences;
  }

  StreamId stream_{};
  Bytes record_ = encode_bytes(Outcome{});
  std::vector<std::string> events_;
  StreamPosition position_;
  std::vector<std::optional<Error>> errors_;
};

TEST_F(MergedStreamTest, NumbersRecordsAndGapsConsecutivelyOnceEveryShardHasAnswered) {
  follow_outcomes({});
  deliver_batch(1, 203, 2);
  deliver_batch(0, 101, 0);
  EXPECT_THAT(events_, IsEmpty());
  deliver_batch(2, 300, 1);
  advance_time(5ms);
  deliver_batch(2, 305, 1, 4);
  EXPECT_THAT(events_, ElementsAre("live 104", "104", "105", "106", "gap 107+4", "111"));
  EXPECT_THAT(position_, ElementsAre(101, 205, 306));

  follow_outcomes({.start_position = position_});
  deliver_batch(0, 101, 0);
  deliver_batch(1, 205, 0);
  deliver_batch(2, 305, 2);
  EXPECT_THAT(events_, ElementsAre("live 112", "112"));
}

TEST_F(MergedStreamTest, SilentShardIsReportedAndDelaysNoOther) {
  follow_cursor();
  for (int count = 0; count < 5; ++count) {
    advance_time(50ms);
    for (const ShardIndex index : {0, 2}) {
      deliver_batch(index, get_origin(index), 0);
    }
  }
  deliver_batch(2, 300, 1);
  deliver_batch(1, 200, 0);
  EXPECT_THAT(events_, ElementsAre("live 100", "silence", "100", "live 101"));
}

TEST_F(MergedStreamTest, SequenceNumberResumesOnlyAStreamOfTheFirstShard) {
  for (const std::uint64_t last_end : {300, 301}) {
    follow_outcomes({.start_sequence = 105});
    deliver_batch(0, 105, 1);
    deliver_batch(1, 200, 0);
    deliver_batch(2, last_end, 0);
    advance_time(5ms);
    if (last_end == 300) {
      EXPECT_THAT(events_, ElementsAre("live 105", "105"));
    } else {
      EXPECT_THAT(events_, ElementsAre(HasSubstr("resume with a cursor")));
    }
  }
}

TEST_F(MergedStreamTest, AcknowledgementCoversExactlyTheEarlierRecordsOfEachShard) {
  follow_cursor();
  deliver_batch(1, 200, 2);
  deliver_batch(0, 100, 2);
  deliver_batch(2, 300, 1);
  EXPECT_THAT(acknowledge_sequence(102), ElementsAre(Pair(0, 100), Pair(1, 201)));
  EXPECT_THAT(acknowledge_sequence(101), IsEmpty());
  core_->cancel_stream(stream_, now_);
  EXPECT_THAT(acknowledge_sequence(104), ElementsAre(Pair(0, 101), Pair(2, 300)));
  EXPECT_EQ(std::ranges::count(errors_, false, &std::optional<Error>::has_value), 3);
  EXPECT_THAT(acknowledge_sequence(105), IsEmpty());
  EXPECT_THAT(errors_.back().value().message, HasSubstr("has not received sequence 105"));
}

TEST_F(MergedStreamTest, NumberOfTwoSubscriptionsAcknowledgesOnlyWhatPrecedesItInBoth) {
  follow_cursor();
  deliver_batch(0, 100, 2);
  deliver_batch(1, 200, 1);
  follow_cursor();
  deliver_batch(1, 200, 1);
  deliver_batch(0, 100, 2);
  EXPECT_THAT(acknowledge_sequence(101), ElementsAre(Pair(0, 100)));
  EXPECT_THAT(acknowledge_sequence(102), ElementsAre(Pair(0, 101), Pair(1, 200)));
}

TEST_F(MergedStreamTest, GapOfARestoreIsReportedOnceAndAcknowledgedAtEveryShard) {
  follow_cursor(1);
  EXPECT_THAT(events_, ElementsAre("live 100", "gap 99+1"));
  EXPECT_THAT(acknowledge_sequence(99), ElementsAre(Pair(0, 99), Pair(1, 199), Pair(2, 299)));
}

}  // namespace
}  // namespace firmdb::client
