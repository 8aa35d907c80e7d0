#include "participant/pending_writes.h"

#include <gmock/gmock.h>

#include <deque>

namespace firmdb::participant {
namespace {

using state::Resolution;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr state::RowOperation kWrite{.kind = program::WriteKind::kDelete};
constexpr state::RowOperation kGuard{};

MATCHER_P(has_proposal, proposal, "") { return arg.owner->vote.timestamp == Timestamp{proposal}; }

class PendingWritesTest : public testing::Test {
 public:
  void add_intent(const state::RowOperation& operation, unsigned proposal, Resolution resolution,
                  std::optional<Timestamp> commit_timestamp = std::nullopt) {
    state::PreparedAttempt& attempt = attempts_.emplace_back();
    attempt.vote.header.id.sequence = attempts_.size();
    attempt.vote.timestamp = Timestamp{proposal};
    attempt.learned_resolution = resolution;
    attempt.learned_timestamp = commit_timestamp;
    row_.intents.push_back({&attempt, &operation});
  }
  [[nodiscard]] PendingWrites list_all_writes() const {
    return list_pending_writes(row_, std::nullopt);
  }
  [[nodiscard]] PendingWrites list_writes_before(unsigned timestamp) const {
    return list_pending_writes(row_, Reader::make_snapshot({.home = 1}, Timestamp{timestamp}));
  }

 private:
  std::deque<state::PreparedAttempt> attempts_;
  state::RowEntry row_;
};

TEST_F(PendingWritesTest, LearnedCommitsAreInTheOrderOfTheirCommitTimestamps) {
  add_intent(kWrite, 1, Resolution::kCommitted, Timestamp{9});
  add_intent(kWrite, 2, Resolution::kAborted);
  add_intent(kWrite, 3, Resolution::kCommitted, Timestamp{5});
  EXPECT_THAT(list_all_writes().exact, ElementsAre(has_proposal(3U), has_proposal(1U)));
  EXPECT_THAT(list_all_writes().uncertain, IsEmpty());
  EXPECT_THAT(list_writes_before(8).exact, ElementsAre(has_proposal(3U)));
}

TEST_F(PendingWritesTest, CommitAfterAnUndecidedWriteIsUncertain) {
  add_intent(kWrite, 1, Resolution::kCommitted, Timestamp{9});
  add_intent(kWrite, 2, Resolution::kCommitted, Timestamp{3});
  add_intent(kWrite, 4, Resolution::kUndecided);
  EXPECT_THAT(list_writes_before(9).exact, ElementsAre(has_proposal(2U)));
  EXPECT_THAT(list_writes_before(9).uncertain,
              UnorderedElementsAre(has_proposal(1U), has_proposal(4U)));
}

TEST_F(PendingWritesTest, UndecidedGuardMayPrecedeACommitButDelaysNoReader) {
  add_intent(kGuard, 1, Resolution::kUndecided);
  add_intent(kWrite, 2, Resolution::kCommitted, Timestamp{3});
  EXPECT_THAT(list_all_writes().uncertain, ElementsAre(has_proposal(2U)));
  EXPECT_THAT(list_writes_before(3).exact, ElementsAre(has_proposal(2U)));
}

}  // namespace
}  // namespace firmdb::participant
