// What the earlier attempts of a transaction that reads sensors and writes have shown: the rows
// that its next attempt must lock at its timestamp, and those that it will read.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "participant/key_range_set.h"
#include "program/write_set.h"
#include "txn/read_set.h"

namespace firmdb::txn {

class LockPlan {
 public:
  using TableGrants = std::vector<std::pair<ShardId, program::TableId>>;

  /// Adds the rows of `writes`. A run on other readings may choose other rows, so it also adds the
  /// small reads of their tables.
  void add_attempt(const program::WriteSet& writes, const ReadSet& reads);
  /// An attempt has written rows that it had not locked. Later ones lock the written tables as a
  /// whole, where those are small, at each shard that it has used.
  void widen_to_tables(const ReadSet& reads);
  /// Whether each row of `writes` is in the plan, or in one of `tables`.
  [[nodiscard]] bool covers_writes(const program::WriteSet& writes,
                                   const TableGrants& tables = {}) const;

  /// `expected_count` samples are expected between the attempt's reads and its commit timestamp.
  void set_expected_samples(double expected_count) { expected_sample_count_ = expected_count; }
  void record_changed_sensor() { ++changed_sensor_count_; }
  /// Whether a validation is too likely to fail. Locks cost a row its concurrent writers.
  [[nodiscard]] bool needs_locks() const;
  /// From the control point of the latest attempt's commit to its deadline.
  void set_control_lead(Duration lead) { control_lead_ = lead; }
  [[nodiscard]] Duration get_control_lead() const { return control_lead_; }
  /// The later attempts take the locks, and request `reads` together with them.
  void enable(ReadSet reads) { reads_ = std::move(reads); }
  [[nodiscard]] bool is_enabled() const { return reads_.has_value(); }
  /// Requires is_enabled().
  [[nodiscard]] const ReadSet& get_reads() const { return *reads_; }

  [[nodiscard]] state::ShardList list_shards() const;
  /// Sets the `ranges` and `tables` of `request`.
  void fill_request(ShardId shard, site::LockTimestamp& request) const;

 private:
  struct ShardRows {
    std::vector<program::KeyRange> ranges;
    /// Those of `ranges`.
    participant::KeyRangeSet keys;
  };

  void add_range(ShardId shard, program::KeyRange range);
  /// Those that `writes` writes or guards. The keys point into it.
  [[nodiscard]] std::vector<std::pair<ShardId, ByteView>> list_unlocked_rows(
      const program::WriteSet& writes) const;

  absl::btree_map<ShardId, ShardRows> shards_;
  absl::btree_set<program::TableId> written_tables_;
  bool locks_tables_ = false;
  /// Of the keys in `shards_`.
  std::size_t byte_count_ = 0;
  Duration control_lead_{};
  double expected_sample_count_ = 0;
  unsigned changed_sensor_count_ = 0;
  std::optional<ReadSet> reads_;
};

}  // namespace firmdb::txn
