// Votes that the running bounds decide, against the exact bounds of RowBounds.
#include <random>

#include "tests/participant/voter_fixture.h"

namespace firmdb::participant {
namespace {

/// Requires that the first two rows of its slot sum to `minimum` or more.
program::GuardShare make_sum_guard(std::int64_t minimum) {
  return {{{0, 0, 1}, {1, 0, 1}}, -minimum};
}

struct RunningBoundsTest : VoterTest {
  const std::vector<state::TestWrite> guarded_rows{{"a", std::nullopt}, {"b", std::nullopt}};
};

TEST_F(RunningBoundsTest, KeepAPromiseThatOneOfItsRowsCoversAlone) {
  put_row("b", 0);
  vote_on_block(1, {{1, guarded_rows, make_sum_guard(8)}});
  EXPECT_EQ(prepare_block(2, {{2, {{"a", kAdd64, -3}}}}), Lines{});
}

TEST_F(RunningBoundsTest, KeepAPromiseAfterOneOfItsRowsHasUsedTheMarginOfAnother) {
  vote_on_block(1, {{1, guarded_rows, make_sum_guard(10)}});
  EXPECT_EQ(prepare_block(2, {{2, {{"b", kAdd64, -9}}}}), Lines{"log: Vote b2{0}@202"});
  EXPECT_EQ(prepare_block(3, {{3, {{"a", kAdd64, -2}}}}), Lines{});
}

TEST_F(RunningBoundsTest, AdmitEveryAdditionToARowWhoseIntentsNeverEnd) {
  constexpr std::uint64_t kUndecidedBlockCount = 10;
  for (std::uint64_t sequence = 1; sequence <= 300; ++sequence) {
    std::vector<state::TestSlot> slots(state::kMaxSlotCount, {0, {{"a", kAdd64, 1}}});
    for (std::size_t index = 0; index < slots.size(); ++index) {
      slots[index].transaction = (sequence * slots.size()) + index;
    }
    ASSERT_EQ(prepare_block(sequence, slots).size(), 1) << "a rejection in block " << sequence;
    if (sequence > kUndecidedBlockCount) {
      abort_slots(sequence - kUndecidedBlockCount, state::kAllSlots);
    }
    apply_log();
  }
}

/// The parameter is the seed.
struct RandomVotes : VoterTest, testing::WithParamInterface<int> {
  std::int64_t draw_integer(std::int64_t low, std::int64_t high) {
    return std::uniform_int_distribution(low, high)(random);
  }

  state::TestSlot draw_slot() {
    constexpr std::array<std::optional<program::AssignmentKind>, 8> kKinds{
        std::nullopt, std::nullopt, kAdd16, kAdd16, kAdd16, kSet, kMin, kMax};
    state::TestSlot slot{++transaction_count};
    program::GuardShare guard{.constant = draw_integer(-20, 20)};
    for (const char* key : {"a", "b", "c", "d"}) {
      if (draw_integer(0, 2) == 0 || (slot.writes.empty() && *key == 'd')) {
        const auto kind = kKinds.at(draw_integer(0, kKinds.size() - 1));
        const std::int64_t base = *key == 'd' ? kNearOverflow : 0;
        if (*key != 'd' && draw_integer(0, 3) > 0) {
          guard.terms.push_back({static_cast<std::uint32_t>(slot.writes.size()), 0,
                                 static_cast<std::int32_t>(draw_integer(-2, 3))});
        }
        slot.writes.push_back(
            {key, kind, kind == kAdd16 ? draw_integer(-6, 6) : base + draw_integer(0, 20)});
      }
    }
    if (!guard.terms.empty()) {
      slot.guard = guard;
    }
    return slot;
  }

  std::vector<const PreparedAttempt*> list_undecided() {
    std::vector<const PreparedAttempt*> attempts;
    roles->intents.get_blocks().visit_all([&](const IntentIndex::Block& block) {
      IntentIndex::visit_undecided(
          block, [&](const PreparedAttempt& attempt) { attempts.push_back(&attempt); });
    });
    return attempts;
  }

  /// Of a smallint.
  static constexpr std::int64_t kNearOverflow = 32'740;
  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  std::uint64_t transaction_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomVotes, testing::Range(0, 8));

TEST_P(RandomVotes, NoYesVoteCanBreakAPromiseOrOverflow) {
  put_row("c", 10);
  put_row("d", kNearOverflow);
  std::size_t promise_count = 0;
  for (std::uint64_t sequence = 1; sequence <= 2000; ++sequence) {
    prepare_block(sequence, {draw_slot(), draw_slot()});
    GuardEvaluator exact;
    exact.begin_for_any_position();
    for (const PreparedAttempt* attempt : list_undecided()) {
      ASSERT_TRUE(!attempt->is_promised || exact.are_shares_safe(*attempt)) << sequence;
      promise_count += attempt->is_promised && !attempt->guards.empty() ? 1 : 0;
    }
    ASSERT_FALSE(exact.get_bounds(*state.rows.find_row("d")).may_overflow()) << sequence;
    for (auto attempts = list_undecided(); std::ssize(attempts) > draw_integer(0, 8);
         attempts = list_undecided()) {
      const auto [block, slot] = attempts.at(draw_integer(0, std::ssize(attempts) - 1))->header.id;
      if (draw_integer(0, 3) == 0) {
        abort_slots(block.sequence, state::to_mask(slot));
      } else {
        commit_slots(block.sequence, state::to_mask(slot),
                     static_cast<std::uint64_t>(port->log.get_clock()) - site::kFirstTimestamp);
      }
      apply_log();
    }
  }
  EXPECT_GT(promise_count, 500);
}

}  // namespace
}  // namespace firmdb::participant
