// A Voter at site 0 for the blocks of home 1, whose witnesses are sites 2 and 3. Rows "a" and "b"
// start at 10.
#pragma once

#include "participant/block_collector.h"
#include "participant/voter.h"
#include "tests/site/transcript_fixture.h"

namespace firmdb::participant {

using namespace std::chrono_literals;
using enum program::AssignmentKind;
using site::Lines;
using site::make_timestamp;

struct VoterTest : site::TranscriptTest {
  struct Roles {
    explicit Roles(VoterTest& owner) : test(owner) {}

    VoterTest& test;
    sched::RunQueue queue{SchedulingPolicy::kCriticality};
    site::MemoryLimit memory_limit{test.node.options, 0, test.state.rows};
    IntentIndex intents{test.state.rows, test.state.votes, memory_limit};
    ConflictManager conflicts{*test.port, queue};
    VoteChecker checker{test.state.rows, memory_limit, conflicts};
    FenceEnforcer fences{*test.port, test.state.fences, intents};
    Voter voter{
        {*test.port, test.state.votes, test.state.watermarks, fences, intents, checker, conflicts}};
    BlockCollector collector{*test.port, test.state};
  };

  VoterTest() {
    put_row("a", 10);
    put_row("b", 10);
    run_poll();
    apply_log();
  }

  /// Requires `minimum` of the slot's first row, before its own write.
  static program::GuardShare make_guard(std::int64_t minimum) {
    return {{{0, 0, 1}}, -minimum, program::ShareKind::kDecisive};
  }

  /// Home's clock is 100 times `sequence`. A slot without a deadline gets one in 10 s.
  Lines prepare_block(std::uint64_t sequence, std::vector<state::TestSlot> slots) {
    for (state::TestSlot& slot : slots) {
      slot.deadline = slot.deadline == WallTime() ? node.now.wall + 10s : slot.deadline;
    }
    roles->voter.handle_prepare({{make_block_id(sequence), 0, {ShardId{2}, ShardId{3}}},
                                 state::make_leading_mask(slots.size()),
                                 slots.front().deadline,
                                 make_timestamp(100 * sequence),
                                 encode_slots(slots)});
    return run_poll();
  }

  /// Also logs the vote.
  void vote_on_block(std::uint64_t sequence, const std::vector<state::TestSlot>& slots) {
    prepare_block(sequence, slots);
    apply_log();
  }

  Lines commit_slots(std::uint64_t sequence, SlotMask slots, std::uint64_t timestamp) {
    roles->voter.handle_resolve({{make_block_id(sequence), slots, make_timestamp(timestamp)}});
    return run_poll();
  }

  Lines abort_slots(std::uint64_t sequence, SlotMask slots) {
    roles->voter.handle_resolve({{make_block_id(sequence), slots}});
    return run_poll();
  }

  /// Delivers home's `watermark`, and applies its record.
  void log_watermark(const state::Watermark& watermark) {
    roles->collector.handle_watermark(ShardId{1}, watermark);
    for (int count = 0; count < 100; ++count) {
      advance_time(10ms);
      apply_log();
    }
  }

  /// With `is_log_kept`, the next leader has the unapplied entries.
  Lines replace_leader(bool is_log_kept) {
    roles.reset();
    for (state::StateObserver follower; is_log_kept && !log.entries.empty();
         log.entries.pop_front()) {
      state.apply_records(log.entries.front(), follower);
    }
    start_term();
    roles.emplace(*this);
    return run_poll();
  }

  void poll_role() override {
    while (!roles->queue.empty()) {
      roles->queue.pop_task()();
    }
    roles->voter.poll();
    roles->collector.poll();
  }
  void on_vote_logged(const state::VoteRecord& record) override {
    roles->voter.on_vote_logged(record);
  }
  void on_resolution_logged(const state::ResolveRecord& record) override {
    roles->voter.on_resolution_logged(record);
  }
  [[nodiscard]] state::RowEntry* find_written_row(std::size_t write_index) const override {
    return roles->intents.get_scheduled_row(write_index);
  }
  void on_writes_applied(std::size_t write_count) override {
    roles->intents.on_writes_applied(write_count);
  }

  std::optional<Roles> roles{std::in_place, *this};
};

}  // namespace firmdb::participant
