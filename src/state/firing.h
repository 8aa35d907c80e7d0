// A triggered transaction that has no outcome yet, and the rule episode that it may belong to.
// The field order of these structs is part of the wire and disk formats.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/assert.h"
#include "base/codec.h"
#include "firmdb/outcome.h"
#include "program/catalog_source.h"
#include "program/operations.h"

namespace firmdb::state {

/// The first two fields of an Outcome.
struct Description {
  TransactionInfo info;
  std::optional<ReadingUse> firing_reading;
};

/// Stands for the transaction that the rule itself fires, among the positions of its children.
inline constexpr std::int32_t kRootPosition = -1;

/// The time during which a rule's condition holds for one row.
struct Episode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  /// For the until_committed policy: the root and its children that have no outcome yet.
  std::uint32_t unsettled_count = 0;
  bool needs_retry = false;
  std::vector<std::int32_t> committed_positions;
};

struct EpisodeLink {
  program::Key key;
  std::uint32_t rule = 0;
  WallTime started_at;
  std::int32_t position = kRootPosition;
  /// For a root: the positions that earlier firings committed, which it must not repeat.
  std::vector<std::int32_t> committed_positions;

  [[nodiscard]] bool has_committed(std::int32_t member) const {
    return std::ranges::count(committed_positions, member) > 0;
  }
};

struct Contingency {
  TransactionId id;
  /// An encoded Description.
  Bytes description;
  /// The primary action must end this long before its deadline.
  Duration reserve{};
};

/// What a transaction passes on to its children.
struct Lineage {
  program::CatalogVersion catalog_version = 0;
  /// The earliest data deadline of the ancestors.
  WallTime data_deadline = WallTime::max();
  /// How many descendants may run. Negative: this transaction is itself over the bound.
  std::int32_t descendant_budget = 0;
  /// The id of the rule that fired the root transaction, or 0.
  std::uint32_t root_rule = 0;
};

struct Firing {
  TransactionId id;
  /// An encoded Description.
  Bytes description;
  Lineage lineage;
  std::optional<EpisodeLink> episode;
  std::optional<Contingency> contingency;
  /// For a firing with another home: its index among those that this site sends there.
  std::uint64_t handoff_sequence = 0;

  [[nodiscard]] TransactionInfo decode_info() const {
    TransactionInfo info;
    ByteReader reader(description);
    decode_from(reader, info);
    FIRMDB_ASSERT(info.id == id);
    return info;
  }
  [[nodiscard]] Duration get_contingency_reserve() const {
    return contingency ? contingency->reserve : Duration();
  }
};

}  // namespace firmdb::state
