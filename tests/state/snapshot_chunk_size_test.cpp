// A follower receives each chunk of a snapshot as one message.
#include <gtest/gtest.h>

#include "base/actor.h"
#include "state/snapshot.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

/// Returns the size of the largest chunk.
std::size_t copy_chunks(StateFixture& source, StateFixture& restored) {
  SnapshotWriter writer(source.state);
  std::size_t max_bytes = 0;
  for (bool is_last = false; !is_last;) {
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk);
    max_bytes = std::max(max_bytes, chunk.size());
    EXPECT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  }
  return max_bytes;
}

TEST(SnapshotChunkSize, TombstonesWithOneDeadlineAreSplit) {
  constexpr std::uint64_t kIdCount = 300'000;
  const WallTime deadline(std::chrono::hours(500'000));
  StateFixture source;
  for (std::uint64_t index = 0; index < kIdCount; ++index) {
    source.state.outcomes.client_tombstones.insert(deadline, {~index, ~index});
  }
  StateFixture restored;
  EXPECT_LT(copy_chunks(source, restored), kMaxMessageBytes / 16);
  EXPECT_EQ(restored.state.outcomes.client_tombstones.get_buckets(),
            source.state.outcomes.client_tombstones.get_buckets());
}

TEST(SnapshotChunkSize, EmptyRowSlotsAreScannedInSteps) {
  constexpr int kSlotCount = 200'000;
  StateFixture source;
  for (int index = 0; index < kSlotCount; ++index) {
    source.state.rows.find_or_insert_row(std::to_string(index));
  }
  source.put_row("last", 7);
  StateFixture restored;
  SnapshotWriter writer(source.state);
  int chunk_count = 0;
  for (bool is_last = false; !is_last; ++chunk_count) {
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk);
    ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  }
  EXPECT_GT(chunk_count, kSlotCount / 20'000);
  EXPECT_NE(restored.state.rows.find_row("last"), nullptr);
}

TEST(SnapshotChunkSize, LongItemIsSplitFromVersion8On) {
  RowEpisodes row;
  for (std::uint32_t rule = 1; rule <= 100; ++rule) {
    row.episodes.push_back(
        {.rule = rule, .skipped_sample = Bytes(60'000, static_cast<char>(rule))});
  }
  for (const ClusterVersion version : {kFirstClusterVersion, kClusterVersion8}) {
    StateFixture source;
    source.state.version.active = version;
    source.state.load_episodes("sensor", row);
    StateFixture restored;
    EXPECT_EQ(copy_chunks(source, restored) < kMaxMessageBytes / 4, version == kClusterVersion8);
    EXPECT_TRUE(encode_bytes(*restored.state.episodes.find("sensor")) == encode_bytes(row));
  }
}

TEST(SnapshotChunkSize, VotesOfOneBlockAreSplit) {
  // Slot 1 waits at first, so both votes have its work.
  const TestSlot large_slot{2, {{Bytes(kMaxMessageBytes / 2, 'k'), program::AssignmentKind::kSet}}};
  BasicVote<Bytes> first =
      StateFixture::make_vote(1, 10, {{1, {{"a", program::AssignmentKind::kSet}}}, large_slot});
  first.yes_slots = 0b01;
  BasicVote<Bytes> second = StateFixture::make_vote(1, 11, {large_slot});
  second.slots = second.yes_slots = 0b10;
  StateFixture source;
  source.log_vote(first);
  source.log_vote(second);
  source.log_abort(1, 0b100);
  StateFixture restored;
  EXPECT_LT(copy_chunks(source, restored), kMaxMessageBytes);
  const auto encode_block = [](StateFixture& fixture) {
    return encode_bytes(*fixture.state.votes.get_map().find(StateFixture::make_block_id(1)));
  };
  EXPECT_TRUE(encode_block(restored) == encode_block(source));
}

}  // namespace
}  // namespace firmdb::state
