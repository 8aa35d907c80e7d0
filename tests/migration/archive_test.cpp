// Replays data that a build of format 2 wrote. Its checkpoints are the reference for its logs.
#include <gmock/gmock.h>

#include <set>

#include "migration/format2_records.h"
#include "tests/migration/archive_reader.h"
#include "tests/migration/migrated_state.h"

namespace firmdb::migration {
namespace {

using Counts = std::map<std::string, int>;

void apply_entries(MigratedState& shard, const ArchivedReplica& replica, std::size_t begin,
                   std::size_t end) {
  for (std::size_t index = begin; index < end; ++index) {
    shard.apply_entry(replica.entries.at(index));
  }
}

void expect_same_state(const MigratedState& left, const MigratedState& right) {
  std::vector<std::pair<std::string, Bytes>> differences;
  std::ranges::set_symmetric_difference(left.describe_state(), right.describe_state(),
                                        std::back_inserter(differences));
  EXPECT_THAT(differences, testing::IsEmpty());
}

void count_pending_work(const MigratedState& shard, Counts& counts) {
  shard->votes.get_map().visit_all([&](const state::VotedBlock& block) {
    const state::LoggedVote& vote = block.votes.front();
    counts["undecided votes"] += static_cast<int>(block.resolved == 0);
    counts["unapplied commits"] += static_cast<int>(block.resolved != 0);
    counts["partly applied commits"] += static_cast<int>(vote.open_count < vote.operations.size());
  });
  shard->home_blocks.visit_all([&](const state::HomeBlock& block) {
    const bool is_chosen = block.ballots.get_value(0).is_chosen;
    counts["undecided cross-site attempts"] +=
        static_cast<int>(!is_chosen && block.block.participants.size() > 1);
    counts["unacknowledged outcomes"] += static_cast<int>(is_chosen);
  });
  counts["witnessed attempts"] += static_cast<int>(shard->witnessed_blocks.size());
  shard->firings.visit_all([&](const state::Firing& firing) {
    counts["handoffs"] += static_cast<int>(get_home_shard(firing.id) != shard->shard);
    counts["roots"] += static_cast<int>(firing.is_sensor_root());
    counts["children of roots"] += static_cast<int>(firing.episode && !firing.is_sensor_root());
    counts["repeated roots"] +=
        static_cast<int>(firing.is_sensor_root() && firing.episode->extension.retry.is_fixed);
  });
}

void expect_every_kind(const Counts& counts) {
  EXPECT_EQ(counts.size(), 10);
  EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, testing::Gt(0))));
}

TEST(CheckpointArchiveTest, HoldsPendingWorkAtDifferentPositions) {
  Counts counts;
  std::set<std::pair<SiteId, std::size_t>> positions;
  for (const ArchivedReplica& replica : read_archive("format2-checkpoints")) {
    MigratedState shard(replica.node.site);
    shard.restore_snapshot(replica.chunks);
    count_pending_work(shard, counts);
    positions.emplace(replica.node.site, replica.checkpoint_index);
  }
  expect_every_kind(counts);
  EXPECT_GT(positions.size(), 3);
}

TEST(CheckpointArchiveTest, TheLedgerStartsAfterTheCheckpoint) {
  for (const char* name : {"format2-checkpoints", "format4-checkpoints"}) {
    for (const ArchivedReplica& replica : read_archive(name)) {
      MigratedState shard(replica.node.site);
      shard.restore_snapshot(replica.chunks);
      ASSERT_NE(shard->clock.ceiling, Timestamp{});
      EXPECT_EQ(shard->ledger.get_coverage().start, shard->clock.ceiling) << name;
    }
  }
}

TEST(CheckpointArchiveTest, TheLogGivesTheStateOfTheCheckpoint) {
  for (const ArchivedReplica& replica : read_archive("format2-checkpoints")) {
    ASSERT_GT(replica.checkpoint_index, 0);
    MigratedState restored(replica.node.site);
    restored.restore_snapshot(replica.chunks);
    MigratedState replayed(replica.node.site);
    apply_entries(replayed, replica, 0, replica.checkpoint_index);
    expect_same_state(replayed, restored);

    apply_entries(replayed, replica, replica.checkpoint_index, replica.entries.size());
    apply_entries(restored, replica, replica.checkpoint_index, replica.entries.size());
    expect_same_state(replayed, restored);
    EXPECT_EQ(replayed->outcomes.client_tombstones.size(),
              restored->outcomes.client_tombstones.size());
  }
}

/// For each episode: whether it is running, may have written, and has a failure to report.
std::map<program::Key, std::array<bool, 3>> summarize_episodes(const MigratedState& shard) {
  std::map<program::Key, std::array<bool, 3>> summaries;
  shard->episodes.visit_all([&](const state::RowEpisodes& row) {
    const state::EpisodeProgress& progress = row.episodes.front().progress;
    summaries[state::EpisodeMap::get_key(row)] = {progress.is_running(), progress.is_fixed(),
                                                  progress.has_unnamed_failure()};
  });
  return summaries;
}

TEST(CheckpointArchiveTest, EpisodesOfFormat4AreTheSameFromTheLogAndFromTheCheckpoint) {
  std::set<std::array<bool, 3>> kinds;
  for (const ArchivedReplica& replica : read_archive("format4-checkpoints")) {
    MigratedState restored(replica.node.site);
    restored.restore_snapshot(replica.chunks);
    MigratedState replayed(replica.node.site);
    apply_entries(replayed, replica, 0, replica.checkpoint_index);
    EXPECT_EQ(summarize_episodes(replayed), summarize_episodes(restored));
    for (const auto& [key, summary] : summarize_episodes(restored)) {
      kinds.insert(summary);
    }
    EXPECT_EQ(replayed->abandoned_actions.size(), 0);
  }
  EXPECT_THAT(kinds,
              testing::IsSupersetOf({std::array{true, false, false}, std::array{false, true, false},
                                     std::array{false, true, true}}));
}

class ArchiveTest : public testing::TestWithParam<const char*> {
 protected:
  std::vector<ArchivedReplica> replicas_ = read_archive(std::string("format2-") + GetParam());
};

TEST_P(ArchiveTest, EndsWithPendingWork) {
  for (ReplicaIndex index = 0; index < 3; ++index) {
    Counts counts;
    for (const ArchivedReplica& replica : replicas_) {
      if (replica.node.replica == index) {
        MigratedState shard(replica.node.site);
        apply_entries(shard, replica, 0, replica.entries.size());
        count_pending_work(shard, counts);
        EXPECT_TRUE(std::ranges::any_of(replica.entries, [](const Bytes& entry) {
          return entry.starts_with(format2::kCompressedTag);
        }));
      }
    }
    expect_every_kind(counts);
  }
}

TEST_P(ArchiveTest, ANewCheckpointMayFollowAnyEntry) {
  for (const ArchivedReplica& replica : replicas_) {
    MigratedState expected(replica.node.site);
    MigratedState reloaded(replica.node.site);
    for (std::size_t index = 0; index < replica.entries.size(); ++index) {
      expected.apply_entry(replica.entries[index]);
      reloaded.apply_entry(replica.entries[index]);
      if (index % 3 == replica.node.replica) {
        reloaded.reload_state();
      }
    }
    expect_same_state(expected, reloaded);
  }
}

INSTANTIATE_TEST_SUITE_P(Format2, ArchiveTest, testing::Values("checkpoints", "logs"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace firmdb::migration
