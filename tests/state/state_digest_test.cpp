#include "state/state_digest.h"

#include <gtest/gtest.h>

#include "program/key.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr int kRowCount = 1000;

Bytes make_key(int number) {
  return program::make_table_prefix(program::kFirstDefinitionId) + std::to_string(10'000 + number);
}

class StateDigestTest : public testing::Test {
 protected:
  StateDigestTest() {
    for (int number = 0; number < kRowCount; ++number) {
      leader_.put_row(make_key(number), number);
      follower_.put_row(make_key(kRowCount - 1 - number), kRowCount - 1 - number);
    }
  }

  void apply_digests(std::uint64_t count, ByteView episode_keys = {}) {
    for (; count > 0; --count) {
      const std::optional<program::Key> next_key = leader_.state.digests.get_next_key();
      const program::Key first_key = next_key.value_or("");
      const DigestRecord record{leader_.state.digests.get_last_digest(), first_key, episode_keys,
                                !next_key};
      for (StateFixture* replica : {&leader_, &follower_}) {
        ++replica->state.history.end.entry_count;
        replica->apply_record(record);
      }
    }
  }

  [[nodiscard]] std::string_view get_differing_part() const {
    const auto& mismatch = follower_.state.digests.get_mismatch();
    return mismatch ? mismatch->part : "";
  }

  StateFixture leader_;
  StateFixture follower_;
};

TEST_F(StateDigestTest, IgnoresInsertionOrderAndDeletedRows) {
  for (int number = 0; number < 2000; ++number) {
    follower_.state.rows.find_or_insert_row(make_key(number % 2 * 500) + std::to_string(number));
  }
  apply_digests(10);
  EXPECT_EQ(follower_.state.digests.get_comparison_count(), 9U);
  EXPECT_EQ(get_differing_part(), "");
}

TEST_F(StateDigestTest, FindsTheLastRowWithinOnePass) {
  follower_.put_row(make_key(kRowCount - 1), -1);
  apply_digests(4);
  EXPECT_EQ(get_differing_part(), "");
  apply_digests(1);
  EXPECT_EQ(get_differing_part(), "rows");
  EXPECT_EQ(leader_.state.digests.get_mismatch_count(), 0U);
}

TEST_F(StateDigestTest, FindsAnExtraRow) {
  follower_.put_row(make_key(kRowCount), 0);
  apply_digests(5);
  EXPECT_EQ(get_differing_part(), "rows");
}

TEST_F(StateDigestTest, FindsAMissingEpisode) {
  leader_.state.load_episodes(make_key(1), {.episodes = {Episode()}});
  apply_digests(2, encode_bytes(make_key(1)));
  EXPECT_EQ(get_differing_part(), "episodes");
}

TEST_F(StateDigestTest, FindsAnotherOutcome) {
  leader_.state.outcomes.records.append_record("committed");
  follower_.state.outcomes.records.append_record("aborted");
  apply_digests(2);
  EXPECT_EQ(get_differing_part(), "outcomes");
}

TEST_F(StateDigestTest, AMismatchLastsUntilTheStatesHaveLongBeenEqual) {
  follower_.put_row(make_key(0), -1);
  apply_digests(2 * DigestChecker::kMatchesAfterMismatch);
  follower_.put_row(make_key(0), 0);
  apply_digests(DigestChecker::kMatchesAfterMismatch - 10);
  EXPECT_EQ(get_differing_part(), "rows");
  apply_digests(20);
  EXPECT_EQ(get_differing_part(), "");
}

}  // namespace
}  // namespace firmdb::state
