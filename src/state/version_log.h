// The superseded versions of all rows, in the order in which they were superseded. Writing them
// sequentially and dropping them in blocks costs no allocation and no cache miss per version.
#pragma once

#include <deque>

#include "base/codec.h"
#include "base/prefetch.h"

namespace firmdb::state {

/// The number of a block, then 16 bits of an offset in it. 0: there is no such version.
enum class VersionAddress : std::uint64_t {};

/// Of a sensor's sample from a backup or from a lost shard's replica. It precedes every snapshot.
inline constexpr Timestamp kRestoredSampleVersion{1};

/// The default is the absent row that precedes a row's first version.
struct Version {
  Timestamp timestamp{};
  /// Readings only.
  WallTime expires_at;
  VersionAddress previous{};
  /// Empty for an absent row. Valid until the store changes.
  ByteView row;
  /// It is a reading that its site has released, so it is stale and may lack its values.
  bool is_released = false;
};

class VersionLog {
 public:
  /// The field order is part of the snapshot format.
  struct Block {
    Bytes data;
    /// The latest timestamp at which one of its versions was superseded.
    Timestamp superseded_at{};
    /// The latest Version::expires_at.
    WallTime max_expiry;

    [[nodiscard]] std::size_t get_byte_count() const { return std::max(kBlockBytes, data.size()); }
  };

  /// The share of a block that each version takes, if all rows have `row_bytes` bytes.
  static constexpr std::size_t estimate_bytes(std::size_t row_bytes) {
    const std::size_t byte_count = row_bytes + kMaxHeaderBytes;
    return byte_count > kBlockBytes ? byte_count : kBlockBytes / (kBlockBytes / byte_count);
  }

  VersionAddress add_version(const Version& version, Timestamp superseded_at) {
    const ByteView encoded = encode_temporary(version, scratch_);
    if (blocks_.empty() || blocks_.back().data.size() + encoded.size() > kBlockBytes) {
      const std::size_t capacity = std::max(kBlockBytes, encoded.size());
      blocks_.emplace_back().data.reserve(capacity);
      byte_count_ += capacity;
    }
    Block& block = blocks_.back();
    const VersionAddress address{((first_block_ + blocks_.size() - 1) << kOffsetBits) +
                                 block.data.size()};
    block.data.append(encoded);
    prefetch_tail(block.data.data() + block.data.size(), encoded.size());
    block.superseded_at = std::max(block.superseded_at, superseded_at);
    block.max_expiry = std::max(block.max_expiry, version.expires_at);
    return address;
  }

  /// Requires that the version was superseded above every timestamp passed to drop_versions().
  [[nodiscard]] Version get_version(VersionAddress address) const {
    Version version;
    if (const auto bits = static_cast<std::uint64_t>(address); bits != 0) {
      const ByteView block = blocks_.at((bits >> kOffsetBits) - first_block_).data;
      ByteReader reader(block.substr(bits % (std::uint64_t{1} << kOffsetBits)));
      decode_from(reader, version);
    }
    return version;
  }

  void drop_versions(Timestamp oldest_readable) {
    while (!blocks_.empty() && blocks_.front().superseded_at <= oldest_readable) {
      drop_first_block();
    }
  }
  void drop_first_block() {
    byte_count_ -= blocks_.front().get_byte_count();
    blocks_.pop_front();
    ++first_block_;
  }

  /// False for address 0 too.
  [[nodiscard]] bool has_version(VersionAddress address) const {
    return static_cast<std::uint64_t>(address) >> kOffsetBits >= first_block_;
  }
  [[nodiscard]] const std::deque<Block>& get_blocks() const { return blocks_; }
  [[nodiscard]] std::uint64_t get_first_block_number() const { return first_block_; }
  [[nodiscard]] std::uint64_t get_end_block_number() const { return first_block_ + blocks_.size(); }
  /// Makes `number` that of the next block. Drops all blocks, unless it is that already.
  void skip_to_block(std::uint64_t number) {
    if (number != get_end_block_number()) {
      blocks_.clear();
      byte_count_ = 0;
      first_block_ = number;
    }
  }
  void restore_block(std::uint64_t number, const Block& block) {
    skip_to_block(number);
    byte_count_ += block.get_byte_count();
    blocks_.push_back({{}, block.superseded_at, block.max_expiry});
    blocks_.back().data.reserve(block.get_byte_count());
    blocks_.back().data.append(block.data);
  }

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{56} << 10U;
  static constexpr unsigned kOffsetBits = 16;
  static_assert(kBlockBytes <= std::size_t{1} << kOffsetBits);
  /// The encoding of a Version without its row.
  static constexpr std::size_t kMaxHeaderBytes = 40;

  std::deque<Block> blocks_;
  std::uint64_t first_block_ = 1;
  std::size_t byte_count_ = 0;
  ByteWriter scratch_;
};

}  // namespace firmdb::state
