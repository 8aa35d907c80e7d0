#include "tests/migration/migrated_state.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "program/key.h"
#include "state/snapshot.h"

namespace firmdb::migration {
namespace {

using Description = std::map<std::string, Bytes>;

template <typename Key, typename Value>
void add_value(Description& description, const std::string& kind, const Key& key,
               const Value& value) {
  description[kind + " " + absl::BytesToHexString(encode_bytes(key))] += encode_bytes(value);
}

void add_votes(Description& description, state::VoteStore::Map& blocks) {
  blocks.visit_all([&](const state::VotedBlock& block) {
    const state::BlockId& id = state::VoteStore::Map::get_key(block);
    add_value(description, "vote", id, block.resolved);
    for (state::LoggedVote vote : block.votes) {
      // A snapshot of format 2 lacks the proposal of a committed vote.
      vote.vote.proposal = block.resolved != 0 ? Timestamp{} : vote.vote.proposal;
      add_value(description, "vote", id, vote);
    }
  });
}

void add_home_blocks(Description& description, state::ShardState& shard) {
  shard.home_blocks.visit_all([&](const state::HomeBlock& home) {
    const state::DeciderState decider = home.ballots.get_value(0);
    state::BasicBlock<Bytes> block = home.block;
    // It also lacks the completion of a decided attempt.
    block.slots = decider.is_chosen ? Bytes() : block.slots;
    add_value(description, "home", block.header.id, block);
    add_value(description, "home", block.header.id, decider);
  });
}

}  // namespace

void MigratedState::restore_snapshot(const std::vector<Bytes>& chunks) {
  migration_.reset();
  shard_ = std::make_unique<state::ShardState>(get_first_shard(site_), EngineOptions());
  for (const Bytes& chunk : chunks) {
    ASSERT_TRUE(is_format2(chunk) ? migration_.restore_chunk(*shard_, chunk)
                                  : state::restore_chunk(*shard_, chunk, load_retired_item));
  }
  migration_.finish_restore(*shard_);
}

void MigratedState::reload_state() {
  std::vector<Bytes> chunks;
  {
    state::SnapshotWriter writer(*shard_);
    for (bool is_last = false; !is_last;) {
      ByteWriter chunk;
      is_last = writer.write_chunk(chunk);
      chunks.emplace_back(chunk.get_view());
    }
  }
  restore_snapshot(chunks);
}

void MigratedState::apply_entry(ByteView entry) {
  if (is_format2(entry)) {
    migration_.apply_entry(*shard_, entry);
    return;
  }
  Bytes buffer;
  state::StateObserver observer;
  shard_->apply_records(state::decompress_entry(entry, buffer).value(), observer,
                        apply_retired_record);
}

Description MigratedState::describe_state() const {
  Description description{{"clock", encode_bytes(shard_->clock)},
                          {"catalog head", encode_bytes(shard_->catalog.get_head())},
                          {"catalog end", encode_bytes(shard_->catalog.get_end())}};
  const auto add_map = [&]<typename Map>(const std::string& kind, Map& map) {
    map.visit_all(
        [&](const auto& value) { add_value(description, kind, Map::get_key(value), value); });
  };
  const auto add_stream = [&](const std::string& kind, const state::RecordRing& ring) {
    for (auto sequence = ring.get_first_sequence(); sequence < ring.get_end_sequence();
         ++sequence) {
      add_value(description, kind, sequence, ring.get_record(sequence));
    }
  };
  shard_->firings.visit_all(
      [&](const state::Firing& firing) { add_value(description, "firing", firing.id, firing); });
  add_map("episode", shard_->episodes);
  add_map("witness", shard_->witnessed_blocks);
  add_stream("change", shard_->changes);
  add_stream("outcome", shard_->outcomes.records);
  add_votes(description, shard_->votes.get_map());
  add_home_blocks(description, *shard_);
  for (const auto& [site, channel] : shard_->handoff_channels) {
    add_value(description, "handoff", site, channel);
  }
  shard_->rows.get_map().visit_all([&](const state::RowEntry& row) {
    if (!row.get_latest_row().empty()) {
      add_value(description, "row", ByteView(state::RowStore::Map::get_key(row)),
                state::StoredVersion{row.timestamp, row.expires_at, row.get_latest_row()});
    }
  });
  const state::SensorStore& sensors = shard_->rows.sensors;
  for (const auto& [id, table] : sensors.get_tables()) {
    const program::Key prefix = program::make_table_prefix(id);
    sensors.visit_range(
        *table, {prefix, program::make_prefix_end(prefix)}, true,
        [&](ByteView key, const state::Version& latest) {
          add_value(description, "row", program::Key(key),
                    state::StoredVersion{latest.timestamp, latest.expires_at, latest.row});
          return true;
        });
  }
  return description;
}

}  // namespace firmdb::migration
