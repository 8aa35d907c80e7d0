// Copies of requests that arrive after the client has had its reply, and requests that time out.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class LateRequestTest : public ClientProtocolTest {
 public:
  /// Applies more scripts than the catalog's head names, most of which `should_fail`.
  void apply_other_scripts(bool should_fail) {
    std::vector<Future<Result<DefinitionResult>>> results;
    results.reserve(300);
    for (int index = 0; index < 300; ++index) {
      results.push_back(clients[0]->start_request<Result<DefinitionResult>>(
          &ClientCore::apply_definitions,
          fmt::format("{} ROLE role_{}", should_fail ? "DROP" : "CREATE", index)));
    }
    for (const auto& result : results) {
      EXPECT_EQ(std::holds_alternative<Error>(clients[0]->wait_for(result)), should_fail);
    }
  }

  void drop_replies(NodeId node) {
    cluster.get_world().links.add_fault({.matches = [=](const Host& sender, const Host& receiver) {
      return sender.node == node && !receiver.node;
    }});
  }

  std::vector<Row> list_cursors() { return query_rows(0, "SELECT name FROM firmdb_cursors"); }
};

TEST_F(LateRequestTest, ScriptRunsOnceAfterManyOthers) {
  const Bytes request = capture_request<protocol::Define>(
      [&] { define("DROP TABLE IF EXISTS item;" + make_table_definition("item")); });
  query_rows(0, "INSERT INTO item VALUES (0, 1)");
  apply_other_scripts(false);
  repeat_request(*clients[0], request);
  EXPECT_THAT(query_rows(0, "SELECT id FROM item"), SizeIs(1));
}

TEST_F(LateRequestTest, FailedScriptStaysFailedAfterManyOthers) {
  const Bytes request = capture_request<protocol::Define>([&] {
    EXPECT_TRUE(std::holds_alternative<Error>(clients[0]->run_request<Result<DefinitionResult>>(
        &ClientCore::apply_definitions, "DROP TABLE item")));
  });
  apply_other_scripts(true);
  define(make_table_definition("item"));
  repeat_request(*clients[0], request);
  EXPECT_THAT(run_sql(0, "SELECT id FROM item"), is_committed());
}

TEST_F(LateRequestTest, ExpiredScriptStaysRefusedAfterAClockCorrection) {
  auto envelope = decode_bytes<protocol::Envelope<protocol::Request>>(
      capture_request<protocol::Define>([&] { define("CREATE ROLE other"); }));
  ASSERT_TRUE(envelope);
  auto& request = std::get<protocol::Define>(envelope->body);
  ++request.change_id;
  request.script = make_table_definition("item");
  faults.step_clocks(cluster.list_replicas(0), 8h, 300ms);
  run_for(50ms);
  repeat_request(*clients[0], encode_bytes(*envelope));
  run_for(1s);

  repeat_request(*clients[0], encode_bytes(*envelope));
  EXPECT_THAT(run_sql(0, "SELECT id FROM item"), testing::Not(is_committed()));

  // The client's retry has the same change id, and a new request id.
  request.request_id += 1'000;
  repeat_request(*clients[0], encode_bytes(*envelope));
  EXPECT_THAT(run_sql(0, "SELECT id FROM item"), is_committed());
}

TEST_F(LateRequestTest, AnsweredCallDoesNotRunAReplacementThatWrites) {
  const auto define_trip = [&](std::string_view body) {
    define(fmt::format("CREATE OR REPLACE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN {}; END $$",
                       body));
  };
  define_trip("RAISE EXCEPTION 'blocked'");
  const Bytes call = capture_request<protocol::Execute>([&] {
    EXPECT_THAT(wait_for_answer(submit_call(0, "trip", {}, {10s})),
                is_aborted(Reason::kRaisedException));
  });
  define_trip("PERFORM 1");
  const Bytes statement = capture_request<protocol::Execute>(
      [&] { EXPECT_THAT(run_sql(0, "CALL trip()", {10s}), is_committed()); });
  define_trip("CALL shed(0, 0, 1)");
  repeat_request(*clients[0], call);
  repeat_request(*clients[0], statement);
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

TEST_F(LateRequestTest, TransferWhoseReplyIsLostHappensOnce) {
  const NodeId leader = get_leader(0).get_id();
  const std::uint64_t leadership_count = get_counter("leaderships");
  drop_replies(leader);
  EXPECT_FALSE(clients[0]->run_request<std::optional<Error>>(
      &ClientCore::transfer_leadership, SiteId{0}, ShardIndex{0}, std::nullopt));
  run_for(1s);
  EXPECT_EQ(get_counter("leaderships"), leadership_count + 1);
}

TEST_F(LateRequestTest, DropDoesNotDeleteALaterCursor) {
  const Bytes request = capture_request<protocol::UpdateCursor>(
      [&] { EXPECT_EQ(update_cursor(*clients[0], "bay", std::nullopt), Reason::kNone); });
  follow_changes(*clients[1], {.site = 0, .cursor = "bay"});
  repeat_request(*clients[0], request);
  EXPECT_THAT(list_cursors(), ElementsAre(Row{"bay"}));
}

TEST_F(LateRequestTest, SubscriptionDoesNotCreateADroppedCursor) {
  const Bytes request =
      capture_request<protocol::Subscribe>([&] { follow_changes(*clients[0], {.cursor = "bay"}); });
  EXPECT_EQ(update_cursor(*clients[0], "bay", std::nullopt), Reason::kNone);
  repeat_request(*clients[0], request);
  EXPECT_THAT(list_cursors(), IsEmpty());
}

TEST_F(LateRequestTest, AcknowledgementDoesNotMoveARewoundCursor) {
  const StreamOptions options{.start_sequence = 0, .cursor = "bay"};
  const std::vector<std::uint64_t> sequences = follow_changes(*clients[0], options).sequences;
  ASSERT_THAT(sequences, SizeIs(4));
  const Bytes request = capture_request<protocol::UpdateCursor>(
      [&] { EXPECT_EQ(update_cursor(*clients[0], "bay", sequences.back()), Reason::kNone); });
  EXPECT_EQ(update_cursor(*clients[0], "bay", std::nullopt), Reason::kNone);
  follow_changes(*clients[0], options);
  repeat_request(*clients[0], request);
  EXPECT_EQ(follow_changes(*clients[0], options).sequences, sequences);
}

TEST_F(LateRequestTest, CursorUpdateWithoutAReplyHasAnUnknownOutcome) {
  faults.pause_nodes(cluster.list_replicas(0), 11s);
  EXPECT_EQ(update_cursor(*clients[0], "bay", std::nullopt), Reason::kInProgress);
}

TEST_F(LateRequestTest, ReadingsThatThePreviousLeaderStoredCountAsAccepted) {
  publish_flow(0, 0, 1);
  drop_replies(get_leader(0).get_id());
  const Future<PublishResult> result = submit_flow(0, 1, 1);
  run_for(20ms);
  faults.kill_nodes({&get_leader(0)}, 1s);
  EXPECT_EQ(clients[0]->wait_for(result).accepted_count, 1);
}

TEST_F(LateRequestTest, StoredReadingThatANewerOneHasReplacedCountsAsAccepted) {
  publish_flow(0, 0, 1);
  drop_replies(get_leader(0).get_id());
  const WallTime time = cluster.get_time();
  const auto result = clients[0]->start_request<PublishResult>(
      &client::ClientCore::publish_readings, "flow",
      std::vector<Row>{{0, 1, 1.0, time - 1ms}, {0, 1, 2.0, time}});
  run_for(20ms);
  faults.kill_nodes({&get_leader(0)}, 1s);
  EXPECT_EQ(clients[0]->wait_for(result).accepted_count, 2);
}

}  // namespace
}  // namespace firmdb::sim
