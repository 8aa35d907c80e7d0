// A hash index over nodes that hold their own key. It grows by rehashing one small partition at a
// time, so no insertion takes long.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <array>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace firmdb::state {

/// `KeyOf()(node)` returns a node's key, which must not change while the node is indexed.
template <typename Node, typename KeyOf>
class HashIndex {
 public:
  [[nodiscard]] Node* find(ByteView key) const {
    const std::size_t hash = Hash()(key);
    const Partition& partition = partitions_[hash >> kPartitionShift];
    const auto found = partition.find(key, hash);
    return found == partition.end() ? nullptr : *found;
  }

  /// Each of these starts the cache misses that the next, and then find(), would wait for.
  void prefetch_slot(ByteView key) const {
    partitions_[Hash()(key) >> kPartitionShift].prefetch(key);
  }
  void prefetch_node(ByteView key) const {
    const std::size_t hash = Hash()(key);
    static_cast<void>(partitions_[hash >> kPartitionShift].find(FirstCandidate(), hash));
  }

  void insert(Node* node) { partitions_[Hash()(node) >> kPartitionShift].insert(node); }
  void erase(Node* node) { partitions_[Hash()(node) >> kPartitionShift].erase(node); }

 private:
  struct FirstCandidate {};
  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(ByteView key) const { return absl::Hash<ByteView>()(key); }
    std::size_t operator()(const Node* node) const { return (*this)(KeyOf()(*node)); }
  };
  struct Equal {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Node* left, const Node* right) const { return left == right; }
    bool operator()(const Node* node, FirstCandidate /*probe*/) const {
      prefetch_object(*node);
      return true;
    }
    bool operator()(const Node* node, ByteView key) const {
      prefetch_object(*node);
      return KeyOf()(*node) == key;
    }
  };
  using Partition = absl::flat_hash_set<Node*, Hash, Equal>;

  static constexpr unsigned kPartitionBits = 8;
  static constexpr unsigned kPartitionShift = 64 - kPartitionBits;

  std::array<Partition, 1U << kPartitionBits> partitions_;
};

}  // namespace firmdb::state
