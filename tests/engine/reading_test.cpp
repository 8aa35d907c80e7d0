// Ingest and freshness of readings.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using ReadingTest = EngineTest;

constexpr const char* kReadFlow = "SELECT mw FROM flow WHERE site = 3 AND line = 0";

TEST_F(ReadingTest, InvalidSamplesNeitherReplaceTheLatestNorFire) {
  define(R"(CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000 DO ALSO
            SELECT trigger_transaction(shed(3, 0, 10));)");
  const WallTime sampled_at = cluster.get_time();
  ASSERT_EQ(publish_flow(3, 0, 500).accepted_count, 1);

  EXPECT_EQ(publish_flow(3, 0, 2000, cluster.get_time() - sampled_at).ignored_count, 1);
  EXPECT_EQ(publish_flow(3, 0, 2000, 50ms).ignored_count, 1);
  EXPECT_EQ(publish_flow(3, 1, 2000, kValidity + 1ms).accepted_count, 0);
  EXPECT_EQ(publish_flow(3, 0, 2000, -1s).rejected_count, 1);
  EXPECT_EQ(publish_flow(3, 0, -std::numeric_limits<double>::infinity()).rejected_count, 1);
  EXPECT_EQ(publish_flow(3, 0, std::numeric_limits<double>::infinity()).rejected_count, 1);

  EXPECT_EQ(query_rows(0, kReadFlow), std::vector<Row>{{500.0}});
  EXPECT_THAT(list_outcomes("shed"), testing::IsEmpty());
}

TEST_F(ReadingTest, MissingReadingAbortsItsReader) {
  EXPECT_THAT(run_sql(0, kReadFlow), is_aborted(Reason::kStaleReading));
}

TEST_F(ReadingTest, SumOmitsADeadSensorOnlyOnRequest) {
  publish_flow(3, 0, 500);
  run_for(3 * kValidity);
  publish_flow(3, 1, 200);
  EXPECT_THAT(run_sql(0, "SELECT sum(mw) FROM flow"), is_aborted(Reason::kStaleReading));
  EXPECT_EQ(query_rows(0, "SELECT sum(mw) FROM flow WHERE is_fresh(sampled_at)"),
            std::vector<Row>{{200.0}});
}

TEST_F(ReadingTest, ReaderOfAnExpiredReadingWaitsForTheNextSample) {
  publish_flow(3, 0, 500);
  run_for(kValidity);
  const Submission query = submit_sql(0, kReadFlow, {200ms});
  run_for(60ms);
  EXPECT_FALSE(query.answer->value);
  publish_flow(3, 0, 600);
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{600.0}});
  EXPECT_EQ(get_counter("forced_waits"), 1);
}

TEST_F(ReadingTest, WriterDoesNotCommitAfterItsReadingExpires) {
  publish_flow(0, 0, 500, kValidity - 15ms);
  EXPECT_THAT(run_sql(0, R"(DO $$ DECLARE flow_mw double precision; BEGIN
                              SELECT mw INTO flow_mw FROM flow WHERE site = 0 AND line = 0;
                              IF flow_mw > 0 THEN CALL shed_pair(0, 10); END IF;
                            END $$)",
                      {100ms}),
              is_aborted(Reason::kStaleReading));
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(ReadingTest, SampleSpreadIsBounded) {
  define(R"(CREATE PROCEDURE sum_flows(OUT total double precision) LANGUAGE plpgsql
            SET max_sample_spread = '50ms' AS $$ BEGIN SELECT sum(mw) INTO total FROM flow; END $$;)");
  publish_flow(0, 0, 1, 100ms);
  publish_flow(3, 0, 2);
  EXPECT_THAT(wait_for_answer(submit_call(0, "sum_flows", {Null{}}, {30ms})),
              is_aborted(Reason::kStaleReading));
  publish_flow(0, 0, 4);
  EXPECT_EQ(wait_for_answer(submit_call(0, "sum_flows", {Null{}})).result.rows,
            std::vector<Row>{{6.0}});
}

class SampleLoggingTest : public EngineTest {
 public:
  /// Publishes every 500 us for `duration`, without waiting. Returns the last result.
  Future<PublishResult> stream_samples(Duration duration) {
    Future<PublishResult> result;
    for (const WallTime end = cluster.get_time() + duration; cluster.get_time() < end;) {
      result = submit_flow(0, 0, ++sample_count);
      run_for(500us);
    }
    return result;
  }

  std::uint64_t count_entries() { return get_leader(0).get_shard().get_status().applied_index; }

  /// Counts the replies that `window_size` callers of one client get in a second.
  int count_blocking_publishes(int window_size) {
    std::vector<Future<PublishResult>> results(window_size);
    int count = 0;
    for (const WallTime end = cluster.get_time() + 1s; cluster.get_time() < end; run_for(50us)) {
      for (int line = 0; line < window_size; ++line) {
        if (!results[line] || results[line]->value) {
          results[line] = submit_flow(0, 1 + line, 1);
          ++count;
        }
      }
    }
    return count;
  }

  int sample_count = 0;
};

TEST_F(SampleLoggingTest, SamplesOfAStreamShareEntries) {
  stream_samples(50ms);
  const std::uint64_t first_count = count_entries();
  const Future<PublishResult> last = stream_samples(500ms);
  EXPECT_LT(count_entries() - first_count, 80);
  run_for(15ms);
  ASSERT_TRUE(last->value);
  EXPECT_EQ(last->value->accepted_count, 1);
}

TEST_F(SampleLoggingTest, ReadOfAStreamedSampleWaitsForOneLogWrite) {
  stream_samples(50ms);
  for (int count = 0; count < 10; ++count) {
    const Submission query = submit_sql(3, "SELECT mw FROM flow WHERE site = 0 AND line = 0");
    stream_samples(31ms);
    EXPECT_THAT(wait_for_answer(query), is_committed());
    EXPECT_LT(query.get_latency(), kRoundTrip + 5ms);
  }
}

TEST_F(SampleLoggingTest, CallersThatWaitKeepTheirRate) {
  const int single_count = count_blocking_publishes(1);
  EXPECT_GT(single_count, 400);
  EXPECT_GT(count_blocking_publishes(3), 3 * single_count * 9 / 10);
}

}  // namespace
}  // namespace firmdb::sim
