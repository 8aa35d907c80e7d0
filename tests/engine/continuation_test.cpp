// One history is continued by a restart, by a restore, and by a recovery of site 3 from each
// source. Every difference from the restart must be unknown to queries, or be in the report.
#include <random>

#include "tests/engine/backup_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr SiteId kSite = 3;

enum class Continuation : std::uint8_t { kRestart, kRestore, kReplica, kBackup };

class ContinuedCluster : public BackupFixture {
 public:
  /// `act` counts its calls at site 1, unless its name is blocked.
  ContinuedCluster() {
    define(R"(
      CREATE TABLE action (site integer, name text, call_count bigint, PRIMARY KEY (site, name))
      WITH (site_column = site);
      CREATE TABLE blocked (site integer, name text, PRIMARY KEY (site, name))
      WITH (site_column = site);
      CREATE PROCEDURE act(p_name text) LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT 1 FROM blocked WHERE site = 1 AND name = p_name) THEN
          RAISE EXCEPTION 'blocked';
        END IF;
        INSERT INTO action VALUES (1, p_name, 1)
        ON CONFLICT (site, name) DO UPDATE SET call_count = action.call_count + 1;
      END $$;
      CREATE PROCEDURE act_twice(p_name text, p_site integer) LANGUAGE plpgsql AS $$ BEGIN
        FOR index IN 1..2 LOOP
          PERFORM trigger_transaction(act(p_name || index), site => p_site, idempotency_key => index);
        END LOOP;
      END $$;
      CREATE PROCEDURE check_sum() LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT sum(mw) FROM flow WHERE site = 3 AND line BETWEEN 4 AND 5) > 1000 THEN
          CALL act('sum');
        END IF;
      END $$;)");
  }

  void define_rule(const std::string& name, std::string_view condition, std::string_view action) {
    define(fmt::format(
        "CREATE RULE {} AS ON UPDATE TO flow WHERE {} DO ALSO SELECT trigger_transaction({})", name,
        condition, action));
    run_for(100ms);
  }

  /// Publishes `values` for the lines from 0 on, one after the other.
  void publish_lines(const std::vector<double>& values, int round_count = 1) {
    for (int round = 0; round < round_count; ++round) {
      for (std::size_t line = 0; line < values.size(); ++line) {
        publish_flow(kSite, static_cast<int>(line), values[line]);
        run_for(15ms);
      }
      run_for(120ms);
    }
  }

  /// Each as "name:count".
  std::vector<std::string> list_actions() {
    std::vector<std::string> actions;
    for (const Row& row :
         query_rows(1, "SELECT name || ':' || call_count FROM action WHERE site = 1")) {
      actions.push_back(std::get<std::string>(row.at(0)));
    }
    return actions;
  }

  /// The site is down for longer than its readings are valid. A restore or a recovery from a backup
  /// uses the file that exists, if there is one.
  void continue_history(Continuation continuation) {
    const SourceFactory replica = copy_replicas({&get_leader(kSite)});
    if (!std::filesystem::exists(backup_path)) {
      write_backup();
    }
    if (continuation == Continuation::kRestart) {
      faults.cut_power(cluster.list_replicas(kSite), 600ms);
      run_for(2s);
    } else if (continuation == Continuation::kRestore) {
      restore_backup();
    } else {
      destroy_site(kSite);
      report =
          recover_sites({kSite}, continuation == Continuation::kReplica ? replica : backup_source);
      run_for(500ms);
    }
    reconnect_clients();
  }

  void TestBody() override {}

  recovery::LossReport report;
};

/// The first `unchanged_round_count` samples after the continuation repeat the last ones before it.
std::vector<std::string> run_random_history(unsigned seed, Continuation continuation,
                                            int unchanged_round_count = 0) {
  ContinuedCluster grid;
  grid.define_rule("plain", "NEW.line = 0 AND NEW.mw > 500", "act('plain')");
  grid.define_rule("single", "NEW.line = 1 AND NEW.mw > 500", "act('once'), repeat => 'once'");
  grid.define_rule("two_samples", "NEW.line = 2 AND NEW.mw > 500 AND OLD.mw > 500", "act('old')");
  grid.define_rule("rising", "NEW.line = 2 AND NEW.mw > 500 AND OLD.mw < 500", "act('edge')");
  grid.define_rule("remote", "NEW.line = 3 AND NEW.mw > 500", "act_twice('remote', 2)");
  grid.define_rule("summing", "NEW.line = 4", "check_sum()");
  grid.define_rule("held", "NEW.line = 0 AND NEW.mw > 500", "act('held'), hold_off => '1h'");
  grid.define_rule("unarmed", "NEW.line = 1 AND NEW.mw > 500", "act('disarmed')");
  grid.commit_sql(kSite, "CALL disarm_rule('unarmed')");
  grid.define(
      "CREATE RULE yearly AS ON UPDATE TO firmdb_timer WHERE NEW.site = 3 DO ALSO "
      "SELECT trigger_transaction(act('timer'), repeat => '366 days')");
  grid.commit_sql(1, "INSERT INTO blocked VALUES (1, 'remote2')");
  std::mt19937 generator(seed);
  std::vector<double> values(6, 600);
  const auto publish_rounds = [&] {
    for (int round = 0; round < 5; ++round) {
      // Line 5 is summed with line 4, and stays.
      for (std::size_t line = 0; line < 5; ++line) {
        values[line] = generator() % 4 == 0 ? 700 - values[line] : values[line];
      }
      grid.publish_lines(values);
    }
  };
  grid.publish_lines(values);
  publish_rounds();
  grid.continue_history(continuation);
  grid.commit_sql(1, "DELETE FROM blocked WHERE site = 1");
  grid.publish_lines(values, unchanged_round_count);
  publish_rounds();
  return grid.list_actions();
}

class RandomContinuationTest : public testing::TestWithParam<unsigned> {};

TEST_P(RandomContinuationTest, RulesActAsAfterARestart) {
  const std::vector<std::string> expected = run_random_history(GetParam(), Continuation::kRestart);
  EXPECT_THAT(expected, Contains("timer:1"));
  for (const Continuation continuation : {Continuation::kRestore, Continuation::kReplica}) {
    EXPECT_EQ(run_random_history(GetParam(), continuation), expected)
        << "continuation " << static_cast<int>(continuation);
  }
  // A backup cannot prove that the lost site has not seen an edge after its last sample.
  EXPECT_EQ(run_random_history(GetParam(), Continuation::kBackup, 2),
            run_random_history(GetParam(), Continuation::kRestart, 2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomContinuationTest, testing::Range(1U, 7U));

class ContinuationTest : public ContinuedCluster, public testing::WithParamInterface<Continuation> {
 public:
  [[nodiscard]] static bool is_recovery() { return GetParam() >= Continuation::kReplica; }

  void define_meter(std::string_view options) {
    define(fmt::format(
        "CREATE TABLE meter (site integer PRIMARY KEY, mw float8, sampled_at timestamptz) "
        "WITH (site_column = site, time_column = sampled_at, {})",
        options));
    run_for(100ms);
  }
  void publish_meter(double mw, int sample_count = 1) {
    for (int count = 0; count < sample_count; ++count) {
      clients[kSite]->run_request<PublishResult>(
          &client::ClientCore::publish_readings, std::string("meter"),
          std::vector<Row>{{std::int64_t{kSite}, mw, cluster.get_time()}});
      run_for(150ms);
    }
  }
};

TEST_P(ContinuationTest, SumFailsUntilEverySensorHasReported) {
  publish_lines({100, 100});
  continue_history(GetParam());
  publish_lines({100});
  const std::string query = "SELECT sum(mw) FROM flow WHERE site = 3";
  EXPECT_THAT(run_sql(1, query, {.timeout = 100ms}), is_aborted(Reason::kStaleReading));
  publish_lines({100, 100});
  EXPECT_THAT(query_rows(1, query), ElementsAre(Row{200.0}));
}

TEST_P(ContinuationTest, HistoryIsCompleteOrFails) {
  define_meter("valid_for = '1s', history = '10min'");
  publish_meter(2000, 2);
  continue_history(GetParam());
  const auto run_query = [&](std::string_view length) {
    return run_sql(1, fmt::format("SELECT max(mw) FROM meter_history WHERE site = 3 AND "
                                  "sampled_at >= event_time() - interval '{}'",
                                  length));
  };
  for (const int sample_count : {0, 5}) {
    publish_meter(10, sample_count);
    if (GetParam() != Continuation::kRestart) {
      EXPECT_THAT(run_query("1min"), is_aborted(Reason::kStaleReading));
    } else if (sample_count > 0) {
      EXPECT_THAT(run_query("1min").result.rows, ElementsAre(Row{2000.0}));
    }
  }
  EXPECT_THAT(run_query("500ms").result.rows, ElementsAre(Row{10.0}));
}

TEST_P(ContinuationTest, RetryIsNotHeldOffByItsOwnEpisode) {
  define_meter("valid_for = '15min'");
  define(
      "CREATE RULE hot AS ON UPDATE TO meter WHERE NEW.mw > 100 DO ALSO SELECT "
      "trigger_transaction(act_twice('key', 3), deadline => '1s', hold_off => '1h')");
  commit_sql(1, "INSERT INTO blocked VALUES (1, 'key2')");
  publish_meter(200, 2);
  continue_history(GetParam());
  commit_sql(1, "DELETE FROM blocked WHERE site = 1");
  publish_meter(200, 3);
  EXPECT_THAT(list_actions(), ElementsAre("key1:1", "key2:1"));
}

TEST_P(ContinuationTest, EpisodeOutlastsAFailoverAfterAMinute) {
  define_meter("valid_for = '5s'");
  define(
      "CREATE RULE hot AS ON UPDATE TO meter WHERE NEW.mw > 100 DO ALSO SELECT "
      "trigger_transaction(act('hot'))");
  run_for(100ms);
  publish_meter(200);
  continue_history(GetParam());
  for (int count = 0; count < 17; ++count) {
    run_for(4s);
    publish_meter(200);
  }
  faults.transfer_leadership(get_leader(kSite));
  run_for(500ms);
  publish_meter(200);
  EXPECT_THAT(list_actions(), ElementsAre("hot:1"));
  if (is_recovery()) {
    EXPECT_THAT(report.episodes, ElementsAre(testing::FieldsAre("hot", "meter(3)")));
  }
}

TEST_P(ContinuationTest, ExpiryRuleActsOnceForEachSilence) {
  define_meter("valid_for = '3s'");
  define(R"(
    CREATE RULE dead AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(act('dead'));
    CREATE RULE live AS ON DELETE TO meter DO ALSO SELECT trigger_transaction(act('live')))");
  run_for(100ms);
  publish_lines({1});
  publish_meter(1, 4);
  continue_history(GetParam());
  if (GetParam() != Continuation::kRestart) {
    // The feed has time to connect.
    run_for(30s);
    EXPECT_THAT(list_actions(), ElementsAre("dead:1"));
  }
  run_for(40s);
  EXPECT_THAT(list_actions(), ElementsAre("dead:1", "live:1"));
}

TEST_P(ContinuationTest, DelayedStepRunsOrIsCanceled) {
  define(R"(CREATE PROCEDURE schedule() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(act('step'), site => 3, delay => '6s'); END $$)");
  commit_sql(0, "CALL schedule()");
  continue_history(GetParam());
  run_for(6s);
  const bool is_restart = GetParam() == Continuation::kRestart;
  EXPECT_THAT(query_rows(1,
                         "SELECT status, reason FROM firmdb_transactions "
                         "WHERE procedure_name = 'act'"),
              ElementsAre(is_restart ? Row{"committed", "none"} : Row{"aborted", "canceled"}));
  if (is_recovery()) {
    EXPECT_THAT(report.canceled_firings,
                ElementsAre(testing::Field(&state::PendingFiring::procedure, "act")));
  }
}

TEST_P(ContinuationTest, SensorWithoutDataActsOnceAndFailsQueries) {
  define(R"(
    CREATE TABLE counter (site integer, id integer, kw bigint, sampled_at timestamptz,
                          PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s', history = '10s');
    CREATE RULE dead AS ON DELETE TO counter DO ALSO SELECT trigger_transaction(act('dead')))");
  run_for(100ms);
  const auto publish_count = [&](std::int64_t id, const Value& kw) {
    clients[kSite]->run_request<PublishResult>(
        &client::ClientCore::publish_readings, std::string("counter"),
        std::vector<Row>{{std::int64_t{kSite}, id, kw, cluster.get_time()}});
    run_for(150ms);
  };
  const Value missing = std::numeric_limits<double>::quiet_NaN();
  publish_count(1, std::int64_t{100});
  publish_count(1, missing);
  publish_count(2, missing);
  continue_history(GetParam());
  publish_count(1, missing);
  publish_count(1, missing);
  EXPECT_THAT(list_actions(), ElementsAre("dead:1"));
  const std::string query = "SELECT sum(kw) FROM counter WHERE site = 3";
  EXPECT_THAT(query_rows(1, query + " AND id = 1 AND last_known(sampled_at)"),
              ElementsAre(Row{std::int64_t{100}}));
  publish_count(1, std::int64_t{100});
  EXPECT_THAT(run_sql(1, query, {.timeout = 100ms}), is_aborted(Reason::kStaleReading));
}

TEST_P(ContinuationTest, DelayedRuleActsOnce) {
  define_rule("delayed", "NEW.mw > 500", "act('step'), delay => '100ms'");
  publish_lines({600}, 4);
  continue_history(GetParam());
  publish_lines({600}, 4);
  EXPECT_THAT(list_actions(), ElementsAre("step:1"));
}

INSTANTIATE_TEST_SUITE_P(All, ContinuationTest,
                         testing::Values(Continuation::kRestart, Continuation::kRestore,
                                         Continuation::kReplica, Continuation::kBackup));

TEST_F(ContinuedCluster, MissingOldRowOfFormat3EndsNoEpisode) {
  define_rule("two_samples", "NEW.mw > 500 AND OLD.mw > 500", "act('old')");
  publish_lines({600}, 3);
  write_backup();
  downgrade_backup();
  continue_history(Continuation::kRestore);
  publish_lines({600}, 3);
  EXPECT_THAT(list_actions(), ElementsAre("old:1"));
}

TEST_F(ContinuedCluster, BackupOmitsTheWritesOfEpisodesAfterItsSnapshot) {
  define_rule("plain", "NEW.line = 0 AND NEW.mw > 500", "act('plain')");
  define_rule("local", "NEW.line = 1 AND NEW.mw > 500", "act_twice('local', 3)");
  define_rule("remote", "NEW.line = 2 AND NEW.mw > 500", "act_twice('remote', 2)");
  define_rule("handed", "NEW.line = 3 AND NEW.mw > 500", "act_twice('handed', 2), site => 2");
  commit_sql(1,
             "INSERT INTO blocked VALUES (1, 'plain'), (1, 'local2'), (1, 'remote2'), "
             "(1, 'handed2')");
  const auto finish_actions = [&] {
    commit_sql(1, "DELETE FROM blocked WHERE site = 1");
    publish_lines({600, 600, 600, 600}, 3);
    EXPECT_THAT(list_actions(), ElementsAre("handed1:1", "handed2:1", "local1:1", "local2:1",
                                            "plain:1", "remote1:1", "remote2:1"));
  };
  publish_lines({600, 600, 600, 600}, 2);
  write_backup({}, finish_actions);
  continue_history(Continuation::kRestore);
  EXPECT_THAT(list_actions(), ElementsAre("handed1:1", "local1:1", "remote1:1"));
  finish_actions();
}

TEST_F(ContinuedCluster, BackupOmitsAStepThatIsScheduledAfterItsSnapshot) {
  define(R"(CREATE PROCEDURE schedule() LANGUAGE plpgsql AS $$ BEGIN
    IF NOT EXISTS (SELECT 1 FROM blocked WHERE site = 1) THEN
      PERFORM trigger_transaction(act('step'), delay => '50ms');
    END IF; END $$)");
  define_rule("delayed", "NEW.mw > 500", "schedule()");
  commit_sql(1, "INSERT INTO blocked VALUES (1, 'all')");
  const auto finish_action = [&] {
    commit_sql(1, "DELETE FROM blocked WHERE site = 1");
    publish_lines({600}, 4);
    EXPECT_THAT(list_actions(), ElementsAre("step:1"));
  };
  publish_lines({600}, 2);
  write_backup({}, finish_action);
  continue_history(Continuation::kRestore);
  EXPECT_THAT(list_actions(), testing::IsEmpty());
  finish_action();
}

TEST_F(ContinuedCluster, StoredTableKeepsTheNameOfALaterSystemTable) {
  const std::vector<CatalogDefinition> stored{
      {CatalogDefinition::Kind::kTable, 0, "firmdb_failed_actions",
       "CREATE TABLE firmdb_failed_actions (site integer PRIMARY KEY) WITH (site_column = site)"}};
  ASSERT_THAT(clients[0]->run_request<Result<DefinitionResult>>(
                  &client::ClientCore::restore_definitions, stored),
              testing::VariantWith<DefinitionResult>(testing::_));
  commit_sql(0, "INSERT INTO firmdb_failed_actions VALUES (3)");
  continue_history(Continuation::kRestore);
  EXPECT_THAT(query_rows(0, "SELECT * FROM firmdb_failed_actions"),
              ElementsAre(Row{std::int64_t{3}}));
  EXPECT_THAT(query_rows(0, "SELECT rule_name FROM firmdb_failed_actions_system"),
              testing::IsEmpty());
  define("CREATE ROLE viewer; GRANT SELECT ON firmdb_failed_actions_system TO viewer");
  define("DROP TABLE firmdb_failed_actions");
  EXPECT_THAT(query_rows(0, "SELECT rule_name FROM firmdb_failed_actions"), testing::IsEmpty());
}

TEST_F(ContinuedCluster, EpisodeOfAnOutdatedSourceSuppressesNoAction) {
  define_rule("plain", "NEW.mw > 500", "act('plain')");
  publish_lines({600});
  write_backup();
  publish_lines({100});
  run_for(61s);
  commit_sql(0, "CALL shed_pair(0, 1)");
  continue_history(Continuation::kBackup);
  EXPECT_THAT(format_report(report), testing::HasSubstr("dropped_episode rule=plain"));
  publish_lines({600});
  EXPECT_THAT(list_actions(), ElementsAre("plain:2"));
  EXPECT_THAT(report.canceled_firings, testing::IsEmpty());
}

TEST_F(ContinuedCluster, OldBackupOfLocalSiteSuppressesNoActionAndRepeatsNoExpiry) {
  define_rule("plain", "NEW.mw > 500", "act('plain'), site => 1");
  define(
      "CREATE RULE dead AS ON DELETE TO flow WHERE OLD.line = 1 DO ALSO "
      "SELECT trigger_transaction(act('dead'), site => 1)");
  run_for(100ms);
  publish_lines({600, 100});
  run_for(3s);
  write_backup();
  run_for(61s);
  continue_history(Continuation::kBackup);
  EXPECT_THAT(report.commits, testing::IsEmpty());
  publish_lines({600});
  run_for(65s);
  EXPECT_THAT(list_actions(), ElementsAre("dead:1", "plain:2"));
  EXPECT_THAT(
      run_sql(1, "SELECT count(mw) FROM flow WHERE site = 3 AND line >= 1", {.timeout = 100ms}),
      is_aborted(Reason::kStaleReading));
}

TEST_F(ContinuedCluster, RecoveryRepeatsNoEdgeAfterItsBackup) {
  define_rule("rising", "NEW.mw > 500 AND OLD.mw < 500", "act('edge')");
  publish_lines({100});
  write_backup();
  publish_lines({600}, 2);
  continue_history(Continuation::kBackup);
  publish_lines({600}, 2);
  EXPECT_THAT(list_actions(), ElementsAre("edge:1"));
  publish_lines({100});
  publish_lines({600});
  EXPECT_THAT(list_actions(), ElementsAre("edge:2"));
}

TEST_F(ContinuedCluster, StepAtASurvivorIsNotListedAsCanceled) {
  define(R"(CREATE PROCEDURE schedule() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(act('step'), site => 1, delay => '6s'); END $$)");
  define_rule("scheduling", "NEW.mw > 500", "schedule()");
  publish_lines({600}, 2);
  continue_history(Continuation::kReplica);
  run_for(6s);
  EXPECT_THAT(list_actions(), ElementsAre("step:1"));
  EXPECT_THAT(report.canceled_firings, testing::IsEmpty());
  EXPECT_THAT(format_report(report), testing::ContainsRegex("handed_over .* procedure=act site=1"));
}

}  // namespace
}  // namespace firmdb::sim
