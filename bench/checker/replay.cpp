#include "bench/checker/replay_plan.h"
#include "bench/record/parallel.h"

namespace firmdb::checker {
namespace {

/// Returns the confirmed guard failures among `steps`.
std::vector<TransactionId> check_guards(const Context& context, const std::deque<Step>& steps) {
  std::vector<TransactionId> confirmed;
  for (auto step = steps.begin(); step != steps.end();) {
    const Transaction& transaction = *step->transaction;
    std::int64_t margin = 0;
    for (; step != steps.end() && step->transaction == &transaction; ++step) {
      margin = std::min(margin, step->guard_margin);
    }
    if (transaction.is_committed && margin < 0) {
      context.violations.add_violation(ViolationKind::kSerializability,
                                       "{} committed but its guard fails by {}", transaction,
                                       -margin);
    } else if (margin < 0) {
      confirmed.push_back(transaction.id);
    } else if (!transaction.is_committed) {
      context.violations.add_violation(ViolationKind::kSerializability,
                                       "{} reported {} but its guard holds", transaction,
                                       to_string(transaction.decision->reason));
    }
  }
  return confirmed;
}

}  // namespace

absl::flat_hash_set<TransactionId> replay_history(const Context& context) {
  const std::size_t site_count = context.trace.sites.size();
  ReplayPlan plan = make_replay_plan(context);
  std::vector<std::vector<bench::CrossingRecord>> site_crossings(site_count);
  bench::run_in_parallel(site_count, [&](std::size_t site) {
    site_crossings[site] =
        replay_site(context, static_cast<SiteId>(site),
                    plan.accesses.take_groups(site, context.trace.workload.keys.per_site));
  });
  std::vector<bench::CrossingRecord> crossings;
  for (const std::vector<bench::CrossingRecord>& records : site_crossings) {
    crossings.insert(crossings.end(), records.begin(), records.end());
  }
  check_crossings(context, std::move(crossings));
  std::vector<std::vector<TransactionId>> by_origin(site_count);
  bench::run_in_parallel(site_count, [&](std::size_t origin) {
    by_origin[origin] = check_guards(context, plan.steps[origin]);
  });
  absl::flat_hash_set<TransactionId> confirmed;
  for (const std::vector<TransactionId>& ids : by_origin) {
    confirmed.insert(ids.begin(), ids.end());
  }
  return confirmed;
}

void check_invariants(const Context& context) {
  const bench::KeySpec& spec = context.trace.workload.keys;
  std::int64_t balance_change = 0;
  for (const bench::SiteRecord& record : context.history.sites) {
    for (const bench::KeyState& row : record.final_rows) {
      balance_change += row.balance - spec.initial_balance;
      if (row.used > spec.limit) {
        context.violations.add_violation(ViolationKind::kAtomicity,
                                         "key {} of site {} has used {}, above the limit {}",
                                         row.index, record.site, row.used, spec.limit);
      }
    }
  }
  // A half-lost transfer changes the sum. The replay still determines each row.
  if (balance_change != 0 && context.history.recoveries.empty()) {
    context.violations.add_violation(ViolationKind::kAtomicity, "the sum of balance changed by {}",
                                     balance_change);
  }
}

}  // namespace firmdb::checker
