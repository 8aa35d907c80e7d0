// The snapshot items of data format 2. Never change a field or a tag: stored data has this layout.
#pragma once

#include "migration/format2_records.h"

namespace firmdb::migration::format2 {

struct ClockItem {
  ClockRecord clock;
  WallTime newest_evicted_deadline;
};

struct RowItem {
  ByteView key;
  Timestamp timestamp{};
  WallTime expires_at;
  ByteView row;
};

struct VoteItem {
  Vote vote;
  bool is_committed = false;
  /// Indexes into SiteWork::rows.
  std::vector<std::uint32_t> applied_indexes;
};

struct HomeItem {
  AttemptId id;
  AttemptRecord record;
  DeciderState decider;
};

struct WitnessItem {
  AttemptId id;
  WallTime deadline;
  DeciderState decider;
};

struct FiringItem {
  TransactionId id;
  Firing firing;
};

struct Episode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  std::uint32_t unsettled_count = 0;
  bool needs_retry = false;
  std::vector<std::int32_t> committed_positions;
};

struct EpisodesItem {
  ByteView key;
  std::vector<Episode> episodes;
};

struct HandoffItem {
  ShardId shard{};
  std::uint64_t sent_count = 0;
  std::uint64_t received_prefix = 0;
  std::vector<std::uint64_t> received_sequences;
};

struct AttemptTombstoneItem {
  AttemptId group;
  std::uint64_t sequence_bits = 0;
  WallTime latest_deadline;
};

struct ClientTombstoneItem {
  WallTime deadline;
  std::vector<TransactionId> ids;
};

struct StreamItem {
  bool is_outcomes = false;
  std::uint64_t first_sequence = 0;
  ByteView data;
  std::vector<std::uint32_t> end_offsets;
  ByteView tags;
};

using Item = std::variant<ClockItem, CatalogRecord, RowItem, VoteItem, HomeItem, WitnessItem,
                          FiringItem, EpisodesItem, HandoffItem, AttemptTombstoneItem,
                          ClientTombstoneItem, StreamItem, CatalogChunk>;

}  // namespace firmdb::migration::format2
