#include <fmt/format.h>

#include "tests/client/core_fixture.h"

namespace firmdb::client {
namespace {

using protocol::Subscribe;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class StreamTest : public CoreFixture {
 protected:
  static constexpr NodeId kLeader{kHome, 0};

  void SetUp() override { announce_leader(kLeader, 1); }

  void follow_from(std::optional<std::uint64_t> start_sequence) {
    StreamHandler<Outcome> handler{
        [this](auto sequence, Outcome&&) { events_.push_back(fmt::to_string(sequence)); },
        [this](auto first, auto count) {
          events_.push_back(fmt::format("gap {}+{}", first, count));
        },
        [this](auto next) { events_.push_back(fmt::format("live {}", next)); },
        [this] { events_.emplace_back("silence"); },
        [this](const Error& error) { events_.push_back(error.message); }};
    core_->follow_outcomes(stream_, {.start_sequence = start_sequence}, std::move(handler), now_);
    EXPECT_EQ(take_requests<Subscribe>().at(0).message.start_sequence, start_sequence);
  }

  void deliver_batch(std::uint64_t first, std::size_t count, std::uint64_t missed_count = 0) {
    deliver_reply(kLeader, 1,
                  protocol::StreamBatch{get_request_id(), first, missed_count,
                                        std::vector<ByteView>(count, record_), origin_});
  }

  [[nodiscard]] protocol::RequestId get_request_id() const {
    return static_cast<protocol::RequestId>(stream_);
  }

  StreamId stream_ = core_->create_stream_id();
  Bytes record_ = encode_bytes(Outcome{});
  std::uint64_t origin_ = 0;
  std::vector<std::string> events_;
};

TEST_F(StreamTest, ReorderedAndOverlappingBatchesDeliverEachRecordOnce) {
  follow_from(0);
  deliver_batch(3, 1);
  deliver_batch(0, 2);
  deliver_batch(1, 2);
  deliver_batch(0, 4);
  advance_time(50ms);
  EXPECT_THAT(events_, ElementsAre("live 0", "0", "1", "2", "3"));
  EXPECT_THAT(take_requests<Subscribe>(), IsEmpty());
}

TEST_F(StreamTest, SequenceZeroStartsAtTheOriginEvenIfTheFirstBatchIsLate) {
  origin_ = 500;
  follow_from(0);
  deliver_batch(502, 1);
  deliver_batch(501, 1, 1);
  EXPECT_THAT(events_, ElementsAre("live 500", "gap 500+1", "501", "502"));
}

TEST_F(StreamTest, HeartbeatBeyondLostBatchResubscribes) {
  follow_from(std::nullopt);
  deliver_batch(40, 1);
  deliver_batch(45, 0);
  advance_time(10ms);
  EXPECT_EQ(take_requests<Subscribe>().at(0).message.start_sequence, 41U);
}

TEST_F(StreamTest, NewLeaderResumesAtNextRecord) {
  follow_from(0);
  deliver_batch(0, 2);
  announce_leader({kHome, 1}, 2);
  const auto request = take_requests<Subscribe>().at(0);
  EXPECT_EQ(request.node.replica, 1);
  EXPECT_EQ(request.message.start_sequence, 2U);
}

TEST_F(StreamTest, GapExcludesDeliveredRecords) {
  follow_from(0);
  deliver_batch(0, 1);
  deliver_batch(10, 1, 10);
  EXPECT_THAT(events_, ElementsAre("live 0", "0", "gap 1+9", "10"));
}

TEST_F(StreamTest, SilenceIsReportedOnce) {
  follow_from(5);
  deliver_batch(5, 0);
  advance_time(1s);
  deliver_batch(5, 0);
  EXPECT_THAT(events_, ElementsAre("live 5", "silence", "live 5"));
}

TEST_F(StreamTest, RejectionEndsStream) {
  follow_from(0);
  deliver_reply(kLeader, 1,
                protocol::Acknowledgement{get_request_id(), Error{.message = "denied"}});
  deliver_batch(0, 1);
  advance_time(1s);
  EXPECT_THAT(events_, ElementsAre("denied"));
}

TEST_F(StreamTest, CancelledStreamUnsubscribesUntilBatchesStop) {
  follow_from(0);
  core_->cancel_stream(stream_, now_);
  core_->poll(now_);
  deliver_batch(0, 1);
  EXPECT_THAT(events_, IsEmpty());
  EXPECT_THAT(take_requests<protocol::Unsubscribe>(), SizeIs(2));
}

TEST_F(StreamTest, ChangeWaitsForTableName) {
  core_->follow_changes(stream_, {},
                        {[this](auto, Change&& change) { events_.push_back(change.table); }}, now_);
  const Bytes row = encode_bytes(Row{});
  record_ = encode_bytes(protocol::ChangeRecord{.table = 16, .row = row});
  deliver_batch(0, 1);
  const auto fetch = take_requests<protocol::GetCatalog>().at(0).message;
  take_requests<Subscribe>();
  advance_time(20ms);
  deliver_batch(1, 1);
  advance_time(20ms);
  EXPECT_THAT(events_, ElementsAre());
  deliver_reply(kLeader, 1,
                protocol::CatalogReply{fetch.request_id, {1, 17, {{.id = 16, .name = "feeder"}}}});
  advance_time(10ms);
  EXPECT_THAT(events_, ElementsAre("feeder", "feeder"));
  EXPECT_THAT(take_requests<Subscribe>(), SizeIs(0));
  deliver_batch(0, 1);
  EXPECT_THAT(events_, SizeIs(2));
}

}  // namespace
}  // namespace firmdb::client
