// Runs random updates that add doubles and return columns: by exact reads, by intents and by
// template.
#include <fmt/format.h>

#include "program/double_rank.h"
#include "tests/sql/grammar.h"
#include "tests/sql/template_comparison.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kSchema = R"(
CREATE TABLE t (site int, id int, n int CHECK (n >= -3), mw float8 CHECK (mw >= -0.3),
    angle float8 CHECK (angle + 0.1 <> 0.7 OR angle IS NULL), free float8, s text,
    PRIMARY KEY (site, id)) WITH (site_column = site))";

const Grammar kGrammar = {
    {'i', {"0", "1"}},
    {'d', {"d", "d", "e", "e", "0.1", "(-0.2)", "0", "1e308", "(d * 2)", "y"}},
    {'o', {"<", "<=", ">", ">=", "=", "<>"}},
    {'f', {"mw", "free"}},
    {'k', {"site = @i AND id = @i"}},
    {'K', {"@k", "(site, id) IN ((@i, @i), (@i, @i))"}},
    {'u',
     {"mw = mw - @d", "mw = @d + mw", "free = free + @d", "free = free - @d, n = n + 1",
      "n = n - 2", "n = greatest(n, 2)", "@f = @d", "s = 'v'", "@U"}},
    {'U', {"free = free + @d - @d", "free = @d - free", "angle = angle + @d", "n = least(n, 0)"}},
    {'r', {"@f", "@f", "@f", "n", "n", "id", "@f + @d", "7"}},
    {'v', {"x", "x", "y"}},
    {'s',
     {"UPDATE t SET @u WHERE @K;", "UPDATE t SET @u WHERE @k RETURNING @f INTO @v;",
      "UPDATE t SET @u WHERE @k RETURNING @r, n, s INTO x, total, label;",
      "UPDATE t SET @u WHERE @k RETURNING n INTO STRICT total;",
      "UPDATE t SET @u WHERE @k AND @f - @d @o @d; IF NOT FOUND THEN RAISE 'filtered'; END IF;",
      "SELECT @f INTO y FROM t WHERE @k; IF @d + y - @d @o @d THEN RAISE 'guarded'; END IF;",
      "IF @d @o @v THEN RAISE 'guarded'; END IF;", "@O"}},
    {'O', {"DELETE FROM t WHERE @k;", "x := y;", "x := x + @d;", "total := 4;", "x := d;"}},
};

double draw_double(std::mt19937& random) {
  using Limits = std::numeric_limits<double>;
  constexpr std::array kUnusual{Limits::infinity(),
                                -Limits::infinity(),
                                Limits::quiet_NaN(),
                                Limits::max(),
                                Limits::lowest(),
                                -0.0,
                                Limits::denorm_min(),
                                1e17,
                                program::kDoubleAddendLimit,
                                0x1.fffffffffffffp969};
  return random() % 5 == 0 ? kUnusual.at(random() % kUnusual.size())
                           : (static_cast<double>(random() % 8) - 2) / 10;
}

void add_rows(TestDatabase& database, std::mt19937& random) {
  for (std::int64_t index = 0; index < 4; ++index) {
    if (random() % 12 != 0) {
      database.put_row("t", {index / 2, index % 2, static_cast<std::int64_t>(random() % 6) - 2,
                             std::abs(draw_double(random)), 0.25,
                             random() % 12 == 0 ? Value() : draw_double(random), "s"});
    }
  }
}

std::string format_rows(TestDatabase& database) { return database.run_query("SELECT * FROM t"); }

// --gtest_random_seed selects other programs.
TEST(ReturningDifferentialTest, IntentsAndTemplatesEqualExactReads) {
  const TestDatabase empty(kSchema);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  int returned_count = 0;
  int guarded_count = 0;
  int template_count = 0;
  for (int iteration = 0; iteration < 1200 && !HasFailure(); ++iteration) {
    TestDatabase defined = empty;
    std::string statement = "CALL p($1, $2, NULL, NULL, NULL)";
    const std::string procedure = expand_text(
        kGrammar,
        fmt::format("CREATE PROCEDURE p(d float8, e float8, OUT x float8, OUT total bigint, OUT "
                    "label text) LANGUAGE plpgsql AS $$ DECLARE y float8 := e; BEGIN {} END $$",
                    std::string_view("@s @s @s").substr(3 * (iteration % 3))),
        random);
    ASSERT_EQ(defined.apply_script(procedure).message, "") << procedure;
    if (iteration % 4 == 0) {
      statement = expand_text(kGrammar,
                              "UPDATE t SET mw = mw + $1, free = free - $2, n = n - 1 WHERE @K "
                              "RETURNING @f, s, id, n",
                              random);
    }
    for (int run = 0; run < 6; ++run) {
      const Row arguments{draw_double(random), draw_double(random)};
      TestDatabase lazy = defined;
      add_rows(lazy, random);
      TestDatabase exact = lazy;
      exact.context.use_intents = false;
      SCOPED_TRACE(fmt::format("{}; {} with {}, {} on {}", procedure, statement,
                               std::get<double>(arguments[0]), std::get<double>(arguments[1]),
                               format_rows(exact)));
      const Transaction actual = lazy.run_transaction(statement, arguments);
      ASSERT_EQ(actual.to_string(), exact.run_transaction(statement, arguments).to_string());
      ASSERT_EQ(format_rows(lazy), format_rows(exact));
      returned_count += actual.reads.empty() && actual.effects.returned.cell_count > 0;
      guarded_count += actual.reads.empty() && !actual.effects.guards.empty();
      program::ExecutionContext context = lazy.context;
      context.can_return_late = run > 0;
      template_count += compare_template(*std::get<0>(compile_statement(*lazy.catalog, statement)),
                                         arguments, context)
                            .is_template_used;
    }
  }
  EXPECT_GT(returned_count, 1500);
  EXPECT_GT(guarded_count, 2000);
  EXPECT_GT(template_count, 1500);
}

TEST(ReturningDifferentialTest, TemplateAcceptsNullOnlyForAnUnusedOutputParameter) {
  TestDatabase database(kSchema);
  ASSERT_EQ(database
                .apply_script(R"(
CREATE PROCEDURE p(INOUT amount int, OUT total int) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE t SET n = n + amount WHERE site = 0 AND id = 0 RETURNING n INTO total;
END $$)")
                .message,
            "");
  program::ExecutionContext context = database.context;
  context.catalog = database.catalog.get();
  context.can_return_late = true;
  const program::Program& procedure = *database.catalog->find_procedure("p");
  EXPECT_TRUE(compare_template(procedure, {std::int64_t{1}, Null{}}, context).is_template_used);
  EXPECT_FALSE(compare_template(procedure, {Null{}, Null{}}, context).is_template_used);
}

}  // namespace
}  // namespace firmdb::sql
