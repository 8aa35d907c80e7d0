#include "participant/version_budget.h"

namespace firmdb::participant {
namespace {

/// The version of such a row is not much larger than the log records of its update.
constexpr std::size_t kMaxUncountedRowBytes = 256;
constexpr std::size_t kMinBudgetBytes = std::size_t{64} << 20U;
/// Above the 50% at which the leader releases old snapshots, so that a scan causes no refusal.
constexpr std::size_t kBasePercent = 60;
constexpr std::size_t kPercentPerCriticality = 2;

/// A delete frees its row, and the log has carried as many bytes for every other write.
std::size_t get_counted_bytes(const Intent& intent) {
  return intent.operation.kind == program::WriteKind::kUpdate &&
                 intent.row_bytes > kMaxUncountedRowBytes
             ? intent.row_bytes
             : 0;
}

}  // namespace

void VersionBudget::add_intent(Intent& intent) {
  const auto& earlier = intent.row_intents->entries;
  intent.row_bytes = std::max({intent.row->row.size(), intent.operation.payload.size(),
                               earlier.empty() ? 0 : earlier.back().intent->row_bytes});
  pending_bytes_ += get_counted_bytes(intent);
}

void VersionBudget::remove_intent(const Intent& intent) {
  pending_bytes_ -= get_counted_bytes(intent);
}

bool VersionBudget::admits_attempt(const PreparedAttempt& attempt,
                                   const EngineOptions& options) const {
  const std::size_t budget_bytes =
      std::max(options.row_memory_limit_bytes.value_or(SIZE_MAX), kMinBudgetBytes);
  const std::size_t percent =
      kBasePercent +
      (kPercentPerCriticality * std::min(attempt.header.criticality, kMaxCriticality));
  return rows_.get_old_version_bytes() + pending_bytes_ <= budget_bytes / 100 * percent ||
         std::ranges::none_of(attempt.intents,
                              [](const Intent& intent) { return get_counted_bytes(intent) > 0; });
}

}  // namespace firmdb::participant
