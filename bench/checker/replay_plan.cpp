#include "bench/checker/replay_plan.h"

#include <numeric>
#include <span>

#include "bench/record/firing_index.h"
#include "bench/record/parallel.h"
#include "bench/schema/rows.h"

namespace firmdb::checker {
namespace {

/// Plans the transactions of one origin.
class Planner {
 public:
  Planner(const Context& context, SiteId origin, ReplayPlan& plan)
      : context_(context), trace_(context.trace), origin_(origin), plan_(plan) {}

  void add_transactions() {
    // Reads are added first, so each precedes the writes of its transaction.
    for (const bench::KeyRead& read : context_.history.sites[origin_].background_reads) {
      const Transaction* const reader = context_.table.find_transaction(read.transaction);
      if (reader != nullptr && reader->is_committed) {
        add_step({.transaction = reader, .read = &read.row},
                 std::array{bench::KeyId{read.site, read.row.index}});
      }
    }
    for (const Transaction& transaction : context_.table.get_transactions(origin_)) {
      if (transaction.is_committed) {
        add_writes({.transaction = &transaction});
      } else if (claims_guard_failure(transaction)) {
        add_writes({.transaction = &transaction});
        add_writes({.transaction = &transaction, .follows_writers = true});
      }
    }
  }

 private:
  /// The rule whose actions run inside `transaction`, or nullptr.
  [[nodiscard]] const bench::Rule* find_inline_rule(const Transaction& transaction) const {
    if (transaction.role != Role::kFiringCheck || !bench::is_inline(context_.history.coupling)) {
      return nullptr;
    }
    const bench::RuleIndex rule = trace_.sensors[transaction.subject].rule;
    return rule == bench::kNoIndex ? nullptr : &trace_.rules[rule];
  }

  [[nodiscard]] bool claims_guard_failure(const Transaction& transaction) const {
    const bench::Rule* const rule = find_inline_rule(transaction);
    return (transaction.role == Role::kAction || (rule != nullptr && !rule->rolls_back)) &&
           transaction.decision != nullptr &&
           (transaction.decision->reason == Reason::kConstraintViolation ||
            transaction.decision->reason == Reason::kRaisedException);
  }

  void add_step(Step step, std::span<const bench::KeyId> keys) {
    step.order = static_cast<std::uint32_t>(plan_.steps[origin_].size());
    const Access access{step.transaction->timestamp, &plan_.steps[origin_].emplace_back(step)};
    for (const bench::KeyId key : keys) {
      plan_.accesses.add_item(origin_, key.site, key.index, access);
    }
  }

  void add_action(Step step, bench::ActionIndex index) {
    step.action = &trace_.actions[index];
    step.writer = static_cast<std::int32_t>(index);
    add_step(step, step.action->keys);
  }

  /// Immediate children run depth first. Deferred ones join the end of one queue.
  void add_inline_actions(const Step& step, const bench::Rule& rule) {
    std::deque<bench::ActionIndex> pending(rule.direct_count);
    std::iota(pending.begin(), pending.end(), rule.first_action);
    while (!pending.empty()) {
      const bench::Action& action = trace_.actions[pending.front()];
      add_action(step, pending.front());
      pending.pop_front();
      const bool is_immediate = context_.history.coupling == Coupling::kImmediate;
      const auto children =
          pending.insert(is_immediate ? pending.begin() : pending.end(), action.child_count, 0);
      std::iota(children, children + action.child_count, action.first_child);
    }
  }

  void add_writes(Step step) {
    const Transaction& transaction = *step.transaction;
    if (transaction.role == Role::kAction) {
      add_action(step, transaction.subject);
    } else if (transaction.role == Role::kBackground) {
      step.writer = bench::get_background_writer(transaction.subject);
      add_step(step, trace_.background[transaction.subject].keys);
    } else if (transaction.role == Role::kProbe) {
      const bench::ProbeRecord& probe = context_.history.sites[origin_].probes[transaction.subject];
      std::vector<bench::KeyId> keys;
      for (std::uint32_t index = probe.first_key; index <= probe.last_key; ++index) {
        keys.push_back({origin_, index});
      }
      add_step(step, keys);
    } else if (const bench::Rule* const rule = find_inline_rule(transaction)) {
      add_inline_actions(step, *rule);
    }
  }

  const Context& context_;
  const bench::Trace& trace_;
  SiteId origin_;
  ReplayPlan& plan_;
};

}  // namespace

ReplayPlan make_replay_plan(const Context& context) {
  const std::size_t site_count = context.trace.sites.size();
  ReplayPlan plan{std::vector<std::deque<Step>>(site_count), Shuffle<Access>(site_count)};
  bench::run_in_parallel(site_count, [&](std::size_t origin) {
    Planner(context, static_cast<SiteId>(origin), plan).add_transactions();
  });
  return plan;
}

}  // namespace firmdb::checker
