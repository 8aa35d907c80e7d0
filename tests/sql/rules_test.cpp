// Readings, rules and triggered transactions, on the schema of examples/protection.sql.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "program/triggers.h"
#include "sql/script.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using namespace std::chrono_literals;
using program::RuleEvent;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<program::Datum> to_cells(const Row& row) {
  std::vector<program::Datum> cells(row.size());
  std::ranges::transform(row, cells.begin(), program::to_datum);
  return cells;
}

class RulesTest : public testing::Test {
 public:
  RulesTest() {
    const auto statements = split_script(read_source_file("examples/protection.sql"));
    for (const Statement& statement : std::get<0>(statements)) {
      if (statement.kind == StatementKind::kDefinition) {
        define_objects(statement.text);
      } else if (statement.kind == StatementKind::kQuery) {
        EXPECT_EQ(database.run_query(statement.text), "");
      }
    }
    database.put_row("line_flow", {0, 7, 1600, kTestTime - 100ms});
    database.put_row("line_flow", {1, 7, 1200, kTestTime});
    database.put_row("line_flow", {2, 7, 900, kTestTime - 500ms});
    database.put_row("feeder", {3, 17, 100, Value()});
    database.put_row("shed_plan", {0, 7, 0, 3, 17, 60});
  }

  void define_objects(std::string_view script) {
    EXPECT_EQ(database.apply_script(script).message, "");
  }

  [[nodiscard]] std::vector<std::string> match_rules(const char* table, RuleEvent event,
                                                     const Row& row) const {
    std::vector<const program::Rule*> rules;
    find_matching_rules(*database.catalog->find_table(table), event, row, rules);
    std::vector<std::string> names;
    std::ranges::transform(rules, std::back_inserter(names), &program::Rule::name);
    return names;
  }

  TestDatabase database;
};

TEST(TableRanks, FollowTheCascadesOfRules) {
  std::string script;
  for (const char* table : {"unused", "minor", "context", "source", "computed", "shadowed"}) {
    script += fmt::format(
        "CREATE TABLE {} (site integer PRIMARY KEY, mw integer, sampled_at timestamptz) WITH "
        "(site_column = site, time_column = sampled_at, valid_for = '1s');",
        table);
  }
  const TestDatabase database(script + R"(
    CREATE PROCEDURE note() LANGUAGE plpgsql AS $$ BEGIN END $$;
    CREATE PROCEDURE confirm() LANGUAGE plpgsql AS $$ BEGIN
      IF EXISTS (SELECT 1 FROM context) THEN PERFORM trigger_transaction(note(), criticality => 12); END IF;
    END $$;
    CREATE PROCEDURE inspect() LANGUAGE plpgsql AS $$ BEGIN CALL confirm(); END $$;
    CREATE RULE a AS ON UPDATE TO minor DO ALSO SELECT trigger_transaction(note());
    CREATE RULE b AS ON UPDATE TO source DO ALSO SELECT trigger_transaction(inspect(), criticality => 3);
    CREATE RULE c AS ON UPDATE TO computed DO ALSO SELECT trigger_transaction(note(), criticality => NEW.mw);
    CREATE RULE d AS ON UPDATE TO shadowed DO ALSO
      SELECT trigger_transaction(note(), criticality => 15, shadow => true);)");
  const std::map<std::string, int> expected{{"unused", 0},  {"minor", 8},     {"context", 12},
                                            {"source", 12}, {"computed", 15}, {"shadowed", 0}};
  for (const auto& [name, rank] : expected) {
    EXPECT_EQ(database.catalog->get_rank(database.catalog->find_table(name)->id), rank) << name;
  }
}

TEST_F(RulesTest, ReadingFiresCheckThatTriggersAction) {
  const Row reading = {0, 7, 1600.0, kTestTime};
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kReading, reading), ElementsAre("overload"));
  program::Trigger check;
  EXPECT_FALSE(evaluate_rule_action(*database.catalog->rules->list_rules()[0],
                                    to_cells(reading).data(), kTestSiteCount, check));
  EXPECT_EQ(check.invocation.procedure, "check_line");
  EXPECT_EQ(check.criticality, 15);
  EXPECT_EQ(check.deadline, 100ms);

  const Transaction checked =
      database.run_transaction("CALL check_line($1, $2, $3)", check.invocation.arguments);
  EXPECT_EQ(checked.round_count, 1);
  ASSERT_EQ(checked.effects.readings.size(), 2);
  EXPECT_EQ(checked.effects.readings.decode_all()[0].key, (Row{0, 7}));
  EXPECT_EQ(checked.effects.readings.decode_all()[0].expires_at, kTestTime + 400ms);
  EXPECT_EQ(checked.effects.readings.decode_all()[0].version, Timestamp{7});
  ASSERT_EQ(checked.effects.triggers.size(), 1);
  EXPECT_EQ(checked.effects.triggers[0].criticality, 8);

  EXPECT_EQ(database.run_transaction("CALL shed_load(0, 7)").reads.size(), 1);
  EXPECT_EQ(database.run_query("SELECT * FROM feeder"), "3|17|40|overload");
  EXPECT_THAT(database.run_query("CALL shed_load(0, 7)"), HasSubstr("feeder_load_kw_check"));
}

TEST_F(RulesTest, StaleReadingsFailUnlessSkipped) {
  const auto expired = database.run_transaction("SELECT mw FROM line_flow WHERE mw > 1000").outcome;
  EXPECT_EQ(expired.error.reason, Reason::kStaleReading);
  EXPECT_EQ(expired.awaited_reading.value().shard, ShardId{2});
  const auto missing = database.run_transaction("CALL check_line(0, 7, 5)").outcome;
  EXPECT_EQ(missing.error.message, "reading (site, line)=(5, 7) of line_flow is missing");
  EXPECT_FALSE(missing.awaited_reading);
  EXPECT_EQ(database.run_query("SELECT sum(mw) FROM line_flow WHERE site <> 2 AND line = 7"),
            "2800");
  EXPECT_EQ(database.run_query("SELECT sum(mw) FROM line_flow WHERE site IN (1, 2, 5) AND line = 7 "
                               "AND is_fresh(sampled_at)"),
            "1200");
}

TEST_F(RulesTest, RecordsEachInfluencingReadingOnce) {
  const Transaction transaction = database.run_transaction(R"(DO $$ BEGIN
      PERFORM mw FROM line_flow WHERE site < 2 AND mw < 0; CALL check_line(0, 7, 0); END $$)");
  EXPECT_EQ(transaction.effects.readings.size(), 2);
}

TEST_F(RulesTest, SampleSpreadAwaitsTheOldestReading) {
  define_objects(R"(CREATE PROCEDURE aligned() LANGUAGE plpgsql SET max_sample_spread = '50ms'
                    AS 'BEGIN CALL check_line(0, 7, 1); END')");
  EXPECT_EQ(database.run_transaction("CALL aligned()").outcome.awaited_reading.value().sampled_at,
            kTestTime - 100ms);
  database.put_row("line_flow", {0, 7, 1600, kTestTime - 50ms});
  EXPECT_EQ(database.run_query("CALL aligned()"), "");
}

TEST_F(RulesTest, MatchesByEventKeyAndCondition) {
  define_objects(R"(ALTER TABLE line_flow DISABLE RULE overload;
      CREATE RULE keyed AS ON INSERT TO line_flow WHERE NEW.site = 1 AND NEW.line IN (2, 3, 3) AND 1 / NEW.mw > 0
        DO SELECT trigger_transaction(shed_load(0, 0), repeat => 'once');
      CREATE RULE silent AS ON DELETE TO line_flow DO SELECT trigger_transaction(shed_load(OLD.site, 0));
      CREATE RULE periodic AS ON UPDATE TO firmdb_timer WHERE NEW.site = 4
        DO SELECT trigger_transaction(shed_load(NEW.site, 0), repeat => '1s'))");
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kReading, {1, 3, 2000.0, kTestTime}),
              ElementsAre("keyed"));
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kReading, {1, 3, -1.0, kTestTime}),
              ElementsAre());
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kReading, {1, 4, 1.0, kTestTime}), ElementsAre());
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kExpiry, {1, 3, 1.0, kTestTime}),
              ElementsAre("silent"));
  EXPECT_THAT(match_rules("firmdb_timer", RuleEvent::kTimer, {4, kTestTime}),
              ElementsAre("periodic"));
  EXPECT_EQ(database.catalog->rules->list_rules()[3]->repeat_interval, 1s);

  const Row failing = {1, 3, 0.0, kTestTime};
  EXPECT_THAT(match_rules("line_flow", RuleEvent::kReading, failing), ElementsAre("keyed"));
  program::Trigger trigger;
  EXPECT_EQ(evaluate_rule_action(*database.catalog->rules->list_rules()[1],
                                 to_cells(failing).data(), 12, trigger)
                .value()
                .message,
            "division by zero");
}

TEST_F(RulesTest, ThresholdsAgreeWithTheirConditions) {
  define_objects(R"(DROP RULE overload ON line_flow;
      CREATE RULE lt AS ON UPDATE TO line_flow WHERE NEW.mw < 5 DO SELECT trigger_transaction(shed_load(0, 0));
      CREATE RULE le AS ON UPDATE TO line_flow WHERE 5 >= NEW.mw DO SELECT trigger_transaction(shed_load(0, 0));
      CREATE RULE eq AS ON UPDATE TO line_flow WHERE NEW.mw = 5 DO SELECT trigger_transaction(shed_load(0, 0));
      CREATE RULE ge AS ON UPDATE TO line_flow WHERE NEW.line = 3 AND NEW.mw >= 5 DO SELECT trigger_transaction(shed_load(0, 0));
      CREATE RULE gt AS ON UPDATE TO line_flow WHERE NEW.mw > 5 DO SELECT trigger_transaction(shed_load(0, 0)))");
  const auto match_flow = [&](const Value& mw) {
    return match_rules("line_flow", RuleEvent::kReading, {1, 3, mw, kTestTime});
  };
  EXPECT_THAT(match_flow(4.0), ElementsAre("lt", "le"));
  EXPECT_THAT(match_flow(5.0), ElementsAre("le", "eq", "ge"));
  EXPECT_THAT(match_flow(6.0), ElementsAre("ge", "gt"));
  EXPECT_THAT(match_flow(Null{}), ElementsAre());
}

TEST_F(RulesTest, DurableRulesUseEveryCoupling) {
  define_objects(R"(CREATE TABLE log (site int PRIMARY KEY, entries text) WITH (site_column = site);
      CREATE PROCEDURE append(entry text) LANGUAGE plpgsql AS 'BEGIN UPDATE log SET entries = entries || entry; END';
      CREATE RULE a AS ON UPDATE TO feeder WHERE NEW.load_kw < OLD.load_kw
        DO SELECT trigger_transaction(append('d' || OLD.load_kw), coupling => 'deferred', deadline => '1s');
      CREATE RULE b AS ON UPDATE TO feeder
        DO SELECT trigger_transaction(append('i' || NEW.load_kw), coupling => 'immediate', criticality => 9);
      CREATE RULE c AS ON DELETE TO feeder DO SELECT trigger_transaction(append(OLD.id), coupling => 'sequential');
      CREATE RULE d AS ON INSERT TO feeder DO SELECT trigger_transaction(append(NEW.id)))");
  database.put_row("log", {0, ""});
  const Transaction transaction =
      database.run_transaction(R"(DO $$ BEGIN CALL shed_load(0, 7); CALL append('-');
      DELETE FROM feeder; INSERT INTO feeder VALUES (0, 1, 1); END $$)");
  EXPECT_EQ(database.run_query("SELECT entries FROM log"), "i40-d100");
  EXPECT_EQ(transaction.effects.inline_criticality, 9);
  EXPECT_EQ(transaction.effects.inline_deadline, 1s);
  ASSERT_EQ(transaction.effects.triggers.size(), 2);
  EXPECT_EQ(transaction.effects.triggers[0].coupling, Coupling::kSequential);
  EXPECT_EQ(transaction.effects.triggers[0].invocation.arguments, Row{"17"});
  EXPECT_EQ(transaction.effects.triggers[1].rule, "d");
}

TEST_F(RulesTest, TriggerArgumentsAreClampedOrRejected) {
  constexpr std::string_view kCall =
      R"(SELECT trigger_transaction(shed_load(0, 1), criticality => $1,
      deadline => $2, site => $3, contingency => shed_load(0, 2), contingency_reserve => '5ms'))";
  const program::Trigger trigger =
      database.run_transaction(kCall, {99, "1 hour", 11}).effects.triggers.at(0);
  EXPECT_EQ(trigger.criticality, kMaxCriticality);
  EXPECT_EQ(trigger.deadline, kMaxTimeout);
  EXPECT_EQ(trigger.site, 11);
  EXPECT_EQ(trigger.contingency.value().arguments, (Row{0, 2}));
  EXPECT_EQ(trigger.contingency_reserve, 5ms);
  EXPECT_FALSE(database.run_transaction(kCall, Row(3)).effects.triggers.at(0).criticality);
  EXPECT_THAT(database.run_query(kCall, {0, "-1s", 0}), HasSubstr("deadline is negative"));
  EXPECT_THAT(database.run_query(kCall, {0, "1s", 12}), HasSubstr("site 12 does not exist"));
}

TEST_F(RulesTest, ReadingsArePublishedAndValidated) {
  constexpr std::string_view kInsert = "INSERT INTO line_flow VALUES (0, $1, -5, now())";
  EXPECT_THAT(database.run_query(kInsert, {1}), HasSubstr("publish"));
  const InsertRows insert =
      std::get<0>(evaluate_insert_rows(*database.catalog, kInsert, {1}, kTestTime));
  EXPECT_THAT(insert.rows, ElementsAre(Row{0, 1, -5.0, kTestTime}));
  for (Row row : {Row{0, 1, HUGE_VAL, kTestTime}, Row{0, 1, 1.0, Value()}, Row{0, 1, 1.0},
                  Row{0, 1, 1.0, WallTime::max()}, Row{-1, 1, 1.0, kTestTime},
                  Row{0, true, 1.0, kTestTime}}) {
    EXPECT_TRUE(validate_row(*insert.table, row));
  }
}

}  // namespace
}  // namespace firmdb::sql
