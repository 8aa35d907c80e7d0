// A Decider at site 0. Its witnesses are sites 1 and 2, and its attempts write at sites 3 and 4.
#pragma once

#include "tests/site/transcript_fixture.h"
#include "txn/decider.h"
#include "txn/transaction.h"

namespace firmdb::txn {

using namespace std::chrono_literals;
using site::Lines;
using site::make_timestamp;
using state::Acceptance;

struct DeciderTest : site::TranscriptTest, DeciderListener {
  /// From the start of an attempt.
  static constexpr Duration kControlPoint = 40ms;
  static constexpr Duration kRevocationTime = 70ms;
  static constexpr Duration kDeadline = 90ms;

  static BlockId make_id(std::uint64_t sequence) { return {ShardId{0}, state::Term{1}, sequence}; }
  static state::CommitValue make_commit(std::uint64_t timestamp) {
    return {make_timestamp(timestamp)};
  }

  /// Transactions are numbered from 0. `extra_time` delays all time limits of this one.
  AttemptId add_attempt(const std::vector<SiteId>& sites, Duration extra_time = {},
                        AttemptPlan plan = {}) {
    const WallTime start = node.now.wall + extra_time;
    Transaction& owner = owners.emplace_back();
    owner.info.id = TransactionId::make_for_client(0, owners.size(), start + kDeadline);
    plan.header = {owner.info.id, start + kDeadline, kDeadline - kRevocationTime,
                   plan.header.parent};
    plan.control_point = start + kControlPoint;
    program::WriteSet writes;
    for (const SiteId site : sites) {
      writes.parts.push_back({get_first_shard(site)});
    }
    return decider->add_attempt(owner, plan, witnesses, writes);
  }

  void log_block() {
    run_poll();
    apply_log();
  }

  Lines receive_vote(SiteId site, SlotMask slots, std::uint64_t proposal,
                     SlotMask promised_slots = state::kAllSlots) {
    decider->handle_vote(get_first_shard(site),
                         {block, slots, promised_slots, make_timestamp(proposal)});
    return run_poll();
  }

  /// Starts a block whose slots write at site 3, and proposes them at timestamp 10.
  void propose_block(std::size_t slot_count) {
    for (std::size_t index = 0; index < slot_count; ++index) {
      block = add_attempt({3}).block;
    }
    log_block();
    receive_vote(3, state::make_leading_mask(slot_count), 10);
  }

  Lines receive_report(SiteId witness, SlotMask slots, const state::DeciderState& input) {
    decider->handle_report(get_first_shard(witness),
                           {block, slots, {}, 0, state::BallotStep::kLearn, input});
    return run_poll();
  }

  Lines receive_acceptance(SiteId witness, SlotMask slots, std::uint64_t timestamp = 10) {
    return receive_report(witness, slots, {.accepted = Acceptance{0, make_commit(timestamp)}});
  }

  Lines receive_inquiry(const BlockId& id, SlotMask slots) {
    decider->handle_inquiry(ShardId{3}, {{{id, slots}}});
    return run_poll();
  }

  void receive_acknowledgement(SiteId site, SlotMask slots) {
    decider->handle_resolved(get_first_shard(site), {{{block, slots}}});
  }

  /// The unapplied entries are lost.
  void replace_leader() {
    decider.reset();
    start_term();
    decider.emplace(*port, state.home_blocks, *this);
    decider->inherit_blocks();
  }

  /// What the owners have been told since the last call.
  Lines take_events() { return std::exchange(events, {}); }

  void add_event(const TransactionId& id, std::string_view text) {
    events.push_back(fmt::format("{} {}", find_owner(id) - owners.begin(), text));
  }
  std::deque<Transaction>::iterator find_owner(const TransactionId& id) {
    return std::ranges::find(owners, id, [](const Transaction& owner) { return owner.info.id; });
  }

  Transaction* inherit_attempt(const state::AttemptHeader& header) override {
    add_event(header.transaction, "inherited");
    return &*find_owner(header.transaction);
  }
  void on_validation_due(Transaction& owner, Timestamp timestamp, bool /*is_promised*/) override {
    add_event(owner.info.id, "validates" + site::format_timestamp(timestamp));
  }
  void on_commit_appended(Transaction& /*owner*/) override {}
  void on_attempt_aborted(Transaction& owner, WallTime /*voted_at*/,
                          WallTime /*proposed_at*/) override {
    add_event(owner.info.id, "aborted");
  }
  void on_outcome_logged(const TransactionId& id, const state::Verdict& verdict,
                         ByteView /*outcome*/) override {
    add_event(id, "committed" + site::format_timestamp(verdict.timestamp));
  }

  void poll_role() override { decider->poll(); }
  void on_block_logged(const BlockId& id) override { decider->on_block_logged(id); }
  void on_block_forgotten(const BlockId& id) override { decider->on_block_forgotten(id); }
  void on_ballot_logged(const state::BallotRecord& record, SlotMask slots,
                        const state::DeciderState& /*chosen*/) override {
    decider->on_ballot_logged(record, slots);
  }
  void on_slots_chosen(const BlockId& id, SlotMask slots,
                       const state::DeciderState& chosen) override {
    decider->on_slots_chosen(id, slots, chosen);
  }

  state::ShardList witnesses{ShardId{1}, ShardId{2}};
  /// The block that the received messages name.
  BlockId block = make_id(1);
  std::deque<Transaction> owners;
  Lines events;
  std::optional<Decider> decider{std::in_place, *port, state.home_blocks, *this};
};

}  // namespace firmdb::txn
