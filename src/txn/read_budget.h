// Bounds the sum of the read sets of a home's attempts: docs/overload.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/engine_options.h"
#include "txn/read_set.h"

namespace firmdb::txn {

struct Transaction;

/// Returns the memory that an open block keeps between its statements, apart from its read set.
std::size_t estimate_block_bytes(const Transaction& block, ByteWriter& scratch);

class ReadBudget {
 public:
  /// Records the present size of `reads` and `other_bytes`, which belong to the reader with
  /// sequence `reader`. Returns false if they have grown and the attempt must be refused.
  [[nodiscard]] bool try_charge_reader(std::uint64_t reader, const ReadSet& reads,
                                       std::size_t other_bytes, Criticality criticality,
                                       const EngineOptions& options);
  /// Returns the number of bytes that were charged to `reader`.
  std::size_t release_reader(std::uint64_t reader);

 private:
  struct Charge {
    std::size_t byte_count = 0;
    Criticality criticality = 0;
  };

  absl::flat_hash_map<std::uint64_t, Charge> charges_;
  std::array<std::size_t, kMaxCriticality + 1> bytes_by_criticality_{};
};

}  // namespace firmdb::txn
