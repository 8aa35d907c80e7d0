// Logs of format 2 with the interleavings that the archives may lack.
#include <gmock/gmock.h>

#include "migration/conversion.h"
#include "migration/format2_items.h"
#include "migration/format4_firings.h"
#include "program/key.h"
#include "tests/migration/migrated_state.h"

namespace firmdb::migration {
namespace {

using namespace std::chrono_literals;

constexpr SiteId kSite = 1;
constexpr ShardId kShard = get_first_shard(kSite);
constexpr std::uint32_t kRule = 70;
constexpr WallTime kTime{100s};

TransactionId make_id(std::uint64_t sequence, SiteId home = kSite) {
  return {(std::uint64_t{1} << (2U * kSiteBits)) | home, sequence};
}

format2::AttemptHeader make_header(std::uint64_t sequence, SiteId home = kSite) {
  return {.id = {get_first_shard(home), 1, sequence},
          .transaction = make_id(sequence, home),
          .deadline = kTime + 1s,
          .witnesses = {ShardId{2}, ShardId{3}}};
}

class TranscriptTest : public testing::Test {
 protected:
  void apply_record(const format2::Record& record) { shard_.apply_entry(encode_bytes(record)); }

  /// Votes for putting `value` into the row `key_`.
  void apply_vote(std::uint64_t sequence, std::uint64_t proposal, ByteView value) {
    const Bytes work = encode_bytes(format2::SiteWork{
        .rows = {{key_, static_cast<std::uint8_t>(program::WriteKind::kPut), value}}});
    const Bytes vote =
        encode_bytes(format2::Vote{make_header(sequence), Timestamp{proposal}, true, work});
    apply_record(format2::VoteRecord{vote});
  }

  void apply_resolution(std::uint64_t sequence, std::optional<Timestamp> commit_timestamp) {
    apply_record(format2::ResolveRecord{make_header(sequence).id, kTime, commit_timestamp});
  }

  format2::Firing make_firing(const TransactionId& id, std::int32_t position,
                              std::vector<std::int32_t> committed_positions = {}) {
    const TransactionInfo info{
        .id = id, .depth = static_cast<std::uint8_t>(position != format4::kRootPosition)};
    return {.id = id,
            .description = descriptions_.emplace_back(encode_bytes(state::Description{info})),
            .root_rule = kRule,
            .episode = {{key_, kRule, kTime, position, std::move(committed_positions)}}};
  }

  void fire_root(std::uint64_t sequence, std::vector<std::int32_t> committed_positions = {}) {
    apply_record(format2::EpisodeRecord{key_, kRule, kTime});
    apply_record(
        make_firing(make_id(sequence), format4::kRootPosition, std::move(committed_positions)));
  }

  [[nodiscard]] const state::Episode& get_episode() const {
    return *shard_->episodes.find(key_)->find_episode(kRule);
  }

  const program::Key key_ = program::make_table_prefix(program::kFirstDefinitionId) + "k";
  std::deque<Bytes> descriptions_;
  MigratedState shard_{kSite};
};

TEST_F(TranscriptTest, AnAbortReleasesLaterCommitsInTimestampOrder) {
  apply_vote(1, 10, "aborted");
  apply_vote(2, 11, "last");
  apply_vote(3, 12, "first");
  apply_resolution(2, Timestamp{20});
  apply_resolution(3, Timestamp{15});
  // Home reports an attempt that it has forgotten as aborted.
  apply_resolution(2, std::nullopt);
  EXPECT_EQ(shard_->changes.get_end_sequence(), 0);

  apply_resolution(1, std::nullopt);
  ASSERT_EQ(shard_->changes.get_end_sequence(), 2);
  EXPECT_TRUE(shard_->changes.get_record(0).ends_with("first"));
  EXPECT_EQ(shard_->rows.find_row(key_)->get_latest_row(), "last");
  apply_resolution(4, Timestamp{30});
  EXPECT_EQ(shard_->votes.get_map().size(), 0);
}

TEST_F(TranscriptTest, RecoveryChoosesCommitAfterARevocation) {
  fire_root(1);
  const format2::AttemptHeader header = make_header(1);
  const format2::CommitValue value{Timestamp{50}, kTime + 5ms};
  apply_record(format2::AttemptRecord{header, {kShard, ShardId{2}}});
  apply_record(format2::BallotRecord{.attempt = header.id, .input = {.accepted = {{1}}}});
  apply_record(format2::CommitRecord{header.id, value});
  EXPECT_FALSE(shard_->outcomes.find_outcome(header.transaction));

  apply_record(format2::BallotRecord{.attempt = header.id,
                                     .step = static_cast<std::uint8_t>(state::BallotStep::kLearn),
                                     .input = {2, {{2, value}}, true}});
  const Decision decision = shard_->outcomes.find_outcome(header.transaction).value().decision;
  EXPECT_EQ(decision.status, Status::kCommitted);
  EXPECT_EQ(decision.timeline.started_at, value.decided_at);
  EXPECT_FALSE(get_episode().progress.needs_firing());
}

TEST_F(TranscriptTest, ForgetsAttemptsAtHomeAndAtAWitness) {
  apply_record(format2::AttemptRecord{make_header(1), {kShard}});
  for (const std::uint64_t sequence : {2, 3}) {
    apply_record(format2::BallotRecord{.attempt = make_header(sequence, 0).id,
                                       .input = {.accepted = {{0, {{Timestamp{5}}}}}}});
  }
  apply_record(format2::ForgetRecord{{make_header(1).id, make_header(2, 0).id}});
  EXPECT_EQ(shard_->home_blocks.size(), 0);
  ASSERT_EQ(shard_->witnessed_blocks.size(), 1);
  EXPECT_EQ(shard_->witnessed_blocks.find(convert_id(make_header(3, 0).id))
                ->ballots.get_value(kSlot)
                .get_commit_timestamp(),
            Timestamp{5});
}

TEST_F(TranscriptTest, ACommitWithoutAWriteSatisfiesTheEpisode) {
  fire_root(1);
  apply_record(format2::FinishRecord{make_id(1), Status::kCommitted});
  EXPECT_FALSE(get_episode().progress.is_running());
  EXPECT_FALSE(get_episode().progress.needs_firing());
}

TEST_F(TranscriptTest, ARootWithAnotherHomeCountsAsCommitted) {
  apply_record(format2::EpisodeRecord{key_, kRule, kTime});
  apply_record(make_firing(make_id(1, 2), format4::kRootPosition));
  EXPECT_FALSE(shard_->firings.find(make_id(1, 2))->episode);
  apply_record(format2::HandoffDoneRecord{make_id(1, 2)});
  EXPECT_FALSE(get_episode().progress.is_running());
  EXPECT_FALSE(get_episode().progress.needs_firing());
}

TEST_F(TranscriptTest, AChildStaysFailedIfTheRepeatedRootFailsAfterTheUpgrade) {
  fire_root(1);
  apply_record(format2::FinishRecord{.id = make_id(1),
                                     .status = Status::kCommitted,
                                     .completion = {.children = {make_firing(make_id(2), 0)}}});
  apply_record(format2::FinishRecord{make_id(2), Status::kAborted});
  fire_root(3, {format4::kRootPosition});

  ByteWriter record;
  encode_alternative<state::Record>(record, state::FinishRecord{make_id(3), {Status::kRefused}});
  state::StateObserver observer;
  shard_->apply_records(record.get_view(), observer);
  EXPECT_FALSE(get_episode().progress.is_running());
  EXPECT_TRUE(get_episode().progress.has_unnamed_failure());
}

TEST(ChunkTest, RejectsMalformedChunks) {
  const Bytes work = encode_bytes(format2::SiteWork{.rows = {{"key"}}});
  const format2::Vote vote{make_header(1), Timestamp{5}, true, work};
  const Bytes valid = encode_bytes(format2::Item(format2::VoteItem{vote}));
  const auto restore_chunk = [](const Bytes& chunk) {
    state::ShardState shard(kShard, EngineOptions());
    return Migration().restore_chunk(shard, chunk);
  };
  EXPECT_TRUE(restore_chunk(valid));
  EXPECT_TRUE(restore_chunk(""));
  EXPECT_FALSE(restore_chunk(valid.substr(0, valid.size() - 1)));
  EXPECT_FALSE(restore_chunk(valid + valid));
  EXPECT_FALSE(restore_chunk(encode_bytes(format2::Item(format2::VoteItem{vote, true, {1}}))));
  EXPECT_FALSE(restore_chunk(encode_bytes(std::uint8_t{std::variant_size_v<format2::Item>})));
}

}  // namespace
}  // namespace firmdb::migration
