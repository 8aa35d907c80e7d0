// A hash map with stable addresses and copy-on-write snapshots. Not thread-safe.
#pragma once

#include <array>
#include <bit>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "state/hash_index.h"

namespace firmdb::state {

/// `KeyView` is the lookup type, to which `Key` converts.
template <typename Key, typename Mapped, typename KeyView = Key>
class StableMap {
 public:
  /// While a snapshot is open, call prepare_update() before changing a value that it includes.
  [[nodiscard]] Mapped* find(const KeyView& key) const { return index_.find(key); }

  [[nodiscard]] Mapped* find(const KeyView& key, std::uint32_t hash) const {
    return index_.find(key, hash);
  }

  /// Prefetches one `stage` of find() for a key whose hash_key() is `hash`.
  void prefetch_hash(std::uint32_t hash, PrefetchStage stage) const {
    index_.prefetch(hash, stage);
  }
  void prefetch(const KeyView& key, PrefetchStage stage) const {
    prefetch_hash(hash_key(key), stage);
  }

  /// Like the stage kNode, for only the key and the value's first bytes.
  void prefetch_header(const KeyView& key) const { index_.prefetch_header(hash_key(key)); }

  Mapped* find_for_update(const KeyView& key) { return find_for_update(key, hash_key(key)); }
  Mapped* find_for_update(const KeyView& key, std::uint32_t hash) {
    Mapped* value = find(key, hash);
    if (value != nullptr) {
      prepare_update(*value);
    }
    return value;
  }

  /// Adds a default value. Requires that `key` is absent.
  Mapped& insert(const KeyView& key) {
    Node* node = free_node_ != nullptr ? free_node_ : append_slot();
    free_node_ = static_cast<Node*>(node->next_in_bucket);
    if (free_node_ != nullptr) {
      prefetch_object(*free_node_);
    }
    ++size_;
    node->node_key = key;
    node->saved_epoch = epoch_;
    index_.insert(node);
    return *node;
  }

  Mapped& find_or_insert(const KeyView& key) {
    Mapped* value = find_for_update(key);
    return value != nullptr ? *value : insert(key);
  }

  void erase(Mapped& value) {
    prepare_update(value);
    Node* node = static_cast<Node*>(&value);
    index_.erase(node);
    std::destroy_at(node);
    std::construct_at(node)->next_in_bucket = std::exchange(free_node_, node);
    --size_;
  }

  /// Requires that `value` is an element of a StableMap.
  static const Key& get_key(const Mapped& value) {
    return static_cast<const Node&>(value).node_key;
  }

  [[nodiscard]] std::size_t size() const { return size_; }

  /// Visits the values in up to `slot_count` slots from `cursor` and returns the next cursor, which
  /// is 0 after the last slot. `visit` may insert and erase.
  template <typename Visitor>
  std::size_t visit_slots(std::size_t cursor, std::size_t slot_count, Visitor visit) {
    for (; cursor < slot_count_ && slot_count > 0; ++cursor, --slot_count) {
      if (Node& node = get_slot(cursor); node.saved_epoch != kFreeEpoch) {
        visit(static_cast<Mapped&>(node));
      }
    }
    return cursor < slot_count_ ? cursor : 0;
  }

  template <typename Visitor>
  void visit_all(Visitor visit) {
    visit_slots(0, slot_count_, visit);
  }

  /// Until the snapshot ends, `save` receives each present value once, as it is now.
  void begin_snapshot(std::function<void(const Key&, const Mapped&)> save) {
    save_ = std::move(save);
    snapshot_cursor_ = 0;
    ++epoch_;
  }

  /// Saves at most one value. Returns false once the snapshot has ended.
  bool continue_snapshot() {
    if (!save_) {
      return false;
    }
    snapshot_cursor_ =
        visit_slots(snapshot_cursor_, 1, [&](Mapped& value) { prepare_update(value); });
    if (snapshot_cursor_ == 0) {
      end_snapshot();
    }
    return true;
  }

  void end_snapshot() { save_ = nullptr; }

  void prepare_update(Mapped& value) {
    Node& node = static_cast<Node&>(value);
    if (save_ && node.saved_epoch != epoch_) [[unlikely]] {
      node.saved_epoch = epoch_;
      save_(node.node_key, value);
    }
  }

 private:
  static constexpr std::uint32_t kFreeEpoch = 0;

  /// The free nodes form a stack through `next_in_bucket`.
  struct NodeHeader : HashLink {
    std::uint32_t saved_epoch = kFreeEpoch;
    Key node_key{};
  };
  struct alignas(kCacheLineBytes) Node : NodeHeader, Mapped {};

  struct KeyOf {
    KeyView operator()(const Node& node) const { return node.node_key; }
  };

  static constexpr std::size_t kChunkSlotCount = std::bit_floor(std::size_t{32'768} / sizeof(Node));
  using Chunk = std::array<Node, kChunkSlotCount>;

  Node& get_slot(std::size_t index) {
    return (*chunks_[index / kChunkSlotCount])[index % kChunkSlotCount];
  }

  Node* append_slot() {
    if (slot_count_ % kChunkSlotCount == 0) {
      chunks_.push_back(std::make_unique<Chunk>());
    }
    return &get_slot(slot_count_++);
  }

  HashIndex<Node, KeyOf> index_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t slot_count_ = 0;
  std::size_t size_ = 0;
  Node* free_node_ = nullptr;
  std::function<void(const Key&, const Mapped&)> save_;
  std::size_t snapshot_cursor_ = 0;
  std::uint32_t epoch_ = kFreeEpoch + 1;
};

}  // namespace firmdb::state
