#include "migration/chunk_loader.h"

#include "migration/conversion.h"
#include "migration/format2_items.h"
#include "migration/key_conversion.h"

namespace firmdb::migration {
namespace {

/// Each overload returns false if its item is malformed.
struct ItemLoader {
  state::ShardState& shard;

  bool operator()(const format2::ClockItem& item) const {
    shard.clock = convert_clock(item.clock);
    shard.ledger.set_start(shard.clock.ceiling);
    shard.outcomes.newest_evicted_deadline = item.newest_evicted_deadline;
    return true;
  }

  bool operator()(const format2::CatalogRecord& item) const {
    shard.apply_catalog_chunk(convert_catalog_record(item));
    return true;
  }

  bool operator()(const format2::RowItem& item) const {
    shard.rows.restore_row(
        item.key, {.timestamp = item.timestamp, .expires_at = item.expires_at, .row = item.row});
    return true;
  }

  // The applied operations keep their indexes, by which a later leader's ApplyRecord names the
  // others on every replica.
  bool operator()(const format2::VoteItem& item) const {
    ByteWriter buffer;
    const std::optional<state::VoteRecord> record = convert_vote(item.vote, buffer);
    if (!record || shard.votes.get_map().find(record->header.id) != nullptr) {
      return false;
    }
    apply_record(shard, *record);
    if (!item.is_committed) {
      return item.applied_indexes.empty();
    }
    apply_record(shard, state::ResolveRecord{.block = record->header.id,
                                             .slots = kSlotMask,
                                             .commit_timestamp = item.vote.timestamp});
    state::LoggedVote& vote = shard.votes.get_map().find(record->header.id)->votes.front();
    for (const std::uint32_t index : item.applied_indexes) {
      if (index >= vote.operations.size() || std::exchange(vote.operations[index].is_done, true)) {
        return false;
      }
      --vote.open_count;
    }
    return vote.open_count > 0;
  }

  bool operator()(const format2::HomeItem& item) const {
    ByteWriter buffer;
    const state::BlockRecord record = convert_attempt(item.record, buffer);
    if (shard.home_blocks.find(record.header.id) != nullptr) {
      return false;
    }
    apply_record(shard, record);
    shard.home_blocks.find(record.header.id)
        ->ballots.add_slots(kSlotMask, convert_decider(item.decider));
    return true;
  }

  bool operator()(const format2::WitnessItem& item) const {
    shard.witnessed_blocks.find_or_insert(convert_id(item.id))
        .ballots.add_slots(kSlotMask, convert_decider(item.decider));
    return true;
  }

  bool operator()(const format2::FiringItem& item) const {
    shard.firings.find_or_insert(item.id) = convert_firing(item.firing);
    return true;
  }

  bool operator()(const format2::EpisodesItem& item) const {
    state::RowEpisodes row;
    for (const format2::Episode& episode : item.episodes) {
      row.episodes.push_back(
          convert_episode({{.rule = episode.rule,
                            .started_at = episode.started_at,
                            .last_fired_at = episode.last_fired_at,
                            .needs_retry = episode.needs_retry,
                            .committed_positions = episode.committed_positions}}));
    }
    shard.load_episodes(item.key, std::move(row));
    return true;
  }

  bool operator()(const format2::HandoffItem& item) const {
    shard.handoff_channels[item.shard] = {.sent_count = item.sent_count,
                                          .received_prefix = item.received_prefix,
                                          .received_sequences = item.received_sequences};
    return true;
  }

  // A tombstone rejects a late prepare, and none is sent for an attempt of format 2.
  bool operator()(const format2::AttemptTombstoneItem& /*item*/) const { return true; }

  bool operator()(const format2::ClientTombstoneItem& item) const {
    for (const TransactionId& id : item.ids) {
      shard.outcomes.client_tombstones.insert(item.deadline, id);
    }
    return true;
  }

  bool operator()(const format2::StreamItem& item) const {
    state::RecordRing& ring = item.is_outcomes ? shard.outcomes.records : shard.changes;
    return ring.restore_block({.first_sequence = item.first_sequence,
                               .data = Bytes(item.data),
                               .end_offsets = item.end_offsets,
                               .tags = Bytes(item.tags)});
  }

  bool operator()(const format2::CatalogChunk& item) const {
    shard.apply_catalog_chunk(convert_catalog_chunk(item));
    return true;
  }
};

}  // namespace

bool load_chunk(state::ShardState& shard, ByteView chunk) {
  for (ByteReader reader(chunk); !reader.is_at_end();) {
    format2::Item item;
    decode_from(reader, item);
    if (reader.has_failed() || !std::visit(ItemLoader{shard}, item)) {
      return false;
    }
  }
  return true;
}

}  // namespace firmdb::migration
