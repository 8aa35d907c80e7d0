// An intrusive, chained hash index. A lookup touches one bucket and, typically, only the node that
// it finds. It grows by linear hashing, one bucket at a time, so no insertion takes long.
#pragma once

#include <absl/hash/hash.h>
#include <absl/strings/string_view.h>

#include <array>
#include <bit>
#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace firmdb::state {

/// The base class of an indexed node.
struct HashLink {
  HashLink* next_in_bucket = nullptr;
  std::uint32_t key_hash = 0;
};

// Abseil hashes its own view inline, and a std::string_view through std::hash.
inline std::uint32_t hash_key(ByteView key) {
  return absl::HashOf(absl::string_view(key.data(), key.size()));
}
inline std::uint32_t hash_key(std::uint32_t key) { return absl::HashOf(key); }

/// Ids with consecutive sequences get adjacent buckets, which share cache lines.
template <typename Id>
  requires requires(Id id) { id.sequence; }
std::uint32_t hash_key(Id id) {
  constexpr std::uint64_t kGroupSize = 16;
  const std::uint64_t sequence = std::exchange(id.sequence, id.sequence / kGroupSize);
  return absl::HashOf(id) ^ (sequence % kGroupSize);
}

/// `KeyOf()(node)` returns a node's key, which must not change while the node is indexed.
/// A collision costs a cache miss, so by default most buckets stay empty.
template <typename Node, typename KeyOf, std::size_t kBucketsPerNode = 3>
class HashIndex {
 public:
  using Key = std::invoke_result_t<KeyOf, const Node&>;

  HashIndex() { segments_.push_back(std::make_unique<Segment>()); }

  [[nodiscard]] Node* find(const Key& key) const { return find(key, hash_key(key)); }
  [[nodiscard]] Node* find(const Key& key, std::uint32_t hash) const {
    for (HashLink* link = get_bucket(hash); link != nullptr; link = link->next_in_bucket) {
      if (link->key_hash == hash && KeyOf()(*static_cast<Node*>(link)) == key) {
        return static_cast<Node*>(link);
      }
    }
    return nullptr;
  }

  /// Each stage starts the cache misses that the next, and then find(), would wait for.
  void prefetch(std::uint32_t hash, PrefetchStage stage) const {
    if (stage == PrefetchStage::kBucket) {
      __builtin_prefetch(static_cast<const void*>(&get_bucket(hash)));
    } else if (const HashLink* link = get_bucket(hash)) {
      prefetch_object(*static_cast<const Node*>(link));
    }
  }

  /// Like the stage kNode, for only the node's first cache line.
  void prefetch_header(std::uint32_t hash) const { __builtin_prefetch(get_bucket(hash)); }

  /// Requires that the node's key is absent.
  void insert(Node* node) {
    node->key_hash = hash_key(KeyOf()(*node));
    link_node(node);
    for (++size_;
         bucket_count_ < std::min(kBucketsPerNode * size_, size_ + kMaxSpareBucketCount);) {
      split_bucket();
    }
  }

  /// Does nothing if `node` is not indexed.
  void erase(Node* node) {
    for (HashLink** link = &get_bucket(node->key_hash); *link != nullptr;
         link = &(*link)->next_in_bucket) {
      if (*link == node) {
        *link = node->next_in_bucket;
        --size_;
        return;
      }
    }
  }

 private:
  /// In a larger index, empty buckets would be a tenth of a row's memory.
  static constexpr std::size_t kMaxSpareBucketCount = std::size_t{1} << 21U;
  static constexpr std::size_t kSegmentSize = 2048;
  static constexpr std::size_t kSplitPrefetchDepth = 4;
  static constexpr std::size_t kSplitPrefetchDistance = 8;
  using Segment = std::array<HashLink*, kSegmentSize>;

  [[nodiscard]] HashLink*& get_bucket(std::size_t hash) const {
    const std::size_t index = hash & ((hash & mask_) < bucket_count_ ? mask_ : mask_ / 2);
    return (*segments_[index / kSegmentSize])[index % kSegmentSize];
  }

  void link_node(HashLink* link) {
    link->next_in_bucket = std::exchange(get_bucket(link->key_hash), link);
  }

  /// A split reads every node of a bucket, each a cache miss. Buckets split in order, so a chain is
  /// prefetched one node deeper every kSplitPrefetchDistance splits.
  void prefetch_next_splits() const {
    for (std::size_t depth = 0; depth < kSplitPrefetchDepth; ++depth) {
      const HashLink* link =
          get_bucket(bucket_count_ + ((kSplitPrefetchDepth - depth) * kSplitPrefetchDistance));
      for (std::size_t step = 0; step < depth && link != nullptr; ++step) {
        link = link->next_in_bucket;
      }
      __builtin_prefetch(link);
    }
  }

  void split_bucket() {
    prefetch_next_splits();
    if (bucket_count_ % kSegmentSize == 0) {
      segments_.push_back(std::make_unique<Segment>());
    }
    HashLink* link = std::exchange(get_bucket(bucket_count_), nullptr);
    mask_ = std::bit_ceil(++bucket_count_) - 1;
    while (link != nullptr) {
      link_node(std::exchange(link, link->next_in_bucket));
    }
  }

  std::vector<std::unique_ptr<Segment>> segments_;
  std::size_t bucket_count_ = kSegmentSize;
  std::size_t mask_ = kSegmentSize - 1;
  std::size_t size_ = 0;
};

}  // namespace firmdb::state
