#include "txn/commit_plan.h"

#include <span>

#include "participant/row_bounds.h"
#include "protocol/client_messages.h"

namespace firmdb::txn {
namespace {

/// A write, or a term of the guard `guard_index`.
struct RowUse {
  SiteId site = 0;
  ByteView key;
  const program::Write* write = nullptr;
  const program::GuardTerm* term = nullptr;
  std::uint32_t guard_index = 0;
  std::uint32_t row_index = 0;
};

using RowUses = absl::InlinedVector<RowUse, 16>;

RowUses list_row_uses(const program::Effects& effects) {
  RowUses uses;
  for (const program::Write& write : effects.writes) {
    uses.push_back({write.site, write.key, &write});
  }
  for (std::uint32_t index = 0; index < effects.guards.size(); ++index) {
    for (const program::GuardTerm& term : effects.guards[index].guard.terms) {
      uses.push_back({term.site, term.key, nullptr, &term, index});
    }
  }
  std::ranges::sort(uses, {}, [](const RowUse& use) { return std::pair(use.site, use.key); });
  return uses;
}

/// Adds one operation for each key in `uses`, with the payloads of updates stored in `payloads`.
void add_operations(std::span<RowUse> uses, state::SiteWork& work, ByteWriter& payloads) {
  payloads.clear();
  absl::InlinedVector<std::size_t, 4> payload_ends;
  for (RowUse& use : uses) {
    if (work.rows.empty() || work.rows.back().key != use.key) {
      work.rows.push_back({use.key});
      payload_ends.push_back(payloads.size());
    }
    use.row_index = static_cast<std::uint32_t>(work.rows.size() - 1);
    if (use.write == nullptr) {
      continue;
    }
    work.rows.back().kind = use.write->kind;
    if (use.write->kind == program::WriteKind::kUpdate) {
      encode_to(payloads, use.write->assignments);
    } else {
      payloads.write_raw(use.write->row);
    }
    payload_ends.back() = payloads.size();
  }
  for (std::size_t index = 0, begin = 0; index < work.rows.size(); begin = payload_ends[index++]) {
    work.rows[index].payload = payloads.get_view().substr(begin, payload_ends[index] - begin);
  }
}

/// Gives each term of a guard an equal part of its constant, and the first term the remainder.
void add_shares(std::span<RowUse> uses, const program::Effects& effects, bool is_unconditional,
                state::SiteWork& work, SiteProgress& progress) {
  std::ranges::sort(uses, {}, &RowUse::guard_index);
  for (const RowUse& use : uses) {
    if (use.term == nullptr) {
      continue;
    }
    if (progress.guard_indexes.empty() || progress.guard_indexes.back() != use.guard_index) {
      progress.guard_indexes.push_back(use.guard_index);
      work.guards.emplace_back();
    }
    const program::Guard& guard = effects.guards[use.guard_index].guard;
    const std::int64_t term_count = std::ssize(guard.terms);
    state::GuardShare& share = work.guards.back();
    share.terms.push_back({use.row_index, use.term->column, use.term->coefficient});
    share.constant += (guard.constant / term_count) +
                      (use.term == guard.terms.data() ? guard.constant % term_count : 0);
    share.is_decisive = is_unconditional && share.terms.size() == guard.terms.size();
  }
}

}  // namespace

std::vector<SiteProgress> split_effects(const program::Effects& effects, bool is_unconditional,
                                        ByteWriter& payloads, ByteWriter& scratch) {
  RowUses uses = list_row_uses(effects);
  std::vector<SiteProgress> sites;
  sites.reserve(4);
  for (RowUse* first = uses.begin(); first != uses.end();) {
    RowUse* last =
        std::find_if(first, uses.end(), [&](const RowUse& use) { return use.site != first->site; });
    SiteProgress& progress = sites.emplace_back();
    progress.site = first->site;
    progress.is_reply_pending = true;
    state::SiteWork work;
    add_operations({first, last}, work, payloads);
    add_shares({first, last}, effects, is_unconditional, work, progress);
    progress.work = encode_temporary(work, scratch);
    first = last;
  }
  return sites;
}

GuardEvaluation evaluate_guards(const Attempt& attempt) {
  absl::InlinedVector<participant::Interval, 4> sums(attempt.effects.guards.size());
  for (const SiteProgress& progress : attempt.sites) {
    for (std::size_t index = 0; index < progress.guard_indexes.size(); ++index) {
      sums[progress.guard_indexes[index]].low += progress.share_bounds[index].low;
      sums[progress.guard_indexes[index]].high += progress.share_bounds[index].high;
    }
  }
  GuardEvaluation evaluation;
  for (std::size_t index = 0; index < sums.size(); ++index) {
    if (sums[index].high < 0) {
      return {false, &attempt.effects.guards[index]};
    }
    evaluation.do_all_hold = evaluation.do_all_hold && sums[index].low >= 0;
  }
  return evaluation;
}

CommitTiming estimate_timing(const site::LeaderContext& context, Duration round_trip,
                             const state::SiteList& witnesses) {
  const Duration log_time = context.log.get_latency();
  const Duration clock_error = context.node.options.max_clock_error;
  const Duration release_lead = (round_trip / 2) + log_time + clock_error - kAnswerGrace;
  if (witnesses.empty()) {
    const Duration control_lead = log_time + std::max(clock_error, release_lead);
    return {round_trip, control_lead - log_time, control_lead, log_time};
  }
  const Duration nearer = context.router.get_round_trip(witnesses.front());
  const Duration farther = context.router.get_round_trip(witnesses.back());
  const Duration decide_time = farther + (2 * log_time);
  // From the first witness to the second, back, and on to a participant. Each leg is bounded by the
  // path through home, and half of `nearer` is a margin.
  const Duration recovery_lead = (2 * nearer) + farther + (3 * log_time) + release_lead;
  const Duration revocation_lead = farther + (2 * log_time) + release_lead;
  // The second witness accepts a proposal until the first one has logged its ballot. If the second
  // is silent, home must notice that in time to revoke the proposal.
  const Duration control_lead = std::max(
      {decide_time + clock_error, recovery_lead - log_time, revocation_lead + farther + log_time});
  const bool can_recover = context.router.has_heard_recently(witnesses.front()) &&
                           context.router.has_heard_recently(witnesses.back());
  return {round_trip,  recovery_lead,   control_lead,
          decide_time, revocation_lead, can_recover ? Duration() : farther + log_time};
}

Duration estimate_child_lead(const site::LeaderContext& context,
                             const std::vector<program::Trigger>& triggers, Duration decide_time) {
  Duration child_time{};
  for (const program::Trigger& trigger : triggers) {
    const SiteId home = trigger.site.value_or(context.get_site());
    // The outcome, a handoff and a contingency each take one log write, and one more is a margin.
    const int write_count =
        2 + (home != context.get_site() ? 1 : 0) + (trigger.contingency ? 1 : 0);
    const Duration handoff_time =
        home != context.get_site() ? context.router.get_round_trip(home) + site::kLocalFailoverTime
                                   : Duration();
    child_time = std::max(child_time, handoff_time + (write_count * context.log.get_latency()));
  }
  return decide_time + child_time - kAnswerGrace + context.node.options.max_clock_error;
}

ShardDelays collect_shard_delays(const site::LeaderContext& context,
                                 const Transaction& transaction) {
  ShardDelays shards(context, context.get_site());
  for (const SiteProgress& progress : transaction.attempt.sites) {
    shards.add_site(context, progress.site);
  }
  for (const program::Trigger& trigger : transaction.attempt.effects.triggers) {
    shards.add_site(context, trigger.site.value_or(context.get_site()));
  }
  if (transaction.client && transaction.client->is_declared_read_only) {
    shards.failover_time = shards.reserved_time = {};
  }
  return shards;
}

Duration estimate_failover_lead(const CommitTiming& timing, const ShardDelays& shards) {
  // Home's leader fails just before the decision is logged, or earlier, and its successor logs it.
  const Duration decide_time = std::max(timing.decide_time, shards.write_time);
  const Duration release_time = (timing.vote_time + shards.replica_round_trip) / 2;
  const Duration takeover_time =
      shards.reserved_time > Duration() ? timing.takeover_time : Duration();
  const Duration answer_time = shards.replica_round_trip + protocol::kAnswerMargin;
  const Duration sync_time = shards.write_time - shards.replica_round_trip;
  return decide_time + shards.reserved_time + takeover_time + sync_time +
         std::max(release_time, answer_time) - kAnswerGrace;
}

Duration compute_fault_reserve(Duration usable_time, const ShardDelays& shards) {
  constexpr Duration kUnreservedTime = std::chrono::milliseconds(40);
  constexpr int kReserveDivisor = 4;
  return std::clamp((usable_time - kUnreservedTime) / kReserveDivisor, Duration(),
                    2 * shards.failover_time);
}

}  // namespace firmdb::txn
