// Runs statements over key ranges that the sites truncate after a few rows.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::int64_t kRowsPerSite = 50;

TestDatabase make_database(std::size_t max_range_rows, int shard_range_size = 1) {
  TestDatabase database(fmt::format(R"(
      CREATE TABLE t (site int, id int, n bigint, s text, PRIMARY KEY (site, id))
        WITH (site_column = site, shard_column = id, shard_range_size = {});
      CREATE TABLE u (site int, id int, label text, PRIMARY KEY (site, id))
        WITH (site_column = site, shard_column = id, shard_range_size = 1);
      CREATE PROCEDURE count_around_writes(OUT counts text) LANGUAGE plpgsql AS $$ BEGIN
        counts := '';
        FOR step IN 0..2 LOOP
          counts := counts || (SELECT count(*) || '/' || sum(n) FROM t) || ' ' ||
                    (SELECT count(*) FROM t WHERE n > step) || ' ';
          DELETE FROM t WHERE site = 0 AND id = 60 + 2 * step;
          INSERT INTO t VALUES (1, 41 + 2 * step, length(counts)), (2, 1000 + step, 1);
          UPDATE t SET n = n + 100 WHERE site = 3 AND id = 52;
        END LOOP;
      END $$)",
                                    shard_range_size));
  database.max_range_rows = max_range_rows;
  for (std::int64_t index = 0; index < 6 * kRowsPerSite; ++index) {
    const Value n = index % 13 == 0 ? Value() : Value(index * 37 % 11);
    database.put_row("t", {index / kRowsPerSite, 2 * (index % kRowsPerSite), n,
                           fmt::format("a text of many bytes {}", index * 7 % 29)});
    database.put_row("u", {index % 6, index / 6 % 2, fmt::format("label {}", index % 5)});
  }
  return database;
}

constexpr const char* kStatements[] = {
    "SELECT * FROM t",
    "SELECT count(*), count(n), sum(n), avg(n), min(s), max(s || id), sum(n * 1.5) FROM t",
    "SELECT count(DISTINCT n), sum(DISTINCT n), count(DISTINCT s) FROM t WHERE id > 9",
    "SELECT s, round(stddev(n), 6), round(regr_slope(n, id), 6) FROM t GROUP BY s",
    "SELECT count(*), max(s) FROM t WHERE n > 100",
    "SELECT s, count(*), max(s || n) FROM t GROUP BY s HAVING count(*) > 10 ORDER BY 3 DESC",
    "SELECT site, id FROM t ORDER BY n DESC, s LIMIT 9 OFFSET 20",
    "SELECT site, id FROM t ORDER BY n LIMIT 30",
    "SELECT site, id FROM t ORDER BY id LIMIT 30",
    "SELECT site, id FROM t LIMIT 10 OFFSET 95",
    "SELECT site, id FROM t WHERE n = 3 LIMIT 11",
    "SELECT site, id FROM t WHERE n = 3 LIMIT 0",
    "SELECT site, id FROM t WHERE id = 4 OR id > 70 OR site = 2",
    "SELECT DISTINCT n FROM t",
    "SELECT DISTINCT s FROM t LIMIT 20",
    "SELECT DISTINCT ON (n) n, site, id FROM t ORDER BY n DESC, s LIMIT 5",
    "SELECT label, sum(n) FROM u JOIN t ON u.site = t.site AND u.id = t.n GROUP BY label",
    "SELECT t.id, label FROM t LEFT JOIN u ON u.site = t.site AND u.id = t.n LIMIT 70",
    "SELECT sum(b.n) FROM t a JOIN t b ON b.site = a.site AND b.id = a.id + 2",
    "SELECT count(*) FROM t WHERE n > (SELECT avg(n) FROM t)",
    "SELECT count(*) FROM t a WHERE n > (SELECT avg(n) FROM t WHERE site = a.site)",
    "SELECT site, (SELECT max(s) FROM t WHERE site = u.site AND n = u.id) FROM u",
    "SELECT count(*) FROM u WHERE (site, id) IN (SELECT site, n FROM t WHERE id > 60)",
    "SELECT count(*) FROM (SELECT * FROM t WHERE n > 2) a",
    "SELECT max(c) FROM (SELECT s, count(*) AS c FROM t GROUP BY s) a",
    "SELECT sum(c) FROM t LEFT JOIN (SELECT n, count(*) AS c FROM t GROUP BY n) a USING (n)",
    "SELECT (SELECT sum(n) FROM (SELECT DISTINCT n FROM t WHERE id < u.site) a) FROM u",
    "CALL count_around_writes(NULL)",
    "UPDATE t SET n = (SELECT max(n) FROM t) + id WHERE n = 3 RETURNING *",
    "DELETE FROM t WHERE n = 4 RETURNING s",
    "INSERT INTO t SELECT site, id + 5000, n, s FROM t WHERE n = 5",
};

TEST(PagedScanTest, GivesTheResultsOfUnpagedScans) {
  for (const std::size_t max_range_rows : {2, 7, 49}) {
    TestDatabase unpaged = make_database(program::kMaxReadRows);
    TestDatabase paged = make_database(max_range_rows);
    for (const char* statement : kStatements) {
      SCOPED_TRACE(fmt::format("{} rows a page: {}", max_range_rows, statement));
      const std::string expected = unpaged.run_query(statement);
      ASSERT_THAT(expected, Not(StartsWith("ERROR")));
      EXPECT_EQ(paged.run_query(statement), expected);
      ASSERT_EQ(paged.rows, unpaged.rows);
    }
  }
}

TEST(PagedScanTest, SitesWithSeveralShardsGiveTheSameResults) {
  constexpr std::array<ShardIndex, 5> kShardCounts{4, 3, 1, 16, 2};
  for (const auto& [max_range_rows, shard_range_size] :
       {std::pair(2, 3), std::pair(7, 1), std::pair(7, 40), std::pair(1000, 5)}) {
    TestDatabase unsharded = make_database(program::kMaxReadRows);
    TestDatabase sharded = make_database(max_range_rows, shard_range_size);
    sharded.context.shard_counts = kShardCounts;
    for (const char* statement : kStatements) {
      SCOPED_TRACE(fmt::format("{} rows a page, ranges of {}: {}", max_range_rows, shard_range_size,
                               statement));
      EXPECT_EQ(sharded.run_query(statement), unsharded.run_query(statement));
      ASSERT_EQ(sharded.rows, unsharded.rows);
    }
  }
}

TEST(PagedScanTest, ReadsEachPageOnce) {
  const Transaction transaction =
      make_database(10).run_transaction("SELECT sum(n) FROM t WHERE site < 4");
  EXPECT_EQ(transaction.reads.size(), 4 * kRowsPerSite / 10);
  EXPECT_EQ(transaction.round_count, kRowsPerSite / 10);
}

TEST(PagedScanTest, StopsAtTheLimit) {
  TestDatabase database = make_database(10);
  for (const char* query :
       {"SELECT id FROM t WHERE n > 0 LIMIT 1", "SELECT EXISTS (SELECT FROM t WHERE n > 0)"}) {
    EXPECT_EQ(database.run_transaction(query).round_count, 1) << query;
  }
}

TEST(PagedScanTest, ReportsAnErrorOfALaterPage) {
  TestDatabase database = make_database(10);
  EXPECT_EQ(database.run_query("SELECT sum(1 / (id - 90)) FROM t"), "ERROR: division by zero");
  EXPECT_EQ(database.run_query("SELECT sum(id * 1000000000000000) FROM t"),
            "ERROR: bigint out of range");
}

TEST(PagedScanTest, RejectsWhatCannotBePaged) {
  TestDatabase database = make_database(10);
  EXPECT_THAT(database.run_query("SELECT count(*) FROM u LEFT JOIN t ON t.n = u.id"),
              HasSubstr("a read of t at site 0 exceeds"));
  EXPECT_THAT(database.run_query("SELECT sum((SELECT count(*) FROM t WHERE n > a.id)) FROM t a"),
              HasSubstr("more than 32 scans"));
}

}  // namespace
}  // namespace firmdb::sql
