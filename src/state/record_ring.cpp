#include "state/record_ring.h"

#include <algorithm>

#include "base/prefetch.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxBlockBytes = std::size_t{60} << 10U;
constexpr std::size_t kMinBlockCount = 4;

}  // namespace

ByteView RecordBlock::get_record(std::size_t index) const {
  const std::size_t begin = index == 0 ? 0 : end_offsets[index - 1];
  return ByteView(data).substr(begin, end_offsets[index] - begin);
}

void RecordRing::set_origin(std::uint64_t origin) {
  if (!is_numbered()) {
    origin_ = end_sequence_ = origin;
  }
}

void RecordRing::move_origin(std::uint64_t origin) {
  for (std::shared_ptr<RecordBlock>& block : blocks_) {
    // An open snapshot can share the block.
    if (block.use_count() > 1) {
      block = std::make_shared<RecordBlock>(*block);
    }
    block->first_sequence = origin + (block->first_sequence - origin_);
  }
  end_sequence_ = origin + (end_sequence_ - origin_);
  origin_ = origin;
}

void RecordRing::extend_key_range(ByteView record) {
  if (const auto key = read_key_ != nullptr ? read_key_(record) : std::nullopt) {
    KeyRange& range = key_ranges_.back();
    range = {std::min(range.min_key, *key), std::max(range.max_key, *key)};
  }
}

void RecordRing::append_record(ByteView record, char tag) {
  const std::size_t block_bytes = std::min(kMaxBlockBytes, capacity_bytes_ / kMinBlockCount);
  if (blocks_.empty() || blocks_.back()->data.size() + record.size() > block_bytes) {
    const std::size_t record_count = blocks_.empty() ? 0 : blocks_.back()->tags.size() * 9 / 8;
    blocks_.push_back(std::make_shared<RecordBlock>(RecordBlock{end_sequence_}));
    key_ranges_.emplace_back();
    blocks_.back()->data.reserve(block_bytes);
    blocks_.back()->end_offsets.reserve(record_count);
    blocks_.back()->tags.reserve(record_count);
  }
  RecordBlock& block = *blocks_.back();
  block.data.append(record);
  prefetch_tail(block.data.data() + block.data.size(), record.size());
  block.end_offsets.push_back(static_cast<std::uint32_t>(block.data.size()));
  block.tags.push_back(tag);
  extend_key_range(record);
  size_bytes_ += record.size();
  ++end_sequence_;
}

std::shared_ptr<const RecordBlock> RecordRing::evict_block() {
  if (size_bytes_ <= capacity_bytes_ || blocks_.size() == 1) {
    return nullptr;
  }
  std::shared_ptr<const RecordBlock> block = std::move(blocks_.front());
  blocks_.pop_front();
  key_ranges_.pop_front();
  size_bytes_ -= block->data.size();
  if (on_evicted_) {
    on_evicted_(*block);
  }
  return block;
}

std::uint64_t RecordRing::get_first_sequence() const {
  return blocks_.empty() ? end_sequence_ : blocks_.front()->first_sequence;
}

ByteView RecordRing::get_record(std::uint64_t sequence) const {
  const auto next =
      sequence >= blocks_.back()->first_sequence
          ? blocks_.end()
          : std::ranges::upper_bound(blocks_, sequence, {}, &RecordBlock::first_sequence);
  const RecordBlock& block = **std::prev(next);
  return block.get_record(sequence - block.first_sequence);
}

std::optional<ByteView> RecordRing::find_newest(char tag, ByteView prefix) const {
  const std::optional<std::uint64_t> sequence = find_newest_sequence(tag, prefix);
  return sequence ? std::optional(get_record(*sequence)) : std::nullopt;
}

std::optional<std::uint64_t> RecordRing::find_newest_sequence(char tag, ByteView prefix) const {
  std::optional<std::uint64_t> newest;
  const auto key = read_key_ != nullptr ? read_key_(prefix) : std::nullopt;
  auto range = key_ranges_.rbegin();
  for (auto block = blocks_.rbegin(); block != blocks_.rend() && !newest; ++block, ++range) {
    if (key && (*key < range->min_key || *key > range->max_key)) {
      continue;
    }
    const Bytes& tags = (*block)->tags;
    for (auto index = tags.find(tag); index != Bytes::npos; index = tags.find(tag, index + 1)) {
      if ((*block)->get_record(index).starts_with(prefix)) {
        newest = (*block)->first_sequence + index;
      }
    }
  }
  return newest;
}

std::deque<std::shared_ptr<const RecordBlock>> RecordRing::share_blocks() const {
  std::deque<std::shared_ptr<const RecordBlock>> blocks(blocks_.begin(), blocks_.end());
  if (!blocks.empty()) {
    blocks.back() = std::make_shared<RecordBlock>(*blocks.back());
  }
  return blocks;
}

bool RecordRing::restore_block(RecordBlock block) {
  if (block.end_offsets.empty() || block.tags.size() != block.end_offsets.size() ||
      !std::ranges::is_sorted(block.end_offsets) || block.end_offsets.back() != block.data.size() ||
      (!blocks_.empty() && block.first_sequence != end_sequence_)) {
    return false;
  }
  end_sequence_ = block.first_sequence + block.end_offsets.size();
  size_bytes_ += block.data.size();
  blocks_.push_back(std::make_shared<RecordBlock>(std::move(block)));
  key_ranges_.emplace_back();
  for (std::size_t index = 0; index < blocks_.back()->end_offsets.size(); ++index) {
    extend_key_range(blocks_.back()->get_record(index));
  }
  return true;
}

}  // namespace firmdb::state
