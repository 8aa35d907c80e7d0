// Queries of a history relation: ranges, frames, validation and last_known().
#include "base/timestamp.h"
#include "tests/engine/history_fixture.h"

namespace firmdb::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using Rows = std::vector<Row>;

constexpr double kNaN = std::numeric_limits<double>::quiet_NaN();

TEST_F(HistoryTest, ReturnsEachRangeInTimeOrderAtAnyHome) {
  publish_until(99);
  for (const auto& [first, last] : {std::pair{0, 99}, {0, 0}, {31, 33}, {64, 64}, {98, 99}}) {
    for (const SiteId home : {0, 1}) {
      EXPECT_EQ(query_rows(home, select_range(first, last)), list_frames(first, last));
    }
  }
  EXPECT_EQ(
      query_rows(0, select_frames(fmt::format("{} > at AND at > {} AND at >= {}", format_frame(9),
                                              format_frame(5), format_frame(-5)))),
      list_frames(6, 8));
  EXPECT_EQ(query_rows(0, select_range(5, 4)), Rows());
  EXPECT_EQ(query_rows(0, select_frames("at > NULL")), Rows());
}

TEST_F(HistoryTest, GroupsFiltersAndLimitsSeveralSensors) {
  publish_until(9, 3);
  EXPECT_EQ(query_rows(0,
                       "SELECT id, count(*), max(frame) FROM phasor_history WHERE frame < 8 AND "
                       "id <> 1 GROUP BY id"),
            (Rows{{0, 8, 7.0}, {2, 8, 7.0}}));
  EXPECT_EQ(query_rows(0, "SELECT id, frame FROM phasor_history LIMIT 2 OFFSET 9"),
            (Rows{{0, 9.0}, {1, 0.0}}));
  EXPECT_EQ(query_rows(0, fmt::format("SELECT id, frame FROM phasor_history WHERE at < {} ORDER BY "
                                      "at DESC, id DESC LIMIT 2 OFFSET 2",
                                      format_frame(5))),
            (Rows{{0, 4.0}, {2, 3.0}}));
  EXPECT_EQ(
      query_rows(0, select_frames(fmt::format("at IN ({}, {})", format_frame(7), format_frame(2)))),
      (Rows{{2}, {7}}));
}

TEST_F(HistoryTest, JoinsOnTheTimeInEitherOrder) {
  publish_until(9);
  define(
      "CREATE TABLE mark (site int, at timestamptz, PRIMARY KEY (site, at)) "
      "WITH (site_column = site)");
  query_rows(
      0, fmt::format("INSERT INTO mark VALUES (0, {}), (0, {})", format_frame(2), format_frame(7)));
  EXPECT_EQ(query_rows(0,
                       "SELECT frame FROM phasor_history h JOIN mark m ON h.at = m.at "
                       "WHERE h.site = 1 AND h.id = 0"),
            (Rows{{2.0}, {7.0}}));
  EXPECT_EQ(query_rows(0,
                       "SELECT sum(frame) FROM phasor_history h, mark m WHERE h.at BETWEEN m.at "
                       "- interval '20ms' AND m.at GROUP BY m.at"),
            (Rows{{6.0}, {26.0}}));
  EXPECT_EQ(query_rows(0, fmt::format("SELECT count(*), sum(a.frame - b.frame) FROM phasor_history "
                                      "a JOIN phasor_history b USING (site, at) WHERE site = 1 AND "
                                      "a.id = 0 AND b.id = 1 AND b.at > {}",
                                      format_frame(3))),
            (Rows{{6, 0.0}}));
  query_rows(0, fmt::format("INSERT INTO mark VALUES (0, {})", format_frame(-500)));
  EXPECT_THAT(get_stale_message("SELECT frame FROM phasor_history h JOIN mark m ON h.at = m.at "
                                "WHERE h.site = 1 AND h.id = 0"),
              HasSubstr("does not reach back"));
}

TEST_F(HistoryTest, ReadsALargeRangeInStepsAndRefusesOneBeyondTheLimit) {
  publish_until(99, 250);
  for (const SiteId home : {0, 1}) {
    EXPECT_EQ(query_rows(home, fmt::format("SELECT count(*), sum(frame * id) FROM phasor_history "
                                           "WHERE id < 150 AND at >= {}",
                                           format_frame(0))),
              (Rows{{15'000, 4950.0 * 11'175}}));
  }
  const Decision decision = run_sql(0, "SELECT count(*) FROM phasor_history");
  EXPECT_THAT(decision, is_aborted(Reason::kLimitExceeded));
  EXPECT_THAT(decision.error.message, HasSubstr("phasor_history"));
}

TEST_F(HistoryTest, ReadsOneFastSensorInSteps) {
  for (int batch = 0; batch < 50; ++batch) {
    run_for(10ms);
    Rows rows;
    for (int index = batch * 100; index < (batch + 1) * 100; ++index) {
      rows.push_back({1, 0, start_time + (index * 100us), static_cast<double>(index)});
    }
    publish_rows(1, rows);
  }
  run_for(20ms);
  EXPECT_EQ(query_rows(1, select_range(1, 24)), list_frames(200, 4800));
  EXPECT_EQ(query_rows(0, select_frames("true ORDER BY at DESC LIMIT 1 OFFSET 3000")),
            (Rows{{1999}}));
}

TEST_F(HistoryTest, FrameWaitsForALateStreamWithOneRestart) {
  publish_until(0);
  run_until(get_frame_time(5));
  const Submission reader = submit_sql(0, select_frames("at = " + format_frame(5)));
  for (int frame = 1; frame <= 6; ++frame) {
    run_for(kFramePeriod);
    EXPECT_FALSE(reader.answer->value && frame <= 5);
    publish_frame(1, 0, frame);
  }
  const Decision decision = wait_for_answer(reader);
  EXPECT_EQ(decision.result.rows, list_frames(5, 5));
  EXPECT_EQ(decision.timeline.attempt_count, 2);
  EXPECT_LT(reader.get_latency(), (5 * kFramePeriod) + (2 * kRoundTrip));
}

TEST_F(HistoryTest, FrameThatNeverComesNamesItsSensor) {
  publish_until(0);
  run_until(get_frame_time(1));
  publish_frame(1, 0, 1);
  const std::string all_sensors = "SELECT id FROM phasor_history WHERE at = " + format_frame(1);
  const Submission reader = submit_sql(0, all_sensors, {.timeout = 150ms});
  const Decision decision = wait_for_answer(reader);
  EXPECT_THAT(decision, is_aborted(Reason::kStaleReading));
  EXPECT_THAT(decision.error.message, HasSubstr("(site, id)=(1, 1) of phasor has not arrived"));
  EXPECT_GE(reader.get_latency(), decision.timeline.control_point);
  EXPECT_LE(reader.get_latency(), 150ms);

  publish_until(12);
  EXPECT_THAT(get_stale_message(all_sensors), HasSubstr("(1, 1) of phasor has no data"));
  EXPECT_EQ(query_rows(0, all_sensors + " AND is_fresh(at)"), (Rows{{0}}));
  EXPECT_THAT(get_stale_message("SELECT * FROM phasor_history WHERE site = 1 AND id = 7"),
              HasSubstr("(1, 7) of phasor is missing"));
}

TEST_F(HistoryTest, MissingDataIsAGap) {
  publish_until(1);
  run_until(get_frame_time(2));
  publish_frame(1, 0, 2, kNaN);
  run_for(1ms);
  publish_until(3);
  EXPECT_EQ(query_rows(0, select_range(0, 3)), (Rows{{0}, {1}, {3}}));
  EXPECT_THAT(get_stale_message(select_frames("at = " + format_frame(2))),
              HasSubstr("has no data"));
}

class HistoryWriterTest : public HistoryTest {
 public:
  /// Sums sensors of site 1 into a row of site 2, while they report every millisecond.
  Decision run_writer(std::string_view condition) {
    publish_until(9);
    const Submission writer = submit_sql(
        0,
        fmt::format("DO $$ DECLARE total bigint; BEGIN SELECT sum(frame) INTO total FROM "
                    "phasor_history WHERE site = 1 AND {}; UPDATE feeder SET load_kw = total WHERE "
                    "site = 2 AND id = 0; END $$",
                    condition),
        {.timeout = 200ms});
    while (!writer.answer->value) {
      publish_rows(1, {{1, 0, cluster.get_time(), 0.0}, {1, 1, cluster.get_time(), 0.0}});
      run_for(1ms);
    }
    latency = writer.get_latency();
    return wait_for_answer(writer);
  }

  Duration latency{};
};

TEST_F(HistoryWriterTest, LaterSamplesDoNotChangeAClosedRangeOfOneSensor) {
  const std::uint64_t validation_count = get_counter("validations");
  const Decision decision = run_writer("id = 0 AND at <= " + format_frame(9));
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 1);
  EXPECT_EQ(get_counter("validations"), validation_count + 1);
  EXPECT_LT(latency, 5 * kRoundTrip);
  EXPECT_EQ(get_load(2, 0), 45);
}

TEST_F(HistoryWriterTest, LaterSamplesDoNotChangeAClosedRangeOfSeveralSensors) {
  const Decision decision = run_writer("at <= " + format_frame(9));
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 1);
  EXPECT_EQ(get_load(2, 0), 90);
}

TEST_F(HistoryTest, OpenRangeIsValidated) {
  // One sample gives no rate, so the writer takes no timestamp locks.
  publish_frame(1, 0, 0, 45);
  run_for(20ms);
  const Submission writer = submit_sql(
      0,
      "UPDATE feeder SET load_kw = (SELECT sum(frame) FROM phasor_history WHERE site = 1 AND id = "
      "0) WHERE site = 2 AND id = 0");
  run_until_sent<site::ReadBatch<site::ReadReply>>(1);
  publish_rows(1, {{1, 0, cluster.get_time(), 100.0}});
  const Decision decision = wait_for_answer(writer);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
  EXPECT_EQ(get_load(2, 0), 145);
}

TEST_F(HistoryTest, OpenRangeUnderTimestampLocksEndsAtItsReportedSample) {
  constexpr Duration kPeriod = 2ms;
  for (int index = 0; index < 200; ++index) {
    cluster.get_scheduler().schedule_after(
        index * kPeriod, [this] { publish_rows(1, {{1, 0, cluster.get_time(), 1.0}}); });
  }
  run_for(10 * kPeriod);
  const Submission writer = submit_sql(
      0,
      "UPDATE feeder SET load_kw = (SELECT sum(frame) FROM phasor_history WHERE site = 1 AND id = "
      "0) WHERE site = 2 AND id = 0");
  run_until_sent<site::TimestampLocked>(2);
  const Decision decision = wait_for_answer(writer);
  ASSERT_THAT(decision, is_committed());
  const WallTime sampled_at = decision.readings.at(0).sampled_at;
  EXPECT_EQ(get_load(2, 0), ((sampled_at - start_time) / kPeriod) + 1);
  // The range lacks no sample that arrived before the commit's timestamp.
  EXPECT_LE(decision.timestamp, to_timestamp(sampled_at + (2 * kPeriod)));
}

TEST_F(HistoryTest, SensorMustBeFreshAndChildrenInheritItsExpiry) {
  define(fmt::format(R"(CREATE PROCEDURE check_frame() LANGUAGE plpgsql AS $$ BEGIN
      PERFORM trigger_transaction(shed(2, 0, ({})), deadline => '10s'); END $$)",
                     select_range(3, 3)));
  publish_until(49);
  EXPECT_THAT(run_sql(0, "CALL check_frame()"), is_committed());
  run_for(1s);
  const Outcome child = get_only_outcome("shed");
  EXPECT_THAT(child.decision, is_committed());
  EXPECT_EQ(child.info.deadline, get_frame_time(49) + kValidity - kMaxClockError);
  EXPECT_THAT(get_stale_message(select_range(45, 46)),
              AllOf(HasSubstr("(1, 0) of phasor"), HasSubstr("has expired")));
  EXPECT_EQ(query_rows(0, select_range(45, 46) + " AND is_fresh(at)"), Rows());
  EXPECT_EQ(query_rows(0, select_range(45, 46) + " AND last_known(at)"), list_frames(45, 46));
}

TEST_F(HistoryTest, LastKnownReadsFailedSensorsAndTheOutcomeSaysSo) {
  publish_until(4, 3);
  run_until(get_frame_time(5));
  publish_frame(1, 1, 5, kNaN);
  run_for(5s);
  publish_rows(1, {{1, 2, cluster.get_time(), 7.0}});
  run_for(20ms);
  EXPECT_THAT(get_stale_message("SELECT frame FROM phasor"), HasSubstr("(1, 0)"));

  const Submission writer =
      submit_sql(0,
                 "UPDATE feeder SET load_kw = (SELECT sum(frame) FROM phasor WHERE last_known(at)) "
                 "WHERE site = 2 AND id = 0");
  const Decision decision = wait_for_answer(writer);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(get_load(2, 0), 15);
  ASSERT_EQ(decision.readings.size(), 3);
  for (const ReadingUse& reading : decision.readings) {
    EXPECT_EQ(reading.is_last_known(), reading.key != (Row{1, 2}));
    EXPECT_EQ(reading.is_last_known(), reading.sampled_at == get_frame_time(4));
  }
  EXPECT_EQ(
      query_rows(0, fmt::format("SELECT readings LIKE '%phasor(1, 1) at % (last known)%' FROM "
                                "firmdb_transactions WHERE site = 0 AND id = '{}'",
                                to_string(writer.id))),
      (Rows{{true}}));
  EXPECT_EQ(query_rows(0,
                       "SELECT p.frame FROM feeder f JOIN phasor p USING (site, id) WHERE "
                       "site = 1 AND id < 3 AND last_known(p.at)"),
            (Rows{{4.0}, {4.0}, {7.0}}));
  publish_rows(1, {{1, 3, cluster.get_time(), kNaN}});
  run_for(20ms);
  EXPECT_THAT(get_stale_message("SELECT frame FROM phasor WHERE last_known(at)"),
              HasSubstr("(1, 3) of phasor has no last known value"));
}

TEST_F(HistoryTest, BlockSeesItsOwnRetirementAndTheHistoryOutlivesIt) {
  publish_until(4);
  const Submission block = begin_transaction(0);
  run_statement(block, "DELETE FROM phasor WHERE site = 1 AND id = 0");
  EXPECT_EQ(std::get<ResultSet>(
                run_statement(block, "SELECT id, count(*) FROM phasor_history GROUP BY id"))
                .rows,
            (Rows{{1, 5}}));
  EXPECT_THAT(commit_transaction(block), is_committed());
  EXPECT_THAT(get_stale_message(select_range(0, 4)), HasSubstr("is missing"));
  run_until(get_frame_time(90));
  publish_until(90);
  EXPECT_EQ(query_rows(0, select_range(3, 90)), (Rows{{3}, {4}, {90}}));
}

class ShardedHistoryTest : public HistoryTest {
 public:
  ShardedHistoryTest()
      : HistoryTest([](ClusterOptions& options) { options.shard_counts = {1, 3, 1, 1}; },
                    "history = '2s', shard_column = id, shard_range_size = 1") {}
};

TEST_F(ShardedHistoryTest, MergesTheShardsInKeyOrder) {
  publish_until(1, 6);
  Rows expected;
  for (int index = 0; index < 12; ++index) {
    expected.push_back({index / 2, index % 2});
  }
  EXPECT_EQ(query_rows(0, "SELECT id, frame::int FROM phasor_history"), expected);
  const Submission reader =
      submit_sql(0, "SELECT sum(id) FROM phasor_history WHERE at = " + format_frame(4));
  publish_until(4, 6);
  EXPECT_EQ(wait_for_answer(reader).result.rows, (Rows{{15}}));
}

}  // namespace
}  // namespace firmdb::sim
