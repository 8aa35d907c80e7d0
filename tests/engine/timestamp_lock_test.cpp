// Writers whose sensors change faster than a validation.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr TransactionOptions kOptions{300ms, 8};
constexpr const char* kReadTarget = "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0";

class TimestampLockTest : public EngineTest {
 public:
  TimestampLockTest() {
    define(R"(
      CREATE PROCEDURE copy_flow(p_site integer) LANGUAGE plpgsql AS $$
      DECLARE flow_mw bigint;
      BEGIN
        SELECT mw INTO flow_mw FROM flow WHERE site = p_site AND line = 0;
        UPDATE feeder SET load_kw = flow_mw WHERE site = 3 AND id = 0;
      END $$;)");
  }

  /// Publishes 1000, 1001, ... for `sample_count` periods, and returns after the third.
  void start_samples(SiteId site, Duration period, int sample_count = 300) {
    for (int index = 0; index < sample_count; ++index) {
      cluster.get_scheduler().schedule_after(index * period, [=, this] {
        samples[cluster.get_time()] = 1000 + index;
        submit_flow(site, 0, 1000 + index);
      });
    }
    run_for((2 * period) + 1ms);
  }

  /// Returns once site 3 has granted the lock.
  Submission start_locked_writer() {
    start_samples(1, 2ms);
    const Submission writer = submit_call(0, "copy_flow", {1}, kOptions);
    run_until_sent<site::TimestampLocked>(3);
    return writer;
  }

  /// Expects that `writer` commits the sample that it reports, and returns that value.
  std::int64_t expect_copy(const Submission& writer) {
    const Decision decision = wait_for_answer(writer);
    EXPECT_THAT(decision, is_committed());
    const std::int64_t value = samples.at(decision.readings.at(0).sampled_at);
    EXPECT_EQ(get_load(3, 0), value);
    return value;
  }

  [[nodiscard]] std::uint64_t count_validations() const {
    return get_counter("validations") - initial_validation_count;
  }

  std::map<WallTime, std::int64_t> samples;
  const std::uint64_t initial_validation_count = get_counter("validations");
};

TEST_F(TimestampLockTest, FastSensorTakesAsManyRoundTripsAsAValidation) {
  const Submission writer = start_locked_writer();
  expect_copy(writer);
  EXPECT_LT(writer.get_latency(), (4 * kRoundTrip) + 9ms);
  EXPECT_EQ(writer.answer->value->decision.timeline.attempt_count, 1);
  EXPECT_EQ(count_validations(), 0);
  EXPECT_EQ(count_locks(3), 0);
}

TEST_F(TimestampLockTest, FastSensorAtHomeAddsOneRoundTrip) {
  start_samples(0, 500us);
  const Submission writer = submit_call(0, "copy_flow", {0}, kOptions);
  expect_copy(writer);
  EXPECT_LT(writer.get_latency(), (3 * kRoundTrip) + 7ms);
}

TEST_F(TimestampLockTest, WriterWithoutTimeForLocksValidatesAtHome) {
  start_samples(0, 4ms, 3);
  const Submission writer = submit_call(0, "copy_flow", {0}, {28ms, 8});
  expect_copy(writer);
  EXPECT_EQ(get_counter("timestamp_locks"), 0);
}

TEST_F(TimestampLockTest, WritersOfOneRowStayConcurrentUnderASlowSensor) {
  start_samples(1, 200ms);
  std::vector<Submission> writers;
  for (int index = 0; index < 300; ++index) {
    writers.push_back(submit_call(0, "copy_flow", {1}, kOptions));
    run_for(1ms);
  }
  for (const Submission& writer : writers) {
    EXPECT_THAT(wait_for_answer(writer), is_committed());
  }
  EXPECT_GT(get_counter("restarts"), 0);
  EXPECT_EQ(get_counter("timestamp_locks"), 0);
}

TEST_F(TimestampLockTest, SensorThatSpeedsUpCostsOneValidation) {
  publish_flow(1, 0, 1);
  const Submission writer = submit_call(0, "copy_flow", {1}, kOptions);
  run_for(6ms);
  start_samples(1, 2ms);
  expect_copy(writer);
  EXPECT_EQ(count_validations(), 1);
}

TEST_F(TimestampLockTest, EquallyCriticalReaderWaitsAndSeesTheWrite) {
  query_rows(3, kReadTarget);
  const Submission writer = start_locked_writer();
  run_for(3ms);
  const Submission reader = submit_sql(3, kReadTarget, kOptions);
  const std::int64_t value = expect_copy(writer);
  EXPECT_EQ(wait_for_answer(reader).result.rows, std::vector<Row>{{value}});
  EXPECT_EQ(get_counter("preemptions"), 0);
}

TEST_F(TimestampLockTest, ScanAboveTheLockHasTheWrite) {
  const Submission writer = start_locked_writer();
  run_for(3ms);
  const auto page = std::get<ScanPage>(clients[3]->run_request<Result<ScanPage>>(
      &client::ClientCore::scan_table, ScanRequest{3, "feeder"}));
  EXPECT_EQ(page.rows.at(0), (Row{3, 0, expect_copy(writer)}));
  EXPECT_GT(page.timestamp, writer.answer->value->decision.timestamp);
}

TEST_F(TimestampLockTest, BackupAboveTheLockWaitsForTheVote) {
  const Submission writer = start_locked_writer();
  run_for(3ms);
  const auto describe_snapshot = [&](Timestamp timestamp) {
    return std::get<SnapshotState>(clients[3]->run_request<Result<SnapshotState>>(
        &client::ClientCore::describe_snapshot, SnapshotRequest{3, timestamp}));
  };
  const Timestamp timestamp = describe_snapshot({}).timestamp;
  ASSERT_EQ(count_locks(3), 1);
  describe_snapshot(timestamp);
  const WallTime described_at = cluster.get_time();
  EXPECT_LT(wait_for_answer(writer).timestamp, timestamp);
  const Timeline& timeline = writer.answer->value->decision.timeline;
  EXPECT_GT(described_at, timeline.started_at + timeline.executed + (kRoundTrip / 2));
}

TEST_F(TimestampLockTest, SilentHomeLosesItsLock) {
  query_rows(3, kReadTarget);
  start_locked_writer();
  faults.isolate_sites({0}, Direction::kBoth, 1s);
  run_for(3ms);
  const Submission reader = submit_sql(3, kReadTarget, kOptions);
  EXPECT_THAT(wait_for_answer(reader), is_committed());
  EXPECT_LT(reader.get_latency(), 40ms);
}

TEST_F(TimestampLockTest, MoreCriticalReaderTakesTheLockAtOnce) {
  query_rows(3, kReadTarget);
  const Submission writer = start_locked_writer();
  run_for(3ms);
  const Submission reader = submit_sql(3, kReadTarget, {300ms, 9});
  const Decision read = wait_for_answer(reader);
  EXPECT_EQ(read.result.rows, std::vector<Row>{{kInitialLoad}});
  EXPECT_LT(reader.get_latency(), 2ms);
  expect_copy(writer);
  EXPECT_GT(writer.answer->value->decision.timestamp, read.timestamp);
}

TEST_F(TimestampLockTest, StarvedWriterNamesTheRow) {
  const Submission writer = start_locked_writer();
  while (!writer.answer->value) {
    submit_sql(3, kReadTarget, {300ms, 9});
    run_for(2ms);
  }
  EXPECT_THAT(wait_for_answer(writer).error.message,
              testing::HasSubstr("row (site, id)=(3, 0) of feeder"));
}

TEST_F(TimestampLockTest, LessCriticalWriteFollowsTheLock) {
  const Submission writer = start_locked_writer();
  const Submission other = submit_call(3, "shed", {3, 0, 1}, {300ms, 1});
  const Decision decision = wait_for_answer(writer);
  EXPECT_THAT(wait_for_answer(other), is_committed());
  EXPECT_EQ(get_load(3, 0), samples.at(decision.readings.at(0).sampled_at) - 1);
}

TEST_F(TimestampLockTest, LostLockCostsOnlyAnAttempt) {
  const Submission writer = start_locked_writer();
  run_for(1ms);
  faults.kill_nodes({&get_leader(3)}, 50ms);
  expect_copy(writer);
  EXPECT_GT(get_counter("timestamp_locks"), 1);
}

TEST_F(TimestampLockTest, LateGrantCostsOneMoreRead) {
  start_samples(1, 2ms);
  const Submission writer = submit_call(0, "copy_flow", {1}, kOptions);
  run_for(7ms);
  const Submission earlier = submit_call(2, "shed", {3, 0, 1}, {300ms, 9});
  expect_copy(writer);
  EXPECT_THAT(wait_for_answer(earlier), is_committed());
  EXPECT_EQ(get_counter("timestamp_locks"), 1);
  EXPECT_EQ(get_counter("late_lock_grants"), 1);
}

TEST_F(TimestampLockTest, ChildOfACheckCommits) {
  define(R"(
    CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$
    DECLARE flow_mw bigint;
    BEGIN
      SELECT mw INTO flow_mw FROM flow WHERE site = 1 AND line = 0;
      IF flow_mw > 0 THEN PERFORM trigger_transaction(copy_flow(1)); END IF;
    END $$;
    CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.line = 1 DO ALSO
    SELECT trigger_transaction(check_flow(), criticality => 15, deadline => '100ms');)");
  start_samples(1, 2ms);
  publish_flow(0, 1, 1);
  run_for(100ms);
  const Outcome child = get_only_outcome("copy_flow");
  EXPECT_THAT(child.decision, is_committed());
  EXPECT_GT(child.decision.timestamp, get_only_outcome("check_flow").decision.timestamp);
  EXPECT_EQ(count_validations(), 0);
}

TEST_F(TimestampLockTest, LocksARangeOfSeveralSteps) {
  for (int first_id = 10; first_id < 1010; first_id += 500) {
    query_rows(3, fmt::format("DO $$ BEGIN FOR id IN {}..{} LOOP "
                              "INSERT INTO feeder VALUES (3, id, 0); END LOOP; END $$",
                              first_id, first_id + 499));
  }
  start_samples(1, 2ms);
  const Decision decision = run_sql(0, R"(
    UPDATE feeder SET load_kw = (SELECT mw FROM flow WHERE site = 1 AND line = 0)
    WHERE site = 3)");
  ASSERT_THAT(decision, is_committed());
  EXPECT_EQ(query_rows(0, "SELECT sum(load_kw) FROM feeder WHERE site = 3"),
            std::vector<Row>{{1004 * samples.at(decision.readings.at(0).sampled_at)}});
}

TEST_F(TimestampLockTest, JoinUsesTheReadingsOfAnEarlierRange) {
  define(R"(
    CREATE PROCEDURE weigh_flows(p_max_line integer, OUT total float8) LANGUAGE plpgsql AS $$
    BEGIN
      SELECT sum(mw) INTO total FROM flow WHERE site = 3 AND line <= p_max_line;
      SELECT total + sum(mw * load_kw) INTO total
      FROM feeder JOIN flow ON flow.site = feeder.site AND line = id WHERE feeder.site = 3;
    END $$;)");
  const auto call_procedure = [&](int max_line) {
    const Submission call = submit_call(0, "weigh_flows", {max_line, Null{}}, {100ms});
    wait_for_answer(call);
    return call;
  };
  for (int line = 0; line < 3; ++line) {
    publish_flow(3, line, line + 1);
  }
  EXPECT_THAT(wait_for_answer(call_procedure(9)), is_aborted(Reason::kStaleReading));
  publish_flow(3, 3, 4);
  const Submission covered = call_procedure(9);
  EXPECT_EQ(wait_for_answer(covered).result.rows, std::vector<Row>{{1010.0}});
  EXPECT_EQ(wait_for_answer(covered).readings.size(), 4);
  EXPECT_LT(covered.get_latency(), 2 * kRoundTrip);
  const Submission partial = call_procedure(1);
  EXPECT_EQ(wait_for_answer(partial).result.rows, std::vector<Row>{{1003.0}});
  EXPECT_GT(partial.get_latency(), 2 * kRoundTrip);
}

TEST_F(TimestampLockTest, ExplainNamesTheLocks) {
  start_samples(0, 2ms);
  start_samples(1, 2ms);
  const auto explain_commit = [&](int site) {
    return query_rows(0, fmt::format("EXPLAIN CALL copy_flow({})", site)).back();
  };
  EXPECT_EQ(explain_commit(1),
            (Row{"COMMIT", "commit", 3,
                 "votes at site 3; validation of the reads, or for fast sensors timestamp locks; "
                 "witness"}));
  EXPECT_EQ(explain_commit(0),
            (Row{"COMMIT", "commit", 2,
                 "votes at site 3; for fast sensors, timestamp locks add a round trip; witness"}));
}

}  // namespace
}  // namespace firmdb::sim
