// A client keeps running while its cluster is replaced, or returns to copies of its files.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;

class LostHistoryTest : public ClientProtocolTest {
 public:
  std::vector<DiskImage> copy_disks() {
    std::vector<DiskImage> images;
    for (Node& node : cluster.get_nodes()) {
      images.push_back(node.get_disk().get_image());
    }
    return images;
  }

  /// Empty `images` erase the disks.
  void replace_disks(const std::vector<DiskImage>& images) {
    std::size_t index = 0;
    for (Node& node : cluster.get_nodes()) {
      faults.replace_disk(node, images.empty() ? DiskImage() : images[index++], 10ms);
    }
    run_for(3s);
  }

  void raise_term(int election_count) {
    for (int count = 0; count < election_count; ++count) {
      faults.transfer_leadership(get_leader(0));
      run_for(200ms);
    }
  }
};

TEST_F(LostHistoryTest, ClientUsesACopyWithLowerTermsAndAnOlderCatalog) {
  const std::vector<DiskImage> images = copy_disks();
  define(make_table_definition("item"));
  raise_term(8);
  replace_disks(images);
  EXPECT_THAT(run_sql(0, "CALL shed(0, 0, 1)"), is_committed());
}

TEST_F(LostHistoryTest, PausedClientNamesTheTablesOfTheNewCluster) {
  define("CREATE ROLE actuator");
  const ChangeFollower& old_follower = follow_changes(*clients[0]);
  clients[0]->get_process().pause();
  replace_disks({});
  raise_term(8);
  ClientProcess& owner = connect_client(0, "admin");
  owner.run_request<Result<DefinitionResult>>(&client::ClientCore::apply_definitions,
                                              make_table_definition("item"));
  clients[0]->get_process().resume();
  run_for(500ms);
  const ChangeFollower& follower = follow_changes(*clients[0]);
  EXPECT_THAT(run_sql(0, "INSERT INTO item VALUES (0, 1)"), is_committed());
  run_for(100ms);
  EXPECT_THAT(follower.tables, ElementsAre("item"));
  EXPECT_EQ(old_follower.error, Reason::kInvalidRequest);
}

TEST_F(LostHistoryTest, StreamEndsAndItsCursorSkipsNothing) {
  const ChangeFollower& follower = follow_changes(*clients[0], {.cursor = "bay"});
  const std::vector<DiskImage> images = copy_disks();
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  ASSERT_EQ(follower.sequences.size(), 1);
  clients[0]->get_process().pause();
  replace_disks(images);
  ClientProcess& writer = connect_client(0, "admin");
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(writer.wait_for(submit_sql(writer, "CALL shed(0, 1, 1)").answer).decision,
                is_committed());
  }
  clients[0]->get_process().resume();
  run_for(500ms);
  EXPECT_EQ(follower.error, Reason::kInvalidRequest);
  EXPECT_EQ(update_cursor(*clients[0], "bay", follower.sequences[0]), Reason::kInvalidRequest);
  const ChangeFollower& successor = follow_changes(*clients[0], {.cursor = "bay"});
  ASSERT_EQ(successor.sequences.size(), 2);
  EXPECT_EQ(update_cursor(*clients[0], "bay", successor.sequences[0]), Reason::kNone);
}

TEST_F(LostHistoryTest, TransactionOfTheOldClusterIsNeitherRepeatedNorReportedAborted) {
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  const Submission submission = submit_sql(0, "CALL shed_pair(0, 1)", {8s});
  run_for(5ms);
  replace_disks({});
  EXPECT_EQ(wait_for_answer(submission).status, Status::kOutcomeUnknown);
  run_for(8s);
  EXPECT_THAT(fetch_outcome(submission.id).decision,
              ends_with(Status::kOutcomeUnknown, Reason::kNotRetained));
}

TEST_F(LostHistoryTest, RestoredSiteDoesNotDenyEarlierTransactions) {
  const Submission submission = submit_sql(0, "CALL shed(0, 0, 1)", {8s});
  const Timestamp timestamp = wait_for_answer(submission).timestamp;
  replace_disks({});
  ClientProcess& owner = connect_client(0, "admin");
  const auto mark_restored = [&](ClientProcess& client) {
    return client.run_request<std::optional<Error>>(&client::ClientCore::mark_restored, SiteId{0},
                                                    timestamp);
  };
  EXPECT_EQ(mark_restored(connect_client(0, "guest")).value().reason, Reason::kPermissionDenied);
  EXPECT_FALSE(mark_restored(owner));
  const TransactionId later_id = owner.create_ticket({1s}).id;
  run_for(8s);
  const auto get_reason = [&](TransactionId id) {
    return std::get<Outcome>(
               owner.run_request<Result<Outcome>>(&client::ClientCore::get_outcome, id))
        .decision.error.reason;
  };
  EXPECT_EQ(get_reason(submission.id), Reason::kNotRetained);
  EXPECT_EQ(get_reason(later_id), Reason::kNoEffect);
}

TEST_F(LostHistoryTest, RestoredSiteDoesNotDenyATransactionOfAClusterWhoseClocksWereAhead) {
  const auto step_clocks = [&](Duration step) {
    for (Node* node : cluster.list_replicas(0)) {
      node->get_process().step_wall_clock(step);
    }
    run_for(1s);
  };
  step_clocks(8h);
  step_clocks(-8h);
  const Submission submission = submit_sql(0, "CALL shed(0, 0, 1)", {8s});
  const Timestamp timestamp = wait_for_answer(submission).timestamp;
  replace_disks({});
  ClientProcess& owner = connect_client(0, "admin");
  EXPECT_FALSE(owner.run_request<std::optional<Error>>(&client::ClientCore::mark_restored,
                                                       SiteId{0}, timestamp));
  const auto outcome = std::get<Outcome>(
      owner.run_request<Result<Outcome>>(&client::ClientCore::get_outcome, submission.id));
  EXPECT_EQ(outcome.decision.error.reason, Reason::kNotRetained);
}

TEST_F(LostHistoryTest, RestoreLogsNoEpisodeOfAnotherSitesTimer) {
  constexpr std::uint64_t kRuleCount = 200;
  std::string script;
  for (std::uint64_t index = 0; index < kRuleCount; ++index) {
    script += fmt::format(
        "CREATE RULE r{0} AS ON UPDATE TO firmdb_timer WHERE NEW.site = 1 DO ALSO SELECT "
        "trigger_transaction(shed(1, 0, 1), repeat => '1 day');"
        "ALTER TABLE firmdb_timer DISABLE RULE r{0};",
        index);
  }
  define(script);
  run_for(1s);
  const auto count_logged_bytes = [&](SiteId site) {
    const std::uint64_t previous_count = get_counter("log_bytes");
    EXPECT_FALSE(clients[0]->run_request<std::optional<Error>>(&client::ClientCore::mark_restored,
                                                               site, Timestamp{1}));
    return get_counter("log_bytes") - previous_count;
  };
  EXPECT_LT(count_logged_bytes(0), 2 * kRuleCount);
  EXPECT_GT(count_logged_bytes(1), 2 * kRuleCount);
}

TEST_F(LostHistoryTest, ClientThatReadsTheOldLeadersReplyLateUsesTheNewCluster) {
  ClientProcess& client = *clients[0];
  const NodeId leader = get_leader(0).get_id();
  bool is_reply_sent = false;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    const auto reply = decode_bytes<protocol::Envelope<protocol::Reply>>(message);
    const auto* info = reply ? std::get_if<protocol::LeaderInfo>(&reply->body) : nullptr;
    is_reply_sent |= host.node == leader && info != nullptr && info->hello_sent_at;
  };
  ASSERT_TRUE(cluster.get_scheduler().run_until([&] { return is_reply_sent; }, 1s));
  cluster.get_world().send_observer = nullptr;
  client.get_process().pause();
  run_for(20ms);
  replace_disks({});
  client.get_process().resume();
  run_for(1s);
  EXPECT_THAT(run_sql(0, "SELECT 1"), is_committed());
}

TEST_F(LostHistoryTest, RestartAndDeposedLeaderEndNoStream) {
  const ChangeFollower& follower = follow_changes(*clients[0]);
  faults.pause_nodes({&get_leader(0)}, 1s);
  run_for(500ms);
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(1s);
  faults.cut_power(cluster.list_replicas(0), 10ms);
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  EXPECT_THAT(follower.tables, ElementsAre("feeder", "feeder"));
  EXPECT_EQ(follower.error, std::nullopt);
}

}  // namespace
}  // namespace firmdb::sim
