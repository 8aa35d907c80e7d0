#include "state/grouped_records.h"

#include <algorithm>

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxBlockBytes = std::size_t{32} << 10U;

std::size_t get_start_offset(const GroupBlock& block, std::size_t index) {
  return index == 0 ? 0 : block.end_offsets[index - 1];
}

ByteView get_record(const GroupBlock& block, std::size_t index) {
  const std::size_t start = get_start_offset(block, index);
  return ByteView(block.data).substr(start, block.end_offsets[index] - start);
}

GroupBlock& unshare_block(std::shared_ptr<GroupBlock>& block) {
  if (block.use_count() > 1) {
    block = std::make_shared<GroupBlock>(*block);
  }
  return *block;
}

}  // namespace

std::pair<std::deque<RecordGroup::Part>::const_iterator, std::size_t> RecordGroup::find_position(
    std::uint64_t sequence) const {
  sequence = std::max(sequence, head_.dropped_until);
  const auto is_before = [&](const Part& part) { return part.block->sequences.back() < sequence; };
  const auto part = is_empty() || !is_before(parts_.front())
                        ? parts_.begin()
                        : std::ranges::partition_point(parts_, is_before);
  if (part == parts_.end()) {
    return {part, 0};
  }
  const std::vector<std::uint64_t>& sequences = part->block->sequences;
  return {part, std::ranges::lower_bound(sequences, sequence) - sequences.begin()};
}

std::optional<NumberedRecord> RecordGroup::find_next(std::uint64_t sequence) const {
  const auto [part, index] = find_position(sequence);
  if (part == parts_.end()) {
    return std::nullopt;
  }
  return NumberedRecord{part->block->sequences[index], get_record(*part->block, index)};
}

RecordTotals RecordGroup::count_from(std::uint64_t sequence) const {
  const auto [part, index] = find_position(sequence);
  if (part == parts_.end()) {
    return {};
  }
  return {appended_.record_count - part->start.record_count - index,
          appended_.byte_count - part->start.byte_count - get_start_offset(*part->block, index)};
}

void RecordGroup::append_record(NumberedRecord record, char tag) {
  if (is_empty() || parts_.back().block->data.size() + record.bytes.size() > kMaxBlockBytes) {
    if (!is_empty()) {
      unshare_block(parts_.back().block).data.shrink_to_fit();
    }
    parts_.push_back({std::make_shared<GroupBlock>(GroupBlock{head_.key}), appended_});
  }
  GroupBlock& block = unshare_block(parts_.back().block);
  block.sequences.push_back(record.sequence);
  block.data.append(record.bytes);
  block.end_offsets.push_back(static_cast<std::uint32_t>(block.data.size()));
  block.tags.push_back(tag);
  ++appended_.record_count;
  appended_.byte_count += record.bytes.size();
}

template <typename Change>
void GroupedRecords::update_group(RecordGroup& group, Change change) {
  if (const std::optional<NumberedRecord> first = group.find_next(0)) {
    const RecordTotals totals = group.count_from(0);
    totals_.record_count -= totals.record_count;
    totals_.byte_count -= totals.byte_count;
    by_eviction_order_.erase({group.head_.rank, ~totals.byte_count, first->sequence});
    by_age_.erase(first->sequence);
  }
  change();
  if (const std::optional<NumberedRecord> first = group.find_next(0)) {
    const RecordTotals totals = group.count_from(0);
    totals_.record_count += totals.record_count;
    totals_.byte_count += totals.byte_count;
    by_eviction_order_[{group.head_.rank, ~totals.byte_count, first->sequence}] = &group;
    by_age_[first->sequence] = &group;
  }
}

RecordGroup& GroupedRecords::find_or_add_group(ByteView key, std::uint8_t rank) {
  auto entry = groups_.find(key);
  if (entry == groups_.end()) {
    entry = groups_.try_emplace(Bytes(key)).first;
    entry->second.head_ = {Bytes(key), rank};
  }
  return entry->second;
}

void GroupedRecords::append_records(ByteView key, std::uint8_t rank,
                                    std::span<const NumberedRecord> records, char tag) {
  RecordGroup& group = find_or_add_group(key, rank);
  update_group(group, [&] {
    for (const NumberedRecord& record : records) {
      group.append_record(record, tag);
    }
  });
}

void GroupedRecords::skip_record(ByteView key, std::uint64_t sequence) {
  RecordGroup& group = find_or_add_group(key, 0);
  update_group(group, [&] {
    group.parts_.clear();
    group.head_.dropped_until = sequence + 1;
  });
}

void GroupedRecords::drop_records(ByteView key, std::uint64_t end_sequence) {
  const auto entry = groups_.find(key);
  if (entry == groups_.end()) {
    return;
  }
  RecordGroup& group = entry->second;
  update_group(group, [&] {
    while (!group.is_empty()) {
      const std::vector<std::uint64_t>& sequences = group.parts_.front().block->sequences;
      const auto end = std::ranges::lower_bound(sequences, end_sequence);
      if (end != sequences.begin()) {
        group.head_.dropped_until = std::max(group.head_.dropped_until, end[-1] + 1);
      }
      if (end != sequences.end()) {
        break;
      }
      group.parts_.pop_front();
    }
  });
}

void GroupedRecords::shift_sequences(std::uint64_t offset) {
  by_eviction_order_.clear();
  by_age_.clear();
  for (auto& [key, group] : groups_) {
    group.head_.dropped_until += group.head_.dropped_until != 0 ? offset : 0;
    for (RecordGroup::Part& part : group.parts_) {
      for (std::uint64_t& sequence : unshare_block(part.block).sequences) {
        sequence += offset;
      }
    }
    update_group(group, [] {});
  }
}

const RecordGroup* GroupedRecords::find_eviction_victim() const {
  return by_eviction_order_.empty() ? nullptr : by_eviction_order_.begin()->second;
}

std::optional<ByteView> GroupedRecords::find_record(
    char tag, const std::function<bool(ByteView)>& is_match) const {
  for (const auto& [key, group] : groups_) {
    for (const RecordGroup::Part& part : group.parts_) {
      const GroupBlock& block = *part.block;
      for (auto index = block.tags.find(tag); index != Bytes::npos;
           index = block.tags.find(tag, index + 1)) {
        if (block.sequences[index] >= group.head_.dropped_until &&
            is_match(get_record(block, index))) {
          return get_record(block, index);
        }
      }
    }
  }
  return std::nullopt;
}

GroupedRecords::Blocks GroupedRecords::share_blocks() const {
  Blocks blocks;
  for (const auto& [key, group] : groups_) {
    std::ranges::transform(group.parts_, std::back_inserter(blocks), &RecordGroup::Part::block);
  }
  return blocks;
}

bool GroupedRecords::restore_block(GroupBlock block) {
  const auto entry = groups_.find(block.key);
  const std::size_t record_count = block.sequences.size();
  if (entry == groups_.end() || record_count == 0 || block.end_offsets.size() != record_count ||
      block.tags.size() != record_count || !std::ranges::is_sorted(block.sequences) ||
      !std::ranges::is_sorted(block.end_offsets) || block.end_offsets.back() != block.data.size()) {
    return false;
  }
  RecordGroup& group = entry->second;
  if (block.sequences.back() < group.head_.dropped_until ||
      (!group.is_empty() && block.sequences.front() <= group.get_last_sequence())) {
    return false;
  }
  update_group(group, [&] {
    const RecordTotals start = group.appended_;
    group.appended_ = {start.record_count + record_count, start.byte_count + block.data.size()};
    group.parts_.push_back({std::make_shared<GroupBlock>(std::move(block)), start});
  });
  return true;
}

void RecordMerger::add_group(const RecordGroup& group, std::uint64_t sequence) {
  if (const std::optional<NumberedRecord> record = group.find_next(sequence)) {
    heap_.push_back({*record, &group});
    std::ranges::push_heap(heap_, std::greater(), &Entry::get_sequence);
  }
}

void RecordMerger::pop_record() {
  std::ranges::pop_heap(heap_, std::greater(), &Entry::get_sequence);
  const Entry entry = heap_.back();
  heap_.pop_back();
  add_group(*entry.group, entry.record.sequence + 1);
}

}  // namespace firmdb::state
