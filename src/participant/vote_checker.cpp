#include "participant/vote_checker.h"

#include "participant/speculated_cells.h"

namespace firmdb::participant {
namespace {

/// Bounds the time of a vote near a bound. More critical work gets a larger bound.
constexpr std::size_t kMaxIntentsPerRow = 2048;
constexpr std::size_t kMaxExaminedIntents = 512;
constexpr std::size_t kExtraIntentsPerCriticality = 32;
/// An attempt that nothing delays is decided this long after its vote.
constexpr Duration kUsualDecisionTime = std::chrono::milliseconds(30);

/// Changes the wait of `attempt` for the promises of `holders` if these are speculative, so that it
/// crosses their threshold. Lower-ranked writers of the row then queue behind it, and it waits only
/// for the last holder and for overdue ones, instead of voting again after each of them.
void limit_crossing_wait(const PreparedAttempt& attempt,
                         std::span<const PreparedAttempt* const> holders, VoteCheck& check) {
  if (!std::ranges::all_of(holders, [](const PreparedAttempt* holder) {
        return std::ranges::any_of(holder->guards, &program::GuardShare::is_speculative);
      })) {
    return;
  }
  check.reservation = LockMode::kExclusive;
  check.blockers.clear();
  for (const PreparedAttempt* holder : holders) {
    if (holder == holders.back() ||
        attempt.vote->voted_at - holder->vote->voted_at > kUsualDecisionTime) {
      check.blockers.push_back(&holder->header);
    }
  }
}

/// Whether the owner of `intent` must not wait for the other intents of its row. Exact execution
/// would read a row that has a speculative guard, and so would wait for them too.
bool must_yield(const Intent& intent) {
  const PreparedAttempt& owner = *intent.owner;
  const auto is_own_term = [&](const program::ShareTerm& term) {
    return &owner.intents[term.row_index] == &intent;
  };
  return owner.is_predicted &&
         (owner.header.parent || std::ranges::none_of(owner.guards, [&](const auto& share) {
            return share.is_speculative() && std::ranges::any_of(share.terms, is_own_term);
          }));
}

void yield_to_blockers(bool should_yield, VoteCheck& check) {
  if (should_yield && !check.blockers.empty()) {
    check = {Cause::kPredictionBlocked};
  }
}

}  // namespace

bool VoteChecker::exceeds_memory_limit(const PreparedAttempt& attempt) const {
  if (memory_limit_.admits_any_work(attempt.bytes.size(), attempt.header.criticality)) [[likely]] {
    return false;
  }
  std::int64_t growth = 0;
  for (const Intent& intent : attempt.intents) {
    const state::RowEntry* row = rows_.find_row(intent.operation.key);
    std::vector<state::RowOperation> earlier_writes;
    for (const auto& entry :
         row != nullptr ? list_intents(*row) : std::span<const RowIntents::Entry>()) {
      earlier_writes.push_back(entry.intent->operation);
    }
    growth += site::MemoryLimit::compute_write_growth(
        row != nullptr ? row->get_latest_row() : ByteView(), earlier_writes, intent.operation);
  }
  return !memory_limit_.admits_growth(growth, attempt.header.criticality);
}

VoteCheck VoteChecker::check_attempt(PreparedAttempt& attempt) {
  VoteCheck check;
  if (conflicts_.get_locks().has_timestamp_locks()) [[unlikely]] {
    // A guard reads its row, so this precedes the guards, and covers the rows without a write.
    check_timestamp_locks(attempt, check);
    if (check.cause || !check.blockers.empty()) {
      return check;
    }
  }
  const bool is_far_from_bounds = RunningBounds::try_admit_attempt(attempt);
  const std::size_t max_intent_count =
      (is_far_from_bounds ? kMaxIntentsPerRow : kMaxExaminedIntents) +
      (kExtraIntentsPerCriticality * attempt.header.criticality);
  for (const Intent& intent : attempt.intents) {
    if (rows_.is_table_dropped(intent.operation.key)) {
      return {Cause::kTableDropped};
    }
    if (const std::size_t count = list_intents(*intent.row).size(); count > max_intent_count) {
      check_full_row(intent, count - max_intent_count, check);
      if (check.cause || !check.blockers.empty()) {
        return check;
      }
    }
  }
  attempt.is_promised = true;
  if (!is_far_from_bounds) {
    guards_.begin_for_any_position();
    check_guards(attempt, check);
  }
  if (!check.cause && conflicts_.has_reservations()) [[unlikely]] {
    check_reservations(attempt, check);
  }
  for (const Intent& intent : attempt.intents) {
    if (check.cause || !check.blockers.empty()) {
      break;
    }
    check.key = intent.operation.key;
    if (intent.operation.kind && !is_far_from_bounds) {
      check_write(intent, check);
      yield_to_blockers(must_yield(intent), check);
    }
    if (intent.operation.kind && !check.cause && !conflicts_.get_locks().empty() &&
        (check.blockers.empty() || !attempt.is_predicted)) {
      conflicts_.clear_lock_conflicts(
          attempt.header, intent.operation.key, {}, LockMode::kExclusive,
          attempt.is_predicted ? Preemption::kNone : Preemption::kOutranked, check.blockers,
          get_written_columns(intent.operation));
      yield_to_blockers(attempt.is_predicted, check);
    }
  }
  return check;
}

void VoteChecker::check_timestamp_locks(PreparedAttempt& attempt, VoteCheck& check) {
  // A wrong prediction takes no lock away.
  if (std::ranges::any_of(attempt.guards, &program::GuardShare::is_speculative)) {
    guards_.begin_for_any_position();
    check_guards(attempt, check);
    if (check.cause == Cause::kMispredicted) {
      return;
    }
    check = {};
  }
  for (const Intent& intent : attempt.intents) {
    check.key = intent.operation.key;
    check.blockers = conflicts_.revoke_timestamp_locks(
        attempt.header, {check.key, {}}, LockTable::kPendingTimestamp,
        attempt.is_predicted ? Preemption::kNone : Preemption::kOutranked);
    if (!check.blockers.empty()) {
      yield_to_blockers(attempt.is_predicted, check);
      return;
    }
  }
}

void VoteChecker::check_reservations(PreparedAttempt& attempt, VoteCheck& check) {
  for (const Intent& intent : attempt.intents) {
    const ByteView key = intent.operation.key;
    check.blockers = conflicts_.list_reservations(attempt.header, key, LockMode::kShared);
    if (!check.blockers.empty()) {
      yield_to_blockers(must_yield(intent), check);
      return;
    }
    if (attempt.is_promised && !attempt.guards.empty()) {
      attempt.is_promised =
          conflicts_.list_reservations(attempt.header, key, LockMode::kExclusive).empty();
    }
  }
}

// Less critical intents make room, for themselves and for the committed ones behind them.
void VoteChecker::check_full_row(const Intent& intent, std::size_t excess_count, VoteCheck& check) {
  const AttemptHeader& header = intent.owner->header;
  if (must_yield(intent)) {
    check.cause = Cause::kPredictionBlocked;
    return;
  }
  const std::span<const RowIntents::Entry> entries = list_intents(*intent.row);
  if (conflicts_.has_reservation(header.id) &&
      std::ranges::all_of(entries.first(excess_count), &RowIntents::Entry::is_committed)) {
    // It has made room, which needs only the log now.
    return;
  }
  for (const RowIntents::Entry& entry : entries) {
    if (excess_count == 0 || header.criticality == 0) {
      break;
    }
    if (!entry.is_committed && entry.intent->owner->header.criticality < header.criticality) {
      const AttemptHeader& victim = entry.intent->owner->header;
      conflicts_.preempt_blocker(victim.id, header.criticality, intent.operation.key);
      --excess_count;
      if (check.blockers.empty()) {
        check = {.blockers = {&victim},
                 .reservation = LockMode::kExclusive,
                 .key = intent.operation.key};
      }
    }
  }
  if (check.blockers.empty()) {
    check.cause = Cause::kOverload;
  }
}

void VoteChecker::check_guards(PreparedAttempt& attempt, VoteCheck& check) {
  // The transaction's error is that of its first guard that fails. If an earlier guard is not known
  // to hold, the validation decides.
  std::uint32_t held_count = 0;
  for (const program::GuardShare& share : attempt.guards) {
    const std::optional<Interval> value = guards_.evaluate_share(attempt, share);
    attempt.is_promised = attempt.is_promised && value && value->low >= 0;
    const bool is_speculative_whole = share.kind == program::ShareKind::kSpeculativeDecisive;
    if (value ? is_speculative_whole && value->low < 0 &&
                    (value->high < 0 || !is_predicted_to_hold(attempt, share))
              : share.is_speculative()) {
      // A restart has no effect, so it needs no certainty, no earlier guard and no log write.
      check = {Cause::kMispredicted};
      return;
    }
    if (!value || (share.kind != program::ShareKind::kDecisive && !is_speculative_whole) ||
        share.guard_index != held_count) {
      continue;
    }
    if (value->high < 0) {
      check = {Cause::kGuardFailed, share.guard_index};
      return;
    }
    held_count += value->low >= 0 ? 1 : 0;
  }
}

void VoteChecker::check_write(const Intent& intent, VoteCheck& check) {
  const RowBounds& bounds = guards_.get_bounds(*intent.row);
  const bool may_overflow = bounds.may_overflow();
  const bool may_be_oversized = bounds.may_exceed_size_limit();
  absl::InlinedVector<const PreparedAttempt*, 8> holders;
  for (const RowIntents::Entry& entry : list_intents(*intent.row)) {
    // Invariant (escrow): no intent is added that could make a promised share negative.
    const PreparedAttempt& other = *entry.intent->owner;
    if (&other != intent.owner && other.is_undecided() &&
        (may_overflow || may_be_oversized ||
         (other.is_promised && !guards_.are_shares_safe(other)))) {
      holders.push_back(&other);
      check.blockers.push_back(&other.header);
      check.reservation =
          may_overflow || may_be_oversized ? LockMode::kExclusive : LockMode::kShared;
    }
  }
  if (check.reservation == LockMode::kShared) {
    limit_crossing_wait(*intent.owner, holders, check);
  }
  const auto is_oversized = [&] {
    const ByteView row =
        state::apply_operation(guards_.compute_exact_row(*intent.row), intent.operation, scratch_);
    // The home has checked the payload, which in a restore may exceed the limit. It has not checked
    // the stored values that a put keeps in columns of a later catalog version.
    if (intent.operation.has_whole_row() && row == intent.operation.payload) {
      return false;
    }
    RowBounds exact;
    exact.reset(row);
    return exact.may_exceed_size_limit();
  };
  if (check.blockers.empty() && (may_overflow || (may_be_oversized && is_oversized()))) {
    check.cause = Cause::kNeedsExactRead;
  }
}

}  // namespace firmdb::participant
