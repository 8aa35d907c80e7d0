// The log records and snapshot items of data formats 3 and 4 whose tags are no longer written.
// They are only read.
#pragma once

#include "state/snapshot_items.h"

namespace firmdb::migration {

/// A state::HistoryPoint without its term.
struct Format3Point {
  state::RunId run = 0;
  std::uint64_t entry_count = 0;

  [[nodiscard]] state::HistoryPoint convert_point() const { return {run, entry_count}; }
};

struct Format3PeerPointRecord {
  ShardId shard{};
  Format3Point point;
};

/// Changes that committed at other sites.
struct Format3ArmingRecord {
  std::vector<program::ArmingChange> changes;
};

using RetiredRecord = TaggedVariant<    //
    Tagged<23, Format3ArmingRecord>,    //
    Tagged<29, Format3PeerPointRecord>  //
    >;

struct Format3Episode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  std::uint32_t unsettled_count = 0;
  bool needs_retry = false;
  state::Positions committed_positions;
  state::EpisodeKind kind = state::EpisodeKind::kLive;
};
using Format3EpisodesItem =
    state::snapshot_items::MapItem<program::Key, std::vector<Format3Episode>>;

struct Format3History {
  Format3Point end;
  std::vector<Format3Point> run_ends;
  std::uint64_t evicted_entry_count = 0;
  std::vector<Format3Point> peer_points;
  std::optional<state::RollbackRecord> rollback;
};

using RetiredItem = TaggedVariant<   //
    Tagged<8, Format3EpisodesItem>,  //
    Tagged<24, Format3History>       //
    >;

}  // namespace firmdb::migration
