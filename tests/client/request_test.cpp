#include "tests/client/core_fixture.h"

namespace firmdb::client {
namespace {

using protocol::Publish;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<Row> decode_rows(const Publish& request) {
  std::vector<Row> rows;
  for (ByteReader reader(request.rows); !reader.is_at_end();) {
    protocol::PublishedRow published;
    decode_from(reader, published);
    rows.push_back(decode_bytes<Row>(published.row).value());
  }
  return rows;
}

class RequestTest : public CoreFixture {
 protected:
  void SetUp() override { announce_leader({kHome, 0}, 1); }

  void answer_catalog_requests() {
    const program::Definition table{
        .id = 16,
        .name = "flow",
        .sql =
            "CREATE TABLE flow (line integer, site integer, at timestamptz, PRIMARY KEY (site, "
            "line)) WITH (site_column = site, time_column = at, valid_for = '500ms')"};
    for (const auto& request : take_requests<protocol::GetCatalog>()) {
      deliver_reply(request.node, 1,
                    protocol::CatalogReply{request.message.request_id, {1, 17, {table}}});
    }
  }

  void publish_to_sites(const std::vector<std::int64_t>& sites, std::string table = "flow") {
    std::vector<Row> rows;
    rows.reserve(sites.size());
    for (const std::int64_t site : sites) {
      rows.push_back({next_line_++, site, WallTime{}});
    }
    core_->publish_readings(std::move(table), std::move(rows), append_to(results_), now_);
    answer_catalog_requests();
    core_->poll(now_);
  }

  /// Advances the time while `node` answers Hellos.
  void advance_with_replies(Duration duration, NodeId node, bool is_leader) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      deliver_reply(node, 1, protocol::LeaderInfo{.is_leader = is_leader});
      advance_time(10ms);
    }
  }

  /// Accepts the rows that were sent to `site` and returns their number. Drops the other requests.
  std::size_t accept_rows(SiteId site) {
    std::size_t total_count = 0;
    for (const auto& [node, term, options, message] : take_requests<Publish>()) {
      if (node.site == site) {
        const auto row_count = static_cast<std::uint32_t>(decode_rows(message).size());
        deliver_reply(node, term, protocol::PublishReply{message.request_id, row_count});
        total_count += row_count;
      }
    }
    return total_count;
  }

  /// Publishes to the home site and to site 2, which then stays silent.
  void lose_site_during_publication() {
    publish_to_sites({2, kHome, 2});
    announce_leader({2, 0}, 1);
    accept_rows(kHome);
    advance_with_replies(150ms, {kHome, 0}, true);
    EXPECT_THAT(results_, IsEmpty());
    advance_with_replies(100ms, {kHome, 0}, true);
  }

  std::int64_t next_line_ = 0;
  std::vector<PublishResult> results_;
};

TEST_F(RequestTest, RowsAreSplitBySiteAndBatchSize) {
  std::vector<std::int64_t> sites(protocol::kMaxPublishRows + 1, kHome);
  sites.insert(sites.end(), {2, 99});
  publish_to_sites(sites);
  announce_leader({2, 1}, 1);
  const auto requests = take_requests<Publish>();
  ASSERT_THAT(requests, SizeIs(3));
  for (const auto& [node, term, options, message] : requests) {
    EXPECT_EQ(decode_rows(message).back()[1], Value(std::int64_t{node.site}));
    EXPECT_EQ(options.priority, kCompletionPriority);
    const auto row_count = static_cast<std::uint32_t>(decode_rows(message).size());
    deliver_reply(node, term, protocol::PublishReply{message.request_id, row_count});
  }
  ASSERT_THAT(results_, SizeIs(1));
  EXPECT_EQ(results_[0].accepted_count, protocol::kMaxPublishRows + 2);
  EXPECT_EQ(results_[0].rejected_count, 1U);
  EXPECT_THAT(results_[0].error->message, HasSubstr("site 99"));
  EXPECT_THAT(results_[0].unconfirmed_indexes, ElementsAre(sites.size() - 1));
}

TEST_F(RequestTest, LargePublicationHasFourBatchesInFlight) {
  publish_to_sites(std::vector<std::int64_t>(7 * protocol::kMaxPublishRows, kHome));
  const auto requests = take_requests<Publish>();
  ASSERT_THAT(requests, SizeIs(4));
  deliver_reply({kHome, 0}, 1,
                protocol::PublishReply{requests[0].message.request_id, protocol::kMaxPublishRows});
  EXPECT_THAT(take_requests<Publish>(), SizeIs(1));
  core_->close(now_);
  EXPECT_EQ(results_.at(0).unacknowledged_count, 4 * protocol::kMaxPublishRows);
  EXPECT_EQ(results_.at(0).rejected_count, 2 * protocol::kMaxPublishRows);
}

constexpr std::size_t kHugeRowCount = 100'000;

TEST_F(RequestTest, HugePublicationIsRoutedInStepsAndIsNotOvertaken) {
  publish_to_sites({2});
  announce_leader({2, 0}, 1);
  accept_rows(2);
  results_.clear();
  std::vector<std::int64_t> sites(kHugeRowCount, kHome);
  sites.push_back(2);
  publish_to_sites(sites);
  --next_line_;
  publish_to_sites({2});
  const auto first_requests = take_requests<Publish>();
  ASSERT_THAT(first_requests, SizeIs(4));
  advance_time(1us);
  // The second sample of the sensor names the first as its predecessor.
  const auto requests = take_requests<Publish>();
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_LT(requests[0].message.rows.size(), requests[1].message.rows.size());
  for (const auto* batch : {&first_requests, &requests}) {
    for (const auto& [node, term, options, message] : *batch) {
      const auto row_count = static_cast<std::uint32_t>(decode_rows(message).size());
      deliver_reply(node, term, protocol::PublishReply{message.request_id, row_count});
    }
  }
  while (accept_rows(kHome) > 0) {
  }
  ASSERT_THAT(results_, SizeIs(2));
  EXPECT_EQ(results_[1].accepted_count, kHugeRowCount + 1);
}

TEST_F(RequestTest, CloseReportsAPublicationThatIsPartlyRouted) {
  publish_to_sites(std::vector<std::int64_t>(kHugeRowCount, kHome));
  core_->close(now_);
  ASSERT_THAT(results_, SizeIs(1));
  EXPECT_EQ(results_[0].unacknowledged_count, 4 * protocol::kMaxPublishRows);
  EXPECT_THAT(results_[0].unconfirmed_indexes, SizeIs(kHugeRowCount));
}

TEST_F(RequestTest, HugePublicationExpiresWhole) {
  publish_to_sites(std::vector<std::int64_t>(kHugeRowCount, kHome));
  advance_with_replies(protocol::kMinPublishTimeout + 1s, {kHome, 0}, true);
  ASSERT_THAT(results_, SizeIs(1));
  EXPECT_EQ(results_[0].unacknowledged_count, 4 * protocol::kMaxPublishRows);
  EXPECT_EQ(results_[0].rejected_count, kHugeRowCount - (4 * protocol::kMaxPublishRows));
  EXPECT_EQ(results_[0].error.value().reason, Reason::kDeadlineMissed);
}

TEST_F(RequestTest, LaterSampleDoublesTheWindowOfItsPredecessor) {
  publish_to_sites(std::vector<std::int64_t>(9 * protocol::kMaxPublishRows, kHome));
  publish_to_sites({kHome});
  EXPECT_THAT(take_requests<Publish>(), SizeIs(4 + 1));
  next_line_ = 5 * protocol::kMaxPublishRows;
  publish_to_sites({kHome});
  const auto requests = take_requests<Publish>();
  ASSERT_THAT(requests, SizeIs(4 + 1));
  EXPECT_THAT(decode_rows(requests.back().message), SizeIs(1));
}

TEST_F(RequestTest, KeysOfDifferentTypesNameOneSensor) {
  next_line_ = 7;
  publish_to_sites({kHome});
  take_requests<Publish>();
  for (const Value& line : {Value(7.0), Value("7")}) {
    core_->publish_readings("flow", {{line, std::int64_t{kHome}, WallTime{}}}, append_to(results_),
                            now_);
    const auto requests = take_requests<Publish>();
    ASSERT_THAT(requests, SizeIs(1));
    EXPECT_TRUE(decode_bytes<protocol::PublishedRow>(requests[0].message.rows)->predecessor_time);
  }
}

TEST_F(RequestTest, NewLeaderReceivesUnexpiredReadingsOldestFirst) {
  publish_to_sites({kHome});
  advance_with_replies(490ms, {kHome, 1}, false);
  publish_to_sites({kHome});
  publish_to_sites({kHome});
  advance_time(20ms);
  EXPECT_EQ(results_.at(0).unacknowledged_count, 1U);
  take_requests<Publish>();
  announce_leader({kHome, 1}, 2);
  const auto requests = take_requests<Publish>();
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_EQ(decode_rows(requests[0].message)[0][0], Value(1));
  EXPECT_EQ(decode_rows(requests[1].message)[0][0], Value(2));
}

TEST_F(RequestTest, PublicationDoesNotWaitForSilentSite) {
  lose_site_during_publication();
  publish_to_sites({2, kHome, 2});
  accept_rows(kHome);
  ASSERT_THAT(results_, SizeIs(2));
  for (const PublishResult& result : results_) {
    EXPECT_EQ(result.accepted_count, 1U);
    EXPECT_EQ(result.unacknowledged_count, 2U);
    EXPECT_THAT(result.unconfirmed_indexes, ElementsAre(0, 2));
    EXPECT_THAT(result.unreachable_sites, ElementsAre(2));
    EXPECT_EQ(result.error.value().reason, Reason::kSiteUnreachable);
  }
}

TEST_F(RequestTest, SiteThatReturnsReceivesUnacknowledgedRows) {
  lose_site_during_publication();
  take_requests<Publish>();
  announce_leader({2, 0}, 2);
  publish_to_sites({2});
  EXPECT_EQ(accept_rows(2), 3U);
  ASSERT_THAT(results_, SizeIs(2));
  EXPECT_EQ(results_[1].accepted_count, 1U);
}

TEST_F(RequestTest, UnreachableSiteLeavesRequestsForOtherSites) {
  lose_site_during_publication();
  for (std::size_t index = 0; index < 2 * kMaxOutstandingRequests; ++index) {
    publish_to_sites({2, kHome});
    EXPECT_EQ(accept_rows(kHome), 1U);
  }
  EXPECT_EQ(results_.back().rejected_count, 1U);
  EXPECT_THAT(results_.back().unreachable_sites, ElementsAre(2));
  advance_time(600ms);
  publish_to_sites({2});
  EXPECT_EQ(results_.back().unacknowledged_count, 1U);
}

TEST_F(RequestTest, SiteWithoutQuorumBecomesUnreachable) {
  publish_to_sites({2});
  advance_with_replies(1100ms, {2, 1}, false);
  publish_to_sites({2});
  EXPECT_THAT(results_.at(1).unreachable_sites, ElementsAre(2));
}

TEST_F(RequestTest, PauseOfClientDoesNotMakeSiteUnreachable) {
  publish_to_sites({kHome});
  now_.monotonic += 400ms;
  advance_time(1ms);
  EXPECT_THAT(results_, IsEmpty());
}

TEST_F(RequestTest, UnknownTableRejectsAllRows) {
  publish_to_sites({kHome, kHome}, "missing");
  EXPECT_EQ(results_.at(0).rejected_count, 2U);
  EXPECT_THAT(take_requests<Publish>(), IsEmpty());
}

TEST_F(RequestTest, DefinitionsWarnAboutUnreachableSite) {
  std::vector<Result<DefinitionResult>> results;
  core_->apply_definitions("DROP RULE overload", append_to(results), now_);
  announce_leader({0, 0}, 1);
  const auto request = take_requests<protocol::Define>().at(0);
  deliver_reply(request.node, 1, protocol::DefineReply{request.message.request_id, 1});
  answer_catalog_requests();
  EXPECT_THAT(results, IsEmpty());
  advance_time(10s);
  EXPECT_THAT(std::get<DefinitionResult>(results.at(0)).warnings, ElementsAre(EndsWith(": 2")));
  EXPECT_EQ(core_->get_catalog_version(), 1U);
}

TEST_F(RequestTest, DefinitionErrorOfAnEarlierTermIsIgnored) {
  std::vector<Result<DefinitionResult>> results;
  core_->apply_definitions("DROP RULE overload", append_to(results), now_);
  announce_leader({0, 0}, 1);
  const protocol::RequestId id = take_requests<protocol::Define>().at(0).message.request_id;
  announce_leader({0, 1}, 2);
  EXPECT_THAT(take_requests<protocol::Define>(), SizeIs(1));
  const protocol::DefineReply failure{.request_id = id, .error = Error{Reason::kInvalidRequest}};
  deliver_reply({0, 0}, 1, failure);
  EXPECT_THAT(results, IsEmpty());
  deliver_reply({0, 1}, 2, failure);
  EXPECT_EQ(std::get<Error>(results.at(0)).reason, Reason::kInvalidRequest);
}

TEST_F(RequestTest, NewerCatalogOfAnotherSiteIsNotRequiredAtHome) {
  publish_to_sites({2});
  deliver_reply({2, 0}, 1, protocol::LeaderInfo{.is_leader = true, .catalog_version = 9});
  EXPECT_LT(core_->get_catalog_version(), 9U);
}

TEST_F(RequestTest, IdleSessionStopsSendingHello) {
  publish_to_sites({2});
  advance_time(5s);
  take_requests<protocol::Hello>();
  advance_time(50ms);
  EXPECT_THAT(take_requests<protocol::Hello>(), SizeIs(3));
}

TEST_F(RequestTest, StatusOfFollowerNeedsNoLeader) {
  std::vector<Result<NodeStatus>> results;
  core_->get_node_status({2, 2}, append_to(results), now_);
  deliver_reply({2, 2}, 4, protocol::LeaderInfo{});
  const auto request = take_requests<protocol::GetStatus>().at(0);
  deliver_reply(request.node, 4, protocol::StatusReply{request.message.request_id, "follower"});
  EXPECT_EQ(std::get<NodeStatus>(results.at(0)).term, 4U);
}

TEST_F(RequestTest, RejectedHelloFailsConnection) {
  deliver_reply({kHome, 0}, 1,
                protocol::LeaderInfo{.is_leader = true, .error = Error{Reason::kPermissionDenied}});
  std::vector<std::optional<Error>> results;
  core_->wait_until_connected(10s, append_to(results), now_);
  core_->poll(now_);
  EXPECT_EQ(results.at(0).value().reason, Reason::kPermissionDenied);
}

}  // namespace
}  // namespace firmdb::client
