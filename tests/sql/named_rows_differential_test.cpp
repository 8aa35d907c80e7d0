// Compares the paths for rows that a query names by their keys with the general scan and join.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "base/codec.h"
#include "program/code.h"
#include "tests/sql/grammar.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSchema = R"(
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s', shard_column = line,
          shard_range_size = 1);
CREATE TABLE plan (site int, id int, far int, line int, tag text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE label (site int, tag text, id int, n int, PRIMARY KEY (site, tag, id))
    WITH (site_column = site);)";

const Grammar kGrammar = {
    {'s', {"0", "1", "2", "a % 3", "b % 3", "0", "1", "v % 3", "@x"}},
    {'k', {"0", "1", "2", "a", "b", "a + 1", "v", "a", "b", "@x"}},
    {'x',
     {"NULL::int", "99", "-1", "6 / a", "1.5", "(SELECT far FROM plan WHERE site = 1 AND id = a)"}},
    {'w',
     {"site = @s AND line = @k", "site = @s AND line = @k", "site IN (@s, @s) AND line IN (@k, @k)",
      "(site = @s AND line = @k OR site = @s AND line = @k)"}},
    {'f',
     {"", "", "", " AND mw > 20", " AND is_fresh(sampled_at)", " AND line % 2 = 0",
      " AND 10 / mw > 0"}},
    {'j', {"JOIN", "LEFT JOIN"}},
    {'o',
     {"f.site = p.far AND f.line = p.line", "f.site = p.far AND f.line IN (p.line, p.id)",
      "f.site = p.far AND f.line = p.line AND is_fresh(f.sampled_at)",
      "f.site = @s AND f.line = p.id + 1", "f.site = p.far AND f.line = p.line AND f.mw > 20"}},
    {'q',
     {"SELECT mw INTO v FROM flow WHERE @w@f;", "SELECT sum(mw) INTO v FROM flow WHERE @w@f;",
      "SELECT line INTO v FROM flow WHERE @w@f ORDER BY mw DESC LIMIT 1;",
      "SELECT line INTO STRICT v FROM plan WHERE site = @s AND id = @k;",
      "SELECT far + 1 INTO v FROM plan WHERE site = @s AND id = @k FOR UPDATE;",
      "SELECT n INTO v FROM label WHERE site = @s AND tag IN ('b', 'a') AND id = @k;",
      "SELECT sum(f.mw * p.id) INTO v FROM plan p @j flow f ON @o WHERE p.site = @s;",
      "SELECT count(f.line) + sum(l.n) INTO v FROM plan p @j flow f ON @o @j label l "
      "ON l.site = p.far AND l.tag IN (p.tag, 'a') AND l.id = p.id WHERE p.site = @s;",
      "SELECT sum((SELECT mw FROM flow WHERE site = p.far AND line = p.line)) INTO v "
      "FROM plan p WHERE site = @s;"}},
    {'t',
     {"@q @r", "@q @r", "@q @r", "IF v > 10 THEN @q END IF; @r",
      "UPDATE plan SET line = line + 1 WHERE site = @s AND id = @k;",
      "DELETE FROM label WHERE site = @s AND tag = 'a' AND id = @k;"}},
    {'r', {"log := log || coalesce(v::text, '-') || FOUND::text;"}},
};

/// Returns the number of scans that now take the general path.
std::size_t clear_named_rows(const program::StatementList& statements) {
  std::size_t count = 0;
  for (const program::Statement& statement : statements) {
    if (const auto* run = std::get_if<program::RunQuery>(&statement.node)) {
      count += std::exchange(run->query->scan.names_rows, false) ? 1 : 0;
      for (program::Join& join : run->query->joins) {
        count += std::exchange(join.scan.names_rows, false) ? 1 : 0;
      }
    } else if (const auto* block = std::get_if<program::Block>(&statement.node)) {
      count += clear_named_rows(block->body);
    } else if (const auto* conditional = std::get_if<program::Conditional>(&statement.node)) {
      count += clear_named_rows(conditional->branches.front().body);
    }
  }
  return count;
}

/// Some sensors have never reported, have expired or have no data.
void fill_tables(TestDatabase& database, std::mt19937& random, bool has_failed_sensors) {
  database.rows.clear();
  for (int site = 0; site < 3; ++site) {
    for (int id = 0; id < 5; ++id) {
      const auto state = has_failed_sensors ? random() % 12 : 3;
      if (state != 0) {
        database.put_row("flow", {site, id, state == 1 ? NAN : 10.0 * (random() % 5),
                                  state == 2 ? kTestTime - 2s : kTestTime});
      }
      if (random() % 5 != 0 && id < 4) {
        const Value line = random() % 8 == 0 ? Value() : Value(std::int64_t(random() % 5));
        database.put_row("plan", {site, id, std::int64_t(random() % 3), line, "b"});
        database.put_row("label", {site, random() % 2 == 0 ? "a" : "b", id, site + id});
      }
    }
  }
}

/// All that a client or a site can observe. A failed run may have requested more or fewer rows.
std::string describe_run(const Transaction& transaction) {
  std::set<Bytes> items;
  if (transaction.outcome.status == program::ExecutionStatus::kCompleted) {
    for (const ReadingUse& use : transaction.effects.readings.decode_all()) {
      items.insert(encode_bytes(use));
    }
    for (const program::ReadRequest& request : transaction.reads) {
      items.insert(encode_bytes(request));
    }
    items.insert(encode_bytes(transaction.effects.writes));
    items.insert(std::to_string(transaction.round_count));
  }
  return fmt::format("{} {} {}", transaction.to_string(),
                     transaction.outcome.awaited_reading.has_value(), fmt::join(items, " "));
}

TEST(NamedRowsDifferentialTest, MatchesTheGeneralPath) {
  static constexpr std::array<ShardIndex, 3> kShardCounts{1, 3, 2};
  const TestDatabase empty_database(kSchema);
  std::mt19937 random(1);
  std::size_t scan_count = 0;
  std::map<Reason, int> counts_by_reason;
  for (int round = 0; round < 600; ++round) {
    const std::string body = expand_text(kGrammar, "@t @t @t", random);
    SCOPED_TRACE(body);
    const std::string script = fmt::format(
        "CREATE PROCEDURE p(a int, b int, INOUT log text) AS $$ DECLARE v int := 1; BEGIN {} "
        "END $$",
        body);
    TestDatabase named = empty_database;
    TestDatabase general = empty_database;
    ASSERT_EQ(named.apply_script(script).message, "");
    ASSERT_EQ(general.apply_script(script).message, "");
    scan_count += clear_named_rows(general.catalog->find_procedure("p")->code->body);
    named.context.shard_counts = std::span(kShardCounts).first(round % 2 * kShardCounts.size());
    named.context.use_intents = round % 3 != 0;
    general.context = named.context;
    for (int run = 0; run < 4; ++run) {
      fill_tables(named, random, run >= 2);
      general.rows = named.rows;
      const Row arguments{std::int64_t(random() % 4), std::int64_t(random() % 4)};
      const Transaction expected = general.run_statement("CALL p($1, $2, '')", arguments);
      ASSERT_EQ(describe_run(named.run_statement("CALL p($1, $2, '')", arguments)),
                describe_run(expected));
      ++counts_by_reason[expected.outcome.error.reason];
    }
  }
  EXPECT_GT(scan_count, 1000);
  EXPECT_GT(counts_by_reason[Reason::kNone], 500);
  EXPECT_GT(counts_by_reason[Reason::kStaleReading], 300);
  EXPECT_GT(counts_by_reason[Reason::kDataError], 30);
}

}  // namespace
}  // namespace firmdb::sql
