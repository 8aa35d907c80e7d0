// An episode that is saved as a backup does, and restored for a rule that is created afterwards.
#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using protocol::EpisodeColumn;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kAction = "trip(1, NEW.mw::bigint - 1000), repeat => 'once'";

class RestoredEpisodeTest : public RetryFixture {
 public:
  Result<ScanPage> scan_episodes(ClientProcess& client, std::string start_key = "") {
    return client.run_request<Result<ScanPage>>(
        &ClientCore::scan_table,
        ScanRequest{0, std::string(protocol::kEpisodeTable), {}, std::move(start_key)});
  }

  std::optional<Error> restore_episodes(ClientProcess& client, const std::vector<Row>& rows) {
    return client.run_request<std::optional<Error>>(&ClientCore::restore_episodes, SiteId{0}, rows);
  }

  /// Returns the episode of a rule that has acted, for the next rule and a new table `flow`.
  std::vector<Row> save_episode() {
    define_rule("overload", kOverloaded, kAction);
    publish_excesses({10});
    std::vector<Row> rows = std::get<ScanPage>(scan_episodes(*clients[0])).rows;
    EXPECT_THAT(rows, SizeIs(1));
    define(R"(DROP RULE overload ON flow; DROP TABLE flow;
      CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz,
                         PRIMARY KEY (site, line))
      WITH (site_column = site, time_column = sampled_at, valid_for = '300ms'))");
    const auto catalog =
        clients[0]->run_request<Result<CatalogSnapshot>>(&ClientCore::fetch_catalog);
    rows.at(0)[EpisodeColumn::kRule] = std::int64_t{std::get<CatalogSnapshot>(catalog).next_id};
    return rows;
  }

  void restore_episode() { EXPECT_FALSE(restore_episodes(*clients[0], save_episode())); }
};

TEST_F(RestoredEpisodeTest, LastsThroughAFailoverUntilItsConditionEnds) {
  restore_episode();
  define_rule("overload", kOverloaded, kAction);
  fail_over(0);
  run_for(1s);
  publish_excesses({20, 20, -500, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:30"));
}

TEST_F(RestoredEpisodeTest, OutlastsSamplesThatPrecedeItsRule) {
  restore_episode();
  publish_excesses({20, 20});
  define_rule("overload", kOverloaded, kAction);
  publish_excesses({20, -500, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:30"));
}

TEST_F(RestoredEpisodeTest, EndsAtANormalSampleOfASensorThatReportedBeforeIt) {
  const std::vector<Row> rows = save_episode();
  end_overload();
  EXPECT_FALSE(restore_episodes(*clients[0], rows));
  define_rule("overload", kOverloaded, kAction);
  publish_excesses({-500, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:30"));
}

TEST_F(RestoredEpisodeTest, EndsIfItsSensorStaysSilentForAMinute) {
  restore_episode();
  define_rule("overload", kOverloaded, kAction);
  run_for(61s);
  publish_excesses({20, 30});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "1:20"));
}

TEST_F(RestoredEpisodeTest, CheckThatHasNotWrittenIsNotSaved) {
  set_interlock(1);
  define_rule("overload", kOverloaded, "trip(1, 5)");
  publish_excesses({10});
  EXPECT_THAT(std::get<ScanPage>(scan_episodes(*clients[0])).rows, IsEmpty());
}

TEST_F(RestoredEpisodeTest, PagesCoverEveryEpisodeUnlessTheLeaderChanges) {
  constexpr int kSensorCount = 700;
  define_procedure("do_nothing()", "RETURN;");
  define_rule("overload", kOverloaded, "do_nothing(), repeat => 'once'");
  publish_batch({1100}, kSensorCount);
  run_for(100ms);
  const auto first = std::get<ScanPage>(scan_episodes(*clients[0]));
  const auto second = std::get<ScanPage>(scan_episodes(*clients[0], first.next_key));
  EXPECT_EQ(first.rows.size() + second.rows.size(), kSensorCount);
  EXPECT_EQ(second.next_key, "");
  fail_over(0);
  run_for(1s);
  EXPECT_EQ(std::get<Error>(scan_episodes(*clients[0], first.next_key)).reason, Reason::kConflict);
}

TEST_F(RestoredEpisodeTest, PageEndsWithinTheEpisodesOfOneSensor) {
  constexpr int kRuleCount = 12;
  define_procedure("log_run(p_key text)", "INSERT INTO run_log VALUES (0, transaction_id(), 0);");
  define_procedure("start_children()",
                   "FOR index IN 1..200 LOOP PERFORM trigger_transaction(log_run(''), "
                   "idempotency_key => repeat('k', 56) || index); END LOOP;");
  for (int index = 0; index < kRuleCount; ++index) {
    define_rule(fmt::format("stage_{}", index), kOverloaded, "start_children()");
  }
  publish_excesses({10, 10, 10});
  std::set<std::int64_t> rules;
  std::string start_key;
  do {
    const auto page = std::get<ScanPage>(scan_episodes(*clients[0], start_key));
    EXPECT_LE(page.rows.size(), kRuleCount / 2);
    for (const Row& row : page.rows) {
      EXPECT_TRUE(rules.insert(std::get<std::int64_t>(row[EpisodeColumn::kRule])).second);
    }
    start_key = page.next_key;
  } while (!start_key.empty());
  EXPECT_THAT(rules, SizeIs(kRuleCount));
}

TEST_F(RestoredEpisodeTest, RejectsOtherRolesAndMalformedRows) {
  const std::vector<Row> rows = save_episode();
  for (std::size_t index = EpisodeColumn::kRule; index < rows[0].size(); ++index) {
    std::vector<Row> malformed = rows;
    malformed[0][index] = "x";
    EXPECT_EQ(restore_episodes(*clients[0], malformed).value().reason, Reason::kInvalidRequest);
  }
  EXPECT_EQ(restore_episodes(*clients[0], {{}}).value().reason, Reason::kInvalidRequest);
  define("CREATE ROLE viewer LOGIN");
  // The role has taken the id.
  EXPECT_EQ(restore_episodes(*clients[0], rows).value().reason, Reason::kInvalidRequest);
  ClientProcess& viewer = connect_client(0, "viewer");
  EXPECT_EQ(restore_episodes(viewer, rows).value().reason, Reason::kPermissionDenied);
  EXPECT_EQ(std::get<Error>(scan_episodes(viewer)).reason, Reason::kPermissionDenied);
}

}  // namespace
}  // namespace firmdb::sim
