#include "state/sample_ring.h"

#include <ranges>

#include "base/timestamp.h"

namespace firmdb::state {
namespace {

/// Freeing them takes about 50 us.
constexpr int kFreedBlocksPerCall = 256;
/// In a B-tree whose nodes are half full.
constexpr std::size_t kIndexEntryBytes = 48;
/// Snapshots last at most this long, unless a scan or a backup retains one.
constexpr Duration kUsualSnapshotAge = std::chrono::milliseconds(1250);

}  // namespace

std::optional<Version> SampleRing::find_version(VersionAddress address) const {
  if (!log_.has_version(address)) {
    return std::nullopt;
  }
  const Version version = log_.get_version(address);
  return version.expires_at > discarded_until_ ? std::optional(version) : std::nullopt;
}

void SampleRing::index_sample(const Sensor& sensor, VersionAddress address) {
  index_.erase(index_.lower_bound({sensor.index, WallTime::min()}),
               index_.upper_bound({sensor.index, discarded_until_}));
  index_.try_emplace({sensor.index, sensor.expires_at}, address);
}

VersionAddress SampleRing::seek_sample(SensorIndex sensor, WallTime expiry) const {
  const auto entry = index_.upper_bound({sensor, expiry});
  return entry != index_.end() && entry->first.first == sensor ? entry->second : VersionAddress{};
}

void SampleRing::unindex_samples(SensorIndex sensor, WallTime first_expiry) {
  index_.erase(index_.lower_bound({sensor, first_expiry}),
               index_.upper_bound({sensor, WallTime::max()}));
}

void SampleRing::set_history_start(std::optional<WallTime> discarded_until) {
  has_history_ = discarded_until.has_value();
  if (discarded_until) {
    discard_until(*discarded_until);
  } else {
    index_.clear();
  }
}

bool SampleRing::free_blocks(Timestamp oldest_readable) {
  // The last block can gain samples.
  for (const auto& blocks = log_.get_blocks();
       discarded_block_count_ + 1 < blocks.size() &&
       blocks[discarded_block_count_].max_expiry <= discarded_until_;) {
    discarded_bytes_ += blocks[discarded_block_count_++].get_byte_count();
  }
  for (int count = 0; !log_.get_blocks().empty(); ++count) {
    const VersionLog::Block& block = log_.get_blocks().front();
    if (block.superseded_at > oldest_readable ||
        (has_history_ && block.max_expiry > discarded_until_)) {
      break;
    }
    if (count == kFreedBlocksPerCall) {
      return false;
    }
    discard_until(block.max_expiry);
    if (discarded_block_count_ > 0) {
      --discarded_block_count_;
      discarded_bytes_ -= block.get_byte_count();
    }
    log_.drop_first_block();
  }
  return true;
}

WallTime SampleRing::plan_discard(Timestamp oldest_readable, std::size_t& byte_count) const {
  WallTime discarded_until = discarded_until_;
  const auto& blocks = log_.get_blocks();
  for (const VersionLog::Block& block : blocks | std::views::drop(discarded_block_count_)) {
    // A discarded block that a scan retains is an old version, whose budget then ends that scan.
    const bool is_recent =
        block.superseded_at > oldest_readable &&
        to_time(block.superseded_at) + kUsualSnapshotAge > to_time(blocks.back().superseded_at);
    if (byte_count == 0 || is_recent) {
      break;
    }
    discarded_until = std::max(discarded_until, block.max_expiry);
    byte_count -= std::min(byte_count, block.get_byte_count());
  }
  return discarded_until;
}

std::size_t SampleRing::estimate_bytes() const {
  return log_.get_byte_count() + (index_.size() * kIndexEntryBytes);
}

void SampleRing::restore_history(std::uint64_t end_block_number, WallTime discarded_until) {
  log_.skip_to_block(end_block_number);
  discarded_block_count_ = discarded_bytes_ = 0;
  has_history_ = true;
  discarded_until_ = discarded_until;
}

}  // namespace firmdb::state
