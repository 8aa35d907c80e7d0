#include "participant/version_budget.h"

namespace firmdb::participant {
namespace {

/// The version of such a row is not much larger than the log records of its update.
constexpr std::size_t kMaxUncountedRowBytes = 256;
constexpr std::size_t kMinBudgetBytes = std::size_t{64} << 20U;
/// Above the 50% at which the leader releases old snapshots, so that a scan causes no refusal.
constexpr std::size_t kBasePercent = 60;
constexpr std::size_t kPercentPerCriticality = 2;
/// Readings, deletes and less critical updates can fill every share. So each criticality above 0
/// has this fraction of the budget in each interval regardless.
constexpr std::size_t kReserveDivisor = 128;
constexpr Duration kReserveInterval = std::chrono::seconds(1);

/// A delete frees its row.
std::size_t get_counted_bytes(const Intent& intent) {
  return intent.operation.kind != program::WriteKind::kDelete &&
                 intent.row_bytes > kMaxUncountedRowBytes
             ? state::VersionLog::estimate_bytes(intent.row_bytes)
             : 0;
}

}  // namespace

void VersionBudget::add_intent(Intent& intent) {
  std::size_t& max_row_bytes = intent.row_intents->max_row_bytes;
  intent.row_bytes = std::max(intent.row->row.size(), max_row_bytes);
  max_row_bytes = std::max(intent.row_bytes, intent.operation.payload.size());
  pending_bytes_ += get_counted_bytes(intent);
}

void VersionBudget::remove_intent(const Intent& intent) {
  pending_bytes_ -= get_counted_bytes(intent);
}

bool VersionBudget::admits_attempt(const PreparedAttempt& attempt, const EngineOptions& options,
                                   MonotonicTime now) {
  const std::size_t budget_bytes =
      std::max(options.row_memory_limit_bytes.value_or(SIZE_MAX), kMinBudgetBytes);
  const Criticality criticality = std::min(attempt.header.criticality, kMaxCriticality);
  const std::size_t percent = kBasePercent + (kPercentPerCriticality * criticality);
  if (rows_.get_old_version_bytes() + pending_bytes_ <= budget_bytes / 100 * percent) [[likely]] {
    return true;
  }
  if (now >= reserve_renewal_time_) {
    reserve_renewal_time_ = now + kReserveInterval;
    used_reserve_bytes_ = {};
  }
  std::size_t used_bytes = used_reserve_bytes_.at(criticality);
  for (const Intent& intent : attempt.intents) {
    used_bytes += get_counted_bytes(intent);
  }
  if (used_bytes > (criticality > 0 ? budget_bytes / kReserveDivisor : 0)) {
    return false;
  }
  used_reserve_bytes_.at(criticality) = used_bytes;
  return true;
}

}  // namespace firmdb::participant
