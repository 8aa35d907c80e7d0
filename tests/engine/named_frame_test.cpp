// A query that names a lost frame fails, however it names it.
#include "tests/engine/history_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;
using Rows = std::vector<Row>;

/// Sensors 0 and 1 have frames 0 to 9, but sensor 1 has lost frame 5.
class NamedFrameTest : public HistoryTest {
 public:
  NamedFrameTest() {
    define(
        "CREATE TABLE mark (site int, n int, t timestamptz, PRIMARY KEY (site, n)) "
        "WITH (site_column = site)");
    start_time = cluster.get_time();
    publish_until(4);
    run_until(get_frame_time(5));
    publish_frame(1, 0, 5);
    run_for(1ms);
    publish_until(9);
  }

  void renew_sensors() {
    publish_rows(1, {{1, 0, cluster.get_time(), 0.0}, {1, 1, cluster.get_time(), 0.0}});
    run_for(1ms);
  }

  /// Replaces {0} by frame 2, {1} by `frame`, and {2} by frame 0.
  [[nodiscard]] std::string format_query(std::string_view query, int frame) const {
    return fmt::format(fmt::runtime(query), format_frame(2), format_frame(frame), format_frame(0));
  }
};

TEST_F(NamedFrameTest, EveryFormOfAListNamesItsFrames) {
  for (const char* condition :
       {"at = ANY (ARRAY[{0}] || {1})", "at IN (SELECT unnest(ARRAY[{0}, {1}, NULL]))",
        "at = {0} OR at IN (SELECT {1})", "(id, at) IN ((1, {0}), (1, {1}), (0, {2}))",
        "(id, at) IN (SELECT 1, unnest FROM unnest(ARRAY[{0}, {1}]))", "at = {1} OR frame = 2",
        "at = {1} OR at BETWEEN {0} AND {0}", "at = {0} OR (at = {1} AND frame IS NOT NULL)",
        "at = {0} OR at IS NOT DISTINCT FROM {1}", "NOT at NOT IN ({0}, {1})"}) {
    const std::string query = std::string(
                                  "SELECT sum(frame) FROM phasor_history WHERE site = 1 AND id = 1 "
                                  "AND at >= {2} AND (") +
                              condition + ")";
    EXPECT_THAT(get_stale_message(format_query(query, 5)), HasSubstr("has no data")) << condition;
    EXPECT_EQ(query_rows(0, format_query(query, 6)), (Rows{{8.0}})) << condition;
    EXPECT_EQ(query_rows(0, format_query(query + " AND is_fresh(at)", 5)), (Rows{{2.0}}));
    renew_sensors();
  }
}

TEST_F(NamedFrameTest, FrameOfAnotherSensorOrOutsideTheRangeIsNotRequired) {
  for (const char* condition :
       {"at >= {2} AND (id, at) IN ((1, {0}), (0, {1}))",
        "at >= {2} AND (id, at) IN (SELECT * FROM unnest(ARRAY[1, 0], ARRAY[{0}, {1}]))",
        "at >= {2} AND CASE WHEN now() IS NULL THEN at = to_timestamp(1 / 0) ELSE (id, at) IN ((1, "
        "{0}), (0, {1})) END",
        "at >= {2} AND (id = 0 OR at < {1}) AND (at = {1} OR frame = 2 AND id = 1)"}) {
    EXPECT_EQ(
        query_rows(
            0, format_query(std::string("SELECT sum(frame) FROM phasor_history WHERE ") + condition,
                            5)),
        (Rows{{7.0}}))
        << condition;
  }
}

TEST_F(NamedFrameTest, ListWaitsForALateFrame) {
  const Submission reader = submit_sql(
      0, select_frames(format_query("at >= {2} AND at IN (SELECT {1})", 12)), {.timeout = 300ms});
  publish_until(12);
  EXPECT_EQ(wait_for_answer(reader).result.rows, list_frames(12, 12));
}

TEST_F(NamedFrameTest, CorrelatedSubqueryCannotGiveAFrame) {
  const std::string query = format_query(
      "SELECT count(*) FROM phasor_history WHERE at >= {2} AND EXISTS (SELECT 1 FROM mark WHERE t "
      "= "
      "at)",
      0);
  EXPECT_THAT(run_sql(0, query).error.message, HasSubstr("would omit a missing frame"));
  EXPECT_EQ(query_rows(0, query + " AND is_fresh(at)"), (Rows{{0}}));
}

TEST_F(NamedFrameTest, JoinOnTheTimeRequiresTheFramesOfBothSides) {
  for (const char* tables : {"phasor_history a JOIN phasor_history b USING (site, at)",
                             "phasor_history b JOIN phasor_history a USING (site, at)"}) {
    for (const char* range : {"at BETWEEN {0} AND {1}", "a.at BETWEEN {0} AND {1}",
                              "a.at BETWEEN {0} AND {1} AND b.at BETWEEN {0} AND {1}",
                              "b.at BETWEEN {0} AND {1} AND b.frame >= 0"}) {
      const std::string query = fmt::format(
          "SELECT count(*) FROM {} WHERE site = 1 AND a.id = 0 AND b.id = 1 AND {}", tables, range);
      EXPECT_THAT(get_stale_message(format_query(query, 7)), HasSubstr("(1, 1) of phasor has no"));
      EXPECT_EQ(query_rows(0, format_query(query, 4)), (Rows{{3}})) << query;
      renew_sensors();
    }
  }
}

TEST_F(NamedFrameTest, JoinNamesTheFramesOfARelationThatHasItsOwnRange) {
  query_rows(0, format_query("INSERT INTO mark VALUES (0, 0, {1})", 5));
  for (const char* tables : {"phasor_history h, mark m", "mark m, phasor_history h"}) {
    EXPECT_THAT(get_stale_message(format_query(
                    std::string("SELECT count(*) FROM ") + tables +
                        " WHERE h.site = 1 AND h.id = 1 AND h.at = m.t AND h.at >= {2}",
                    0)),
                HasSubstr("has no data"));
  }
}

TEST_F(HistoryTest, DistantFramesReadNoSamplesBetweenThem) {
  publish_until(99, 250);
  const std::string frames =
      fmt::format("at IN ({}, {}, {})", format_frame(0), format_frame(50), format_frame(99));
  for (const SiteId home : {0, 1}) {
    EXPECT_EQ(query_rows(home, "SELECT count(*), sum(frame) FROM phasor_history WHERE " + frames),
              (Rows{{750, 250.0 * 149}}));
  }
  EXPECT_EQ(query_rows(0, select_frames(frames)), (Rows{{0}, {50}, {99}}));
}

TEST_F(HistoryTest, SampleSpreadComparesTheFramesThatAreUsed) {
  define(R"(CREATE PROCEDURE compare(a timestamptz, b timestamptz) LANGUAGE plpgsql
      SET max_sample_spread = '10ms' AS $$ BEGIN
        PERFORM frame FROM phasor_history WHERE site = 1 AND id = 0 AND at = a;
        PERFORM avg(frame) FROM phasor_history WHERE site = 1 AND id = 1 AND at <= b;
      END $$)");
  const auto compare_frames = [&](int first, int second) {
    return run_sql(0,
                   fmt::format("CALL compare({}, {})", format_frame(first), format_frame(second)));
  };
  publish_until(12);
  EXPECT_THAT(compare_frames(12, 10), is_aborted(Reason::kStaleReading));
  publish_until(17, 1);
  EXPECT_THAT(compare_frames(11, 11), is_committed());
}

TEST_F(HistoryTest, RetirementAbortsAWriterThatHasReadAClosedFrame) {
  int frame = 0;
  for (const char* sensors : {"id = 0", "id < 1"}) {
    publish_until(frame += 30);
    const Submission writer = submit_sql(
        0,
        fmt::format("UPDATE feeder SET load_kw = (SELECT count(*) FROM phasor_history WHERE site "
                    "= 1 AND {} AND at = {}) WHERE site = 2 AND id = 0",
                    sensors, format_frame(frame)));
    run_until_sent<site::ReadBatch<site::ReadReply>>(1);
    const Decision retirement = run_sql(1, "DELETE FROM phasor WHERE site = 1 AND id = 0");
    const Decision decision = wait_for_answer(writer);
    ASSERT_THAT(retirement, is_committed());
    EXPECT_FALSE(decision.status == Status::kCommitted && get_load(2, 0) == 1 &&
                 decision.timestamp > retirement.timestamp)
        << sensors;
  }
}

TEST_F(NamedFrameTest, JoinOnTheTimeReadsEachSensorOnce) {
  constexpr int kPairCount = 3000;
  const int frame = 11;
  run_until(get_frame_time(frame));
  std::vector<Row> rows;
  rows.reserve(2 * std::size_t{kPairCount});
  for (int id = 0; id < kPairCount; ++id) {
    rows.push_back({1, 10'000 + id, get_frame_time(frame), 1.0});
    rows.push_back({1, 20'000 + id, get_frame_time(frame), 2.0});
  }
  publish_rows(1, rows);
  run_for(50ms);
  EXPECT_EQ(
      query_rows(1, format_query("SELECT sum(b.frame) FROM phasor_history a, phasor_history b "
                                 "WHERE a.site = 1 AND a.id BETWEEN 10000 AND 19999 AND "
                                 "a.at >= {1} AND b.site = 1 AND b.id = a.id + 10000 AND "
                                 "b.at = a.at",
                                 frame)),
      (Rows{{2.0 * kPairCount}}));
}

}  // namespace
}  // namespace firmdb::sim
