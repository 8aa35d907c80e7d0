// A shard that awaits its recovery serves no client and no site, and delays no healthy shard.
#include "sim/faults/recovery_operator.h"
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class EmptyShardTest : public ClientProtocolTest {
 public:
  using ClientProtocolTest::ClientProtocolTest;

  void erase_shard(SiteId site, ShardIndex shard_index = 0) {
    for (Node* node : cluster.list_replicas(site, shard_index)) {
      faults.replace_disk(*node, {}, 200ms);
    }
    run_for(400ms);
  }

  /// Stops the command after `call_limit` rounds of calls. Returns false if it did.
  bool recover_site(SiteId site, std::optional<int> call_limit = std::nullopt) {
    SimulatedEnvironment environment(cluster, call_limit);
    recovery::RowSource source;
    try {
      recovery::recover_sites(environment, make_recovery_options(cluster, {site}), source);
    } catch (const Interruption&) {
      return false;
    }
    return true;
  }

  std::vector<std::string> list_roles(SiteId site) {
    std::vector<std::string> roles;
    for (Node* node : cluster.list_replicas(site)) {
      roles.push_back(node->get_shard().get_status().role);
    }
    return roles;
  }

  /// Expects that a publication for both sites stores the row of `healthy_site` without a delay.
  void expect_prompt_feed(ClientProcess& feed, SiteId healthy_site, SiteId lost_site) {
    for (int round = 0; round < 5; ++round) {
      const WallTime now = cluster.get_time();
      const PublishResult result = publish_rows(
          feed, "flow",
          {{std::int64_t{healthy_site}, 1, 5.0, now}, {std::int64_t{lost_site}, 1, 5.0, now}});
      EXPECT_EQ(result.accepted_count, 1);
      // The first rounds may have to open the sessions.
      EXPECT_TRUE(round < 4 || cluster.get_time() - now < 5 * kRoundTrip);
      run_for(300ms);
    }
  }

  Result<DefinitionResult> submit_table(ClientProcess& client) {
    return client.run_request<Result<DefinitionResult>>(&client::ClientCore::apply_definitions,
                                                        make_table_definition("marker"));
  }
};

TEST_F(EmptyShardTest, IsUnavailableAndHarmlessInEveryPhaseOfItsRecovery) {
  ASSERT_EQ(publish_flow(1, 1, 1).accepted_count, 1);
  ClientProcess& running_feed = *clients[0];
  ASSERT_EQ(publish_rows(running_feed, "flow", {{1, 2, 5.0, cluster.get_time()}}).accepted_count,
            1);
  erase_shard(0);
  run_for(2s);
  for (int call_limit = 0; call_limit == 0 || !recover_site(0, call_limit); ++call_limit) {
    run_for(200ms);
    if (call_limit > 0 && testing::Value(list_roles(0), Contains("leader"))) {
      break;  // The interrupted round was the admission.
    }
    SCOPED_TRACE(call_limit);
    EXPECT_THAT(list_roles(0), Contains("awaiting_recovery"));
    expect_prompt_feed(running_feed, 1, 0);
    expect_prompt_feed(connect_client(2, "admin"), 2, 0);
    EXPECT_THAT(run_sql(1, "INSERT INTO feeder VALUES (0, 9, 1)"), Not(is_committed()));
    ASSERT_FALSE(HasFailure());
  }
  run_for(2s);
  EXPECT_THAT(list_roles(0), Contains("leader"));
  EXPECT_THAT(run_sql(0, "INSERT INTO feeder VALUES (0, 9, 1)"), is_committed());
}

TEST_F(EmptyShardTest, CreatesNoCursor) {
  erase_shard(0);
  run_for(2s);
  EXPECT_EQ(follow_changes(connect_client(0, "admin"), {.cursor = "bay"}).error,
            Reason::kSiteUnreachable);
}

TEST_F(EmptyShardTest, MajorityOfEmptySitesDoesNotOverruleASurvivor) {
  // The script is already waiting when the survivor first reaches the empty sites.
  faults.isolate_sites({3}, Direction::kBoth, 1800ms);
  for (const SiteId site : {SiteId{2}, SiteId{1}, SiteId{0}}) {
    erase_shard(site);
  }
  const Result<DefinitionResult> result = submit_table(connect_client(0, "admin"));
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_THAT(std::get<Error>(result).message, HasSubstr("firmdb site recover"));
}

/// In a ring of ten sites, site 7 has no contact with site 2.
class DistantEmptyShardTest : public EmptyShardTest {
 public:
  DistantEmptyShardTest()
      : EmptyShardTest([](ClusterOptions& options) {
          options.site_count = 10;
          options.neighbor_count = 2;
          options.links.step_round_trip = 1ms;
        }) {}
};

TEST_F(DistantEmptyShardTest, AnswersNoSiteThatNeverKnewItsPredecessor) {
  faults.cut_links(2, {0, 1, 3, 4}, Direction::kBoth, 1200ms);
  erase_shard(2);
  for (int round = 0; round < 10; ++round) {
    EXPECT_THAT(run_sql(7, "SELECT id FROM feeder WHERE site = 2", {300ms}), Not(is_committed()));
    EXPECT_THAT(run_sql(7, "INSERT INTO feeder VALUES (2, 9, 1)", {300ms}), Not(is_committed()));
    run_for(200ms);
  }
  recover_site(2);
  run_for(2s);
  EXPECT_THAT(run_sql(7, "INSERT INTO feeder VALUES (2, 9, 1)", {1s}), is_committed());
}

class EmptySiblingTest : public EmptyShardTest {
 public:
  EmptySiblingTest() : EmptyShardTest([](ClusterOptions& options) { options.shard_counts = {2}; }) {
    define(R"(CREATE TABLE split (site integer, id integer, PRIMARY KEY (site, id))
              WITH (site_column = site, shard_column = id, shard_range_size = 1))");
  }
};

TEST_F(EmptySiblingTest, ClientsUseTheHealthyShard) {
  erase_shard(0);
  run_for(2s);
  for (ClientProcess* client : {clients[0], &connect_client(0, "admin")}) {
    run_for(100ms);
    for (int round = 0; round < 4; ++round) {
      EXPECT_THAT(wait_for_answer(submit_sql(
                      *client, "INSERT INTO split VALUES (0, 1) ON CONFLICT DO NOTHING")),
                  is_committed());
    }
    expect_prompt_feed(*client, 1, 0);
  }
}

TEST_F(EmptySiblingTest, ShardOnOlderCopiesWaitsForItsSibling) {
  std::vector<DiskImage> images;
  for (Node* node : cluster.list_replicas(0, 1)) {
    images.push_back(node->get_disk().get_image());
    images.back().file_state.status = replication::FileStatus::kUnverified;
  }
  faults.isolate_sites({0}, Direction::kBoth, 1s);
  ASSERT_THAT(run_sql(0, "INSERT INTO split VALUES (0, 0), (0, 1)"), is_committed());
  run_for(100ms);
  faults.cut_power(cluster.list_replicas(0), 6s);
  for (Node* node : cluster.list_replicas(0, 1)) {
    faults.replace_disk(*node, images[node->get_id().replica], 1s);
  }
  run_for(5s);
  EXPECT_EQ(cluster.find_leader(0, 1), nullptr);
  run_for(5s);
  EXPECT_EQ(cluster.list_replicas(0, 1).front()->get_shard().get_status().role, "rolled_back");
}

class SoleSiteTest : public EmptyShardTest {
 public:
  SoleSiteTest()
      : EmptyShardTest([](ClusterOptions& options) {
          options.site_count = 1;
          options.shard_counts = {2};
        }) {}
};

TEST_F(SoleSiteTest, ErasedFirstShardAcceptsNoDefinitionsWithOrWithoutItsSibling) {
  faults.cut_power(cluster.list_replicas(0, 1), 15s);
  erase_shard(0);
  EXPECT_TRUE(std::holds_alternative<Error>(submit_table(connect_client(0, "admin"))));
  run_until(faults.get_repair_time() + 3s);
  EXPECT_TRUE(std::holds_alternative<Error>(submit_table(connect_client(0, "admin"))));
}

}  // namespace
}  // namespace firmdb::sim
