// A leader's overlay on the logged votes: their intents by row, with the outcomes and timestamps
// that it has learned. It decides the order in which writes apply, and logs that. Rows change only
// when such a record is applied, so discarding the index loses nothing and repeats nothing.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "participant/deferred_rows.h"
#include "participant/version_budget.h"
#include "site/log_writer.h"
#include "site/memory_limit.h"
#include "state/vote_store.h"

namespace firmdb::participant {

/// About 0.2 ms. Each further record of an attempt with more writes waits for one log write.
inline constexpr std::size_t kMaxWideWritesPerRecord = 512;

/// Whether VotePacer can delay the vote of `attempt`.
inline bool is_bulk(const PreparedAttempt& attempt) {
  return attempt.intents.size() > state::kMaxSlotCount;
}

class IntentIndex {
 public:
  struct Block {
    absl::InlinedVector<std::unique_ptr<PreparedVote>, 1> votes;
    /// The slots whose ResolveRecord is appended but not applied.
    SlotMask resolving_slots = 0;

    /// The slots that return a column of a write which is neither applied nor aborted.
    [[nodiscard]] SlotMask get_returning_slots() const {
      SlotMask slots = 0;
      for (const std::unique_ptr<PreparedVote>& vote : votes) {
        slots |= vote->returning_slots;
      }
      return slots;
    }
  };
  using Map = state::StableMap<BlockId, Block>;
  using DeleteListener = std::function<void(ByteView key, Timestamp timestamp)>;

  /// Indexes the votes of earlier terms. The references must outlive the index.
  IntentIndex(state::RowStore& rows, state::VoteStore& votes, site::MemoryLimit& memory_limit);
  IntentIndex(const IntentIndex&) = delete;
  IntentIndex& operator=(const IntentIndex&) = delete;
  ~IntentIndex();

  Map& get_blocks() { return blocks_; }
  [[nodiscard]] const Map& get_blocks() const { return blocks_; }
  VersionBudget& get_version_budget() { return version_budget_; }
  /// Returns nullptr unless this site has voted yes and has learned no outcome.
  [[nodiscard]] PreparedAttempt* find_undecided(const AttemptId& id) const;
  /// Calls `visit(PreparedAttempt&)`, which must not change the index.
  template <typename Visitor>
  static void visit_undecided(const Block& block, Visitor visit,
                              SlotMask slots = state::kAllSlots) {
    for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
      for (const Slot slot : state::SlotRange(vote->undecided_slots & slots)) {
        visit(vote->get_attempt(slot));
      }
    }
  }

  /// Looks up the rows of `vote` together, so that their cache misses overlap. No log entry may be
  /// applied between this and add_attempt() for its attempts.
  void resolve_rows(PreparedVote& vote);
  /// Makes `attempt` undecided at `proposal`.
  void add_attempt(PreparedAttempt& attempt, Timestamp proposal);
  /// Takes back the latest add_attempt().
  void withdraw_attempt(PreparedAttempt& attempt);
  /// Takes over a vote whose undecided attempts are added.
  void add_vote(std::unique_ptr<PreparedVote> vote);

  /// Moves an undecided attempt to the only timestamp at which it can commit.
  void fix_timestamp(PreparedAttempt& attempt, Timestamp timestamp);
  /// Prefetches for resolve_slots(), once the block is in the cache.
  void prefetch_votes(const BlockId& id, PrefetchStage stage) const;
  /// Commits or aborts those of `resolution`'s slots that are undecided, and returns them. Requires
  /// that its record is appended. It may erase `block`.
  SlotMask resolve_slots(Block& block, const state::ResolveRecord& resolution);
  void erase_if_unused(Block& block);

  /// Appends an ApplyRecord for the writes that nothing can precede any more. Those that do not
  /// fit need another call after that record is applied.
  void append_ready_writes(site::LogWriter& log);
  /// Counts the committed, unapplied writes of bulk attempts at or above `criticality`. Returns 0
  /// if no write waits for space in an ApplyRecord, so only the log is needed to lower the result.
  [[nodiscard]] std::size_t count_backlog(Criticality criticality) const;
  /// The row of write `index` among those whose ApplyRecord is appended but not applied.
  [[nodiscard]] state::RowEntry* get_scheduled_row(std::size_t index) const {
    return scheduled_intents_.at(index).entry;
  }
  void on_writes_applied(std::size_t write_count);
  /// on_writes_applied() adds the slots whose last returned value it has produced. The caller
  /// clears it.
  absl::btree_map<BlockId, SlotMask>& get_returned_slots() { return returned_slots_; }
  /// on_writes_applied() calls `listener` for each of its rows whose latest version is a delete.
  void set_delete_listener(DeleteListener listener) { delete_listener_ = std::move(listener); }

 private:
  /// With what removing the intent touches, so that those cache misses can overlap.
  struct ScheduledIntent {
    Intent* intent = nullptr;
    state::RowEntry* entry = nullptr;
    RowIntents* row = nullptr;
    const PreparedAttempt* owner = nullptr;
    const PreparedVote* vote = nullptr;
  };

  void inherit_vote(const state::LoggedVote& logged);
  void insert_intent(Intent& intent);
  void remove_intent(Intent& intent);
  void move_intents(PreparedAttempt& attempt, Timestamp timestamp);
  std::size_t& get_bulk_write_count(const PreparedAttempt& attempt) {
    return bulk_write_counts_.at(std::min(attempt.header.criticality, kMaxCriticality));
  }
  void defer_row(RowIntents& intents);
  void schedule_ready_writes(RowIntents& intents);
  void erase_finished_votes(Block& block);

  state::RowStore& rows_;
  site::MemoryLimit& memory_limit_;
  VersionBudget version_budget_{rows_};
  Map blocks_;
  DeleteListener delete_listener_;
  absl::btree_map<BlockId, SlotMask> returned_slots_;
  /// The writes of the appended ApplyRecords, then those of `ready_writes_`.
  std::deque<ScheduledIntent> scheduled_intents_;
  ByteWriter ready_writes_;
  AttemptId last_ready_vote_;
  /// Of `ready_writes_`, those of attempts that need several records.
  std::size_t wide_write_count_ = 0;
  /// The rows with ready writes that did not fit in `ready_writes_`.
  DeferredRows deferred_rows_;
  /// See count_backlog().
  std::array<std::size_t, kMaxCriticality + 1> bulk_write_counts_{};
  /// Passed once the latest record with writes of such rows is applied.
  site::Barrier resumed_record_;
};

}  // namespace firmdb::participant
