#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using program::ReadRequest;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class QueryTest : public testing::Test {
 public:
  QueryTest() {
    EXPECT_EQ(database.run_query("INSERT INTO t VALUES (0, 1, 10, 'a'), (0, 2, NULL, 'b'), "
                                 "(1, -1, 30, 'a'), (1, 300, 5, DEFAULT)"),
              "");
  }

  TestDatabase database{R"(CREATE TABLE t (site int, id int, n bigint CHECK (n < 100),
      s text NOT NULL DEFAULT 'z', PRIMARY KEY (site, id)) WITH (site_column = site))"};
};

TEST_F(QueryTest, SelectsSortsAndAggregates) {
  const std::pair<const char*, const char*> cases[] = {
      {"SELECT * FROM t WHERE site = 1 AND id = 300", "1|300|5|z"},
      {"SELECT x.id FROM t AS x WHERE n > 5", "1; -1"},
      {"SELECT n FROM t ORDER BY n", "5; 10; 30; NULL"},
      {"SELECT n FROM t ORDER BY 1 DESC", "NULL; 30; 10; 5"},
      {"SELECT -n AS m FROM t ORDER BY m NULLS FIRST LIMIT 2 OFFSET 1", "-30; -10"},
      {"SELECT id FROM t ORDER BY id DESC LIMIT 1", "300"},
      {"SELECT id FROM t ORDER BY s DESC, n LIMIT ALL", "300; 2; 1; -1"},
      {"SELECT count(*), count(n), sum(n), min(s), max(id), avg(n) FROM t", "4|3|45|a|300|15"},
      {"SELECT count(*), sum(n), avg(n) FROM t WHERE site = 5", "0|NULL|NULL"},
      {"SELECT round(stddev(n) ^ 2), stddev(n) FILTER (WHERE n = 5) FROM t", "175|NULL"},
      {"SELECT stddev_samp(DISTINCT site), stddev(1), regr_slope(n, 1) FROM t",
       "0.7071067811865476|0|NULL"},
      {"SELECT site, regr_slope(n * 301, id) FROM t GROUP BY site", "0|NULL; 1|-25"},
      {"SELECT regr_slope(2e9 + 3 * id, 2e9 + id) FROM t WHERE site = 0", "3"},
      {"SELECT stddev(n), regr_slope(n, id) FROM t WHERE site = 5", "NULL|NULL"},
      {"SELECT stddev(n * 1e200) FROM t", "ERROR: double precision out of range"},
      {"SELECT sum(n) / 2, sum(id) / 4 FROM t", "22.5|75"},
      {"SELECT s, sum(n) FROM t GROUP BY s ORDER BY count(*) DESC, s", "a|40; b|NULL; z|5"},
      {"SELECT id % 2 FROM t GROUP BY id % 2 HAVING count(*) > 1", "0"},
      {"SELECT id FROM t WHERE site = 99 OR site = NULL", ""},
      {"SELECT 1 WHERE false", ""},
      {"SELECT count(*)", "1"},
      {"SELECT version() LIKE 'PostgreSQL 15%'", "t"},
  };
  for (const auto& [query, expected] : cases) {
    EXPECT_EQ(database.run_query(query), expected) << query;
  }
}

TEST_F(QueryTest, KeyConditionsBecomePointsAndRanges) {
  const auto count_reads = [&](const char* condition) {
    return database.run_transaction(fmt::format("SELECT * FROM t WHERE {}", condition))
        .reads.size();
  };
  EXPECT_EQ(count_reads("(site, id) IN ((0, 1), (1, 300), (0, 1))"), 2);
  EXPECT_EQ(count_reads("site IN (0, 1) AND id IN (1, 2, 3)"), 6);
  EXPECT_EQ(count_reads("site = 0 AND (id BETWEEN 1 AND 5 OR id > 3)"), 1);
  EXPECT_EQ(count_reads("site > 1 AND site <= 4"), 3);
  EXPECT_EQ(count_reads("id = 1"), kTestSiteCount);
  EXPECT_THAT(database.run_transaction("SELECT * FROM t ORDER BY site, id LIMIT 2 OFFSET 1").reads,
              Each(Field(&ReadRequest::row_limit, 3)));
}

TEST_F(QueryTest, PlannedScansEqualFullScans) {
  database.apply_script(
      "CREATE TABLE k (a int, site int, b float8, PRIMARY KEY (a, site, b)) WITH (site_column = "
      "site)");
  for (std::int64_t index = 0; index < 27; ++index) {
    database.put_row("k", {index / 9 - 1, index / 3 % 3, index % 3 - 1});
  }
  std::mt19937 random(1);
  const auto pick_word = [&](std::vector<std::string> words) {
    return words[random() % words.size()];
  };
  for (int iteration = 0; iteration < 500; ++iteration) {
    std::string condition = "a < 5";
    for (int term = 0; term < 4; ++term) {
      condition = fmt::format("({} {} {} {} {})", condition, pick_word({"AND", "AND", "OR"}),
                              pick_word({"site", "a", "b"}),
                              pick_word({"=", "=", "=", "<", "<=", ">", ">=", "<>"}),
                              pick_word({"-1", "0", "0", "1", "1", "2", "NULL", "0.5"}));
    }
    const std::string order =
        pick_word({"", "LIMIT 2", "ORDER BY a, b, site LIMIT 2", "ORDER BY b, site, a LIMIT 1"});
    EXPECT_EQ(
        database.run_query(fmt::format("SELECT * FROM k WHERE {} {}", condition, order)),
        database.run_query(fmt::format("SELECT * FROM k WHERE {} IS TRUE {}", condition, order)))
        << condition << order;
  }
}

TEST_F(QueryTest, ModifiesRows) {
  EXPECT_EQ(database.run_query("UPDATE t SET n = id, s = s || n WHERE n = 10 RETURNING n, s"),
            "1|a10");
  EXPECT_EQ(
      database.run_transaction("DELETE FROM t WHERE site = 1").outcome.result.affected_row_count,
      2);
  EXPECT_EQ(
      database.run_query(
          "INSERT INTO t (id, site) VALUES (1, 0), (3, 0) ON CONFLICT DO NOTHING RETURNING id"),
      "3");
  EXPECT_EQ(database.run_query(
                "INSERT INTO t VALUES (0, 1, 4), (0, 2, 4) ON CONFLICT (id, site) DO UPDATE "
                "SET n = t.n + excluded.n WHERE t.n > 0 RETURNING n"),
            "5");
  EXPECT_EQ(database.run_query("SELECT * FROM t"), "0|1|5|a10; 0|2|NULL|b; 0|3|NULL|z");
}

TEST_F(QueryTest, FullRowUpsertReadsNothing) {
  const Transaction upsert = database.run_transaction(
      "INSERT INTO t VALUES (0, 1, 4) ON CONFLICT (site, id) DO UPDATE SET s = excluded.s, n = "
      "excluded.n");
  EXPECT_TRUE(upsert.reads.empty());
  EXPECT_EQ(database.run_query("SELECT n, s FROM t WHERE id = 1"), "4|z");
}

TEST_F(QueryTest, FullRowUpsertKeepsTheSignOfAZeroKey) {
  database.apply_script(R"(
    CREATE TABLE point (site int, x float8, n int, PRIMARY KEY (site, x)) WITH (site_column = site);
    CREATE PROCEDURE put_point(new_x float8, new_n int) LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO point VALUES (0, new_x, new_n) ON CONFLICT (site, x) DO UPDATE SET n = excluded.n;
    END $$)");
  database.run_query("CALL put_point('-0', 1)");
  database.run_query("CALL put_point(0, 2)");
  EXPECT_EQ(database.run_query("SELECT x::text, n FROM point"), "-0|2");
  EXPECT_TRUE(database.run_transaction("CALL put_point(1, 3)").reads.empty());
}

TEST_F(QueryTest, RejectsInvalidRows) {
  const std::pair<const char*, Reason> cases[] = {
      {"INSERT INTO t VALUES (0, 1)", Reason::kDuplicateKey},
      {"INSERT INTO t VALUES (0, 7), (0, 7)", Reason::kDuplicateKey},
      {"INSERT INTO t VALUES (0, 7), (0, 7) ON CONFLICT (site, id) DO UPDATE SET n = 1",
       Reason::kDuplicateKey},
      {"INSERT INTO t VALUES (0, NULL)", Reason::kConstraintViolation},
      {"INSERT INTO t VALUES (0, 7, 100)", Reason::kConstraintViolation},
      {"INSERT INTO t VALUES (12, 7)", Reason::kDataError},
      {"INSERT INTO t VALUES (0, 3000000000)", Reason::kDataError},
      {"UPDATE t SET s = NULL WHERE site = 0 AND id = 1", Reason::kConstraintViolation},
      {"UPDATE t SET s = repeat('x', 70000) WHERE site = 0 AND id = 1", Reason::kLimitExceeded},
  };
  for (const auto& [statement, reason] : cases) {
    EXPECT_EQ(database.run_transaction(statement).outcome.error.reason, reason) << statement;
  }
}

TEST_F(QueryTest, LaterStatementsSeeEarlierWrites) {
  database.context.is_final = false;
  Transaction transaction;
  for (const char* statement : {"INSERT INTO t VALUES (0, 0, 1)", "DELETE FROM t WHERE id = 2",
                                "UPDATE t SET n = n + 1", "SELECT id, n FROM t LIMIT 3"}) {
    transaction = database.run_statement(statement, {}, transaction.effects);
  }
  EXPECT_EQ(transaction.to_string(), "0|2; 1|11; -1|31");
  EXPECT_EQ(transaction.effects.writes.size(), 5);
}

TEST_F(QueryTest, InfersAndCoercesParameters) {
  constexpr std::string_view kQuery = "SELECT $1, n + $2 FROM t WHERE id = $3 LIMIT $4";
  EXPECT_THAT(std::get<0>(compile_statement(*database.catalog, kQuery))->parameter_types,
              ElementsAre(Type::kText, Type::kBigint, Type::kInteger, Type::kBigint));
  EXPECT_EQ(database.run_query(kQuery, {7, "2", 1.0, Value()}), "7|12");
  EXPECT_THAT(database.run_query(kQuery, {"", 1, 1.5, 1}),
              HasSubstr("\"$3\" is not of type integer"));
  EXPECT_THAT(database.run_query(kQuery, {"", "x", 1, 1}), HasSubstr("invalid input syntax"));
  EXPECT_THAT(database.run_query(kQuery), HasSubstr("takes 4 arguments"));
}

TEST_F(QueryTest, InsertsManyRowsInOneRound) {
  std::string statement = "INSERT INTO t VALUES (2, 0)";
  for (int id = 1; id < 1024; ++id) {
    statement += fmt::format(", (2, {})", -id);
  }
  EXPECT_EQ(database.run_transaction(statement).round_count, 1);
  EXPECT_EQ(database.run_query("SELECT count(*), min(id) FROM t WHERE site = 2"), "1024|-1023");
}

}  // namespace
}  // namespace firmdb::sql
