// The items of a snapshot. Their field order and tags are its format (docs/formats/shard-state.md).
#pragma once

#include "state/shard_state.h"

namespace firmdb::state::snapshot_items {

template <typename Key, typename Mapped>
struct MapItem {
  Key key;
  Mapped value;
};

struct ClockItem {
  ClockRecord clock;
  WallTime newest_evicted_deadline;
};

struct TimeGapItem {
  Timestamp newest_expired_version{};
};

struct TombstoneItem {
  WallTime deadline;
  std::vector<TransactionId> keys;
};

struct BlockItem {
  bool is_outcomes = false;
  RecordBlock block;
};

struct EventBlockItem {
  EventLogKind kind = EventLogKind::kFirings;
  RecordBlock block;
};

struct BatchItem {
  bool is_committed = false;
  RuleChangeBatch batch;
};

/// An Episode as format 3 has it. Such an item is only read.
struct Format3Episode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  std::uint32_t unsettled_count = 0;
  bool needs_retry = false;
  Positions committed_positions;
  EpisodeKind kind = EpisodeKind::kLive;
};
using Format3EpisodesItem = MapItem<program::Key, std::vector<Format3Episode>>;

using RowItem = MapItem<program::Key, StoredVersion>;
using AnyItem = std::variant<
    ClockItem, CatalogChunk, RowItem, MapItem<BlockId, VotedBlock>, MapItem<BlockId, HomeBlock>,
    MapItem<BlockId, WitnessedBlock>, Watermark, MapItem<TransactionId, Firing>,
    Format3EpisodesItem, MapItem<SiteId, HandoffChannel>, TombstoneItem, BlockItem, OwnerRecord,
    StreamOriginRecord, UnorderedRecord, EventPolicy, MapItem<EventLogKind, EventTotals>,
    EventBlockItem, BatchItem, MapItem<std::string, Cursor>, StoredArming,
    MapItem<TransactionId, ExpectedFiring>, TimeGapItem, IncarnationTable, Format3History,
    ScriptRecord, RoleVersionRecord, RestoreRecord, StatusBlock, MapItem<program::Key, RowEpisodes>,
    MapItem<TransactionId, HandedFamily>, MapItem<std::string, ProcedureStart>, SiteHistory,
    StoredRevocations, MapItem<std::uint32_t, ArmingHistory>, FenceRecord, BootRecord>;

}  // namespace firmdb::state::snapshot_items
