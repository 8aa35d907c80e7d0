// Which rules CREATE RULE and later scripts reject, because a failed child could not be retried.
#include <gmock/gmock.h>

#include "sql/catalog_builder.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kSchema = R"(
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE run_log (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, kw float8) WITH (site_column = site);
CREATE PROCEDURE trip(p_site integer) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE feeder SET kw = 0 WHERE site = p_site; END $$;
CREATE PROCEDURE shed(p_kw float8) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE feeder SET kw = kw - p_kw; END $$;
CREATE PROCEDURE read_log() LANGUAGE plpgsql AS $$ BEGIN
  IF EXISTS (SELECT 1 FROM (SELECT id FROM run_log) AS entry) THEN RETURN; END IF; END $$;
CREATE PROCEDURE delegate() LANGUAGE plpgsql AS $$ BEGIN
  PERFORM trigger_transaction(trip(0), contingency => read_log()); END $$;
CREATE PROCEDURE start_shed() LANGUAGE plpgsql AS $$ BEGIN
  PERFORM trigger_transaction(shed(1)); END $$;)";
constexpr const char* kLog = "INSERT INTO run_log VALUES (0, 1);";
constexpr const char* kTrip = "PERFORM trigger_transaction(trip(0));";
constexpr const char* kDebitAndTrip = "CALL shed(1); PERFORM trigger_transaction(trip(0));";

std::string make_procedure(std::string_view body, std::string_view name = "run_scheme") {
  return fmt::format(
      "CREATE OR REPLACE PROCEDURE {}() LANGUAGE plpgsql AS $$ DECLARE v_id integer; BEGIN {} END "
      "$$;",
      name, body);
}

std::string make_rule(std::string_view arguments = "run_scheme()") {
  return fmt::format(
      "CREATE OR REPLACE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction({})",
      arguments);
}

std::string find_defect(const std::string& body) {
  return TestDatabase(kSchema).apply_script(make_procedure(body) + make_rule()).message;
}

TEST(RetryShape, AcceptsChecksLogsAndLoneActions) {
  for (const std::string& body : {
           std::string("CALL shed(1);"),
           std::string("PERFORM trigger_transaction(shed(1), coupling => 'immediate');"
                       "PERFORM trigger_transaction(shed(2), coupling => 'deferred');"),
           fmt::format("{}{}{}", kLog, kTrip, kTrip),
           fmt::format("INSERT INTO run_log SELECT site, 1 FROM feeder; {}", kTrip),
           std::string("PERFORM trigger_transaction(shed(1), contingency => shed(2));"),
           std::string(
               "CALL start_shed(); PERFORM trigger_transaction(shed(2), idempotency_key => 1);"),
           std::string("FOR id IN 1..2 LOOP PERFORM trigger_transaction(start_shed()); END LOOP;"),
       }) {
    EXPECT_EQ(find_defect(body), "") << body;
  }
}

TEST(RetryShape, RejectsOtherWritesBesideAChild) {
  for (const char* write : {"UPDATE feeder SET kw = 0;", "DELETE FROM run_log;", "CALL shed(1);",
                            "PERFORM trigger_transaction(shed(1), coupling => 'deferred');",
                            "INSERT INTO run_log VALUES (0, 1) ON CONFLICT DO NOTHING;",
                            "INSERT INTO run_log VALUES (0, 1) RETURNING id INTO v_id;"}) {
    EXPECT_THAT(find_defect(fmt::format("{}{}", write, kTrip)),
                AllOf(HasSubstr("rule overload: procedure run_scheme triggers a child and writes"),
                      HasSubstr("repeat => 'once'")))
        << write;
  }
}

TEST(RetryShape, RejectsAnInsertThatItOrADescendantReads) {
  for (const char* reader : {"CALL read_log();", "PERFORM trigger_transaction(delegate());",
                             "v_id := (SELECT max(id) FROM run_log);"}) {
    EXPECT_THAT(find_defect(fmt::format("{}{}{}", kLog, kTrip, reader)),
                HasSubstr("inserts into run_log"))
        << reader;
  }
  EXPECT_THAT(find_defect(fmt::format("INSERT INTO feeder VALUES (0, 1); {}", kTrip)),
              HasSubstr("inserts into feeder"));
}

TEST(RetryShape, RejectsSeveralCallsWithAnAmountAndNoKey) {
  for (const char* body :
       {"PERFORM trigger_transaction(shed(1)); PERFORM trigger_transaction(shed(2));",
        "CALL start_shed(); CALL start_shed();", "WHILE false LOOP CALL start_shed(); END LOOP;",
        "FOR v_id IN SELECT site FROM feeder LOOP PERFORM trigger_transaction(shed(1)); END LOOP;",
        "CALL start_shed(); IF v_id > 0 THEN CALL run_scheme(); END IF;"}) {
    EXPECT_THAT(find_defect(body), HasSubstr("give each call an idempotency_key")) << body;
  }
}

TEST(RetryShape, OtherPoliciesAcceptBothShapes) {
  TestDatabase database(kSchema +
                        make_procedure("CALL shed(1); CALL start_shed(); CALL start_shed();"));
  EXPECT_EQ(database.apply_script(make_rule("run_scheme(), repeat => 'once'")).message, "");
  EXPECT_EQ(database.apply_script(make_rule("run_scheme(), repeat => '1s'")).message, "");
  EXPECT_NE(database.apply_script(make_rule()).message, "");
  EXPECT_NE(database.apply_script(make_rule("trip(0), contingency => run_scheme()")).message, "");
}

TEST(RetryShape, RejectsALaterScriptThatCausesADefect) {
  TestDatabase database(
      kSchema + make_procedure("RETURN;", "child") +
      make_procedure(fmt::format("{} PERFORM trigger_transaction(child());", kLog)) + make_rule());
  const std::string table_rule =
      "CREATE RULE notify AS ON INSERT TO run_log DO ALSO SELECT trigger_transaction(trip(0){})";
  for (const std::string& script :
       {make_procedure(kDebitAndTrip), make_procedure("CALL read_log();", "child"),
        fmt::format(fmt::runtime(table_rule), "")}) {
    EXPECT_THAT(database.apply_script(script).message, HasSubstr("rule overload: ")) << script;
  }
  EXPECT_EQ(
      database.apply_script(fmt::format(fmt::runtime(table_rule), ", shadow => true")).message, "");
}

TEST(RetryShape, StoredRuleLoadsAndBlocksOnlyChangesToItself) {
  TestDatabase database(kSchema + make_procedure(kDebitAndTrip));
  database.catalog =
      apply_restored_definitions(*database.catalog,
                                 {{program::DefinitionKind::kRule, 0, "overload", make_rule()}})
          .catalog;
  for (const std::string& script : {make_procedure("RETURN;", "unrelated"),
                                    std::string("ALTER TABLE flow DISABLE RULE overload"),
                                    std::string("ALTER TABLE flow ENABLE RULE overload"),
                                    std::string("ALTER TABLE feeder ADD COLUMN note text"),
                                    std::string("CREATE ROLE viewer")}) {
    EXPECT_EQ(database.apply_script(script).message, "") << script;
    EXPECT_THAT(database.catalog->unretryable_rules, SizeIs(1)) << script;
  }
  EXPECT_NE(database.apply_script(make_rule()).message, "");
  EXPECT_NE(database.apply_script(make_procedure(fmt::format("{}{}", kDebitAndTrip, kLog))).message,
            "");
  EXPECT_EQ(database.apply_script(make_procedure(kTrip)).message, "");
  EXPECT_THAT(database.catalog->unretryable_rules, IsEmpty());
}

TEST(IdempotencyKey, AppliesOnlyToASeparateChildOfAProcedure) {
  TestDatabase database(kSchema);
  EXPECT_THAT(database.apply_script(make_rule("trip(0), idempotency_key => 'a'")).message,
              HasSubstr("applies only in a procedure"));
  EXPECT_THAT(database.run_query("SELECT trigger_transaction(trip(0), idempotency_key => 'a')"),
              HasSubstr("applies only in a procedure"));
  EXPECT_THAT(database
                  .apply_script(make_procedure("PERFORM trigger_transaction(trip(0), "
                                               "idempotency_key => 'a', coupling => 'immediate');"))
                  .message,
              HasSubstr("has no idempotency_key"));
}

TEST(IdempotencyKey, HasOneTo64BytesAndIsUniqueWithinItsProcedureAndSite) {
  const auto run_calls = [](std::string_view first, std::string_view second) {
    TestDatabase database(
        kSchema +
        make_procedure(fmt::format(
            "PERFORM trigger_transaction({}); PERFORM trigger_transaction({});", first, second)));
    return database.run_query("CALL run_scheme()");
  };
  constexpr const char* kFirst = "trip(0), idempotency_key => 7";
  EXPECT_EQ(run_calls(kFirst, "trip(0), idempotency_key => repeat('x', 64)"), "");
  EXPECT_EQ(run_calls(kFirst, "shed(0), idempotency_key => 7"), "");
  EXPECT_EQ(run_calls(kFirst, "trip(0), idempotency_key => 7, site => 1"), "");
  EXPECT_THAT(run_calls(kFirst, "trip(1), idempotency_key => '7', site => 0"),
              HasSubstr("two calls of trip have the idempotency_key '7'"));
  EXPECT_THAT(run_calls(kFirst, "trip(0), idempotency_key => repeat('x', 65)"),
              HasSubstr("has 65"));
  EXPECT_THAT(run_calls(kFirst, "trip(0), idempotency_key => ''"), HasSubstr("has 0"));
  EXPECT_THAT(run_calls(kFirst, "trip(0), idempotency_key => NULL"), HasSubstr("is NULL"));
}

}  // namespace
}  // namespace firmdb::sql
