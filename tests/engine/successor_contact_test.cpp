// The first messages between the new nodes of a recovered site and their clients and peers.
#include "tests/engine/site_recovery_fixture.h"

namespace firmdb::sim {
namespace {

using SuccessorContactTest = SiteRecoveryTest;

// The successor has no outcome of the transaction, so a delayed copy would write at site 0 again.
TEST_F(SuccessorContactTest, ClientRepeatsNoTransactionOfThePredecessor) {
  const Submission submission = submit_call(3, "shed_pair", {0, 1}, {.timeout = 30s});
  run_until_sent<site::BallotMessage>(3);
  destroy_site(3);
  int repeat_count = 0;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    const auto envelope =
        host.node ? std::nullopt : decode_bytes<protocol::Envelope<protocol::Request>>(message);
    const auto* execute = envelope ? std::get_if<protocol::Execute>(&envelope->body) : nullptr;
    repeat_count += execute != nullptr && execute->id == submission.id ? 1 : 0;
  };
  recover_sites({3}, kNoSource);
  cluster.get_world().send_observer = nullptr;
  EXPECT_EQ(repeat_count, 0);
  EXPECT_THAT(wait_for_answer(submission),
              ends_with(Status::kOutcomeUnknown, Reason::kLeaderChanged));
  EXPECT_THAT(run_sql(3, "INSERT INTO feeder VALUES (3, 9, 1)"), is_committed());
}

/// Site 0, the donor of the catalog, is neither a neighbor nor a witness of site 5. The parameter
/// is the number of rounds of calls before the donor's failover.
class DistantDonorTest : public SiteRecoveryTest, public testing::WithParamInterface<int> {
 public:
  DistantDonorTest()
      : SiteRecoveryTest([](ClusterOptions& options) {
          options.site_count = 6;
          options.neighbor_count = 2;
          options.links.step_round_trip = 2ms;
        }) {}
};

TEST_P(DistantDonorTest, RecoveryOutlastsTheDonorsFailover) {
  // Site 5 has no neighbor that could relay its requests.
  const std::set<SiteId> lost_sites{2, 4, 5};
  for (const SiteId site : lost_sites) {
    destroy_site(site);
  }
  // The restart ends all contacts, and only the leader of site 0 then has one with site 5.
  faults.kill_nodes(cluster.list_replicas(0), 100ms);
  run_for(2s);
  EXPECT_NE(run_sql(0, "SELECT load_kw FROM feeder WHERE site = 5 AND id = 0").status,
            Status::kCommitted);
  SimulatedEnvironment environment(cluster);
  environment.before_calls = [&, round_count = 0]() mutable {
    if (round_count++ == GetParam()) {
      // The followers of site 0 end their contact with a loading site meanwhile.
      run_for(5s);
      faults.kill_nodes({&get_leader(0)}, 100ms);
      run_for(500ms);
    }
  };
  recovery::recover_sites(environment, make_recovery_options(cluster, lost_sites), *kNoSource());
  run_for(500ms);
  EXPECT_THAT(run_sql(5, "INSERT INTO feeder VALUES (5, 9, 1)"), is_committed());
}

INSTANTIATE_TEST_SUITE_P(Rounds, DistantDonorTest, testing::Range(0, 14));

}  // namespace
}  // namespace firmdb::sim
