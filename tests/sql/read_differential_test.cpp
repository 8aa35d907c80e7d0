// Compares read templates, and the paths for rows that a query names by their keys, with the
// interpreter's general scan and join.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "base/codec.h"
#include "program/code.h"
#include "program/read_template.h"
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
    {'l', {"@j label l ON l.site = p.far AND l.tag IN (p.tag, 'a') AND l.id = p.id"}},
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
      "SELECT count(f.line) + sum(l.n) INTO v FROM plan p @j flow f ON @o @l WHERE p.site = @s;",
      ("SELECT sum((SELECT mw FROM flow WHERE site = p.far AND line = p.line)) INTO v "
       "FROM plan p WHERE site = @s;")}},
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

constexpr std::array<ShardIndex, 3> kShardCounts{1, 3, 2};

std::string make_procedure(std::string_view body) {
  return fmt::format(
      "CREATE PROCEDURE p(a int, b int, INOUT log text) AS $$ DECLARE v int := 1; BEGIN {} END $$",
      body);
}

TEST(ReadDifferentialTest, NamedRowsMatchTheGeneralPath) {
  const TestDatabase empty_database(kSchema);
  std::mt19937 random(1);
  std::size_t scan_count = 0;
  std::map<Reason, int> counts_by_reason;
  for (int round = 0; round < 600; ++round) {
    const std::string body = expand_text(kGrammar, "@t @t @t", random);
    SCOPED_TRACE(body);
    const std::string script = make_procedure(body);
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

struct PendingSource : program::ReadSource {
  std::optional<program::StoredRows> read_rows(const program::ReadRequest& request) override {
    requests.insert(encode_bytes(request));
    return std::nullopt;
  }

  std::set<Bytes> requests;
};

TEST(ReadDifferentialTest, TemplateRequestsAllRowsOfTheInterpreter) {
  Grammar grammar = kGrammar;
  grammar['s'] = {"0", "1", "2", "a % 3", "b % 3"};
  grammar['k'] = {"0", "1", "2", "a", "b", "a + 1", "a", "b", "a", "b", "v", "NULL::int", "6 / a"};
  grammar['c'] = {"a > 1", "b = 2", "a = b", "a < 3", "v > 10", "FOUND"};
  grammar['q'] = {"SELECT mw INTO v FROM flow WHERE @w@f;",
                  "SELECT sum(mw) INTO v FROM flow WHERE site = @s AND line BETWEEN @k AND 3@f;",
                  "SELECT max(line) INTO v FROM plan WHERE site <= @s AND id IN (@k, @k);",
                  "PERFORM 1 FROM label WHERE site = @s AND tag = 'a' AND is_reachable(site);"};
  grammar['t'] = {"@q",
                  "@q",
                  "@q",
                  "a := b + 1; @q",
                  "b := v; @q",
                  "SELECT 1 INTO a; @q",
                  "IF @c THEN @q ELSIF @c THEN b := 0; @q ELSE @q END IF;",
                  "IF @c THEN RAISE EXCEPTION 'no'; END IF; @q",
                  "IF @c THEN RETURN; END IF;",
                  "BEGIN @q END;",
                  "FOR i IN 1..2 LOOP a := a + 1; END LOOP;"};
  const TestDatabase empty_database(kSchema);
  std::mt19937 random(1);
  int compared_count = 0;
  for (int round = 0; round < 800; ++round) {
    const std::string body = expand_text(grammar, "@t @t @t", random);
    SCOPED_TRACE(body);
    TestDatabase database = empty_database;
    ASSERT_EQ(database.apply_script(make_procedure(body)).message, "");
    const program::Program& procedure = *database.catalog->find_procedure("p");
    database.context.shard_counts = std::span(kShardCounts).first(round % 2 * kShardCounts.size());
    for (int run = 0; run < 4 && procedure.read_template; ++run) {
      fill_tables(database, random, false);
      const Row arguments{std::int64_t(random() % 4), std::int64_t(random() % 4), ""};
      const Transaction expected = database.run_statement("CALL p($1, $2, $3)", arguments);
      PendingSource first_run;
      program::Effects effects;
      execute_program(procedure, arguments, database.context, first_run, effects);
      PendingSource source;
      std::size_t step_count = 0;
      ASSERT_EQ(run_read_template(procedure, arguments, database.context, source, step_count),
                !first_run.requests.empty());
      ASSERT_EQ(source.requests, first_run.requests);
      ASSERT_LE(expected.round_count, 1);
      compared_count += source.requests.empty() ? 0 : 1;
    }
  }
  EXPECT_GT(compared_count, 400);
}

}  // namespace
}  // namespace firmdb::sql
