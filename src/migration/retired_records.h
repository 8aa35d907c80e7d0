// The log records and snapshot items of data formats 3 and 4 whose tags are no longer written.
// They are only read.
#pragma once

#include "migration/format2_records.h"
#include "migration/format4_events.h"
#include "migration/format4_firings.h"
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

/// One sample. It has the fields of a state::LoggedSample.
struct Format4ReadingRecord {
  ByteView key;
  ByteView row;
  Timestamp timestamp{};
  WallTime expires_at;
};

using RetiredRecord = TaggedVariant<             //
    Tagged<1, Format4ReadingRecord>,             //
    Tagged<2, format4::EpisodeRecord>,           //
    Tagged<3, format4::Firing>,                  //
    Tagged<8, format4::BlockRecord>,             //
    Tagged<11, format4::FinishRecord>,           //
    Tagged<13, format4::HandoffRecord>,          //
    Tagged<18, format2::CatalogChunk>,           //
    Tagged<20, Format4EventPolicy>,              //
    Tagged<23, Format3ArmingRecord>,             //
    Tagged<29, Format3PeerPointRecord>,          //
    Tagged<34, format4::HandoffProgressRecord>,  //
    Tagged<35, format4::HandoffUnknownRecord>    //
    >;

struct Format3History {
  Format3Point end;
  std::vector<Format3Point> run_ends;
  std::uint64_t evicted_entry_count = 0;
  std::vector<Format3Point> peer_points;
  std::optional<state::RollbackRecord> rollback;
};

/// These two have one element for each site.
struct Format4Incarnations {
  std::vector<state::Incarnation> by_site;
};

struct Format4History {
  state::HistoryPoint end;
  std::vector<state::HistoryPoint> run_ends;
  std::uint64_t evicted_entry_count = 0;
  std::vector<state::HistoryPoint> peer_points;
  std::optional<state::RollbackRecord> rollback;
  state::Term previous_term{};
  bool is_run_unverified = false;
  state::BranchRecord branch;
};

/// A state::LoggedOperation without `no_effect`.
struct Format4Operation {
  std::uint32_t header_offset = 0;
  std::uint32_t offset = 0;
  Timestamp commit_timestamp{};
  state::Slot slot = 0;
  bool is_done = false;
};

struct Format4Vote {
  state::BasicVote<Bytes> vote;
  std::vector<Format4Operation> operations;
  std::uint32_t open_count = 0;
};

/// Several items of one block add up.
struct Format4VotedBlock {
  state::BlockId id;
  state::SlotMask resolved = 0;
  std::vector<Format4Vote> votes;
};

using RetiredItem = TaggedVariant<          //
    Tagged<1, format2::CatalogChunk>,       //
    Tagged<3, Format4VotedBlock>,           //
    Tagged<4, format4::HomeBlockItem>,      //
    Tagged<7, format4::FiringItem>,         //
    Tagged<8, format4::BasicEpisodesItem>,  //
    Tagged<15, Format4EventPolicy>,         //
    Tagged<16, Format4EventTotals>,         //
    Tagged<17, Format4EventBlock>,          //
    Tagged<23, Format4Incarnations>,        //
    Tagged<24, Format3History>,             //
    Tagged<29, format4::EpisodesItem>,      //
    Tagged<30, format4::HandedFamilyItem>,  //
    Tagged<32, Format4History>              //
    >;

}  // namespace firmdb::migration
