// An IntentIndex whose votes and outcomes are given, without the checks of a Voter.
#pragma once

#include "participant/intent_index.h"
#include "tests/site/leader_fixture.h"

namespace firmdb::participant {

struct IndexFixture : site::LeaderFixture, state::StateObserver {
  /// Votes yes on `slots`, in the block `sequence`.
  void add_vote(std::uint64_t sequence, std::uint64_t proposal,
                const std::vector<state::TestSlot>& slots) {
    std::unique_ptr<PreparedVote> vote =
        PreparedVote::decode_vote(make_vote(sequence, proposal, slots));
    for (PreparedAttempt& attempt : vote->attempts) {
      index->add_attempt(attempt, Timestamp{proposal});
    }
    port->log.append_record(to_record(vote->logged));
    index->add_vote(std::move(vote));
  }

  void resolve_slots(const state::ResolveRecord& resolution) {
    port->log.append_record(resolution);
    if (IntentIndex::Block* block = index->get_blocks().find(resolution.block)) {
      index->resolve_slots(*block, resolution);
    }
  }

  void commit_slots(std::uint64_t sequence, std::uint64_t timestamp, SlotMask slots = 1) {
    resolve_slots({make_block_id(sequence), slots, Timestamp{timestamp}});
  }
  void abort_slots(std::uint64_t sequence, SlotMask slots = 1) {
    resolve_slots({make_block_id(sequence), slots});
  }

  /// Logs the appended records and the ready writes.
  void apply_log() {
    index->append_ready_writes(port->log);
    propose_entry();
    apply_entries(*this);
  }

  void restart_leader() {
    index.reset();
    start_term();
    index.emplace(state.rows, state.votes, memory_limit);
  }

  [[nodiscard]] state::RowEntry* find_written_row(std::size_t write_index) const override {
    return index->get_scheduled_row(write_index);
  }
  void on_writes_applied(std::size_t write_count) override {
    index->on_writes_applied(write_count);
  }

  site::MemoryLimit memory_limit{node.options, 0, state.rows};
  std::optional<IntentIndex> index{std::in_place, state.rows, state.votes, memory_limit};
};

}  // namespace firmdb::participant
