// A writer's key ranges name the columns that it uses. TestDatabase returns NULL in all others.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/grammar.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kSchema = R"(
CREATE TABLE t (site int, id int, {} a int NOT NULL CHECK (a >= -5), b bigint, c smallint NOT NULL,
  d int, s text NOT NULL, PRIMARY KEY (site, id), CHECK (a <= b + 20)) WITH (site_column = site);
CREATE TABLE u (site int, id int, e int, f int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_total(amount bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE u SET f = f + amount WHERE site = 0 AND id = 0; END $$;)";

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long productions span lines.
const Grammar kGrammar = {
    {'i', {"0", "1", "2"}},
    {'n', {"0", "1", "2", "5", "(-4)", "30"}},
    {'c', {"a", "b", "c", "d"}},
    {'o', {"<", "<=", ">", "=", "<>"}},
    {'e', {"@n", "@n", "x", "@c", "@c + @n", "coalesce(@c, 7)", "length(s)", "id", "NULL"}},
    {'w',
     {"true", "@c @o @n", "@c @o @e", "site = @i AND @w", "id >= @i AND @w", "(@w OR @w)",
      "(id = @i AND site = @i OR id > 1)", "@c IN (SELECT e FROM u)",
      "EXISTS (SELECT 1 FROM u WHERE u.site = t.site AND u.e < t.@c)",
      "@c > (SELECT min(o.@c) FROM t AS o WHERE o.site = t.site AND o.id > t.id)"}},
    {'u', {"@c = @e", "@c = @n", "s = s || @c", "a = @e, d = @e", "s = 'v'"}},
    {'s',
     {"UPDATE t SET @u WHERE @w;", "UPDATE t SET @u WHERE @w;",
      "DELETE FROM t WHERE @w AND id = @i;", "DELETE FROM t WHERE site = @i AND id > 1 AND @w;",
      "FOR r IN UPDATE t SET @u WHERE @w RETURNING @c AS v LOOP x := x + coalesce(r.v, 3); END "
      "LOOP;",
      "FOR r IN DELETE FROM t WHERE id > 2 RETURNING @c AS v LOOP x := x + coalesce(r.v, 3); END "
      "LOOP;",
      "SELECT sum(@c) INTO x FROM t WHERE @w;",
      "SELECT @c INTO x FROM t WHERE @w ORDER BY @c, site, id LIMIT 1;",
      "SELECT count(DISTINCT @c) INTO x FROM t GROUP BY @c HAVING max(@c) > 0 ORDER BY 1 LIMIT 1;",
      "SELECT sum(e + @c) INTO x FROM t JOIN u ON u.site = t.site AND u.f @o t.@c;",
      "SELECT sum(t.@c) INTO x FROM u LEFT JOIN t ON t.site = u.site AND t.id >= u.e;",
      "SELECT max(v) INTO x FROM (SELECT @c + @c AS v FROM t WHERE @w) AS q;",
      "INSERT INTO u SELECT site, id + 9, @c, @c FROM t WHERE @w ON CONFLICT DO NOTHING;",
      "UPDATE t SET @c = @c + @n WHERE site = @i AND id = @i;",
      "UPDATE t SET b = b + @n WHERE site = @i AND id = @i;",
      "INSERT INTO t (site, id, a, b, c, s) VALUES (@i, 5, 1, 9, 2, 'n') ON CONFLICT DO NOTHING;"}},
    {'R',
     {"", "",
      "CREATE RULE r AS ON UPDATE TO t WHERE NEW.@c @o OLD.@c DO ALSO "
      "SELECT trigger_transaction(add_total(OLD.@c + NEW.@c), coupling => 'immediate');",
      "CREATE RULE r AS ON UPDATE TO t WHERE NEW.id = @i DO ALSO "
      "SELECT trigger_transaction(add_total(NEW.@c), criticality => OLD.@c);",
      "CREATE RULE r AS ON DELETE TO t WHERE OLD.@c > 1 DO ALSO "
      "SELECT trigger_transaction(add_total(OLD.@c), coupling => 'deferred');"}},
};
// NOLINTEND(bugprone-suspicious-missing-comma)

/// `padding_count` columns precede the used ones.
TestDatabase make_database(int padding_count) {
  std::string columns;
  for (int index = 0; index < padding_count; ++index) {
    columns += fmt::format("p{} int NOT NULL DEFAULT 1, ", index);
  }
  return TestDatabase(fmt::format(kSchema, columns));
}

void put_random_rows(TestDatabase& database, int padding_count, std::mt19937& random) {
  const auto draw_number = [&] { return static_cast<std::int64_t>(random() % 8); };
  for (std::int64_t index = 0; index < 12; ++index) {
    Row row{index / 4, index % 4};
    row.resize(2 + padding_count, 1);
    row.insert(row.end(), {draw_number() - 2, draw_number(), draw_number(),
                           random() % 4 == 0 ? Value() : draw_number(), "s"});
    database.put_row("t", row);
    database.put_row("u", {index / 4, index % 4, draw_number(), draw_number()});
  }
}

std::vector<std::pair<Row, std::optional<Criticality>>> list_children(const Transaction& parent) {
  std::vector<std::pair<Row, std::optional<Criticality>>> children;
  children.reserve(parent.effects.triggers.size());
  for (const program::Trigger& trigger : parent.effects.triggers) {
    children.emplace_back(trigger.invocation.arguments, trigger.criticality);
  }
  return children;
}

// So the result is a function of the key sets and the used columns, which is what a site validates.
// --gtest_random_seed selects other programs.
TEST(UsedColumnsTest, UnusedColumnsDoNotChangeResults) {
  // With the last two, NEW and OLD, and then the table alone, have more cells than a mask has bits.
  const std::array padding_counts{0, 0, 30, 59};
  std::vector<TestDatabase> databases;
  std::ranges::transform(padding_counts, std::back_inserter(databases), make_database);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  int narrowed_commit_count = 0;
  for (std::size_t iteration = 0; iteration < 2000; ++iteration) {
    const std::string script =
        expand_text(kGrammar,
                    "CREATE PROCEDURE p(OUT x bigint) LANGUAGE plpgsql AS $$ DECLARE r record; "
                    "BEGIN x := 1; @s @s UPDATE t SET @u WHERE @w; END $$; @R",
                    random);
    SCOPED_TRACE(script);
    TestDatabase narrow = databases[iteration % databases.size()];
    ASSERT_EQ(narrow.apply_script(script).message, "");
    put_random_rows(narrow, padding_counts[iteration % databases.size()], random);
    narrow.max_range_rows = iteration % 7 == 0 ? 2 : program::kMaxReadRows;
    TestDatabase exact = narrow;
    exact.context.use_intents = false;
    const Transaction expected = exact.run_transaction("CALL p(NULL)");
    const Transaction actual = narrow.run_transaction("CALL p(NULL)");
    ASSERT_EQ(actual.outcome.error.reason, expected.outcome.error.reason);
    // Which of several ranges is reported as too large depends on the round that fetches it.
    if (expected.outcome.error.reason != Reason::kLimitExceeded) {
      ASSERT_EQ(actual.to_string(), expected.to_string());
    }
    ASSERT_TRUE(narrow.rows == exact.rows);
    if (expected.outcome.status == program::ExecutionStatus::kCompleted) {
      ASSERT_EQ(list_children(actual), list_children(expected));
      narrowed_commit_count += std::ranges::any_of(actual.reads, [](const auto& request) {
        return std::holds_alternative<program::UsedColumns>(request.sample_filter);
      });
    }
  }
  EXPECT_GT(narrowed_commit_count, 1000);
}

/// Returns the names of the columns beyond the key that the first read uses, and "lock" if it
/// locks.
std::string describe_first_read(TestDatabase& database, std::string_view statement) {
  const program::ReadRequest request = database.run_statement(statement).reads.at(0);
  const auto* const used = std::get_if<program::UsedColumns>(&request.sample_filter);
  std::string names = used != nullptr ? "" : "*";
  const std::vector<program::Column>& columns = database.catalog->find_table("t")->columns;
  for (std::size_t index = 2; used != nullptr && index < columns.size(); ++index) {
    names += (used->mask & program::get_column_bit(index)) != 0 ? columns[index].name : "";
  }
  return names + (request.is_for_update ? " lock" : "");
}

TEST(UsedColumnsTest, StatementUsesOnlyWhatItsResultDependsOn) {
  TestDatabase database = make_database(0);
  for (const auto& [statement, expected] :
       std::initializer_list<std::pair<const char*, const char*>>{
           {"UPDATE t SET s = 'v' WHERE c <= 2", "c"},
           {"UPDATE t SET s = 'v' WHERE c <= 2 RETURNING s, d", "cd"},
           {"UPDATE t SET a = 1 WHERE c <= 2", "bc"},
           {"UPDATE t SET d = d + 1", "d lock"},
           {"UPDATE t SET s = 'v' WHERE s <> 'v'", "s lock"},
           {"DELETE FROM t WHERE c <= 2", "c lock"},
           {"SELECT c FROM t FOR UPDATE", "* lock"},
           {"UPDATE t SET d = d * d WHERE site = 0 AND id = 0", "d lock"}}) {
    EXPECT_EQ(describe_first_read(database, statement), expected) << statement;
  }
  ASSERT_EQ(database
                .apply_script("CREATE RULE r AS ON UPDATE TO t WHERE OLD.d > 0 DO ALSO "
                              "SELECT trigger_transaction(add_total(NEW.b))")
                .message,
            "");
  EXPECT_EQ(describe_first_read(database, "UPDATE t SET s = 'v' WHERE c <= 2"), "bcd");
  EXPECT_EQ(describe_first_read(database, "DELETE FROM t"), " lock");
  ASSERT_EQ(database.apply_script("DROP RULE r ON t").message, "");
  EXPECT_EQ(describe_first_read(database, "UPDATE t SET s = 'v' WHERE c <= 2"), "c");
}

TEST(UsedColumnsTest, WrittenRowsAreLimitedForEachShardAndInTotal) {
  TestDatabase database = make_database(0);
  const auto put_rows = [&](std::int64_t site_count, std::int64_t row_count) {
    for (std::int64_t index = 0; index < site_count * row_count; ++index) {
      database.put_row("u", {index % site_count, index / site_count, 0, 0});
    }
  };
  database.context.site_count = 17;
  put_rows(16, 2048);
  EXPECT_EQ(database.run_transaction("UPDATE u SET e = 1").outcome.result.affected_row_count,
            32'768);
  database.put_row("u", {16, 0, 0, 0});
  EXPECT_THAT(database.run_query("UPDATE u SET e = 2"),
              testing::HasSubstr("more than 32768 rows;"));
  database.put_row("u", {3, -1, 0, 0});
  EXPECT_THAT(database.run_query("DELETE FROM u WHERE site < 4"),
              testing::HasSubstr("more than 2048 rows at site 3;"));
  database.context.is_final = false;
  EXPECT_THAT(database.run_query("UPDATE u SET e = 2 WHERE site < 2"),
              testing::HasSubstr("more than 2048 rows in a transaction block;"));
}

TEST(UsedColumnsTest, RangeWriteChecksTheIntentThatItOverwrites) {
  for (const char* statement : {"UPDATE u SET e = 7", "DELETE FROM u"}) {
    TestDatabase database = make_database(0);
    database.put_row("u", {0, 0, 5, 0});
    const auto add_and_overwrite = [&](int amount) {
      return database
          .run_transaction(
              fmt::format("DO $$ BEGIN UPDATE u SET e = e + {} WHERE site = 0 AND id = 0; "
                          "{} WHERE site = 0 AND id < 5; END $$",
                          amount, statement))
          .outcome.error.reason;
    };
    EXPECT_EQ(add_and_overwrite(2147483643), Reason::kDataError) << statement;
    EXPECT_EQ(add_and_overwrite(2147483642), Reason::kNone) << statement;
  }
}

}  // namespace
}  // namespace firmdb::sql
