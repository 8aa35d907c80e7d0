// Which rules and branches run without reading their rows, and what a wrong prediction costs.
#include "tests/sql/template_comparison.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

class SpeculativeGuardsTest : public testing::Test {
 protected:
  SpeculativeGuardsTest() {
    database_.put_row("feeder", {0, 1, 10, "ok", false, 89.0});
    database_.put_row("feeder", {0, 2, 200, "ok", false, 0.0});
  }

  void define_procedure(std::string_view body) {
    ASSERT_EQ(database_
                  .apply_script(fmt::format("CREATE OR REPLACE PROCEDURE p(k int, n int) LANGUAGE "
                                            "plpgsql AS $$ DECLARE v bigint; BEGIN {} END $$",
                                            body))
                  .message,
              "");
  }

  void define_rule(std::string_view condition, std::string_view arguments = "OLD.kw, NEW.kw") {
    define_procedure("UPDATE feeder SET kw = kw + n WHERE site = 0 AND id = k;");
    ASSERT_EQ(database_
                  .apply_script(fmt::format("CREATE OR REPLACE RULE r AS ON UPDATE TO feeder WHERE "
                                            "{} DO ALSO SELECT trigger_transaction(trip({}))",
                                            condition, arguments))
                  .message,
              "");
  }

  /// Returns "mispredictions/reads/firings".
  std::string call_procedure(std::int64_t key, std::int64_t amount) {
    last_ = database_.run_transaction("CALL p($1, $2)", {key, amount});
    EXPECT_EQ(last_.to_string(), "");
    return fmt::format("{}/{}/{}", last_.misprediction_count, last_.reads.size(),
                       last_.effects.triggers.size());
  }

  bool is_template_used(std::int64_t key, std::int64_t amount) {
    program::ExecutionContext context = database_.context;
    context.catalog = database_.catalog.get();
    context.predictions = &database_.predictions;
    return compare_template(*database_.catalog->find_procedure("p"), {key, amount}, context)
        .is_template_used;
  }

  TestDatabase database_{R"(
      CREATE TABLE feeder (site int, id int, kw bigint NOT NULL, state text, is_open boolean, mw float8,
          PRIMARY KEY (site, id)) WITH (site_column = site);
      CREATE PROCEDURE trip(a bigint, b bigint) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$)"};
  Transaction last_;
};

TEST_F(SpeculativeGuardsTest, ConditionOnTheChangeNeedsNoGuard) {
  define_rule("NEW.kw < OLD.kw");
  EXPECT_TRUE(is_template_used(1, 5));
  EXPECT_EQ(call_procedure(1, 5), "0/0/0");
  EXPECT_TRUE(last_.effects.guards.empty());
  EXPECT_FALSE(is_template_used(1, -5));
  EXPECT_EQ(call_procedure(1, -5), "0/1/1");
  EXPECT_EQ(last_.effects.triggers.at(0).invocation.arguments, (Row{15, 10}));
}

TEST_F(SpeculativeGuardsTest, ThresholdRuleFiresWithTheValuesOfTheRejection) {
  define_rule("NEW.kw >= 100 AND OLD.kw < 100");
  EXPECT_TRUE(is_template_used(1, 89));
  EXPECT_EQ(call_procedure(1, 89), "0/0/0");
  EXPECT_EQ(call_procedure(1, 1), "1/0/1");
  EXPECT_EQ(last_.effects.triggers.at(0).invocation.arguments, (Row{99, 100}));
  EXPECT_EQ(call_procedure(2, 1), "1/0/0");
  EXPECT_EQ(call_procedure(2, 1), "0/0/0");
}

TEST_F(SpeculativeGuardsTest, FiringWithKeyArgumentsReadsNothing) {
  define_rule("NEW.kw > 100", "NEW.site, NEW.id");
  EXPECT_EQ(call_procedure(2, 1), "1/0/1");
  EXPECT_EQ(call_procedure(2, 1), "0/0/1");
  EXPECT_EQ(last_.effects.triggers.at(0).invocation.arguments, (Row{0, 2}));
}

TEST_F(SpeculativeGuardsTest, ThresholdOfADouble) {
  define_rule("NEW.mw >= 90.5 AND OLD.mw < 90.5", "(OLD.mw * 100)::bigint, (NEW.mw * 100)::bigint");
  define_procedure(R"(UPDATE feeder SET mw = CASE WHEN mw > 99 THEN mw - 0.5 ELSE mw + n * 0.25 END
      WHERE site = 0 AND id = k;)");
  EXPECT_TRUE(is_template_used(1, 5));
  EXPECT_EQ(call_procedure(1, 5), "0/0/0");
  EXPECT_EQ(call_procedure(1, 1), "1/0/1");
  EXPECT_EQ(last_.effects.triggers.at(0).invocation.arguments, (Row{9025, 9050}));
}

TEST_F(SpeculativeGuardsTest, MissingRowFiresNothing) {
  define_rule("true", "NEW.site, NEW.id");
  EXPECT_EQ(call_procedure(1, 1), "0/0/1");
  EXPECT_EQ(call_procedure(3, 1), "1/1/0");
}

TEST_F(SpeculativeGuardsTest, TransitionOfAnotherColumnCostsNothing) {
  for (const std::string_view condition :
       {"NEW.is_open AND NOT OLD.is_open", "NEW.state <> OLD.state",
        "NEW.state IS DISTINCT FROM OLD.state"}) {
    define_rule(condition);
    EXPECT_TRUE(is_template_used(1, 1)) << condition;
    EXPECT_EQ(call_procedure(1, 1), "0/0/0") << condition;
    EXPECT_TRUE(last_.effects.guards.empty()) << condition;
  }
}

TEST_F(SpeculativeGuardsTest, RuleOnOneKeyLeavesTheTemplateToOtherRows) {
  define_rule("NEW.site = 0 AND NEW.id = 2 AND NEW.kw > 100");
  EXPECT_TRUE(is_template_used(1, 1));
  EXPECT_FALSE(is_template_used(2, 1));
  EXPECT_EQ(call_procedure(2, 1), "1/0/1");
}

TEST_F(SpeculativeGuardsTest, SelectedValueSelectsBranchAndBecomesAnAddition) {
  define_procedure(R"(SELECT kw INTO v FROM feeder WHERE site = 0 AND id = k;
      UPDATE feeder SET kw = CASE WHEN v > 100 THEN v - n ELSE v + n END,
          state = CASE WHEN kw > 100 THEN 'shed' ELSE state END WHERE site = 0 AND id = k;)");
  EXPECT_TRUE(is_template_used(1, 5));
  EXPECT_EQ(call_procedure(1, 5), "0/0/0");
  EXPECT_EQ(call_procedure(2, 5), "1/0/0");
  EXPECT_EQ(call_procedure(2, 5), "0/0/0");
  EXPECT_EQ(database_.run_query("SELECT kw, state FROM feeder"), "15|ok; 190|shed");
}

TEST_F(SpeculativeGuardsTest, BranchThatWritesNothingReadsAndLearns) {
  define_procedure(R"(SELECT kw INTO v FROM feeder WHERE site = 0 AND id = k;
      IF v < 100 THEN RETURN; END IF;
      UPDATE feeder SET kw = kw - n WHERE site = 0 AND id = k;)");
  EXPECT_EQ(call_procedure(1, 5), "1/1/0");
  EXPECT_EQ(call_procedure(1, 5), "0/1/0");
  EXPECT_TRUE(last_.effects.guards.empty());
  database_.put_row("feeder", {0, 1, 300, "ok", false, 0.0});
  call_procedure(1, 5);
  EXPECT_EQ(call_procedure(1, 5), "0/0/0");
}

TEST_F(SpeculativeGuardsTest, NonlinearConditionsReadInOneRound) {
  define_procedure(R"(SELECT kw INTO v FROM feeder WHERE site = 0 AND id = 1;
      SELECT kw INTO n FROM feeder WHERE site = 0 AND id = 2;
      IF v % 2 = 0 THEN k := 2; END IF;
      IF n * 1.5 > 3 THEN UPDATE feeder SET state = 'x' WHERE site = 0 AND id = k; END IF;)");
  EXPECT_EQ(call_procedure(1, 0), "0/2/0");
  EXPECT_EQ(last_.round_count, 1);
}

}  // namespace
}  // namespace firmdb::sql
