// tests/postgres/queries.sql compares the values of array expressions with PostgreSQL's.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "program/arrays.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class ArrayTest : public testing::Test {
 public:
  ArrayTest() {
    for (std::int64_t id = 0; id < 10; ++id) {
      database.put_row("feeder", {id % 2, id, 10 * id});
    }
  }

  TestDatabase database{R"(
      CREATE TABLE feeder (site int, id int, kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
      CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
        WITH (site_column = site, time_column = at, valid_for = '1s');
      CREATE PROCEDURE shed(p_site int, p_ids int[]) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE feeder SET kw = kw - 1 WHERE site = p_site AND id = ANY (p_ids);
      END $$;
      CREATE PROCEDURE select_feeders(p_site int) LANGUAGE plpgsql AS $$ DECLARE ids int[]; BEGIN
        SELECT array_agg(id) INTO ids FROM (SELECT id FROM feeder WHERE site = p_site ORDER BY kw DESC LIMIT 2) f;
        PERFORM trigger_transaction(shed(p_site, ids));
      END $$;
      CREATE PROCEDURE square_all(INOUT numbers bigint[]) LANGUAGE plpgsql AS $$
      DECLARE squares bigint[] := '{}'; n bigint; BEGIN
        FOR n IN SELECT unnest(numbers) LOOP squares := squares || n * n; END LOOP;
        numbers := squares || cardinality(numbers) || numbers[1];
      END $$;
      CREATE PROCEDURE square_twice(OUT result float8[]) LANGUAGE plpgsql AS $$
      DECLARE numbers bigint[] := ARRAY[3]; BEGIN
        CALL square_all(numbers);
        result := numbers || 0.5;
      END $$)"};
};

TEST_F(ArrayTest, CheckPassesAnArrayToItsChild) {
  const Transaction check = database.run_transaction("CALL select_feeders(1)");
  ASSERT_THAT(check.effects.triggers, SizeIs(1));
  const Row& arguments = check.effects.triggers[0].invocation.arguments;
  EXPECT_EQ(arguments, (Row{1, "{9,7}"}));

  const Transaction child = database.run_transaction("CALL shed($1, $2)", arguments);
  EXPECT_THAT(child.reads, IsEmpty());
  EXPECT_THAT(child.effects.writes, SizeIs(2));
  EXPECT_EQ(database.run_query("SELECT kw FROM feeder WHERE site = 1"), "10; 30; 50; 69; 89");
}

TEST_F(ArrayTest, UpdateChangesEachRowOnce) {
  for (const Value& ids : Row{"{ 3, 3,NULL , 4, 100}", "{}", Null{}}) {
    EXPECT_EQ(database.run_query("CALL shed(1, $1)", {ids}), "");
  }
  EXPECT_EQ(database.run_query("SELECT sum(kw) FROM feeder"), "449");
  EXPECT_EQ(database.run_query(R"(DO $$ DECLARE ids int[] := '{1,5}'; n bigint; BEGIN
        SELECT kw INTO STRICT n FROM feeder WHERE site = 1 AND id = ANY (ids);
        UPDATE feeder SET kw = 0 WHERE site = 0 AND id = 0; END $$)"),
            "ERROR: query returned more than one row");
}

TEST_F(ArrayTest, KeysInAnArrayAreReadByKey) {
  const Transaction query = database.run_transaction(
      "SELECT id FROM feeder WHERE site = ANY ($1) AND id = ANY ($2)", {"{0,1,99}", "{5,2}"});
  EXPECT_EQ(query.to_string(), "2; 5");
  EXPECT_THAT(query.reads, SizeIs(4));
  const Transaction join = database.run_transaction(
      "SELECT kw FROM unnest($1::int[], $2::int[]) AS k (site, id) JOIN feeder USING (site, id)",
      {"{0,1}", "{2,5}"});
  EXPECT_EQ(join.to_string(), "20; 50");
  EXPECT_EQ(join.round_count, 1);
  for (const Transaction* transaction : {&query, &join}) {
    EXPECT_THAT(transaction->reads, Each(testing::Truly([](const program::ReadRequest& read) {
                  return read.range.is_point();
                })));
  }
}

TEST_F(ArrayTest, ReadingThatAnArrayNamesMustExist) {
  database.put_row("flow", {0, 1, 5.0, kTestTime});
  constexpr std::string_view kSum = "SELECT sum(mw) FROM flow WHERE site = 0 AND id = ANY ($1)";
  EXPECT_EQ(database.run_query(kSum, {"{1}"}), "5");
  EXPECT_THAT(database.run_query(kSum, {"{1,2}"}), HasSubstr("(0, 2) of flow is missing"));
}

TEST_F(ArrayTest, VariablesAndOutputParametersHoldArrays) {
  EXPECT_EQ(database.run_query("CALL square_all($1)", {"{2,NULL,-3}"}), "{4,NULL,9,3,2}");
  EXPECT_EQ(database.run_query("CALL square_twice(NULL)"), "{9,1,3,0.5}");
}

TEST_F(ArrayTest, NegativeZeroEqualsZeroAndKeepsItsText) {
  const std::string arrays =
      "(SELECT ARRAY[z, 1e-10, z] AS a FROM unnest('{-0,0}'::float8[]) z) arrays";
  for (const auto& [query, expected] : {
           std::pair("SELECT a::text FROM {}", "{-0,1e-10,-0}; {0,1e-10,0}"),
           {"SELECT count(*) FROM {} WHERE a = '{{0,1e-10,-0}}'", "2"},
           {"SELECT count(*) FROM {} WHERE a IS DISTINCT FROM '{{0,1e-10,0}}'", "0"},
           {"SELECT count(nullif(a, '{{0,1e-10,0}}')) FROM {}", "0"},
           {"SELECT count(*) FROM {} WHERE a IN (SELECT '{{-0,1e-10,0}}'::float8[])", "2"},
           {"SELECT count(DISTINCT a) FROM {}", "1"},
           {"SELECT DISTINCT a FROM {}", "{-0,1e-10,-0}"},
           {"SELECT a, count(*) FROM {} GROUP BY a", "{-0,1e-10,-0}|2"},
       }) {
    EXPECT_EQ(database.run_query(fmt::format(fmt::runtime(query), arrays)), expected) << query;
  }
}

TEST_F(ArrayTest, TextsSurviveTheirLiteral) {
  const Row texts{"", "null", "a,b", " {x} ", R"(q"\)", "é", Null{}};
  const Transaction query =
      database.run_transaction("SELECT unnest($1::text[])", {program::format_array(texts)});
  ASSERT_THAT(query.outcome.result.rows, SizeIs(texts.size()));
  for (std::size_t index = 0; index < texts.size(); ++index) {
    EXPECT_EQ(query.outcome.result.rows[index], Row{texts[index]});
  }
}

TEST_F(ArrayTest, StepsGrowLinearlyWithTheElements) {
  for (std::int64_t id = 10; id < 20'000; ++id) {
    database.put_row("feeder", {2, id, id});
  }
  database.max_range_rows = 3000;
  const Transaction query = database.run_transaction(
      "SELECT count(*), sum(n) FROM unnest((SELECT array_agg(id) FROM feeder)) n");
  EXPECT_EQ(query.to_string(), "20000|199990000");
  EXPECT_LT(query.outcome.step_count, 20 * 20'000);

  Row multiples{Null{}};
  for (std::int64_t index = 0; index < 10'000; ++index) {
    multiples.emplace_back(3 * index);
  }
  EXPECT_EQ(database.run_query("SELECT count(*), count(kw = ANY ($1)) FROM feeder WHERE site = 2",
                               {program::format_array(multiples)}),
            "19990|6663");
}

TEST_F(ArrayTest, RejectsWhatItDoesNotSupport) {
  for (const auto& [statement, message] : {
           std::pair("CALL shed(0, '1,2')", "malformed array literal"),
           {"CALL shed(0, '{{1},{2}}')", "malformed array literal"},
           {"CALL shed(0, '{1,,2}')", "malformed array literal"},
           {R"(SELECT '{"a}'::text[])", "malformed array literal"},
           {R"(SELECT '{a\}'::text[])", "malformed array literal"},
           {"CALL shed(0, '{1.5}')", "invalid input syntax"},
           {"CALL shed(0, ARRAY[1.5])", "expected type integer[]"},
           {"CALL shed(0, ARRAY[1e10::bigint])", "out of range"},
           {"SELECT ARRAY[ARRAY[1]]", "one dimension"},
           {"SELECT ARRAY[1] < ARRAY[2]", "no order"},
           {"SELECT max(ARRAY[id]) FROM feeder", "no order"},
           {"SELECT least(ARRAY[id], '{1}') FROM feeder", "no order"},
           {"SELECT ARRAY[id] FROM feeder ORDER BY 1", "no order"},
           {"SELECT 1 < ANY ('{1}')", "= ANY and <> ALL"},
           {"SELECT 1 = ANY (1)", "expected an array"},
           {"SELECT (ARRAY[1])[1:2]", "slice"},
           {"SELECT id, unnest(ARRAY[1]) FROM feeder", "in FROM"},
           {"SELECT * FROM generate_series(1, 2)", "other than unnest"},
       }) {
    EXPECT_THAT(database.run_query(statement), HasSubstr(message)) << statement;
  }
  EXPECT_THAT(database.run_query("CALL shed(0, $1)", {7}), HasSubstr("is not of type integer[]"));
  EXPECT_THAT(
      database
          .apply_script("CREATE TABLE t (site int PRIMARY KEY, a int[]) WITH (site_column = site)")
          .message,
      HasSubstr("array"));
}

}  // namespace
}  // namespace firmdb::sql
