// Range updates beside small writes of the same rows.
#include "tests/engine/engine_fixture.h"
#include "tests/sql/grammar.h"

namespace firmdb::sim {
namespace {

constexpr const char* kShed = "UPDATE breaker SET is_open = true WHERE stage <= 2";
constexpr TransactionOptions kShedOptions{150ms, kMaxCriticality};

class WideTransactionTest : public EngineTest {
 public:
  using EngineTest::EngineTest;

  /// Half of the `row_count` breakers of each site have a stage of at most 2.
  void create_breakers(int row_count) {
    define(R"(
      CREATE TABLE breaker (site integer, id integer, stage integer NOT NULL,
        is_open boolean NOT NULL, kw bigint NOT NULL CHECK (kw >= 0), PRIMARY KEY (site, id))
      WITH (site_column = site);
      CREATE PROCEDURE add_breakers(p_site integer, p_first integer, p_last integer)
      LANGUAGE plpgsql AS $$ BEGIN
        FOR id IN p_first..p_last LOOP
          INSERT INTO breaker VALUES (p_site, id, 1 + id % 4, false, 0);
        END LOOP;
      END $$;
      CREATE PROCEDURE add_load(p_site integer, p_id integer) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE breaker SET kw = kw + 1 WHERE site = p_site AND id = p_id;
      END $$)");
    for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
      for (int first = 0; first < row_count; first += 2000) {
        query_rows(site, fmt::format("CALL add_breakers({}, {}, {})", site, first,
                                     std::min(first + 2000, row_count) - 1));
      }
    }
    run_for(100ms);
  }

  /// Until `shed` is answered, each site writes a breaker of the next site every millisecond, at
  /// the top criticality and with an earlier deadline. Expects that all those writes commit.
  Decision wait_among_writes(const Submission& shed, int row_count) {
    std::vector<Submission> writes;
    for (; !shed.answer->value; run_for(1ms)) {
      for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
        const auto id = static_cast<std::int64_t>(writes.size() * 7 % row_count);
        writes.push_back(submit_call(site, "add_load", {(site + 1) % cluster.get_site_count(), id},
                                     {60ms, kMaxCriticality}));
      }
    }
    for (const Submission& write : writes) {
      EXPECT_THAT(wait_for_answer(write), is_committed());
    }
    write_count += std::ssize(writes);
    return wait_for_answer(shed);
  }

  /// Runs `shed` at site 0, and `statement` at site 3 once that site has answered the read.
  Decision run_after_read(const std::string& shed, const std::string& statement) {
    const Submission submission = submit_sql(0, shed, {1s, kMaxCriticality});
    run_until_sent<site::ReadBatch<site::ReadReply>>(3);
    const Decision write = run_sql(3, statement, {1s, kMaxCriticality});
    EXPECT_THAT(write, is_committed());
    last_write_timestamp = write.timestamp;
    return wait_for_answer(submission);
  }

  Timestamp last_write_timestamp{};
  std::int64_t write_count = 0;
};

class TwelveSiteTest : public WideTransactionTest {
 public:
  TwelveSiteTest()
      : WideTransactionTest([](ClusterOptions& options) { options.site_count = 12; }) {}
};

TEST_F(TwelveSiteTest, ShedOf20000RowsReachesTheActuatorsInTimeAmongSmallWrites) {
  constexpr int kRowCount = 3333;
  create_breakers(kRowCount);
  const std::uint64_t leadership_count = get_counter("leaderships");
  const Submission shed = submit_sql(0, kShed, kShedOptions);
  const Decision decision = wait_among_writes(shed, kRowCount);
  ASSERT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 1);
  EXPECT_EQ(decision.result.affected_row_count, 20'004);
  run_until(shed.deadline);
  for (const Subscription& subscription : subscriptions) {
    EXPECT_EQ(std::ranges::count_if(subscription.changes.entries,
                                    [&](const auto& change) {
                                      return change.record.transaction == shed.id &&
                                             change.received_at <= shed.deadline;
                                    }),
              1667);
  }
  EXPECT_EQ(query_rows(1, "SELECT sum(kw), sum(is_open::integer) FROM breaker"),
            (std::vector<Row>{{write_count, 20'004}}));
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(WideTransactionTest, RestartLocksOnlyTheUsedColumns) {
  create_breakers(400);
  const Submission shed = submit_sql(0, kShed, {300ms, kMaxCriticality});
  run_until_sent<site::ReadBatch<site::ReadReply>>(3);
  // Without the lock, one of these would fail each validation.
  std::vector<Submission> stage_changes;
  for (int id = 0; id < 60; ++id) {
    cluster.get_scheduler().schedule_after(id * 5ms, [&, id] {
      stage_changes.push_back(submit_sql(
          3, fmt::format("UPDATE breaker SET stage = 5 WHERE site = 3 AND id = {}", id), {2s, 3}));
    });
  }
  const Decision decision = wait_among_writes(shed, 400);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
  run_for(1s);
  for (const Submission& change : stage_changes) {
    EXPECT_THAT(wait_for_answer(change), is_committed());
  }
}

TEST_F(WideTransactionTest, PaddingOfAnAddedColumnIsNoChange) {
  create_breakers(8);
  define("ALTER TABLE breaker ADD zone integer DEFAULT 4");
  run_for(100ms);
  const std::string shed = "UPDATE breaker SET is_open = true WHERE zone = 4";
  EXPECT_EQ(run_after_read(shed, "CALL add_load(3, 0)").timeline.attempt_count, 1);
  define("ALTER TABLE breaker ADD area integer DEFAULT 4");
  run_for(100ms);
  EXPECT_EQ(run_after_read("UPDATE breaker SET is_open = false WHERE area = 4",
                           "UPDATE breaker SET area = 5 WHERE site = 3 AND id = 0")
                .result.affected_row_count,
            31);
}

TEST_F(WideTransactionTest, RuleShedsAndTriggersAChildThatSeesAllRows) {
  create_breakers(2000);
  define(R"(
    CREATE PROCEDURE count_open() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE feeder SET load_kw = (SELECT count(*) FROM breaker WHERE is_open)
      WHERE site = 0 AND id = 0;
    END $$;
    CREATE PROCEDURE shed_stages() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE breaker SET is_open = true WHERE stage <= 2;
      PERFORM trigger_transaction(count_open(), extension => '200ms');
    END $$;
    CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 10
    DO ALSO SELECT trigger_transaction(shed_stages(), criticality => 15, deadline => '150ms',
                                       repeat => 'once');
    CREATE PROCEDURE restore_stages() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE breaker SET is_open = false WHERE stage <= 2;
    END $$;
    CREATE RULE normal_load AS ON UPDATE TO flow WHERE NEW.mw < 5
    DO ALSO SELECT trigger_transaction(restore_stages(), deadline => '150ms'))");
  run_for(100ms);
  publish_flow(0, 0, 20);
  run_for(500ms);
  EXPECT_THAT(get_only_outcome("shed_stages").decision, is_committed());
  EXPECT_EQ(get_load(0, 0), 4000);
  publish_flow(0, 0, 1);
  run_for(200ms);
  publish_flow(0, 0, 2);
  run_for(200ms);
  EXPECT_THAT(get_only_outcome("restore_stages").decision, is_committed());
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM breaker WHERE is_open"), std::vector<Row>{{0}});
}

TEST_F(WideTransactionTest, SiteRejectsARowThatUnreadColumnsMakeTooLarge) {
  define(R"(CREATE TABLE note (site integer, id integer, first text, second text,
            PRIMARY KEY (site, id)) WITH (site_column = site))");
  query_rows(3, "INSERT INTO note VALUES (3, 0, repeat('x', 40000), '')");
  run_for(100ms);
  EXPECT_THAT(run_sql(0, "UPDATE note SET second = repeat('x', 40000)").error.message,
              testing::HasSubstr("row of note has"));
}

// The twin table gets the same two statements in their serial order, the range update in a
// transaction block, which reads whole rows. --gtest_random_seed selects other statements.
TEST_F(WideTransactionTest, ValidationAgreesWithTheInterpreterOnWholeRows) {
  const sql::Grammar grammar = {
      {'i', {"0", "1", "2", "3"}},
      {'c', {"a", "b", "c", "d"}},
      {'w', {"@c <= @i", "@c <> @c", "id >= @i AND @c > 0"}},
      {'S',
       {"UPDATE {0} SET e = @c WHERE @w", "UPDATE {0} SET e = @i WHERE @w RETURNING id, @c",
        "UPDATE {0} SET e = (SELECT sum(@c) FROM {0}) WHERE @w"}},
      {'k', {"site = 3 AND id = @i"}},
      {'W',
       {"UPDATE {0} SET @c = @i WHERE @k", "UPDATE {0} SET @c = @i WHERE @k",
        "UPDATE {0} SET a = a + 1 WHERE @k", "UPDATE {0} SET @c = NULL WHERE @k",
        "UPDATE {0} SET e = 9 WHERE @k", "DELETE FROM {0} WHERE @k",
        "INSERT INTO {0} VALUES (3, @i, @i, @i, @i, @i, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO {0} VALUES (3, @i, @i, @i, @i, @i, 0) ON CONFLICT DO NOTHING"}}};
  for (const char* table : {"narrow", "twin"}) {
    define(
        fmt::format("CREATE TABLE {} (site int, id int, a int, b int, c int, d int, e int, "
                    "PRIMARY KEY (site, id)) WITH (site_column = site)",
                    table));
    query_rows(0, fmt::format("INSERT INTO {} SELECT site, id, id, 1, 2, 3, 0 FROM feeder", table));
  }
  run_for(100ms);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  std::array<int, 2> counts_by_restart{};
  for (int iteration = 0; iteration < 150; ++iteration) {
    const std::string shed = sql::expand_text(grammar, "@S", random);
    const std::string write = sql::expand_text(grammar, "@W", random);
    SCOPED_TRACE(fmt::format("{} and {}", shed, write));
    const auto format_for = [](const std::string& statement, const char* table) {
      return fmt::format(fmt::runtime(statement), table);
    };
    const Decision actual = run_after_read(format_for(shed, "narrow"), format_for(write, "narrow"));
    ASSERT_THAT(actual, is_committed());
    const bool is_write_first = last_write_timestamp <= actual.timestamp;
    if (is_write_first) {
      ++counts_by_restart[actual.timeline.attempt_count > 1 ? 1 : 0];
      query_rows(0, format_for(write, "twin"));
    }
    const Submission block = begin_transaction(0);
    const ResultSet expected = std::get<ResultSet>(run_statement(block, format_for(shed, "twin")));
    ASSERT_THAT(commit_transaction(block), is_committed());
    if (!is_write_first) {
      query_rows(0, format_for(write, "twin"));
    }
    ASSERT_EQ(actual.result.rows, expected.rows);
    ASSERT_EQ(actual.result.affected_row_count, expected.affected_row_count);
    ASSERT_EQ(query_rows(0, "SELECT * FROM narrow"), query_rows(0, "SELECT * FROM twin"));
  }
  EXPECT_GT(counts_by_restart[0], 50);
  EXPECT_GT(counts_by_restart[1], 20);
}

}  // namespace
}  // namespace firmdb::sim
