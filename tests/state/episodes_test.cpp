#include "state/episodes.h"

#include <gtest/gtest.h>

#include "migration/migration.h"
#include "migration/retired_records.h"
#include "state/entry_compression.h"
#include "state/snapshot.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr std::uint32_t kRule = 20;

TEST(EpisodeLink, DecodesTheLayoutOfFormat3) {
  struct Format3Link {
    Bytes key;
    std::uint32_t rule = 0;
    WallTime started_at;
    std::int32_t position = 0;
    Positions committed_positions;
  };
  const Bytes encoded = encode_bytes(std::optional(Format3Link{"k", kRule, {}, -1, {0, 2}}));
  const auto link = decode_bytes<std::optional<EpisodeLink>>(encoded).value();
  EXPECT_EQ(link.value().committed_positions, (Positions{0, 2}));
  EXPECT_EQ(encode_bytes(link), encoded);
}

TEST(EpisodeSnapshot, LoadsAnEpisodeOfFormat3ThatNeedsARetry) {
  ByteWriter chunk;
  chunk.write_varint(kPlainTag);
  chunk.write_varint(8);
  encode_to(chunk, migration::Format3EpisodesItem{
                       "k", {{.rule = kRule, .needs_retry = true, .committed_positions = {1}}}});
  StateFixture restored;
  ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view(), migration::load_retired_item));
  const Episode& episode = *restored.state.episodes.find("k")->find_episode(kRule);
  EXPECT_EQ(episode.committed_positions, Positions{1});
  EXPECT_FALSE(episode.is_satisfied());
}

TEST(EpisodeSnapshot, OnceRuleOfFormat3IsNotRepeatedBecauseItMayHaveWritten) {
  StateFixture fixture;
  ShardState& state = fixture.state;
  state.load_episodes("old", {{Episode{.rule = kRule}}});
  state.episodes.insert("new").apply_record({"new", kRule, WallTime()});
  for (const char* key : {"old", "new"}) {
    MemberCounter(state.episodes, state.handed_families)
        .record_failure({.lineage = {.data_deadline = program::kUnknownExpiry, .root_rule = kRule},
                         .episode = EpisodeLink{key}});
  }
  EXPECT_FALSE(state.episodes.find("old")->find_episode(kRule)->is_interrupted);
  EXPECT_TRUE(state.episodes.find("new")->find_episode(kRule)->is_interrupted);
}

TEST(EpisodeCollection, FreesEndedEpisodesOfARowThatKeepsOne) {
  RowEpisodes row;
  for (std::uint32_t rule = 0; rule < 130; ++rule) {
    row.apply_record({"k", rule, WallTime()});
  }
  for (std::uint32_t rule = 1; rule < 130; ++rule) {
    row.apply_record({"k", rule, std::nullopt});
  }
  EXPECT_LT(row.episodes.capacity(), 4);
}

TEST(EpisodeCollection, FreesOnlyTheEpisodesOfDroppedTables) {
  constexpr program::TableId kTable = program::kFirstDefinitionId;
  StateFixture fixture;
  ShardState& state = fixture.state;
  for (const program::TableId table : {kTable, kTable + 1}) {
    state.episodes.insert(encode_bytes(table)).episodes.push_back({.rule = kRule});
  }
  state.rows.set_catalog({.next_id = kTable + 2, .table_ids = {kTable + 1}});
  StateObserver observer;
  state.apply_records(encode_bytes(Record(ClockRecord())), observer);
  EXPECT_EQ(state.episodes.size(), 1);
  EXPECT_NE(state.episodes.find(encode_bytes(kTable + 1)), nullptr);
}

TEST(EpisodeSnapshot, KeepsRetriesAndTheResultsOfHandoffs) {
  const Episode episode{.rule = kRule, .committed_positions = {0}, .retry = {{1}, {2}, "plan"}};
  const TransactionId id{1, 2};
  StateFixture source;
  source.state.episodes.insert("k").episodes.push_back(episode);
  source.state.handed_families.insert(id) = {7, true, episode};
  ByteWriter chunk;
  ASSERT_TRUE(SnapshotWriter(source.state).write_chunk(chunk));
  StateFixture restored;
  ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view(), migration::load_retired_item));
  EXPECT_EQ(restored.state.episodes.find("k")->find_episode(kRule)->retry, episode.retry);
  EXPECT_EQ(restored.state.handed_families.find(id)->progress.retry, episode.retry);

  restored.apply_record(HandoffReleaseRecord{id});
  EXPECT_EQ(restored.state.handed_families.size(), 0);
}

}  // namespace
}  // namespace firmdb::state
