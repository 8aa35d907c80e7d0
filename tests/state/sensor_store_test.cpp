#include <gtest/gtest.h>

#include <random>

#include "state/snapshot.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr program::TableId kTable = program::kFirstDefinitionId;

Bytes make_key(std::uint64_t index) {
  return encode_bytes(kTable) + std::to_string(index) + Bytes(index % 7 == 0 ? 60 : 0, 'k');
}

const program::KeyRange kAllKeys{encode_bytes(kTable), encode_bytes(kTable + 1)};

/// The rows of the sensors that exist at `timestamp`.
using SensorRows = std::map<Bytes, Bytes>;

SensorRows list_rows(const SensorStore& sensors, Timestamp timestamp = Timestamp{UINT64_MAX}) {
  SensorRows rows;
  if (const SensorTable* table = sensors.find_table(kAllKeys.begin)) {
    sensors.visit_range(*table, kAllKeys, true, [&](ByteView key, const Version& latest) {
      EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
      if (const ByteView row = sensors.find_version(key, latest, timestamp).row; !row.empty()) {
        rows.emplace(key, row);
      }
      return true;
    });
  }
  return rows;
}

/// A leader and a follower, and the versions that both must have.
class SensorStoreTest : public testing::Test {
 public:
  void publish_sample(const Bytes& key) {
    const Bytes row =
        encode_bytes(Row{std::int64_t(++clock), Bytes(random() % 8 == 0 ? 90 : 1, 'x')});
    const LoggedSample sample{key, row, Timestamp{clock}, WallTime(Duration(clock))};
    SensorStore& sensors = leader.state.rows.sensors;
    sensors.add_unlogged_sample(sensors.find_sensor(key, hash_key(key)), sample);
    batch.add_sample(sample);
    unlogged.emplace_back(key, clock, row);
  }

  template <typename Body>
  void apply_record(const Body& body) {
    leader.apply_record(body);
    follower.apply_record(body);
  }

  void log_samples() {
    if (batch.get_sample_count() > 0) {
      apply_record(ReadingBatchRecord{batch.get_sample_count(), batch.get_view()});
    }
    for (const auto& [key, timestamp, row] : std::exchange(unlogged, {})) {
      versions[key][timestamp] = row;
    }
    batch.clear();
  }

  void discard_samples() {
    leader.state.rows.sensors.discard_unlogged_samples();
    unlogged.clear();
    batch.clear();
  }

  void retire_sensor(const Bytes& key, std::uint64_t timestamp) {
    for (StateFixture* replica : {&leader, &follower}) {
      replica->state.rows.sensors.retire_sensor(key, Timestamp{timestamp});
    }
    versions[key][timestamp] = "";
  }

  /// Releases the sensors that have not reported since `timestamp`.
  void advance_oldest_readable(std::uint64_t timestamp) {
    apply_record(ReadingReleaseRecord{kTable, WallTime(Duration(timestamp))});
    apply_record(ClockRecord{.oldest_readable = Timestamp{timestamp}});
  }

  [[nodiscard]] SensorRows list_expected_rows(std::uint64_t timestamp = UINT64_MAX) const {
    SensorRows rows;
    for (const auto& [key, history] : versions) {
      if (const auto later = history.upper_bound(timestamp);
          later != history.begin() && !std::prev(later)->second.empty()) {
        rows[key] = std::prev(later)->second;
      }
    }
    return rows;
  }

  /// The DELETE is applied after some later samples, of which the last are not logged.
  void run_step(std::uint64_t sensor_count) {
    const auto publish_samples = [&] {
      for (std::uint64_t count = random() % 8; count > 0; --count) {
        publish_sample(make_key(random() % (random() % 2 == 0 ? 4 : sensor_count)));
      }
    };
    publish_samples();
    const std::uint64_t retired_at = ++clock;
    publish_samples();
    log_samples();
    publish_samples();
    retire_sensor(make_key(random() % (random() % 2 == 0 ? 4 : sensor_count)), retired_at);
    advance_oldest_readable(clock - kRetention);
    if (random() % 4 == 0) {
      discard_samples();
    }
  }

  static constexpr std::uint64_t kRetention = 100;
  StateFixture leader;
  StateFixture follower;
  std::mt19937_64 random{1};
  std::uint64_t clock = 1000;
  SampleBatchWriter batch;
  std::vector<std::tuple<Bytes, std::uint64_t, Bytes>> unlogged;
  std::map<Bytes, std::map<std::uint64_t, Bytes>> versions;
};

TEST_F(SensorStoreTest, ReplicasAgreeWithAModelAtEveryReadableTimestamp) {
  for (int step = 0; step < 1000; ++step) {
    run_step(300);
    log_samples();
    const std::uint64_t timestamp = clock - (random() % kRetention);
    const SensorRows expected = list_expected_rows(timestamp);
    ASSERT_EQ(list_rows(leader.state.rows.sensors, Timestamp{timestamp}), expected) << step;
    ASSERT_EQ(list_rows(follower.state.rows.sensors, Timestamp{timestamp}), expected) << step;
  }
  EXPECT_GT(follower.state.rows.sensors.find_table(kAllKeys.begin)->released.size(), 200);
  advance_oldest_readable(clock);
  advance_oldest_readable(clock);
  EXPECT_EQ(follower.state.rows.sensors.get_sensor_count(), list_expected_rows().size());
}

TEST_F(SensorStoreTest, SnapshotHasTheLoggedSamplesOfItsStart) {
  constexpr std::uint64_t kSensorCount = 20'000;
  for (std::uint64_t index = 0; index < kSensorCount; ++index) {
    publish_sample(make_key(index));
  }
  log_samples();
  advance_oldest_readable(clock - (kSensorCount / 2));
  publish_sample(make_key(0));
  publish_sample(make_key(kSensorCount - 1));
  publish_sample(make_key(kSensorCount));
  const SensorRows expected = list_expected_rows();

  StateFixture restored;
  SnapshotWriter writer(leader.state);
  for (bool is_last = false; !is_last;) {
    for (int step = 0; step < 20; ++step) {
      run_step(kSensorCount);
    }
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk);
    ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  }
  EXPECT_EQ(list_rows(restored.state.rows.sensors), expected);
  EXPECT_EQ(restored.state.rows.sensors.get_sensor_count(), kSensorCount);
}

/// The parameter is the percentage of the history that is discarded after the second chunk.
class HistorySnapshotTest : public SensorStoreTest, public testing::WithParamInterface<int> {
 public:
  static constexpr std::uint64_t kSensorCount = 10;

  void publish_frames(int frame_count) {
    for (std::uint64_t index = 0; index < frame_count * kSensorCount; ++index) {
      publish_sample(make_key(index % kSensorCount));
    }
  }

  void discard_until(std::uint64_t timestamp) {
    apply_record(ReadingReleaseRecord{kTable, {}, 0, {}, WallTime(Duration(timestamp))});
    apply_record(ClockRecord{.oldest_readable = Timestamp{timestamp}});
  }
};

TEST_P(HistorySnapshotTest, HasEverySampleThatIsNotDiscardedMeanwhile) {
  publish_frames(1);
  log_samples();
  discard_until(0);
  publish_frames(2000);
  log_samples();
  const auto expected = versions;
  const std::uint64_t discarded_until = clock * GetParam() / 100;
  publish_frames(3);

  StateFixture restored;
  SnapshotWriter writer(leader.state);
  discard_samples();
  for (int chunk_count = 0, is_last = 0; is_last == 0; ++chunk_count) {
    publish_frames(100);
    log_samples();
    discard_until(chunk_count < 2 ? 0 : discarded_until);
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk) ? 1 : 0;
    ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  }
  const SensorStore& sensors = restored.state.rows.sensors;
  for (const auto& [key, samples] : expected) {
    std::map<std::uint64_t, Bytes> found;
    for (std::optional version = sensors.find_latest(key); version;
         version = sensors.find_previous_sample(key, *version)) {
      found.emplace(static_cast<std::uint64_t>(version->timestamp), version->row);
    }
    const auto first = samples.upper_bound(std::min(discarded_until, samples.rbegin()->first - 1));
    EXPECT_TRUE(std::equal(first, samples.end(), found.begin(), found.end()));
  }
}

INSTANTIATE_TEST_SUITE_P(Discarded, HistorySnapshotTest, testing::Values(0, 60, 120));

TEST_F(SensorStoreTest, ReleaseKeepsOnlyTheListedColumns) {
  publish_sample(make_key(1));
  log_samples();
  apply_record(ReadingReleaseRecord{kTable, WallTime(Duration(clock)), 2, {0}});
  apply_record(ClockRecord{.oldest_readable = Timestamp{clock}});
  const Version latest = follower.state.rows.sensors.find_latest(make_key(1));
  EXPECT_TRUE(latest.is_released);
  EXPECT_EQ(latest.row, encode_bytes(Row{std::int64_t(clock), Null{}}));
}

TEST_F(SensorStoreTest, DroppedTableReturnsAllOfItsMemory) {
  for (int step = 0; step < 200; ++step) {
    run_step(300);
  }
  publish_sample(make_key(1));
  RowStore& rows = leader.state.rows;
  rows.set_catalog({.next_id = kTable + 1});
  EXPECT_EQ(rows.get_row_bytes(), 0);
  for (int count = 0; count < 4; ++count) {
    apply_record(ClockRecord{});
    log_samples();
  }
  EXPECT_TRUE(rows.sensors.get_tables().empty());
  EXPECT_EQ(rows.get_old_version_bytes(), 0);
}

}  // namespace
}  // namespace firmdb::state
