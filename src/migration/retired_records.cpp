#include "migration/retired_records.h"

#include "migration/conversion.h"
#include "migration/key_conversion.h"
#include "migration/migration.h"

namespace firmdb::migration {
namespace {

void load_retired(state::ShardState& shard, const Format4ReadingRecord& record) {
  shard.rows.sensors.add_sample({record.key, record.row, record.timestamp, record.expires_at});
}

// Formats 3 and 4 have the layout of format 2. A snapshot item precedes the event batches, so it
// settles none.
void load_retired(state::ShardState& shard, const format2::CatalogChunk& chunk) {
  apply_record(shard, convert_catalog_chunk(chunk));
}

void load_retired(state::ShardState& shard, const Format3PeerPointRecord& record) {
  apply_record(shard, state::PeerPointRecord{record.shard, record.point.convert_point()});
}

void load_retired(state::ShardState& shard, const Format3ArmingRecord& record) {
  state::ArmingCheckRecord converted;
  for (const program::ArmingChange& change : record.changes) {
    converted.authorized_changes.push_back({change});
  }
  apply_record(shard, converted);
}

void load_retired(state::ShardState& shard, Format4VotedBlock& item) {
  state::VotedBlock& block = shard.votes.get_map().find_or_insert(item.id);
  block.resolved = item.resolved;
  for (Format4Vote& vote : item.votes) {
    block.votes.push_back({.vote = std::move(vote.vote), .open_count = vote.open_count});
    for (const auto& [header_offset, offset, commit_timestamp, slot, is_done] : vote.operations) {
      block.votes.back().operations.push_back(
          {header_offset, offset, commit_timestamp, slot, is_done});
    }
  }
}

void load_retired(state::ShardState& shard, const Format3History& item) {
  shard.history = {.end = item.end.convert_point(),
                   .evicted_entry_count = item.evicted_entry_count,
                   .rollback = item.rollback};
  std::ranges::transform(item.run_ends, std::back_inserter(shard.history.run_ends),
                         &Format3Point::convert_point);
  for (const Format3Point& point : item.peer_points) {
    shard.history.peer_points.push_back({point.convert_point()});
  }
}

void load_retired(state::ShardState& shard, const Format4Incarnations& item) {
  for (const state::Incarnation incarnation : item.by_site) {
    shard.incarnations.by_shard.push_back({incarnation});
  }
}

void load_retired(state::ShardState& shard, const Format4History& item) {
  shard.history = {.end = item.end,
                   .run_ends = item.run_ends,
                   .evicted_entry_count = item.evicted_entry_count,
                   .rollback = item.rollback,
                   .previous_term = item.previous_term,
                   .is_run_unverified = item.is_run_unverified,
                   .branch = item.branch};
  for (const state::HistoryPoint& point : item.peer_points) {
    shard.history.peer_points.push_back({point});
  }
}

template <typename Retired>
void load_next(state::ShardState& shard, ByteReader& reader) {
  Retired retired;
  decode_from(reader, retired);
  if (!reader.has_failed()) {
    visit_alternative([&](auto& body) { load_retired(shard, body); }, retired);
  }
}

}  // namespace

void apply_retired_record(state::ShardState& shard, ByteReader& reader) {
  load_next<RetiredRecord>(shard, reader);
  forget_ended_episodes(shard);
}

void load_retired_item(state::ShardState& shard, ByteReader& reader) {
  load_next<RetiredItem>(shard, reader);
}

}  // namespace firmdb::migration
