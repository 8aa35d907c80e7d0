#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

using bench::ReadingRecord;

class ReadingsTest : public CheckerTest {
 public:
  ReadingRecord& find_older_sample() {
    return find_record(get_site().readings, [&](const ReadingRecord& other) {
      return other.sensor == reading.sensor && other.sampled_at > 0s &&
             other.sampled_at < reading.sampled_at;
    });
  }

  /// A late check whose first reading is a version that several other transactions also read.
  SubmittedRecord& check = find_record(get_site().checks, [&](const SubmittedRecord& candidate) {
    return candidate.answer.status == Status::kCommitted && candidate.start > 1s &&
           std::ranges::count(get_site().readings,
                              get_site().readings[candidate.answer.first_reading].version,
                              &ReadingRecord::version) > 4;
  });
  ReadingRecord& reading = get_site().readings[check.answer.first_reading];
};

TEST_F(ReadingsTest, AllowsExactlyTheClockSkewAfterExpiry) {
  trace.workload.checks.deadline = 1s;
  check.answer.decided_at = reading.sampled_at + 500ms + 500us;
  check.answer.answered_at = check.answer.decided_at + kAnswerDelay;
  const std::string pattern = "freshness: .* sensor " + std::to_string(reading.sensor) + " expired";
  EXPECT_THAT(list_violations(), testing::Not(Contains(ContainsRegex(pattern))));
  check.answer.decided_at += 1us;
  expect_violation(pattern);
  history.clock_tolerance = 1us;
  EXPECT_THAT(list_violations(), testing::Not(Contains(ContainsRegex(pattern))));
}

TEST_F(ReadingsTest, RejectsDecisionTimeBeforeTheStart) {
  check.answer.answered_at = reading.sampled_at + 501ms;
  check.answer.decided_at = check.start - 1ms;
  expect_violation("freshness: .* expired");
}

TEST_F(ReadingsTest, RejectsDecisionTimeBeforeTheDeliveryOfAReading) {
  FiredRecord& firing_check = find_commit(get_site().firing_checks);
  trace.workload.faults = {{.kind = bench::FaultKind::kFeedStall,
                            .start = firing_check.event_time,
                            .end = firing_check.event_time + 600ms,
                            .sites = {0},
                            .replay_multiplier = 1e6}};
  firing_check.answer.answered_at = firing_check.event_time + 601ms;
  expect_violation("freshness: firing check .* expired");
}

TEST_F(ReadingsTest, RejectsOmittedReading) {
  --check.answer.reading_count;
  expect_violation("freshness: check .* committed without a reading");
  --find_commit(get_site().firing_checks).answer.reading_count;
  expect_violation("freshness: firing check .* committed without a reading");
}

TEST_F(ReadingsTest, RejectsWrongSum) {
  ++check.total;
  expect_violation("serializability: .* but its readings sum to");
}

TEST_F(ReadingsTest, RejectsUnpublishedSample) {
  reading.sampled_at += 1us;
  expect_violation("serializability: .* was never published");
}

TEST_F(ReadingsTest, RejectsVersionFromTheFuture) {
  check.answer.timestamp = Timestamp{static_cast<std::uint64_t>(reading.version) - 1};
  expect_violation("serializability: .* is above its timestamp");
}

TEST_F(ReadingsTest, RejectsReplacedVersion) {
  reading = find_older_sample();
  expect_violation("serializability: .* which version [0-9]+ had replaced");
}

TEST_F(ReadingsTest, RejectsOlderSampleReplacingNewer) {
  reading = {find_older_sample().sampled_at, check.answer.timestamp, reading.sensor};
  expect_violation("serializability: .* an older sample then replaced");
}

}  // namespace
}  // namespace firmdb::checker
