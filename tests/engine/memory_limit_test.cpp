// A site's rows stay within row_memory_limit_bytes.
#include <cmath>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::size_t kLimitBytes = std::size_t{1} << 20U;
constexpr int kBodyBytes = 2000;
/// This many bodies alone exceed the limit.
constexpr int kMaxRowCount = 600;

class MemoryLimitTest : public EngineTest {
 protected:
  MemoryLimitTest()
      : EngineTest(
            [](ClusterOptions& options) { options.engine.row_memory_limit_bytes = kLimitBytes; }) {
    define(R"(
      CREATE TABLE note (site integer, id integer, body text, revision bigint, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE TABLE alarm (site integer, id integer, body text, sampled_at timestamptz,
                          PRIMARY KEY (site, id))
        WITH (site_column = site, time_column = sampled_at, valid_for = '10s');)");
  }

  Submission submit_insert(Criticality criticality, SiteId home = 0) {
    return submit_sql(
        home,
        fmt::format("INSERT INTO note VALUES (0, {}, repeat('x', {}), 0)", next_id_++, kBodyBytes),
        {.criticality = criticality});
  }

  /// Inserts at site 0 until it refuses, and returns the number of committed rows.
  int fill_site(Criticality criticality) {
    for (int count = 0; count < kMaxRowCount; ++count) {
      if (const Decision decision = wait_for_answer(submit_insert(criticality));
          decision.status != Status::kCommitted) {
        EXPECT_THAT(decision, is_aborted(Reason::kLimitExceeded));
        EXPECT_THAT(decision.error.message, HasSubstr("row_memory_limit_bytes"));
        return count;
      }
    }
    ADD_FAILURE() << "the site admits more than its limit";
    return kMaxRowCount;
  }

  PublishResult publish_alarm(int id, std::size_t body_bytes) {
    const std::vector<Row> rows{
        {std::int64_t{0}, id, std::string(body_bytes, 'x'), cluster.get_time()}};
    return clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "alarm",
                                                  rows);
  }

  protocol::StatusReply get_status() { return get_leader(0).get_shard().get_status(); }
  double read_metric(const std::string& name) {
    const std::vector<protocol::Metric> metrics = get_status().metrics;
    return metrics.at(std::ranges::find(metrics, name, &protocol::Metric::name) - metrics.begin())
        .value;
  }

  /// Many minor firings with the arguments `options` start at once, and their children have large
  /// arguments.
  void expect_trip_after_large_children(std::string_view options) {
    constexpr int kSensorCount = 400;
    define(fmt::format(R"(CREATE TABLE run_log (site integer, id text, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE PROCEDURE report(body text) LANGUAGE plpgsql AS $$ BEGIN END $$;
      CREATE PROCEDURE act() LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO run_log VALUES (0, transaction_id());
        FOR step IN 1..2 LOOP PERFORM trigger_transaction(report(repeat('x', 100000))); END LOOP;
      END $$;
      CREATE RULE act AS ON UPDATE TO alarm
      DO ALSO SELECT trigger_transaction(act(), criticality => 0{});
      CREATE RULE trip AS ON UPDATE TO flow
      DO ALSO SELECT trigger_transaction(shed(0, 1, 1), criticality => 2);)",
                       options));
    std::vector<Row> rows;
    rows.reserve(kSensorCount);
    for (int id = 0; id < kSensorCount; ++id) {
      rows.push_back({std::int64_t{0}, id, std::string(), cluster.get_time()});
    }
    clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "alarm", rows);
    run_for(3s);
    publish_flow(0, 0, 1);
    run_for(100ms);
    EXPECT_EQ(get_load(0, 1), kInitialLoad - 1);
    EXPECT_LT(read_metric("firmdb_episode_memory_bytes"), 1 << 20);
  }

 private:
  int next_id_ = 0;
};

TEST_F(MemoryLimitTest, OpenEpisodesCountUntilTheirTableIsDropped) {
  define(R"(CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN END $$;
            CREATE RULE long_alarm AS ON UPDATE TO alarm WHERE length(NEW.body) > 1
            DO ALSO SELECT trigger_transaction(report(), repeat => 'once');)");
  const auto read_total_bytes = [&] {
    return read_metric("firmdb_row_memory_bytes") + read_metric("firmdb_episode_memory_bytes");
  };
  const double initial_bytes = read_total_bytes();
  const auto publish_alarms = [&](std::size_t body_bytes) {
    for (int id = 0; id < 100; ++id) {
      publish_alarm(id, body_bytes);
    }
    return read_total_bytes();
  };
  const double row_bytes = publish_alarms(1);
  EXPECT_GT(publish_alarms(2), row_bytes + 20'000);
  EXPECT_EQ(publish_alarms(1), row_bytes);
  publish_alarms(2);
  define("DROP TABLE alarm");
  EXPECT_EQ(read_total_bytes(), initial_bytes);
}

TEST_F(MemoryLimitTest, MinorEpisodesAreBoundedAndRefuseNoMoreCriticalWork) {
  constexpr int kSensorCount = 700;
  constexpr double kMinorBudgetBytes = 32 << 20;
  // Each sensor needs 49 KB of episodes, which are cheap to open because nothing fires yet.
  std::string script = R"(CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN END $$;
      CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO note VALUES (0, -1, '', 0); END $$;
      CREATE RULE trip AS ON UPDATE TO alarm WHERE length(NEW.body) = 1
      DO ALSO SELECT trigger_transaction(trip(), criticality => 1);)";
  for (int index = 0; index < 129; ++index) {
    script +=
        fmt::format(R"(CREATE RULE level{} AS ON UPDATE TO alarm WHERE length(NEW.body) = 2 DO ALSO
        SELECT trigger_transaction(report(), criticality => 0, pickup_delay => '1min');)",
                    index);
  }
  define(script);
  for (int id = 0; id < kSensorCount; ++id) {
    ASSERT_EQ(publish_alarm(id, 2).accepted_count, 1);
  }
  publish_alarm(kSensorCount, 1);
  run_for(100ms);
  EXPECT_THAT(list_outcomes("trip"),
              testing::ElementsAre(testing::Field(&Outcome::decision, is_committed())));
  EXPECT_NEAR(read_metric("firmdb_episode_memory_bytes"), kMinorBudgetBytes, 100'000);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("open episodes")));

  const std::vector<Outcome> refusals = list_outcomes("report");
  ASSERT_FALSE(refusals.empty());
  EXPECT_EQ(refusals.back().decision.status, Status::kRefused);
  EXPECT_EQ(refusals.back().decision.error.reason, Reason::kLimitExceeded);
  EXPECT_THAT(refusals.back().decision.error.message, HasSubstr("level128"));
  // A refusal is reported once, and the rules open their episodes when there is memory again.
  publish_alarm(kSensorCount - 1, 2);
  publish_alarm(0, 0);
  publish_alarm(1, 0);
  const double freed_bytes = read_metric("firmdb_episode_memory_bytes");
  publish_alarm(kSensorCount - 1, 2);
  run_for(100ms);
  EXPECT_GT(read_metric("firmdb_episode_memory_bytes"), freed_bytes + 50'000);
  EXPECT_EQ(list_outcomes("report").size(), refusals.size());
}

TEST_F(MemoryLimitTest, EpisodesOfDroppedRulesAndSilentSensorsAreFreed) {
  const auto fill_budget = [&](const char* prefix) {
    std::string script;
    for (int index = 0; index < 129; ++index) {
      script +=
          fmt::format(R"(CREATE RULE {}{} AS ON UPDATE TO alarm WHERE length(NEW.body) = 2 DO ALSO
          SELECT trigger_transaction(shed(0, 0, 1), criticality => 0, pickup_delay => '1min');)",
                      prefix, index);
    }
    define(script);
    for (int id = 0; id < 600; ++id) {
      publish_alarm(id, 2);
    }
  };
  const auto get_warnings_after = [&](Duration duration) {
    run_for(duration);
    return get_status().warnings;
  };
  fill_budget("dropped");
  EXPECT_THAT(get_warnings_after(1s), Contains(HasSubstr("open episodes")));
  std::string script;
  for (int index = 0; index < 129; ++index) {
    script += fmt::format("DROP RULE dropped{} ON alarm;", index);
  }
  define(script);
  EXPECT_THAT(get_warnings_after(1s), testing::IsEmpty());
  fill_budget("silent");
  EXPECT_THAT(get_warnings_after(75s), Contains(HasSubstr("open episodes")));
  EXPECT_THAT(get_warnings_after(7s), testing::IsEmpty());
}

TEST_F(MemoryLimitTest, EpisodesOfDisabledRulesAndMissingDataAreFreed) {
  constexpr int kRuleCount = 129;
  const auto fill_budget = [&](const char* prefix) {
    std::string script;
    for (int index = 0; index < kRuleCount; ++index) {
      script += fmt::format(R"(CREATE RULE {}{} AS ON UPDATE TO flow WHERE NEW.mw > 0 DO ALSO
          SELECT trigger_transaction(shed(0, 0, 1), criticality => 0, pickup_delay => '1min');)",
                            prefix, index);
    }
    define(script);
    for (int line = 0; line < 600; ++line) {
      publish_flow(0, line, 1);
      publish_flow(0, line, std::string_view(prefix) == "missing" ? std::nan("") : 1);
    }
    run_for(1s);
    EXPECT_THAT(get_status().warnings, Contains(HasSubstr("open episodes")));
  };
  fill_budget("disabled");
  std::string script;
  for (int index = 0; index < kRuleCount; ++index) {
    script += fmt::format("ALTER TABLE flow DISABLE RULE disabled{};", index);
  }
  define(script);
  run_for(1s);
  EXPECT_THAT(get_status().warnings, testing::IsEmpty());
  fill_budget("missing");
  run_for(62s);
  EXPECT_THAT(get_status().warnings, testing::IsEmpty());
}

TEST_F(MemoryLimitTest, LargeChildrenOfSimultaneousFiringsGetNoTripRefused) {
  expect_trip_after_large_children("");
}

TEST_F(MemoryLimitTest, LargeChildrenAtAnotherHomeGetNoTripRefused) {
  expect_trip_after_large_children(", site => 1");
}

TEST_F(MemoryLimitTest, KeysCountUntilTheirEpisodeEnds) {
  constexpr int kSensorCount = 10;
  constexpr int kKeyBytes = 64;
  define(fmt::format(R"(CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN END $$;
      CREATE PROCEDURE act() LANGUAGE plpgsql AS $$ BEGIN FOR step IN 100..199 LOOP
        PERFORM trigger_transaction(report(), idempotency_key => repeat('x', {}) || step);
      END LOOP; END $$;
      CREATE RULE act AS ON UPDATE TO alarm WHERE length(NEW.body) > 1
      DO ALSO SELECT trigger_transaction(act());)",
                     kKeyBytes - 3));
  const auto publish_alarms = [&](std::size_t body_bytes) {
    for (int id = 0; id < kSensorCount; ++id) {
      publish_alarm(id, body_bytes);
      run_for(10ms);
    }
    return read_metric("firmdb_episode_memory_bytes");
  };
  EXPECT_THAT(publish_alarms(2) / (100 * kSensorCount),
              testing::AllOf(testing::Gt(kKeyBytes), testing::Lt(256)));
  EXPECT_EQ(publish_alarms(1), 0);
}

TEST_F(MemoryLimitTest, RefusesInsertsLowestCriticalityFirst) {
  EXPECT_THAT(get_status().warnings, testing::IsEmpty());
  EXPECT_GT(fill_site(0), 250);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("row_memory_limit_bytes")));
  EXPECT_THAT(wait_for_answer(submit_insert(0, 3)), is_aborted(Reason::kLimitExceeded));
  EXPECT_THAT(run_sql(0, "INSERT INTO note VALUES (1, 0, repeat('x', 2000), 0)"), is_committed());
  EXPECT_GT(fill_site(8), 0);
  EXPECT_GT(fill_site(14), 0);
  EXPECT_GT(fill_site(15), 0);
  EXPECT_EQ(read_metric("firmdb_row_memory_limit_bytes"), kLimitBytes);
  EXPECT_THAT(read_metric("firmdb_row_memory_bytes"),
              testing::AllOf(testing::Gt(0.99 * kLimitBytes), testing::Le(kLimitBytes)));
}

TEST_F(MemoryLimitTest, CountsUndecidedInserts) {
  std::vector<Submission> inserts;
  inserts.reserve(kMaxRowCount);
  for (int count = 0; count < kMaxRowCount; ++count) {
    inserts.push_back(submit_insert(0, 3));
  }
  const auto committed_count = std::ranges::count_if(inserts, [&](const Submission& insert) {
    return wait_for_answer(insert).status == Status::kCommitted;
  });
  EXPECT_GT(committed_count, 100);
  EXPECT_LT(committed_count * kBodyBytes, kLimitBytes);
}

TEST_F(MemoryLimitTest, FullSiteRefusesOnlyUpdatesThatGrow) {
  fill_site(15);
  for (const char* statement :
       {"UPDATE note SET body = repeat('y', 3000) WHERE site = 0 AND id = 0",
        "UPDATE note SET body = body || body WHERE site = 0 AND id = 0"}) {
    EXPECT_THAT(run_sql(0, statement), is_aborted(Reason::kLimitExceeded)) << statement;
  }
  for (const char* statement :
       {"UPDATE note SET body = repeat('y', 2000) WHERE site = 0 AND id = 0",
        "UPDATE note SET revision = 1000000000000 WHERE site = 0 AND id = 1",
        "UPDATE note SET revision = revision + 1000000000000 WHERE site = 0 AND id = 2",
        "UPDATE note SET body = '' WHERE site = 0 AND id = 3",
        R"(DO $$ BEGIN DELETE FROM note WHERE site = 0 AND id = 4;
                       INSERT INTO note VALUES (0, -4, repeat('y', 2000), 0); END $$)",
        "CALL shed_pair(0, 10)"}) {
    EXPECT_THAT(run_sql(0, statement), is_committed()) << statement;
  }
}

TEST_F(MemoryLimitTest, DeleteFreesMemoryAtOnce) {
  const int row_count = fill_site(0);
  fill_site(15);
  EXPECT_THAT(run_sql(0, "DELETE FROM note WHERE site = 0"), is_committed());
  EXPECT_NEAR(fill_site(0), row_count, 1);
}

TEST_F(MemoryLimitTest, DropTableFreesMemoryAtOnce) {
  const double initial_bytes = read_metric("firmdb_row_memory_bytes");
  fill_site(15);
  define("DROP TABLE note;");
  run_for(100ms);
  EXPECT_EQ(read_metric("firmdb_row_memory_bytes"), initial_bytes);
}

TEST_F(MemoryLimitTest, RefusedInsertsLeaveNoRows) {
  fill_site(0);
  const double row_count = read_metric("firmdb_rows");
  for (int count = 0; count < 50; ++count) {
    EXPECT_THAT(wait_for_answer(submit_insert(0, 3)), is_aborted(Reason::kLimitExceeded));
  }
  EXPECT_LE(read_metric("firmdb_rows"), row_count);
}

TEST_F(MemoryLimitTest, RejectsNewSensorsAndKeepsKnownOnes) {
  int sensor_count = 0;
  while (sensor_count < kMaxRowCount &&
         publish_alarm(sensor_count, kBodyBytes).accepted_count == 1) {
    ++sensor_count;
  }
  ASSERT_LT(sensor_count * kBodyBytes, kLimitBytes);
  const PublishResult result = publish_alarm(sensor_count, kBodyBytes);
  EXPECT_EQ(result.rejected_count, 1);
  EXPECT_THAT(result.error.value_or(Error{}).message, HasSubstr("row_memory_limit_bytes"));
  EXPECT_EQ(publish_alarm(0, kBodyBytes + 10).accepted_count, 1);
  EXPECT_EQ(publish_alarm(1, 30'000).rejected_count, 1);
  EXPECT_GT(fill_site(15), 0);
  EXPECT_EQ(publish_alarm(2, kBodyBytes).accepted_count, 1);
}

TEST_F(MemoryLimitTest, ExcessOldVersionsAreDroppedEarly) {
  EXPECT_THAT(run_sql(0, "INSERT INTO note VALUES (0, 0, repeat('x', 10000), 0)"), is_committed());
  double peak_bytes = 0;
  // 2 MB of old versions a second, of which one second is retained unless memory is short.
  for (int count = 0; count < 600; ++count) {
    submit_sql(0, "UPDATE note SET revision = revision + 1 WHERE site = 0 AND id = 0");
    run_for(5ms);
    peak_bytes = std::max(peak_bytes, read_metric("firmdb_old_version_bytes"));
  }
  EXPECT_LT(peak_bytes, 1'700'000);
  EXPECT_EQ(query_rows(0, "SELECT revision FROM note WHERE site = 0 AND id = 0"),
            std::vector<Row>{{600}});
}

}  // namespace
}  // namespace firmdb::sim
