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

/// A part of OutcomeStore::late_records.
struct LateOutcomesItem {
  std::monostate key;
  RecordBlock block;
};

struct BatchItem {
  bool is_committed = false;
  RuleChangeBatch batch;
};

/// A part of HeldRecords. The key is true for the outcome stream.
template <typename Part>
using HeldItem = MapItem<bool, Part>;

struct ReleasedSensorsItem {
  /// A ReleasedSensors::Block.
  ByteView block;
};

/// A sensor of a table with history.
struct LinkedSensorItem {
  ByteView key;
  Version version;
};

struct HistoryBlockItem {
  program::TableId table = 0;
  std::uint64_t number = 0;
  VersionLog::Block block;
};

/// It follows the table's sensors and blocks. A block that is absent was discarded meanwhile.
struct HistoryEndItem {
  program::TableId table = 0;
  std::uint64_t end_block_number = 0;
  WallTime discarded_until;
};

/// From version 8 on: a part of a run of items that is too long for one chunk.
struct FragmentItem {
  ByteView bytes;
  bool is_last = false;
};

struct RowGroupItem {
  /// See row_group.h.
  ByteView group;
};

/// A hold-off or a sensor. Data format 4 also has one for each durable row.
using RowItem = MapItem<program::Key, StoredVersion>;
/// A new item takes a tag from the range of its role; see state/records.h.
using AnyItem = TaggedVariant<Tagged<0, ClockItem>,                                //
                              Tagged<2, RowItem>,                                  //
                              Tagged<5, MapItem<BlockId, WitnessedBlock>>,         //
                              Tagged<6, Watermark>,                                //
                              Tagged<9, MapItem<ShardId, HandoffChannel>>,         //
                              Tagged<10, TombstoneItem>,                           //
                              Tagged<11, BlockItem>,                               //
                              Tagged<12, OwnerRecord>,                             //
                              Tagged<13, StreamOriginRecord>,                      //
                              Tagged<14, UnorderedRecord>,                         //
                              Tagged<18, BatchItem>,                               //
                              Tagged<19, MapItem<std::string, Cursor>>,            //
                              Tagged<20, StoredArming>,                            //
                              Tagged<21, MapItem<TransactionId, ExpectedFiring>>,  //
                              Tagged<22, TimeGapItem>,                             //
                              Tagged<25, ScriptRecord>,                            //
                              Tagged<26, RoleVersionRecord>,                       //
                              Tagged<27, RestoreRecord>,                           //
                              Tagged<28, StatusBlock>,                             //
                              Tagged<31, MapItem<std::string, ProcedureStart>>,    //
                              Tagged<33, StoredRevocations>,                       //
                              Tagged<34, MapItem<std::uint32_t, ArmingHistory>>,   //
                              Tagged<35, FenceRecord>,                             //
                              Tagged<36, BootRecord>,                              //
                              Tagged<49, ReleasedSensorsItem>,                     //
                              Tagged<50, LinkedSensorItem>,                        //
                              Tagged<51, HistoryBlockItem>,                        //
                              Tagged<52, HistoryEndItem>,                          //
                              Tagged<56, MapItem<program::Key, RowEpisodes>>,      //
                              Tagged<57, MapItem<Bytes, EndedEpisode>>,            //
                              Tagged<58, AbandonedAction>,                         //
                              Tagged<59, MapItem<TransactionId, HandedFamily>>,    //
                              Tagged<64, FragmentItem>,                            //
                              Tagged<66, MapItem<BlockId, HomeBlock>>,             //
                              Tagged<67, MapItem<BlockId, VotedBlock>>,            //
                              Tagged<75, LateOutcomesItem>,                        //
                              Tagged<76, MapItem<BlockId, ReturnedValues>>,        //
                              Tagged<77, MapItem<BlockId, AwaitedResults>>,        //
                              Tagged<78, MapItem<TransactionId, Firing>>,          //
                              Tagged<94, EventPolicy>,                             //
                              Tagged<95, CursorPolicy>,                            //
                              Tagged<96, CursorTablesRecord>,                      //
                              Tagged<97, MapItem<EventLogKind, EventTotals>>,      //
                              Tagged<98, MapItem<EventLogKind, GroupHead>>,        //
                              Tagged<99, MapItem<EventLogKind, GroupBlock>>,       //
                              Tagged<100, HeldItem<HeldRange>>,                    //
                              Tagged<101, HeldItem<GroupHead>>,                    //
                              Tagged<102, HeldItem<GroupBlock>>,                   //
                              Tagged<104, CatalogChunk>,                           //
                              Tagged<112, RecoveryClaim>,                          //
                              Tagged<114, IncarnationTable>,                       //
                              Tagged<115, SiteHistory>,                            //
                              Tagged<116, RowGroupItem>,                           //
                              Tagged<120, RecoveryState>,                          //
                              Tagged<121, MapItem<ShardId, LedgerChunk>>,          //
                              Tagged<122, LedgerCoverage>,                         //
                              Tagged<126, VersionRecord>                           //
                              >;

}  // namespace firmdb::state::snapshot_items
