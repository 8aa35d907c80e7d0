#include "txn/read_budget.h"

#include <numeric>

#include "txn/transaction.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kMaxUncountedBytes = std::size_t{32} << 10U;
constexpr std::size_t kMinBudgetBytes = std::size_t{64} << 20U;

std::size_t estimate_memory_bytes(const ReadSet& reads) {
  return reads.get_byte_count() + reads.get_entries().size_bytes();
}

}  // namespace

std::size_t estimate_block_bytes(const Transaction& block, ByteWriter& scratch) {
  const auto measure_encoding = [&](const auto& value) {
    return encode_temporary(value, scratch).size();
  };
  const auto measure_row = [&](const Row& row) {
    return measure_encoding(row) + (row.size() * sizeof(Value));
  };
  const Run& run = *block.attempt.run;
  const ClientRequest& client = *block.client;
  std::size_t byte_count = measure_row(block.info.arguments) + measure_encoding(run.result) +
                           (client.statement ? client.statement->compiled_bytes : 0) +
                           (client.statement_reply ? client.statement_reply->size() : 0);
  for (const program::Write& write : run.effects.writes) {
    byte_count += measure_encoding(write);
  }
  for (const program::Trigger& trigger : run.effects.triggers) {
    byte_count += sizeof(trigger) + measure_row(trigger.invocation.arguments) +
                  (trigger.contingency ? measure_row(trigger.contingency->arguments) : 0);
  }
  for (const program::Invocation& deferred : run.effects.deferred) {
    byte_count += sizeof(deferred) + measure_row(deferred.arguments);
  }
  const program::UsedReadings& readings = run.effects.readings;
  return byte_count + readings.count_encoded_bytes() +
         (readings.size() * sizeof(program::UsedReading));
}

// Only other attempts count against an attempt, so one within ReadSet::kMaxBytes can always run
// alone. Each criticality has a reserve, so less critical work alone causes no refusal.
bool ReadBudget::try_charge_reader(std::uint64_t reader, const ReadSet& reads,
                                   std::size_t other_bytes, Criticality criticality,
                                   const EngineOptions& options) {
  const std::size_t old_bytes = release_reader(reader);
  const Charge charge{estimate_memory_bytes(reads) + other_bytes,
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
  if (charges_.empty()) [[likely]] {
    return 0;
  }
  const auto node = charges_.extract(reader);
  if (!node) {
    return 0;
  }
  bytes_by_criticality_.at(node.mapped().criticality) -= node.mapped().byte_count;
  return node.mapped().byte_count;
}

}  // namespace firmdb::txn
