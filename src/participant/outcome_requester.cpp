#include "participant/outcome_requester.h"

#include <absl/container/btree_map.h>

namespace firmdb::participant {
namespace {

using namespace std::chrono_literals;

/// If home is silent, recovery starts up to this much earlier, which leaves time for failovers.
constexpr Duration kEarlyRecoveryLead = 40ms;
/// The first witness also waits for a log write, which may be faster than this site's.
constexpr Duration kMaxDeferredLogTime = 1ms;
constexpr Duration kMinRequestInterval = 10ms;
constexpr Duration kMaxRequestInterval = 250ms;
/// For this long after a step, a prepare can arrive from a home that had not made it.
constexpr Duration kMaxStepSkew = 200ms;
constexpr Duration kMaxLiveSilence = site::SiteRouter::kMaxLiveSilence;

/// Calls `visit(PreparedVote&)` for the votes with undecided slots, the most critical first.
template <typename Visitor>
void visit_open_votes(IntentIndex& intents, Visitor visit) {
  std::vector<PreparedVote*> votes;
  intents.get_blocks().visit_all([&](const IntentIndex::Block& block) {
    for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
      if (vote->undecided_slots != 0) {
        votes.push_back(vote.get());
      }
    }
  });
  std::ranges::sort(votes, {}, [](const PreparedVote* vote) {
    return std::pair(-vote->logged.header.criticality, vote->logged.get_id());
  });
  for (PreparedVote* vote : votes) {
    visit(*vote);
  }
}

}  // namespace

OutcomeRequester::OutcomeRequester(site::LeaderPort& port, IntentIndex& intents,
                                   const state::WatermarkTable& watermarks)
    : port_(port), intents_(intents), watermarks_(watermarks) {
  // Home does not resend an abort that the previous leader failed to log.
  absl::btree_map<ShardId, site::Inquire> inquiries;
  visit_open_votes(intents_, [&](const PreparedVote& vote) {
    watch_vote(vote);
    const BlockId& id = vote.logged.header.id;
    inquiries[id.home].blocks.push_back({id, vote.undecided_slots});
  });
  for (auto& [home, inquiry] : inquiries) {
    port_.send_recovery(home, std::move(inquiry));
  }
}

Duration OutcomeRequester::get_request_delay(const state::BlockHeader& header) const {
  return port_.router.get_round_trip(header.witnesses.empty() ? header.id.home
                                                              : header.witnesses.front()) /
         2;
}

// The first witness waits for a proposal that home sends at the recovery time, so a request that is
// later by that much delays no ballot. The outcome often arrives meanwhile.
Duration OutcomeRequester::get_request_lead(const state::BlockHeader& header) const {
  const ShardId home = header.id.home;
  if (header.witnesses.empty() || is_suspected(home)) {
    return get_request_delay(header);
  }
  return get_request_delay(header) -
         (port_.router.get_reported_round_trip(home, header.witnesses.front()) / 2) -
         std::min(port_.log.get_base_latency(), kMaxDeferredLogTime);
}

bool OutcomeRequester::is_suspected(ShardId home) const {
  return home != port_.get_shard() &&
         (!port_.node.topology.contains(home) || port_.router.needs_relay(home, true));
}

WallTime OutcomeRequester::get_min_recovery_time(const state::BlockHeader& header) {
  const bool needs_handshake =
      !header.witnesses.empty() && !port_.router.prepare_standby_contact(header.witnesses.front());
  const Duration home_round_trip = port_.router.get_round_trip(header.id.home);
  // The first witness waits for a proposal that home sends at the recovery time. A request that is
  // no later than one through home therefore delays no ballot.
  return port_.node.now.wall + (needs_handshake
                                    ? get_request_delay(header) + (3 * home_round_trip)
                                    : std::min(get_request_delay(header), home_round_trip / 2));
}

Duration OutcomeRequester::get_home_silence(const PreparedVote& vote) const {
  const ShardId home = vote.logged.header.id.home;
  if (home == port_.get_shard()) {
    return {};
  }
  // Such a leader usually resumes, and an early recovery would abort attempts that can still
  // commit.
  if (port_.node.topology.contains(home) && port_.router.get_stall_allowance(home) > Duration()) {
    return port_.router.get_outage(home);
  }
  const Duration silence = port_.router.get_unexplained_silence(home);
  return silence < kMaxLiveSilence ? std::max(silence, port_.router.get_outage(home)) : silence;
}

void OutcomeRequester::watch_vote(const PreparedVote& vote) {
  const site::StepTracker& steps = port_.node.steps;
  Duration step_offset = steps.get_offset();
  if (port_.node.get_steady_time() < steps.get_last_step_time() + kMaxStepSkew) [[unlikely]] {
    const WallTime now = port_.node.now.wall;
    step_offset -= steps.to_sender_time(now, WallTime::max()) - now;
  }
  schedule_timer(vote, step_offset);
}

void OutcomeRequester::schedule_timer(const PreparedVote& vote, Duration step_offset) {
  const Instant now = port_.node.now;
  const WallTime request_time = vote.find_recovery_time() - get_request_lead(vote.logged.header);
  const Duration time_left = request_time - now.wall;
  const Duration rebased_time_left =
      port_.node.steps.rebase_time(request_time, step_offset) - now.wall;
  const Duration live_time = kMaxLiveSilence - std::min(get_home_silence(vote), kMaxLiveSilence);
  Duration delay = std::min(
      {std::max(time_left - kEarlyRecoveryLead, live_time), time_left, sched::kTypicalLifetime});
  if (rebased_time_left > Duration()) {
    delay = std::min(delay, rebased_time_left);
  } else if (time_left > Duration()) {
    // Home kept the time that the attempt had left at a backward step, and resends no abort. The
    // deadline may also be from after the step, so this starts no recovery.
    const BlockId& block = vote.logged.header.id;
    port_.send_recovery(block.home, site::Inquire{{{block, vote.undecided_slots}}});
    delay = std::min(delay, kMinRequestInterval);
  }
  timers_.add_timer(now.monotonic + delay, {vote.logged.get_id(), step_offset});
}

SlotMask OutcomeRequester::select_due_slots(PreparedVote& vote) const {
  if (get_home_silence(vote) >= kMaxLiveSilence) {
    return vote.undecided_slots;
  }
  const WallTime arrival_time = port_.node.now.wall + get_request_lead(vote.logged.header);
  return state::select_slots(vote.undecided_slots, [&](Slot slot) {
    // After a backward step, the recovery time can be hours ahead, and home resends no abort.
    const PreparedAttempt& attempt = vote.get_attempt(slot);
    return attempt.recovery_time <= arrival_time ||
           !port_.node.is_plausible_deadline(attempt.header.deadline);
  });
}

void OutcomeRequester::request_recovery(PreparedVote& vote, SlotMask slots) {
  if (slots == 0) {
    return;
  }
  const state::BlockHeader& header = vote.logged.header;
  site::Recover request{header, slots, WallTime::max(), WallTime::min()};
  for (const Slot slot : state::SlotRange(slots)) {
    const PreparedAttempt& attempt = vote.get_attempt(slot);
    request.deadline = std::min(request.deadline, attempt.header.deadline);
    request.recovery_time = std::max(request.recovery_time, attempt.recovery_time);
  }
  // Home sends the outcome unasked. Until the deadline it has more likely not decided than lost it.
  const auto is_heard = [&](ShardId shard) {
    return shard == port_.get_shard() || port_.router.has_heard_recently(shard);
  };
  const bool is_own_block = header.id.home == port_.get_shard();
  if (is_own_block || header.witnesses.empty() || request.deadline <= port_.node.now.wall ||
      !port_.node.is_plausible_deadline(request.deadline) || is_suspected(header.id.home) ||
      !std::ranges::all_of(header.witnesses, is_heard)) {
    port_.send_recovery(header.id.home, site::Inquire{{{header.id, slots}}});
  }
  if (is_own_block) {
    return;
  }
  for (const ShardId witness : header.witnesses) {
    port_.send_recovery(witness, request);
  }
}

void OutcomeRequester::handle_timer(PreparedVote& vote, Duration step_offset) {
  const SlotMask due_slots = select_due_slots(vote);
  if (due_slots == 0) {
    if (const BlockId& block = vote.logged.header.id; watermarks_.is_closed(block)) {
      // It voted after its abort was lost.
      port_.send_recovery(block.home, site::Inquire{{{block, vote.undecided_slots}}});
    }
    schedule_timer(vote, step_offset);
    return;
  }
  request_recovery(vote, due_slots);
  const Instant now = port_.node.now;
  const WallTime arrival_time = now.wall + get_request_lead(vote.logged.header);
  Duration delay = kMaxRequestInterval;
  for (const Slot slot : state::SlotRange(vote.undecided_slots)) {
    const PreparedAttempt& attempt = vote.get_attempt(slot);
    delay = std::min(
        delay, (due_slots & state::to_mask(slot)) != 0
                   ? std::max(abs(now.wall - attempt.header.deadline) / 2, kMinRequestInterval)
                   : attempt.recovery_time - arrival_time);
  }
  timers_.add_timer(now.monotonic + delay, {vote.logged.get_id(), step_offset});
}

void OutcomeRequester::handle_shard_event(const site::ShardEvent& event) {
  site::Inquire inquiry;
  visit_open_votes(intents_, [&](PreparedVote& vote) {
    const state::BlockHeader& header = vote.logged.header;
    if (header.id.home == event.shard && event.is_reachable) {
      inquiry.blocks.push_back({header.id, vote.undecided_slots});
    } else if (header.id.home == event.shard) {
      request_recovery(vote, vote.undecided_slots);
    } else if (event.is_reachable && std::ranges::count(header.witnesses, event.shard) > 0) {
      request_recovery(vote, select_due_slots(vote));
    }
  });
  if (!inquiry.blocks.empty()) {
    port_.send_recovery(event.shard, std::move(inquiry));
  }
}

MonotonicTime OutcomeRequester::poll() {
  timers_.run_due_timers(port_.node.now.monotonic, [&](const Timer& timer) {
    const AttemptId& id = timer.vote;
    if (const IntentIndex::Block* block = intents_.get_blocks().find(id.block)) {
      for (const std::unique_ptr<PreparedVote>& vote : block->votes) {
        if (vote->undecided_slots != 0 && vote->logged.get_id() == id) {
          handle_timer(*vote, timer.step_offset);
        }
      }
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::participant
