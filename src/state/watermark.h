// The blocks of one home that are closed: no slot of them can commit at a participant that has not
// logged its commit (docs/commit-protocol.md). A closed block never reopens.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "state/attempt.h"

namespace firmdb::state {

/// The field order is part of the wire and disk formats.
struct Watermark {
  /// Its home's blocks below this one are closed, except for `exceptions`.
  BlockId floor;
  /// Ascending.
  std::vector<BlockId> exceptions;

  bool operator==(const Watermark&) const = default;

  /// Requires a block of the same home.
  [[nodiscard]] bool is_closed(const BlockId& block) const;
  /// Also closes the blocks that `other` closes.
  void merge(const Watermark& other);
};

struct WatermarkTable {
  absl::btree_map<ShardId, Watermark> by_home;

  [[nodiscard]] bool is_closed(const BlockId& block) const {
    const auto found = by_home.find(block.home);
    return found != by_home.end() && found->second.is_closed(block);
  }
  void merge(const Watermark& watermark) { by_home[watermark.floor.home].merge(watermark); }
};

}  // namespace firmdb::state
