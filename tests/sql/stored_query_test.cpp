// A stored definition compiles, even if a new one with its text is rejected.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr const char* kTables = R"(
CREATE TABLE flow (site int, line int, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '1s', history = '10s');
CREATE TABLE mark (site int PRIMARY KEY, n int, t timestamptz) WITH (site_column = site);
CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN END $$)";

TEST(StoredQueryTest, QueryOfAnEarlierReleaseStillCompiles) {
  for (const char* body :
       {"PERFORM 1 FROM flow WHERE site = 0 AND EXISTS (SELECT 1 FROM mark WHERE n = line)",
        "PERFORM 1 FROM flow_history WHERE at > now() AND EXISTS (SELECT 1 FROM mark WHERE t = at)",
        "PERFORM 1 FROM unnest('{9,10}') AS n",
        "PERFORM (SELECT 1 FROM mark, unnest(ARRAY[n]) AS x) FROM mark",
        "ids := (SELECT ARRAY[(ARRAY[sum(8::bigint)])[1] / 2])"}) {
    const std::string procedure = fmt::format(
        "CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS $$ DECLARE ids bigint[]; BEGIN {}; "
        "END $$",
        body);
    TestDatabase database(kTables);
    EXPECT_NE(database.apply_script(procedure).message, "") << body;
    program::CatalogSource source = database.catalog->source;
    std::ranges::find(source.definitions, "p", &program::Definition::name)->sql = procedure;
    const auto compiled = compile_catalog(source);
    const auto* const error = std::get_if<Error>(&compiled);
    EXPECT_EQ(error != nullptr ? error->message : "", "") << body;
  }
}

TEST(StoredQueryTest, StartOfARangeOutranksTheKeysOfAList) {
  for (const char* tables :
       {"flow_history other, flow_history a", "flow_history a, flow_history other"}) {
    TestDatabase database(kTables);
    EXPECT_EQ(database.run_query(fmt::format(
                  "SELECT count(*) FROM {} WHERE a.at >= now() AND a.line IN (SELECT n FROM mark) "
                  "AND other.site = a.site AND other.at = a.at",
                  tables)),
              "0")
        << tables;
  }
}

TEST(StoredQueryTest, ChainOfJoinsOnTheTimeStartsAtTheRange) {
  TestDatabase database(kTables);
  program::CatalogSource source = database.catalog->source;
  std::ranges::find(source.definitions, "p", &program::Definition::name)->sql =
      "CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN "
      "PERFORM count(*) FROM flow_history other, flow_history reference, flow_history a "
      "WHERE a.at >= now() AND a.line IN (SELECT n FROM mark) AND reference.site = a.site AND "
      "reference.line = 0 AND reference.at = a.at AND other.site = reference.site AND "
      "other.at = reference.at; END $$";
  database.catalog = std::get<std::shared_ptr<const program::Catalog>>(compile_catalog(source));
  int range_count = 0;
  for (const program::ReadRequest& request : database.run_statement("CALL p()").reads) {
    if (const auto* const range = std::get_if<program::HistoryRange>(&request.sample_filter)) {
      EXPECT_FALSE(range->is_start_optional);
      ++range_count;
    }
  }
  EXPECT_GT(range_count, 0);
}

}  // namespace
}  // namespace firmdb::sql
