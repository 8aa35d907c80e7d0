// The operator's steps around a lost site. Site 0 has the witnesses 1 and 2.
#pragma once

#include "sim/faults/recovery_operator.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {

inline const SourceFactory kNoSource = [] { return std::make_unique<recovery::RowSource>(); };

class SiteRecoveryTest : public EngineTest {
 public:
  using EngineTest::EngineTest;

  Submission commit_sql(SiteId home, const std::string& statement) {
    Submission submission = submit_sql(home, statement);
    EXPECT_THAT(wait_for_answer(submission), is_committed()) << statement;
    run_for(30ms);
    return submission;
  }

  void destroy_site(SiteId site) {
    for (Node* node : cluster.list_replicas(site)) {
      faults.replace_disk(*node, {}, 200ms);
    }
    run_for(400ms);
  }

  recovery::LossReport recover_sites(const std::set<SiteId>& sites, const SourceFactory& source,
                                     bool is_dry_run = false,
                                     std::optional<int> call_limit = std::nullopt) {
    recovery::RecoveryOptions options = make_recovery_options(cluster, sites);
    recovery::LossReport report;
    options.is_dry_run = is_dry_run;
    options.on_report = [&](const recovery::LossReport& result) { report = result; };
    SimulatedEnvironment environment(cluster, call_limit);
    recovery::recover_sites(environment, options, *source());
    run_for(200ms);
    return report;
  }

  void expect_refusal(const std::set<SiteId>& sites, const SourceFactory& source,
                      const std::string& reason) {
    EXPECT_THAT([&] { recover_sites(sites, source); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(reason)));
  }

  /// Does what the transport does when the leader of `sender_site` refuses the replicas of `site`.
  void deliver_fence_notices(SiteId sender_site, SiteId site) {
    const Bytes notice =
        get_leader(sender_site).get_shard().encode_fence_notice(get_first_shard(site));
    ASSERT_FALSE(notice.empty());
    for (Node* node : cluster.list_replicas(site)) {
      node->get_process().post_event([=](Actor& /*actor*/, Instant now) {
        node->get_shard().handle_fence_notice(get_first_shard(sender_site), notice, now);
      });
    }
  }

  void expect_rollback(SiteId site) {
    for (const Node* node : cluster.list_replicas(site)) {
      EXPECT_EQ(node->get_shard().get_status().role, "rolled_back");
    }
  }

  Result<DefinitionResult> submit_marker_table() {
    return clients[0]->run_request<Result<DefinitionResult>>(
        &client::ClientCore::apply_definitions,
        std::string("CREATE TABLE marker (site integer PRIMARY KEY) WITH (site_column = site)"));
  }

  Node& get_follower(SiteId site) {
    return cluster.get_node(
        {site, static_cast<ReplicaIndex>((get_leader(site).get_id().replica + 1) % 3)});
  }
};

}  // namespace firmdb::sim
