#include "state/episodes.h"

#include <gtest/gtest.h>

#include <set>

#include "state/snapshot.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr std::uint32_t kRule = 20;

TEST(EpisodeSnapshot, OnceRuleOfFormat3IsNotRepeatedBecauseItMayHaveWritten) {
  StateFixture fixture;
  ShardState& state = fixture.state;
  state.load_episodes("old", {{Episode{.rule = kRule}}});
  fixture.apply_record(EpisodeRecord{"new", kRule, WallTime()});
  for (const char* key : {"old", "new"}) {
    MemberCounter(state).record_failure(
        {.lineage = {.data_deadline = program::kUnknownExpiry, .root_rule = kRule},
         .episode = EpisodeLink{key}},
        Reason::kStaleReading, false);
  }
  EXPECT_FALSE(state.episodes.find("old")->find_episode(kRule)->is_interrupted);
  EXPECT_TRUE(state.episodes.find("new")->find_episode(kRule)->is_interrupted);
}

TEST(EpisodeCollection, FreesEndedEpisodesOfARowThatKeepsOne) {
  const auto ignore_failure = [](ByteView, const Failure&, AbandonCause) {};
  RowEpisodes row;
  for (std::uint32_t rule = 0; rule < 130; ++rule) {
    row.apply_record({"k", rule, WallTime()}, ignore_failure);
  }
  for (std::uint32_t rule = 1; rule < 130; ++rule) {
    row.apply_record({"k", rule, std::nullopt}, ignore_failure);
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

TEST(EpisodeSnapshot, KeepsKeysUnreportedFailuresAndTheResultsOfHandoffs) {
  const TransactionId id{1, 2};
  const Failure failure{id, Reason::kOverload};
  const Episode episode{.rule = kRule, .progress = {.keys = {{"key", {.failure = failure}}}}};
  StateFixture source;
  source.state.episodes.insert("k").episodes.push_back(episode);
  source.state.ended_episodes.insert("ended") = {"k", episode};
  source.state.abandoned_actions.push_back({.sensor = "k", .failure = failure});
  source.state.handed_families.insert(id) = {.sequence = 7, .progress = episode.progress};
  ByteWriter chunk;
  ASSERT_TRUE(SnapshotWriter(source.state).write_chunk(chunk));
  StateFixture restored;
  ASSERT_TRUE(restore_chunk(restored.state, chunk.get_view()));
  EXPECT_TRUE(restored.state.episodes.find("k")->find_episode(kRule)->progress.has_failure("key"));
  EXPECT_TRUE(restored.state.ended_episodes.find("ended")->episode.progress.has_failure("key"));
  EXPECT_EQ(restored.state.abandoned_actions.at(0).failure, failure);
  EXPECT_TRUE(restored.state.handed_families.find(id)->progress.has_failure("key"));

  restored.apply_record(HandoffReleaseRecord{id});
  EXPECT_EQ(restored.state.handed_families.size(), 0);
}

TEST(EpisodeProgress, KeysThatChangeWithEachFiringAreBoundedAndEachIsReportedOnce) {
  constexpr std::size_t kFiringCount = 500;
  EpisodeProgress progress;
  std::multiset<Bytes> reported_keys;
  const auto abandon = [&](ByteView key, const Failure&, AbandonCause) {
    reported_keys.emplace(key);
  };
  for (std::size_t index = 0; index < kFiringCount; ++index) {
    progress.commit_root(false);
    progress.start_key(std::to_string(index)).add_failure({.reason = Reason::kOverload});
    progress.collect_failures({}, abandon);
    ASSERT_LE(progress.keys.size(), 65);
  }
  progress.collect_final_failures(abandon);
  EXPECT_EQ(reported_keys.size(), kFiringCount);
  EXPECT_EQ(std::ranges::adjacent_find(reported_keys), reported_keys.end());
}

}  // namespace
}  // namespace firmdb::state
