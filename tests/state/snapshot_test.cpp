#include "state/snapshot.h"

#include <gtest/gtest.h>

#include <random>

#include "state/entry_compression.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr std::uint64_t kRowCount = 20'000;
constexpr std::uint64_t kUndecidedCount = 300;
constexpr std::uint64_t kUnappliedCount = 100;

Bytes make_key(std::uint64_t index) { return "k" + std::to_string(index); }

/// Votes on the two slots of block `step`, resolves those of an earlier block, and applies the
/// writes of a still earlier one, as a function of `step` alone.
void run_step(StateFixture& fixture, std::uint64_t step) {
  std::mt19937_64 random(step);
  const auto make_slot = [&](std::uint64_t transaction) {
    const auto operand = static_cast<std::int64_t>(random() % 100);
    return TestSlot{
        transaction,
        {{make_key(random() % 20), program::AssignmentKind::kAdd64, operand},
         {make_key(20 + (random() % (kRowCount - 20))), program::AssignmentKind::kAdd64, operand}}};
  };
  fixture.log_vote(
      StateFixture::make_vote(step, 10 * step, {make_slot(2 * step), make_slot((2 * step) + 1)}));
  const auto has_abort = [](std::uint64_t sequence) { return sequence % 5 == 0; };
  if (step > kUndecidedCount) {
    const std::uint64_t sequence = step - kUndecidedCount;
    fixture.log_abort(sequence, has_abort(sequence) ? 0b01 : 0);
    fixture.log_commit(sequence, 0b11, 10 * step);
  }
  if (step > kUndecidedCount + kUnappliedCount) {
    const std::uint64_t sequence = step - kUndecidedCount - kUnappliedCount;
    fixture.log_writes(sequence, {2, 3});
    if (!has_abort(sequence)) {
      fixture.log_writes(sequence, {0, 1});
    }
    if (step % 100 == 0) {
      fixture.apply_record(WatermarkRecord{{{StateFixture::make_block_id(sequence)}}});
    }
  }
}

void copy_through_snapshot(StateFixture& source, StateFixture& restored) {
  ByteWriter chunk;
  ASSERT_TRUE(SnapshotWriter(source.state).write_chunk(chunk));
  ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
}

TEST(Snapshot, CapturesTheStateAtItsStartWhileEntriesAreApplied) {
  StateFixture source;
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    source.put_row(make_key(index), 0);
  }
  constexpr std::uint64_t kSnapshotStep = 1000;
  std::uint64_t step = 1;
  while (step <= kSnapshotStep) {
    run_step(source, step++);
  }

  StateFixture restored;
  SnapshotWriter writer(source.state);
  int chunk_count = 0;
  for (bool is_last = false; !is_last; ++chunk_count) {
    for (int count = 0; count < 200; ++count) {
      run_step(source, step++);
    }
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk);
    ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  }
  EXPECT_GT(chunk_count, 5);

  for (std::uint64_t replayed = kSnapshotStep + 1; replayed < step; ++replayed) {
    run_step(restored, replayed);
  }
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    ASSERT_EQ(restored.get_value(make_key(index)), source.get_value(make_key(index))) << index;
  }
  EXPECT_EQ(restored.state.votes.get_map().size(), source.state.votes.get_map().size());
  ASSERT_EQ(restored.state.changes.get_end_sequence(), source.state.changes.get_end_sequence());
  for (std::uint64_t index = 0; index < source.state.changes.get_end_sequence(); ++index) {
    ASSERT_EQ(restored.state.changes.get_record(index), source.state.changes.get_record(index));
  }
}

TEST(Snapshot, KeepsTheFirstIncarnationOfASite) {
  StateFixture source;
  source.apply_record(IncarnationRecord{ShardId{2}, 70});
  source.apply_record(IncarnationRecord{ShardId{2}, 80});
  StateFixture restored;
  ASSERT_NO_FATAL_FAILURE(copy_through_snapshot(source, restored));
  EXPECT_EQ(restored.state.incarnations.get_incarnation(ShardId{1}), 0);
  EXPECT_EQ(restored.state.incarnations.get_incarnation(ShardId{2}), 70);
}

TEST(Snapshot, KeepsTheNumberingOfStreams) {
  StateFixture source;
  // A stream that has a record without an origin is numbered from 0.
  source.state.changes.append_record("change");
  source.apply_record(StreamOriginRecord{100, 200});
  source.apply_record(StreamOriginRecord{300, 400});
  StateFixture restored;
  ASSERT_NO_FATAL_FAILURE(copy_through_snapshot(source, restored));
  EXPECT_EQ(restored.state.changes.get_origin(), 0);
  EXPECT_EQ(restored.state.changes.get_end_sequence(), 1);
  EXPECT_EQ(restored.state.outcomes.records.get_origin(), 200);
  EXPECT_EQ(restored.state.outcomes.records.get_end_sequence(), 200);
}

TEST(Snapshot, KeepsWatermarks) {
  StateFixture source;
  source.apply_record(
      WatermarkRecord{{{StateFixture::make_block_id(5), {StateFixture::make_block_id(2)}}}});
  StateFixture restored;
  ASSERT_NO_FATAL_FAILURE(copy_through_snapshot(source, restored));
  EXPECT_TRUE(restored.state.watermarks.is_closed(StateFixture::make_block_id(4)));
  EXPECT_FALSE(restored.state.watermarks.is_closed(StateFixture::make_block_id(2)));
}

TEST(Snapshot, KeepsTheCeilingOfATimeGap) {
  StateFixture source;
  source.state.clock.ceiling = Timestamp{7};
  source.apply_record(TimeGapRecord{});
  StateFixture restored;
  ASSERT_NO_FATAL_FAILURE(copy_through_snapshot(source, restored));
  EXPECT_EQ(restored.state.rows.sensors.get_newest_expired_version(), Timestamp{7});
}

TEST(Snapshot, RestoresAChunkWithoutATimeGapItem) {
  constexpr std::uint64_t kClockTag = 0;
  constexpr std::uint64_t kStreamOriginTag = 13;
  ByteWriter chunk;
  chunk.write_varint(kPlainTag);
  chunk.write_varint(kClockTag);
  encode_to(chunk, ClockRecord{});
  encode_to(chunk, WallTime());
  chunk.write_varint(kStreamOriginTag);
  encode_to(chunk, StreamOriginRecord{100, 200});
  StateFixture restored;
  ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  EXPECT_EQ(restored.state.rows.sensors.get_newest_expired_version(), Timestamp{});
  EXPECT_EQ(restored.state.changes.get_origin(), 100);
}

TEST(Snapshot, RejectsATruncatedChunk) {
  StateFixture source;
  source.put_row("a", 1);
  ByteWriter chunk;
  ASSERT_TRUE(SnapshotWriter(source.state).write_chunk(chunk));
  StateFixture restored;
  EXPECT_FALSE(restore_chunk(restored.state, chunk.get_view().substr(0, chunk.size() - 1)));
}

}  // namespace
}  // namespace firmdb::state
