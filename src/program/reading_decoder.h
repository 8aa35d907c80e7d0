// Validates published rows and evaluates their rule conditions. A row that already has its table's
// column types is neither copied nor converted. Not thread-safe.
#pragma once

#include <deque>

#include "program/executor.h"
#include "program/key.h"

namespace firmdb::program {

struct Reading {
  Key key;
  /// An EncodedRow with the table's column types. It may lack added columns.
  ByteView row;
  WallTime sampled_at;
  /// It has a NaN, and so matches no rule: program/missing_data.h.
  bool is_missing = false;
  /// The position of the row's values in its ReadingDecoder.
  std::size_t first_cell = 0;
  /// The rules that find_affected_rules() returns.
  absl::InlinedVector<RuleId, 4> matching_rules;
  /// How many of those have RuleCode::inputs. Only a reading that waits has any.
  std::uint32_t input_rule_count = 0;
  /// It has matched no rule with settings, and its table has no window.
  bool skips_inputs = false;
};

class ReadingDecoder {
 public:
  /// It accepts the readings that `shard` owns. Its site has `shard_count` shards.
  explicit ReadingDecoder(ShardId shard, unsigned shard_count = 1)
      : shard_(shard), shard_count_(shard_count) {}

  /// Fills a new `reading` from the untrusted `row`, with the checks of validate_row().
  /// `reading.row` is valid while `row` is, and until release_rows().
  std::optional<Error> decode_reading(const Table& table, ByteView row, Reading& reading);
  /// Fills `reading.matching_rules`. Requires that `table` has rules.
  void match_rules(const Table& table, Reading& reading);
  /// The `matching_rules` of the latest match_rules().
  [[nodiscard]] std::span<const Rule* const> get_matching_rules() const { return rules_; }
  /// Valid until the next decode_reading().
  [[nodiscard]] const Datum* get_cells(const Reading& reading) const {
    return &cells_[reading.first_cell];
  }
  void release_rows() {
    converted_rows_.clear();
    used_cell_count_ = 0;
  }

 private:
  std::optional<Error> convert_row(const Table& table, ByteView& row);

  ShardId shard_;
  unsigned shard_count_;
  std::vector<Datum> cells_;
  std::size_t used_cell_count_ = 0;
  std::vector<const Rule*> rules_;
  std::deque<EncodedRow> converted_rows_;
};

}  // namespace firmdb::program
