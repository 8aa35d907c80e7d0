// Runs random procedures and ON UPDATE rules with speculative guards, by template, and with exact
// reads. Results, errors, firings with their arguments, and final rows must be equal.
#include <fmt/format.h>

#include "tests/sql/grammar.h"
#include "tests/sql/template_comparison.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kSchema = R"(
CREATE TABLE t (site int, id int, a int NOT NULL CHECK (a >= -5), b bigint, c smallint, s text,
    f boolean, d float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE log (site int, id int, total bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE note(key bigint, value bigint) LANGUAGE plpgsql AS $$ BEGIN
    IF value = 3 THEN RAISE 'noted'; ELSIF value > 6 THEN value := value * 2; END IF;
    UPDATE log SET total = total * 3 + coalesce(key, 7) + value WHERE site = 0 AND id = 0;
END $$)";

const Grammar kGrammar = {
    {'i', {"0", "1"}},
    {'n', {"0", "1", "2", "5", "(-1)", "(-4)", "9"}},
    {'c', {"a", "a", "b", "c"}},
    {'v', {"x", "y"}},
    {'o', {"<", "<=", ">", ">=", "<", ">", "=", "<>", "IS DISTINCT FROM"}},
    {'e', {"@n", "@n", "@n", "n", "n", "n", "m", "m", "(-n)", "@E"}},
    {'E', {"NULL", "32760", "(4 / n)", "@v", "2147483647", "9223372036854775800"}},
    {'k', {"site = @i AND id = @i", "site = @i AND id = i"}},
    {'K', {"@k", "@k", "@k", "site = @i AND id IN (0, 1)"}},
    // A condition on variables, on the updated row, and on NEW and OLD.
    {'g',
     {"@v @o @e", "@v @o @e", "@v + @e @o @e", "x + y @o @e", "2 * x - y @o @e", "x - x @o @n",
      "(@g AND @g)", "(@g OR @g)", "NOT (@g)", "NOT FOUND", "z @o @d", "@G"}},
    {'G', {"@v IS NULL", "@v * 1000000000 > n", "@v / 2 > n", "n > 0", "@v::smallint > 3"}},
    {'h', {"@c @o @e", "@c + @e @o @c", "@D @o @d", "@g", "(@h AND @h)", "(@h OR @h)"}},
    {'l', {"0.1", "0.3", "0", "(-0.2)", "1e300", "'NaN'::float8"}},
    {'d', {"@l", "@l", "n", "(n * 0.1)"}},
    {'D', {"d + @d", "d - @d", "@d + d", "z + @d", "z", "d", "@d", "d + @d + 0.1"}},
    {'N', {"NEW", "OLD"}},
    {'w',
     {"NEW.a < OLD.a", "NEW.@c @o OLD.@c", "NEW.a >= 4 AND OLD.a < 4", "NEW.b > 6 AND OLD.b <= 6",
      "@N.@c @o @n", "NEW.@c - OLD.@c @o @n", "(@w AND @w)", "(@w OR @w)", "NOT (@w)",
      "NEW.id = @i AND @w", "@W", "NEW.d @o @l", "NEW.d > 0.3 AND OLD.d <= 0.3"}},
    {'W',
     {"true", "NEW.s <> OLD.s", "NEW.s IS DISTINCT FROM OLD.s", "NEW.f AND NOT OLD.f",
      "NOT (NEW.s = OLD.s)", "NEW.c = 2 AND OLD.c <> 2", "10 / NEW.a > 2", "NEW.c IS NULL",
      "NEW.d @o OLD.d", "NEW.a * 1000000000 > 0", "NEW.b + OLD.b > 9",
      "CASE WHEN @w THEN NEW.a ELSE 0 END > 2"}},
    {'A', {"NEW.id", "@N.@c", "@N.@c", "NEW.a - OLD.a", "length(@N.d::text)", "1", "6 / NEW.a"}},
    {'C', {"'parallel'", "'parallel'", "'sequential'", "'immediate'", "'deferred'"}},
    {'R',
     {"ON UPDATE TO t WHERE @w DO ALSO SELECT trigger_transaction(note(@A, @A), coupling => @C)"}},
    {'u',
     {"a = a + @e", "a = a + @e", "b = b - @e", "c = c + @e", "@c = @e", "a = a + @e, b = b + @e",
      "a = x + @e", "b = y - @e", "@c = CASE WHEN @g THEN @e ELSE @e END",
      "a = CASE WHEN @h THEN a + @e ELSE a END", "b = b + CASE WHEN @h THEN @e ELSE 1 END",
      "a = CASE WHEN @g THEN x + @e WHEN @h THEN 0 ELSE x END", "d = @D",
      "d = CASE WHEN @h THEN @D ELSE @D END", "@U"}},
    {'U',
     {"c = CASE WHEN @h THEN c + @e ELSE @e END", "s = CASE WHEN @h THEN 'high' ELSE s END",
      "f = @h", "f = true", "a = least(a, @e)", "a = CASE WHEN @h THEN b ELSE a END, b = b + 1",
      "s = 'v' || @e", "c = @v"}},
    {'s',
     {"UPDATE t SET @u WHERE @K;", "UPDATE t SET @u WHERE @k;", "UPDATE t SET @u WHERE @k;",
      "UPDATE t SET @u WHERE @k RETURNING @c INTO @v;",
      "SELECT a, b, d INTO x, y, z FROM t WHERE @k;", "IF @g THEN @s END IF;",
      "IF @g THEN @s ELSIF @g THEN @s ELSE @s END IF;", "@S"}},
    {'S',
     {"IF @g THEN RAISE 'guarded'; END IF;", "IF @g THEN RAISE 'raised %', @v; END IF;",
      "CASE WHEN @g THEN @s WHEN @g THEN @s END CASE;",
      "CASE @v WHEN 1, 2 THEN @s ELSE @s END CASE;", "@v := @v + @e;",
      "@v := CASE WHEN @g THEN @e ELSE @v END;", "IF @g THEN RETURN; END IF;",
      "SELECT sum(@c) INTO @v FROM t WHERE @K;", "SELECT @c INTO STRICT @v FROM t WHERE @k;",
      "DELETE FROM t WHERE @k;", "INSERT INTO t VALUES (@i, @i, 1, 9) ON CONFLICT DO NOTHING;",
      "UPDATE t SET @u WHERE @k AND a + @n <= 9; IF NOT FOUND THEN RAISE 'filtered'; END IF;",
      "FOR step IN 1..2 LOOP @s END LOOP;", "PERFORM trigger_transaction(note(i, @n));",
      "UPDATE t SET b = (SELECT CASE WHEN @g THEN 1 ELSE 2 END), s = s || 'x' WHERE @k;"}},
};

/// Makes the variables speculative. Overflow in a value that is used only to raise is not
/// reproduced: journal/symbolic-execution.md.
constexpr std::string_view kUnusedBranch = "IF i > 1 THEN IF x < y THEN RETURN; END IF; END IF;";

void put_random_rows(TestDatabase& database, std::mt19937& random) {
  database.put_row("log", {0, 0, 1});
  for (std::int64_t index = 0; index < 4; ++index) {
    const auto number = static_cast<std::int64_t>(random() % 10);
    const Row large = {number, INT64_MAX - 3, std::int64_t{1} << 62U, -number};
    if (random() % 10 != 0) {
      database.put_row("t",
                       {index / 2, index % 2, number - 2,
                        random() % 8 == 0 ? large[random() % large.size()] : 2 * number,
                        number == 0 ? Value() : number, number == 1 ? Value() : "s",
                        number == 2 ? Value() : Value(number % 2 == 0),
                        number == 3 ? Value() : Value((4 - static_cast<double>(number)) * -0.1)});
    }
  }
}

/// Unlike ==, this equates NaN with itself, and tells 0 from -0.
Bytes encode_rows(const TestDatabase& database) {
  Bytes bytes;
  for (const auto& [key, row] : database.rows) {
    bytes += encode_bytes(row);
  }
  return bytes;
}

Bytes encode_firings(const Transaction& transaction) {
  return transaction.outcome.status == program::ExecutionStatus::kCompleted
             ? encode_bytes(transaction.effects.triggers)
             : Bytes();
}

// --gtest_random_seed selects other programs.
TEST(SpeculativeDifferentialTest, SpeculationDoesNotChangeResults) {
  const TestDatabase empty(kSchema);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  std::map<std::string_view, int> counts;
  for (int iteration = 0; iteration < 700 && !HasFailure(); ++iteration) {
    const std::string script = expand_text(
        kGrammar,
        fmt::format("CREATE PROCEDURE p(i int, n int, m bigint) LANGUAGE plpgsql AS $$ DECLARE "
                    "x bigint := 1; y bigint := 2; z float8 := 0.2; "
                    " BEGIN {} {} {} UPDATE t SET @u WHERE @k; END $$; {}",
                    kUnusedBranch,
                    iteration % 2 == 0
                        ? "SELECT a, b, d INTO x, y, z FROM t WHERE site = 0 AND id = i;"
                        : "",
                    std::string_view("@s @s @s ").substr(3 * (iteration % 4)),
                    std::array{"", "CREATE RULE r AS @R",
                               "CREATE RULE r AS @R; CREATE RULE q AS @R"}[iteration % 3]),
        random);
    SCOPED_TRACE(script);
    TestDatabase lazy = empty;
    ASSERT_EQ(lazy.apply_script(script).message, "");
    put_random_rows(lazy, random);
    TestDatabase exact = lazy;
    exact.context.use_intents = false;
    // The later calls have predictions, which the earlier writes have made stale.
    for (int call = 0; call < 5; ++call) {
      const auto draw_integer = [&](int bound) {
        return static_cast<std::int64_t>(random() % bound);
      };
      const Row arguments = {draw_integer(2), draw_integer(8) - 2, draw_integer(8) - 2};
      SCOPED_TRACE(fmt::format("call {}", call));
      program::ExecutionContext context = lazy.context;
      context.catalog = lazy.catalog.get();
      context.predictions = &lazy.predictions;
      const TemplateComparison comparison =
          compare_template(*lazy.catalog->find_procedure("p"), arguments, context);
      counts["guarded template"] += comparison.is_template_used && comparison.guard_count > 1;

      const Transaction expected = exact.run_transaction("CALL p($1, $2, $3)", arguments);
      const Transaction actual = lazy.run_transaction("CALL p($1, $2, $3)", arguments);
      ASSERT_EQ(actual.to_string(), expected.to_string());
      ASSERT_EQ(encode_firings(actual), encode_firings(expected));
      ASSERT_EQ(encode_rows(lazy), encode_rows(exact));
      const bool is_speculative =
          actual.to_string().empty() &&
          std::ranges::any_of(actual.effects.guards, &program::GuardedError::is_speculative);
      counts["commit without reads"] += is_speculative && actual.reads.empty();
      counts["speculative firing"] += is_speculative && !actual.effects.triggers.empty();
      counts["misprediction"] += actual.misprediction_count;
      counts["overflow"] += actual.to_string().ends_with("out of range");
    }
  }
  for (const auto& [name, count] : counts) {
    RecordProperty(std::string(name), count);
    EXPECT_GT(count, 50) << name;
  }
}

}  // namespace
}  // namespace firmdb::sql
