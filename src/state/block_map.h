// State of other sites' blocks, which is kept until a watermark closes them.
#pragma once

#include "state/stable_map.h"
#include "state/watermark.h"

namespace firmdb::state {

/// Also lists its keys by home, so that a watermark touches only the values that it drops.
template <typename Mapped>
class BlockMap : public StableMap<BlockId, Mapped> {
 public:
  using Base = StableMap<BlockId, Mapped>;

  Mapped& find_or_insert(const BlockId& id) {
    if (Mapped* value = this->find_for_update(id)) {
      return *value;
    }
    keys_[id.home].push_back(id);
    return Base::insert(id);
  }

  [[nodiscard]] const absl::btree_map<ShardId, std::vector<BlockId>>& get_keys() const {
    return keys_;
  }

  /// Erases the blocks that `watermark` closes, except those for which `is_needed(Mapped&)` holds.
  template <typename Predicate>
  void drop_closed(const Watermark& watermark, Predicate is_needed) {
    const auto home = keys_.find(watermark.floor.home);
    if (home == keys_.end()) {
      return;
    }
    for (const PrefetchStage stage : kPrefetchStages) {
      for (const BlockId& id : home->second) {
        if (id < watermark.floor) {
          this->prefetch(id, stage);
        }
      }
    }
    std::erase_if(home->second, [&](const BlockId& id) {
      Mapped* value = watermark.is_closed(id) ? this->find(id) : nullptr;
      if (value == nullptr || is_needed(*value)) {
        return false;
      }
      Base::erase(*value);
      return true;
    });
    if (home->second.empty()) {
      keys_.erase(home);
    }
  }

 private:
  using Base::erase;
  using Base::insert;

  absl::btree_map<ShardId, std::vector<BlockId>> keys_;
};

}  // namespace firmdb::state
