// Runs random procedures on random arguments, by template and by interpreter.
#include <fmt/format.h>

#include "tests/sql/grammar.h"
#include "tests/sql/template_comparison.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kSchema = R"(
CREATE TABLE t (site int, id bigint, a int NOT NULL CHECK (a >= -5), b bigint, c smallint, s text,
    at timestamptz, PRIMARY KEY (site, id), CHECK (a <= b + 20))
    WITH (site_column = site, shard_column = id, shard_range_size = 1);
CREATE TABLE u (name text, site int, part int, total bigint NOT NULL, ratio double precision,
    is_open boolean, PRIMARY KEY (name, site, part)) WITH (site_column = site, shard_column = name);
CREATE PROCEDURE withdraw(key bigint, amount bigint, INOUT remaining bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE t SET b = b - amount WHERE site = key % 3 AND id = key RETURNING b INTO remaining;
END $$)";

const Grammar kGrammar = {
    {'n', {"0", "1", "2", "5", "(-1)", "(-4)", "30"}},
    {'p', {"i", "j", "k"}},
    {'e', {"@n", "@n", "n", "n", "n", "n", "@p", "z", "z", "(n * @n)", "(@e - @p)", "@E"}},
    {'E',
     {"NULL", "(40 / @p)", "current_site()", "current_criticality()", "length(w)", "abs(n)", "@v",
      "CASE WHEN @q THEN @e ELSE @e END", "coalesce(nullif(@p, 1), @e)", "(n * 1.5)::bigint",
      "9223372036854775807"}},
    {'q', {"f", "n > @n", "@p = @p", "w < 'b'", "(@q AND @q)", "NOT @q", "n IS NULL"}},
    {'c', {"a", "b", "c"}},
    {'v', {"x", "y"}},
    {'o', {"<", "<=", ">", ">=", "=", "<>"}},
    {'S', {"0", "1", "@p % 3", "@p % 3", "current_site()"}},
    {'I', {"@p", "@p", "@p + @n", "@n", "z"}},
    {'k', {"site = @S AND id = @I", "site = @S AND id = @I", "site = 0 AND id = i"}},
    {'K', {"@k", "@k", "@k", "site = @S AND id IN (@I, @I)", "(site, id) IN ((0, i), (1, @I))"}},
    {'w', {"w", "w", "'v' || @e", "'a'", "transaction_id()", "upper(w)"}},
    {'U', {"site = @S AND name = @w AND part = @I", "site = 1 AND name = w AND part IN (j, i)"}},
    {'u',
     {"a = a + @e", "b = b - @e", "c = @e + c - @n", "@c = @e", "c = least(c, @e)",
      "c = greatest(@e, c)", "a = a + @e, b = b + @e", "s = @w, at = event_time()",
      "c = @e, at = now() + @p * interval '1s'", "a = @e, b = @e"}},
    {'r', {"@c", "@c", "@c", "b - a", "b + @e", "id", "@e", "2 * b", "-a", "@R"}},
    {'R', {"coalesce(c, 3)", "b * n", "CASE WHEN @q THEN a ELSE b END"}},
    {'g',
     {"@v < @e", "@v @o @e", "x + y < @e", "2 * x - y > @e", "NOT FOUND", "@q AND @g", "@g OR @q",
      "(@g OR @g)", "NOT (@v >= @e AND @v < 30)", "x + y + @e < @e"}},
    {'s',
     {"UPDATE t SET @u WHERE @K;", "UPDATE t SET @u WHERE @k;",
      "UPDATE t SET @u WHERE @k RETURNING @r INTO x;",
      "UPDATE t SET @u WHERE @k RETURNING @r INTO y;",
      "UPDATE t SET @u WHERE @k RETURNING @r INTO STRICT @v;",
      "UPDATE t SET @u WHERE @k AND @c + @e <= @c; IF NOT FOUND THEN RAISE 'filtered'; END IF;",
      "UPDATE u SET total = total + @e, ratio = n / 3.0, is_open = @q WHERE @U;",
      "SELECT @c INTO @v FROM t WHERE @k;", "SELECT sum(@c) INTO @v FROM t WHERE @K;",
      "IF @g THEN RAISE 'guarded @n'; END IF;", "IF @g THEN RAISE 'guarded'; ELSE @s END IF;",
      "IF @q THEN @s ELSE @s END IF;", "@v := @v + @v - @e;", "z := @e;",
      "CALL withdraw(@I, @e, @v);", "@i", "@i", "@O"}},
    {'i',
     {"INSERT INTO t VALUES (@S, @I, @e, @e, 1, @w) ON CONFLICT (site, id) DO UPDATE SET "
      "a = excluded.a, b = excluded.b, c = excluded.c, s = excluded.s, at = excluded.at "
      "RETURNING @r INTO @v;",
      "INSERT INTO u VALUES (@w, @S, @I, @e), (@w, @S, @I, @e) ON CONFLICT (name, site, part) DO "
      "UPDATE SET total = excluded.total, ratio = excluded.ratio, is_open = excluded.is_open;"}},
    {'O',
     {"DELETE FROM t WHERE @k;", "INSERT INTO t VALUES (@S, @I, 1);", "SELECT @e INTO z;",
      "SELECT sum(@e) INTO z;", "IF @g THEN RAISE 'guarded %', @e; END IF;",
      "IF @g THEN @s END IF;", "IF @q THEN RETURN; END IF;", "IF @q THEN RAISE 'refused'; END IF;",
      "FOR step IN 1..3 LOOP z := z + step; @s END LOOP;", "FOR step IN 1..i LOOP @s END LOOP;",
      "FOR z IN SELECT @c FROM t WHERE @k LOOP @s END LOOP;", "UPDATE t SET @u WHERE id = @I;",
      "PERFORM trigger_transaction(withdraw(@I, @e, 0), coupling => @C);"}},
    {'C', {"'parallel'", "'deferred'", "'immediate'", "'immediate', criticality => 3"}},
};

Row generate_arguments(std::mt19937& random) {
  const auto draw_integer = [&](int bound) { return static_cast<std::int64_t>(random() % bound); };
  const Row texts = {"a", "b", "", std::string("\0z", 2), std::string(40, 'k')};
  Row arguments = {draw_integer(9),      draw_integer(9),     draw_integer(900),
                   draw_integer(20) - 5, texts[random() % 5], random() % 2 == 0};
  const Row unusual = {Null{},
                       -1,
                       "12",
                       1.5,
                       40'000,
                       INT64_MAX,
                       INT64_MIN,
                       INT64_MAX / 2,
                       2.0,
                       true,
                       std::string(9'000, 'x'),
                       std::string(11'000, 'x')};
  if (random() % 4 == 0) {
    arguments[random() % arguments.size()] = unusual[random() % unusual.size()];
  }
  return arguments;
}

// --gtest_random_seed selects other programs.
TEST(TemplateDifferentialTest, TemplateEqualsInterpreter) {
  const TestDatabase empty(kSchema);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const TransactionInfo transaction{.event_time = kTestTime - Duration(5), .criticality = 7};
  int write_only_count = 0;
  int template_count = 0;
  int guarded_count = 0;
  for (int iteration = 0; iteration < 1500 && !HasFailure(); ++iteration) {
    const std::string text = expand_text(
        kGrammar,
        fmt::format("CREATE PROCEDURE p(i int, j bigint, k bigint, n bigint, w text, f boolean) "
                    "LANGUAGE plpgsql AS $$ DECLARE x bigint := 1; y bigint := n; z bigint := k; "
                    "BEGIN UPDATE t SET @u WHERE @k RETURNING b INTO x; {} END $$",
                    std::string_view("@s @s @s @s @s").substr(3 * (iteration % 5))),
        random);
    SCOPED_TRACE(text);
    TestDatabase database = empty;
    ASSERT_EQ(database.apply_script(text).message, "");
    const auto call =
        std::get<0>(compile_statement(*database.catalog, "CALL p($1,$2,$3,$4,$5,$6)"));
    program::ExecutionContext context = database.context;
    context.catalog = database.catalog.get();
    context.transaction = &transaction;
    constexpr std::array<ShardIndex, 2> kShardCounts{3, 2};
    context.shard_counts = std::span(kShardCounts).first(iteration % 3);
    for (int run = 0; run < 12; ++run) {
      const Row arguments = generate_arguments(random);
      const auto& procedure = run % 3 == 0 ? *call : *database.catalog->find_procedure("p");
      context.max_steps = program::kMaxSteps;
      const TemplateComparison result =
          compare_template(procedure, arguments, context, run % 2 == 0);
      write_only_count += result.is_write_only;
      template_count += result.is_template_used;
      guarded_count += result.is_template_used && result.guard_count > 1;
      if (result.is_template_used) {
        context.max_steps = result.step_count - 1;
        program::WriteSet writes;
        EXPECT_FALSE(run_write_template(procedure, arguments, context, true, writes));
      }
    }
  }
  EXPECT_GT(template_count, 4000);
  EXPECT_GT(template_count, write_only_count * 2 / 3);
  EXPECT_GT(guarded_count, 2000);
}

}  // namespace
}  // namespace firmdb::sql
