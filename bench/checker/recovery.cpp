#include "bench/checker/passes.h"

namespace firmdb::checker {
namespace {

/// From the start of the new nodes until the site serves.
constexpr Duration kMaxRecoveryTime = std::chrono::seconds(10);

void check_report(const Context& context, const bench::RecoveryRecord& recovery) {
  const SiteId site = recovery.site;
  absl::flat_hash_map<TransactionId, std::string_view> listed_kinds;
  for (const TransactionId& id : recovery.half_lost_ids) {
    listed_kinds[id] = "half lost";
  }
  for (const TransactionId& id : recovery.lost_ids) {
    listed_kinds[id] = "wholly lost";
  }
  for (std::size_t origin = 0; origin < context.trace.sites.size(); ++origin) {
    for (const Transaction& transaction : context.table.get_transactions(origin)) {
      if (!transaction.is_committed || transaction.timestamp <= recovery.backup_timestamp ||
          transaction.timestamp >= recovery.restart_timestamp ||
          !writes_key(context, transaction, [&](bench::KeyId key) { return key.site == site; })) {
        continue;
      }
      const std::string_view kind =
          writes_key(context, transaction, [&](bench::KeyId key) { return key.site != site; })
              ? "half lost"
              : "wholly lost";
      const auto listed = listed_kinds.extract(transaction.id);
      if (listed ? listed.mapped() != kind : kind == "half lost" || origin != site) {
        context.violations.add_violation(ViolationKind::kAtomicity,
                                         "{} is {}, but the recovery did not report that",
                                         transaction, kind);
      }
    }
  }
  for (const auto& [id, kind] : listed_kinds) {
    context.violations.add_violation(ViolationKind::kAtomicity,
                                     "the recovery wrongly reported transaction {} as {}",
                                     to_string(id), kind);
  }
}

}  // namespace

void check_recoveries(const Context& context) {
  for (const bench::RecoveryRecord& recovery : context.history.recoveries) {
    check_report(context, recovery);
    if (recovery.duration > kMaxRecoveryTime) {
      context.violations.add_violation(ViolationKind::kTimeliness,
                                       "the recovery of site {} took {} us", recovery.site,
                                       recovery.duration.count());
    }
  }
}

}  // namespace firmdb::checker
