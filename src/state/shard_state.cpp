#include "state/shard_state.h"

#include <boost/hana/functional/overload.hpp>

#include "base/assert.h"
#include "state/apply_context.h"
#include "state/stream_groups.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kPrefetchedRecordCount = 24;

void prefetch_record(ShardState& state, const Record& record, PrefetchStage stage) {
  visit_alternative(
      boost::hana::overload(
          [&](const EpisodeRecord& body) { state.episodes.prefetch(body.key, stage); },
          [&](const VoteRecord& body) { state.votes.get_map().prefetch(body.header.id, stage); },
          [&](const SharedVoteRecord& body) {
            state.votes.get_map().prefetch(body.vote.header.id, stage);
          },
          [&](const ResolveRecord& body) { state.votes.get_map().prefetch(body.block, stage); },
          [&](const CommitRecord& body) { state.home_blocks.prefetch(body.block, stage); },
          [&](const FinishRecord& body) { state.firings.prefetch(body.id, stage); },
          [](const auto&) {}),
      record);
}

/// Follows the last stage of prefetch_record().
void prefetch_contents(ShardState& state, const Record& record) {
  if (const auto* resolution = std::get_if<ResolveRecord>(&record)) {
    state.votes.prefetch_votes(resolution->block);
  } else if (const auto* commit = std::get_if<CommitRecord>(&record)) {
    if (const HomeBlock* block = state.home_blocks.find(commit->block)) {
      prefetch_elements(block->offsets);
      prefetch_elements(block->block.slots);
    }
  }
}

}  // namespace

bool HandoffChannel::mark_received(std::uint64_t sequence) {
  const auto position = std::ranges::lower_bound(received_sequences, sequence);
  if (sequence < received_prefix ||
      (position != received_sequences.end() && *position == sequence)) {
    return false;
  }
  received_sequences.insert(position, sequence);
  auto next = received_sequences.begin();
  for (; next != received_sequences.end() && *next == received_prefix; ++next) {
    ++received_prefix;
  }
  received_sequences.erase(received_sequences.begin(), next);
  return true;
}

ShardState::ShardState(ShardId own_shard, const EngineOptions& options)
    : shard(own_shard),
      changes(options.change_retention_bytes),
      ledger(options.ledger_retention_bytes, watermarks),
      outcomes(options.outcome_retention_bytes) {
  changes.set_eviction_handler(
      [this](const RecordBlock& block) { hold_evicted_block(*this, false, block); });
  outcomes.records.set_eviction_handler(
      [this](const RecordBlock& block) { hold_evicted_block(*this, true, block); });
}

void ShardState::apply_records(ByteView encoded, StateObserver& observer,
                               RetiredLoader apply_retired) {
  ApplyContext context{*this, observer};
  ByteReader reader(encoded);
  while (!reader.is_at_end()) {
    if (!Record::has_known_tag(reader.get_remaining())) [[unlikely]] {
      FIRMDB_ASSERT(apply_retired != nullptr);
      apply_retired(*this, reader);
      FIRMDB_ASSERT(!reader.has_failed());
      continue;
    }
    absl::InlinedVector<Record, kPrefetchedRecordCount> records;
    while (Record::has_known_tag(reader.get_remaining()) &&
           records.size() < kPrefetchedRecordCount) {
      decode_from(reader, records.emplace_back());
      FIRMDB_ASSERT(!reader.has_failed());
    }
    for (const PrefetchStage stage : kPrefetchStages) {
      for (const Record& record : records) {
        prefetch_record(*this, record, stage);
      }
    }
    observer.prefetch_records(records);
    for (const Record& record : records) {
      prefetch_contents(*this, record);
    }
    for (Record& record : records) {
      visit_alternative([&](auto& body) { apply_record(context, body); }, record);
      for (RowEpisodes* row : context.members.take_updated_rows()) {
        count_episodes(*row);
      }
    }
  }
}

HandoffChannel& ShardState::get_handoff_channel(ShardId peer) {
  HandoffChannel& channel = handoff_channels[peer];
  if (const std::uint64_t first = get_first_handoff_sequence(peer); channel.sent_count < first)
      [[unlikely]] {
    channel = {first, first};
  }
  return channel;
}

void ShardState::load_episodes(ByteView key, RowEpisodes row) {
  RowEpisodes& stored = episodes.find_or_insert(key);
  stored.episodes = std::move(row.episodes);
  count_episodes(stored);
}

void ShardState::count_episodes(RowEpisodes& row) {
  const std::size_t byte_count = row.estimate_bytes();
  rows.resize_episodes(EpisodeMap::get_key(row), std::exchange(row.counted_bytes, byte_count),
                       byte_count);
}

void ShardState::collect_episodes(std::size_t slot_count) {
  episode_cursor = episodes.visit_slots(episode_cursor, slot_count, [&](RowEpisodes& row) {
    // The leader ends those with a key that has failed or still may, which reports it.
    const auto may_need_report = [](const Episode& episode) {
      const EpisodeProgress& progress = episode.progress;
      return progress.has_retryable_failure() || progress.has_unknown_member() ||
             progress.is_running();
    };
    if (rows.is_table_dropped(EpisodeMap::get_key(row)) &&
        std::ranges::none_of(row.episodes, may_need_report)) {
      episodes.erase(row);
    }
  });
}

void ShardState::set_stream_origins(const StreamOriginRecord& origins) {
  changes.set_origin(origins.changes);
  outcomes.records.set_origin(origins.outcomes);
}

void ShardState::renumber_streams(const StreamOriginRecord& origins) {
  const auto move_sequence = [&](std::uint64_t& sequence, bool is_outcomes) {
    const std::uint64_t old_origin = (is_outcomes ? outcomes.records : changes).get_origin();
    sequence = (is_outcomes ? origins.outcomes : origins.changes) +
               (std::max(sequence, old_origin) - old_origin);
  };
  for (auto& [name, cursor] : cursors) {
    move_sequence(cursor.next_sequence, cursor.is_outcomes);
  }
  for (auto& [name, start] : outcomes.procedure_starts) {
    move_sequence(start.first_sequence, true);
  }
  held_changes.shift_sequences(origins.changes - changes.get_origin());
  held_outcomes.shift_sequences(origins.outcomes - outcomes.records.get_origin());
  changes.move_origin(origins.changes);
  outcomes.records.move_origin(origins.outcomes);
}

void ShardState::apply_catalog_chunk(CatalogChunk chunk) {
  catalog.apply_chunk(std::move(chunk));
  if (!keeps_dropped_tables) {
    rows.set_catalog(catalog.get_head());
  }
}

}  // namespace firmdb::state
