// The definitions and queries of a history relation that the compiler rejects.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

constexpr const char* kCreateFlow =
    "CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8) "
    "WITH (site_column = site, time_column = at, valid_for = '1s', history = '10s')";

class HistoryDefinitionTest : public testing::Test {
 public:
  std::string apply_script(std::string_view script) {
    return database.apply_script(script).message;
  }
  std::string define_query(std::string_view query) {
    return apply_script(fmt::format(
        "CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN {}; END $$", query));
  }

  TestDatabase database{kCreateFlow};
};

TEST_F(HistoryDefinitionTest, RejectsInvalidOptionsAndNames) {
  const std::string columns = "(site int PRIMARY KEY, at timestamptz) WITH (site_column = site";
  const std::string reading = columns + ", time_column = at, valid_for = '1s'";
  for (const auto& [script, message] : std::vector<std::pair<std::string, std::string>>{
           {"CREATE TABLE t " + columns + ", history = '1s')", "not a reading table"},
           {"CREATE TABLE t " + reading + ", history = 'long')", "history must be an interval"},
           {"CREATE TABLE " + std::string(56, 't') + reading + ", history = '1s')", "55 bytes"},
           {"CREATE TABLE flow_history " + columns + ")", "both a table and the history of flow"},
           {fmt::format("CREATE TABLE t {}); CREATE TABLE t_history {}); "
                        "ALTER TABLE t SET (history = '1s')",
                        reading, columns),
            "both a table and the history of t"},
           {"ALTER TABLE flow SET (history = '0s')", "above 0"},
           {"ALTER TABLE flow SET (history = '1s', history = '2s')", "exactly one value"},
           {"ALTER TABLE flow RESET (history = '1s')", "without a value"}}) {
    EXPECT_THAT(apply_script(script), HasSubstr(message)) << script;
  }
}

TEST_F(HistoryDefinitionTest, JoinNeedsAStartInTheOrderOfVersion7) {
  ASSERT_EQ(apply_script("CREATE TABLE angle (site int, bus int, at timestamptz, "
                         "PRIMARY KEY (site, bus)) WITH (site_column = site, time_column = at, "
                         "valid_for = '1s', history = '10s')"),
            "");
  const std::string query =
      "PERFORM 1 FROM angle_history r, angle_history a WHERE r.bus = 0 AND r.at >= now() AND "
      "a.site = r.site AND a.at = r.at AND a.bus = ANY (ARRAY[1.5]::float8[])";
  EXPECT_THAT(define_query(query), HasSubstr("discarded samples"));
  EXPECT_EQ(define_query(query + " AND a.at >= now()"), "");
}

TEST_F(HistoryDefinitionTest, RejectsQueriesThatCouldBeSilentlyWrong) {
  for (const auto& [query, message] : std::vector<std::pair<std::string, std::string>>{
           {"DELETE FROM flow_history", "only SELECT"},
           {"PERFORM 1 FROM flow_history WHERE now() - at < '1h'", "discarded samples"},
           {"PERFORM 1 FROM flow_history WHERE at > now() OR mw > 1", "discarded samples"},
           {"PERFORM 1 FROM flow_history a JOIN flow_history b USING (at)", "discarded samples"},
           {"PERFORM mw FROM flow_history GROUP BY site", "must appear in GROUP BY"},
           {"PERFORM 1 FROM flow WHERE last_known(mw)", "time column"},
           {"PERFORM 1 FROM flow WHERE last_known(at) AND is_fresh(at)", "both"},
           {"PERFORM last_known(at) FROM flow", "by AND"},
           {"DELETE FROM flow WHERE last_known(at)", "cannot use last_known()"}}) {
    EXPECT_THAT(define_query(query), HasSubstr(message)) << query;
  }
  EXPECT_EQ(define_query("PERFORM mw FROM flow_history WHERE now() - at < '1h' AND at > now() - "
                         "interval '1s' GROUP BY site, at"),
            "");
}

TEST_F(HistoryDefinitionTest, CannotBeRemovedWhileAProcedureNeedsIt) {
  for (const char* query :
       {"PERFORM 1 FROM flow_history", "PERFORM 1 FROM flow WHERE last_known(at)"}) {
    EXPECT_EQ(define_query(query), "");
    EXPECT_THAT(apply_script("ALTER TABLE flow RESET (history)"), HasSubstr("procedure p depends"));
  }
}

TEST_F(HistoryDefinitionTest, StoresOneStatementForEachChangedOption) {
  for (const char* action : {"SET (history = '1min', valid_for = '2s')", "RESET (history)",
                             "ADD n int", "SET (history = '5s')"}) {
    EXPECT_EQ(apply_script(fmt::format("ALTER TABLE flow {}", action)), "");
  }
  EXPECT_EQ(database.catalog->source.definitions.at(0).sql,
            kCreateFlow + std::string(";\nALTER TABLE \"flow\" ADD COLUMN n int;\n"
                                      "ALTER TABLE \"flow\" SET (history = '5s');\n"
                                      "ALTER TABLE \"flow\" SET (valid_for = '2s')"));
}

}  // namespace
}  // namespace firmdb::sql
