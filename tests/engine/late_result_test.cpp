// A client can look up the returned values that arrive after its answer.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kUpdate = "UPDATE plan SET n = n + 1 WHERE site = 3 RETURNING n, note";

class LateResultTest : public EngineTest {
 public:
  LateResultTest()
      : EngineTest(
            [](ClusterOptions& options) { options.engine.outcome_retention_bytes = 1 << 20; }) {
    define(R"(CREATE TABLE plan (site int PRIMARY KEY, n int, note text) WITH (site_column = site);
        CREATE ROLE dispatcher; CREATE ROLE other; GRANT SELECT, UPDATE ON plan TO dispatcher, other)");
    query_rows(3, "INSERT INTO plan VALUES (3, 0, repeat('x', 50000))");
  }

  /// Site 3 fails after its vote. Home restarts for `home_downtime` after its answer.
  TransactionId commit_with_late_values(ClientProcess& client, Duration home_downtime = {}) {
    const Submission call = submit_sql(client, kUpdate, {200ms});
    run_until_sent<site::Resolve>(0);
    faults.pause_nodes(cluster.list_replicas(3), 500ms + home_downtime + home_downtime);
    if (home_downtime > Duration()) {
      run_for(60ms);
      faults.kill_nodes(cluster.list_replicas(0), home_downtime);
    }
    EXPECT_THAT(wait_for_answer(call), ends_with(Status::kCommitted, Reason::kResultUnavailable));
    run_for(2s + (2 * home_downtime));
    return call.id;
  }

  Decision look_up(ClientProcess& client, TransactionId id) {
    const auto reply = client.start_request<Result<Outcome>>(&client::ClientCore::get_outcome, id);
    run_for(100ms);
    return std::get<Outcome>(reply->value.value()).decision;
  }
};

TEST_F(LateResultTest, OnlyTheRoleOfAStatementSeesItsLateValues) {
  ClientProcess& owner = connect_client(0, "dispatcher");
  ClientProcess& other = connect_client(0, "other");
  std::int64_t count = 0;
  for (const Duration home_downtime : {0ms, 1000ms}) {
    const TransactionId id = commit_with_late_values(owner, home_downtime);
    EXPECT_THAT(look_up(owner, id).result.rows, ElementsAre(ElementsAre(++count, testing::_)));
    EXPECT_THAT(look_up(other, id).result.rows, IsEmpty());
  }
}

TEST_F(LateResultTest, ValuesLastAsLongAsTheRetentionCoversThem) {
  const TransactionId id = commit_with_late_values(*clients[0]);
  for (int count = 0; count < 10; ++count) {
    commit_with_late_values(*clients[0]);
  }
  EXPECT_EQ(fetch_outcome(id).decision.result.rows.size(), 1);
  for (int count = 0; count < 15; ++count) {
    commit_with_late_values(*clients[0]);
  }
  const Decision decision = fetch_outcome(id).decision;
  EXPECT_THAT(decision, ends_with(Status::kCommitted, Reason::kResultUnavailable));
  EXPECT_THAT(decision.error.message, HasSubstr("no longer retains"));
}

}  // namespace
}  // namespace firmdb::sim
