#include "txn/read_budget.h"

#include <numeric>

namespace firmdb::txn {
namespace {

constexpr std::size_t kMaxUncountedBytes = std::size_t{32} << 10U;
constexpr std::size_t kMinBudgetBytes = std::size_t{64} << 20U;

std::size_t estimate_memory_bytes(const ReadSet& reads) {
  std::size_t byte_count = reads.get_byte_count();
  for (const auto& entry : reads.get_entries()) {
    byte_count += sizeof(ReadSet::Entry) + (entry->rows.size() * sizeof(program::StoredRow));
  }
  return byte_count;
}

}  // namespace

// Only other attempts count against an attempt, so one within ReadSet::kMaxBytes can always run
// alone. Each criticality has a reserve, so less critical work alone causes no refusal.
bool ReadBudget::try_charge_reader(std::uint64_t reader, const ReadSet& reads,
                                   std::size_t write_bytes, Criticality criticality,
                                   const EngineOptions& options) {
  const std::size_t old_bytes = release_reader(reader);
  const Charge charge{estimate_memory_bytes(reads) + write_bytes,
                      std::min(criticality, kMaxCriticality)};
  if (charge.byte_count <= kMaxUncountedBytes) [[likely]] {
    return true;
  }
  const auto sum_bytes_from = [&](Criticality lowest) {
    return std::reduce(bytes_by_criticality_.begin() + lowest, bytes_by_criticality_.end());
  };
  const std::size_t budget_bytes =
      std::max(options.row_memory_limit_bytes.value_or(SIZE_MAX) / 4, kMinBudgetBytes);
  if (charge.byte_count > old_bytes && sum_bytes_from(0) > budget_bytes &&
      sum_bytes_from(charge.criticality) > budget_bytes / bytes_by_criticality_.size()) {
    return false;
  }
  charges_.emplace(reader, charge);
  bytes_by_criticality_.at(charge.criticality) += charge.byte_count;
  return true;
}

std::size_t ReadBudget::release_reader(std::uint64_t reader) {
  const auto node = charges_.extract(reader);
  if (!node) {
    return 0;
  }
  bytes_by_criticality_.at(node.mapped().criticality) -= node.mapped().byte_count;
  return node.mapped().byte_count;
}

}  // namespace firmdb::txn
