// The graph of a table's rule conditions, compared with the interpreter.
#include <gtest/gtest.h>

#include "program/condition_graph.h"
#include "program/evaluator.h"
#include "tests/sql/grammar.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using program::Datum;

constexpr const char* kSchema = R"(
CREATE TABLE flow (site integer, line bigint, mw float8, mvar float8, tap smallint, label text,
                   sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN END $$;)";
constexpr std::size_t kColumnCount = 7;

std::vector<const program::Rule*> define_rules(TestDatabase& database,
                                               const std::vector<std::string>& conditions) {
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    // A constant subexpression may raise its error here.
    database.apply_script(
        fmt::format("CREATE RULE rule_{} AS ON UPDATE TO flow WHERE {} DO ALSO "
                    "SELECT trigger_transaction(trip());",
                    index, conditions[index]));
  }
  return database.catalog->rules->list_rules();
}

std::vector<Datum> to_cells(const Row& row) {
  std::vector<Datum> cells;
  std::ranges::transform(row, std::back_inserter(cells), program::to_datum);
  return cells;
}

Row draw_rows(std::mt19937& random) {
  const auto draw_value = [&](const Row& values) { return values[random() % values.size()]; };
  const Row reals{0.0, -0.0, 1.0, -2.5, 3.0, 7.0, 1e-200, 1e200, Null{}};
  Row row;
  for (int count = 0; count < 2; ++count) {
    row.insert(row.end(),
               {0, draw_value({0, 3, std::int64_t{1} << 53U, (std::int64_t{1} << 53U) + 1}),
                draw_value(reals), draw_value(reals), draw_value({0, -1, 2, 32'767, Null{}}),
                draw_value({"a", "b", Null{}}), kTestTime + Duration(random() % 3)});
  }
  return row;
}

TEST(ConditionGraph, CallsQuietOnlyWhatTheInterpreterFindsFalse) {
  const Grammar grammar{
      {'c',
       {"@f < @f", "@f >= @f", "@f = @f", "@i > @i", "@i <> @i", "@i <= @f", "(@c AND @c)",
        "(@c OR @c)", "NOT (@c)", "@r.mw IS NULL", "@r.label = 'a'", "@r.line > 9007199254740992",
        "NEW.sampled_at - OLD.sampled_at > interval '1us'"}},
      {'f',
       {"@r.mw", "@r.mw", "@r.mvar", "@r.mvar", "@r.mw", "3.0", "0", "(@f + @f)", "(@f - @i)",
        "(@r.mw * @f)", "(@r.mw / @f)", "sqrt(@r.mw)", "abs(@f)", "power(@r.mw, 2)",
        "greatest(@r.mw, @f)", "coalesce(@r.mvar, 1)", "CASE WHEN @c THEN @r.mw ELSE 1 END",
        "atan2(@r.mw, @r.mvar)"}},
      {'i',
       {"@r.tap", "@r.tap", "@r.line", "2", "(@r.tap + @i)", "(@i / @r.tap)", "(@r.line % 2)",
        "@r.mw::integer"}},
      {'r', {"NEW", "NEW", "NEW", "OLD"}}};
  std::mt19937 random(1);
  std::vector<std::string> conditions(200);
  std::ranges::generate(conditions, [&] { return expand_text(grammar, "@c", random); });
  TestDatabase database(kSchema);
  const std::vector<const program::Rule*> rules = define_rules(database, conditions);
  ASSERT_GT(rules.size(), 180);
  const program::ConditionGraph graph(rules, kColumnCount);

  std::size_t false_count = 0;
  std::size_t quiet_count = 0;
  for (int count = 0; count < 500; ++count) {
    const Row row = draw_rows(random);
    const std::vector<Datum> cells = to_cells(row);
    const std::vector<Datum> new_cells(cells.begin(), cells.begin() + kColumnCount);
    program::ConditionGraph::Evaluation evaluation(graph, cells.data(), true);
    program::ConditionGraph::Evaluation without_old(graph, new_cells.data(), false);
    for (std::size_t index = 0; index < rules.size(); ++index) {
      program::Execution execution;
      const bool is_false = evaluate_filter(execution, rules[index]->code->condition, cells.data())
                                .is_boolean(false) &&
                            !execution.error;
      const bool is_quiet = evaluation.is_quiet(index);
      ASSERT_TRUE(is_false || !(is_quiet || without_old.is_quiet(index))) << rules[index]->sql;
      false_count += is_false ? 1 : 0;
      quiet_count += is_quiet ? 1 : 0;
    }
  }
  // The rest have a NULL or a huge integer.
  EXPECT_GT(quiet_count, false_count * 3 / 4);
}

TEST(ConditionGraph, IndexOmitsTheQuietRulesOfEachVersion) {
  TestDatabase database(kSchema);
  define_rules(database, {"sqrt(NEW.mw * NEW.mw + NEW.mvar * NEW.mvar) > 4",
                          "sqrt(NEW.mw * NEW.mw + NEW.mvar * NEW.mvar) > 5",
                          "NEW.tap = 1 AND NEW.mw - OLD.mw > 1"});
  const Row row{0, 1, 3.0, 4.0, 1, "a", kTestTime, 0, 1, 2.5, 4.0, 1, "a", kTestTime};
  const auto list_candidates = [&](bool has_old_row) {
    std::vector<const program::Rule*> rules;
    database.catalog->find_table("flow")->rule_index->find_candidates(
        program::RuleEvent::kReading, to_cells(row).data(), rules, has_old_row);
    std::vector<std::string> names;
    std::ranges::transform(rules, std::back_inserter(names), &program::Rule::name);
    return names;
  };
  EXPECT_EQ(list_candidates(true), std::vector<std::string>{"rule_0"});
  EXPECT_EQ(list_candidates(false), (std::vector<std::string>{"rule_0", "rule_2"}));
  ASSERT_EQ(database.apply_script("DROP RULE rule_0 ON flow;").message, "");
  EXPECT_EQ(list_candidates(false), std::vector<std::string>{"rule_2"});
}

}  // namespace
}  // namespace firmdb::sql
