// A hash map with stable addresses and copy-on-write snapshots. Not thread-safe.
#pragma once

#include <deque>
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

  Mapped* find_for_update(const KeyView& key) {
    Mapped* value = find(key);
    if (value != nullptr) {
      prepare_update(*value);
    }
    return value;
  }

  /// Adds a default value. Requires that `key` is absent.
  Mapped& insert(const KeyView& key) {
    if (free_nodes_.empty()) {
      free_nodes_.push_back(&nodes_.emplace_back());
    }
    Node* node = free_nodes_.back();
    free_nodes_.pop_back();
    if (!free_nodes_.empty()) {
      prefetch_object(*free_nodes_.back());
    }
    node->node_key = key;
    node->saved_epoch = epoch_;
    node->is_used = true;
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
    free_nodes_.push_back(std::construct_at(node));
  }

  /// Requires that `value` is an element of a StableMap.
  static const Key& get_key(const Mapped& value) {
    return static_cast<const Node&>(value).node_key;
  }

  [[nodiscard]] std::size_t size() const { return nodes_.size() - free_nodes_.size(); }

  /// Visits the values in up to `slot_count` slots from `cursor` and returns the next cursor, which
  /// is 0 after the last slot. `visit` may insert and erase.
  template <typename Visitor>
  std::size_t visit_slots(std::size_t cursor, std::size_t slot_count, Visitor visit) {
    for (; cursor < nodes_.size() && slot_count > 0; ++cursor, --slot_count) {
      if (nodes_[cursor].is_used) {
        visit(static_cast<Mapped&>(nodes_[cursor]));
      }
    }
    return cursor < nodes_.size() ? cursor : 0;
  }

  template <typename Visitor>
  void visit_all(Visitor visit) {
    visit_slots(0, nodes_.size(), visit);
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
  struct NodeHeader : HashLink {
    std::uint32_t saved_epoch = 0;
    Key node_key{};
    bool is_used = false;
  };
  struct alignas(kCacheLineBytes) Node : NodeHeader, Mapped {};

  struct KeyOf {
    KeyView operator()(const Node& node) const { return node.node_key; }
  };

  HashIndex<Node, KeyOf> index_;
  std::deque<Node> nodes_;
  std::vector<Node*> free_nodes_;
  std::function<void(const Key&, const Mapped&)> save_;
  std::size_t snapshot_cursor_ = 0;
  std::uint32_t epoch_ = 0;
};

}  // namespace firmdb::state
