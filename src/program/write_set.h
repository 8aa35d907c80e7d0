// An attempt's writes and guards, divided among their shards and encoded.
#pragma once

#include <span>

#include "program/executor.h"
#include "program/site_work.h"

namespace firmdb::program {

/// Reuse one for many attempts, so that it does not allocate.
struct WriteSet {
  struct Part {
    ShardId shard{};
    /// The range of `bytes` that holds the shard's encoded SiteWork.
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    /// It has guards, and no write.
    bool is_guard_only = false;
    bool has_speculative_guard = false;
  };

  /// In shard order.
  absl::InlinedVector<Part, 8> parts;
  ByteWriter bytes;
  ByteWriter scratch;
  ReturnedTotals returned;
  /// These two are set only by run_write_template().
  ResultSet result;
  bool has_predicted_branch = false;

  void clear() {
    parts.erase(parts.begin(), parts.end());
    bytes.clear();
  }
  [[nodiscard]] ByteView get_work(const Part& part) const {
    return bytes.get_view().substr(part.begin, part.end - part.begin);
  }
};

struct SiteRow {
  ShardId shard{};
  RowOperation operation;
};

inline bool precedes_row(const SiteRow& left, const SiteRow& right) {
  return left.shard != right.shard ? left.shard < right.shard
                                   : left.operation.key < right.operation.key;
}

/// Term `term_index` of the `term_count` terms of a guard.
struct SiteTerm {
  const SiteRow* row = nullptr;
  std::uint32_t guard_index = 0;
  std::uint32_t term_index = 0;
  std::uint32_t term_count = 0;
  ColumnIndex column = 0;
  std::int32_t coefficient = 0;
  std::int64_t guard_constant = 0;
  bool is_speculative = false;
};

/// The last step of split_effects(). `rows` are distinct, ordered by precedes_row(), and include
/// the key of each of `terms`. They may point into `writes.scratch`.
void encode_write_set(std::span<const SiteRow* const> rows, std::span<SiteTerm> terms,
                      bool is_unconditional, WriteSet& writes);

/// Replaces `writes` by one part for each shard that `effects` writes or guards. A guard on one
/// shard is decisive only if `is_unconditional`: the effects depend on no read and no undecided
/// parent.
void split_effects(const Effects& effects, const ShardMap& map, bool is_unconditional,
                   WriteSet& writes);

}  // namespace firmdb::program
