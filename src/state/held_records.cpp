#include "state/held_records.h"

#include <algorithm>

namespace firmdb::state {
namespace {

/// Beyond this number, the groups without a record are forgotten.
constexpr std::size_t kMaxGroupCount = 4096;
/// How much one group drops before the largest one is determined again.
constexpr std::uint64_t kEvictionStepBytes = 4096;

}  // namespace

void HeldRecords::add_block(const RecordBlock& block, std::uint64_t first_sequence,
                            std::uint64_t max_bytes, const KeyWriter& write_key,
                            const KeyFilter& is_followed) {
  if (range_.end_sequence != block.first_sequence) {
    range_.start_sequence = block.first_sequence;
  }
  range_.end_sequence = block.first_sequence + block.end_offsets.size();
  // A lowered limit takes effect in steps.
  const std::uint64_t held_bytes = records_.get_totals().byte_count;
  max_bytes = std::max(max_bytes, held_bytes - std::min(held_bytes, block.data.size()));

  std::vector<NumberedRecord> run;
  Bytes run_key;
  ByteWriter key;
  for (std::size_t index = 0; index < block.end_offsets.size(); ++index) {
    const NumberedRecord record{block.first_sequence + index, block.get_record(index)};
    key.clear();
    write_key(record, key);
    if (key.get_view() != run_key) {
      add_run(run_key, run, first_sequence);
      run.clear();
      run_key = key.get_view();
    }
    run.push_back(record);
  }
  add_run(run_key, run, first_sequence);
  evict_records(max_bytes, is_followed);
  if (records_.get_groups().size() > kMaxGroupCount) {
    erase_empty_groups();
  }
}

void HeldRecords::add_run(ByteView key, std::span<const NumberedRecord> records,
                          std::uint64_t first_sequence) {
  const auto first_held =
      std::ranges::lower_bound(records, first_sequence, {}, &NumberedRecord::sequence);
  if (first_held != records.begin()) {
    records_.skip_record(key, first_held[-1].sequence);
  }
  if (first_held != records.end()) {
    records_.append_records(key, 0, {first_held, records.end()});
  }
}

void HeldRecords::evict_records(std::uint64_t max_bytes, const KeyFilter& is_followed) {
  const RecordTotals& totals = records_.get_totals();
  for (auto entry = records_.get_groups().begin();
       is_followed && totals.byte_count > max_bytes && entry != records_.get_groups().end();
       ++entry) {
    if (!entry->second.is_empty() && !is_followed(entry->first)) {
      drop_oldest_records(entry->second, totals.byte_count - max_bytes);
    }
  }
  while (totals.byte_count > max_bytes) {
    drop_oldest_records(*records_.find_eviction_victim(),
                        std::min(totals.byte_count - max_bytes, kEvictionStepBytes));
  }
}

void HeldRecords::drop_oldest_records(const RecordGroup& group, std::uint64_t byte_count) {
  std::uint64_t end_sequence = 0;
  std::uint64_t dropped_bytes = 0;
  for (auto record = group.find_next(0); record && dropped_bytes < byte_count;
       record = group.find_next(end_sequence)) {
    end_sequence = record->sequence + 1;
    dropped_bytes += record->bytes.size();
  }
  records_.drop_records(group.get_head().key, end_sequence);
}

void HeldRecords::erase_empty_groups() {
  const GroupedRecords::GroupMap& groups = records_.get_groups();
  for (auto entry = groups.begin(); entry != groups.end();) {
    if (const RecordGroup& group = (entry++)->second; group.is_empty()) {
      range_.start_sequence = std::max(range_.start_sequence, group.get_head().dropped_until);
      records_.erase_group(group.get_head().key);
    }
  }
}

void HeldRecords::shift_sequences(std::uint64_t offset) {
  records_.shift_sequences(offset);
  if (range_.end_sequence != 0) {
    range_ = {range_.start_sequence + offset, range_.end_sequence + offset};
  }
}

}  // namespace firmdb::state
