// A prepare as its participant's leader holds it: the received bytes, and views of them.
#pragma once

#include <span>
#include <vector>

#include "base/actor.h"
#include "state/records.h"
#include "state/row_store.h"

namespace firmdb::participant {

using state::AttemptHeader;
using state::AttemptId;
using state::BlockId;
using state::Slot;
using state::SlotMask;

/// Position in the serial order.
using SerialPosition = std::pair<Timestamp, TransactionId>;

struct PreparedAttempt;
struct PreparedVote;
struct RowIntents;

struct Intent {
  state::RowOperation operation;
  PreparedAttempt* owner = nullptr;
  /// nullptr unless the intent is in the IntentIndex.
  state::RowEntry* row = nullptr;
  /// What IntentIndex::resolve_rows() found, until the attempt is added. nullptr: look it up.
  state::RowEntry* resolved_row = nullptr;
  /// The row's overlay, while `row` is set.
  RowIntents* row_intents = nullptr;
  /// The estimated size of the row that this write supersedes. Set by VersionBudget.
  std::size_t row_bytes = 0;
};

struct PreparedAttempt {
  enum class Stage : std::uint8_t { kNoVote, kUndecided, kCommitted, kAborted };

  AttemptHeader header;
  Stage stage = Stage::kNoVote;
  /// The site keeps every guard share at 0 or more, until the commit timestamp is known.
  bool is_promised = false;
  /// RunningBounds keeps each term of its shares within that term's part of the constant.
  bool is_promised_by_terms = false;
  /// See site::Cause::kPredictionBlocked.
  bool is_predicted = false;
  /// Of its intents in the IntentIndex that return columns.
  std::uint32_t returning_count = 0;
  /// The proposal, until the only timestamp at which the attempt can commit is known.
  Timestamp timestamp{};
  /// When a request for recovery must arrive.
  WallTime recovery_time;
  PreparedVote* vote = nullptr;
  std::span<Intent> intents;
  std::span<const program::GuardShare> guards;
  state::FenceSubject fence_subject;
  /// An encoded list of the state::Fence values that it raises, or empty if it has none.
  ByteView fences;
  /// This slot's part of the prepare's work.
  ByteView bytes;

  [[nodiscard]] bool is_undecided() const { return stage == Stage::kUndecided; }
  /// The earliest position at which the attempt can commit.
  [[nodiscard]] SerialPosition get_earliest_position() const {
    return {timestamp, header.transaction};
  }
};

/// Its members point into each other, so it does not move.
struct PreparedVote {
  /// Returns nullptr if `vote.work` is malformed, or `vote.slots` is empty.
  static std::unique_ptr<PreparedVote> decode_vote(state::BasicVote<Bytes> vote);

  /// Requires a member of `logged.slots`.
  PreparedAttempt& get_attempt(Slot slot) {
    return attempts[std::popcount(logged.slots & (state::to_mask(slot) - 1))];
  }

  /// The earliest of the undecided attempts; WallTime::max() if there is none.
  [[nodiscard]] WallTime find_recovery_time() const {
    auto& [slots, time] = cached_recovery_time;
    if (std::exchange(slots, undecided_slots) != undecided_slots) {
      time = WallTime::max();
      for (const PreparedAttempt& attempt : attempts) {
        time = attempt.is_undecided() ? std::min(time, attempt.recovery_time) : time;
      }
    }
    return time;
  }

  /// The fields of its VoteRecord.
  state::BasicVote<Bytes> logged;
  /// site::Prepare::participants, until the vote is appended.
  ByteView participants;
  SlotMask undecided_slots = 0;
  /// find_recovery_time() for these `undecided_slots`. It saves a cache miss for each attempt.
  mutable std::pair<SlotMask, WallTime> cached_recovery_time{0, WallTime::max()};
  /// Those whose PreparedAttempt::returning_count is not 0.
  SlotMask returning_slots = 0;
  /// Unset for a vote of an earlier term.
  MonotonicTime voted_at;
  /// Of those in the IntentIndex.
  std::uint32_t intent_count = 0;
  std::vector<PreparedAttempt> attempts;
  /// In the order of the work, which is how an ApplyRecord numbers them.
  std::vector<Intent> intents;
  std::vector<program::GuardShare> guards;
};

}  // namespace firmdb::participant
