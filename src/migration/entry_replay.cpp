#include "migration/entry_replay.h"

#include <lz4.h>

#include "migration/episode_replay.h"

namespace firmdb::migration {
namespace {

/// The tag is followed by the size of the records as 4 little-endian bytes, and one LZ4 block.
Bytes decompress_records(ByteView entry) {
  std::uint32_t byte_count = 0;
  FIRMDB_ASSERT(entry.size() > 1 + sizeof byte_count);
  std::memcpy(&byte_count, &entry[1], sizeof byte_count);
  FIRMDB_ASSERT(byte_count <= replication::kMaxEntryBytes);
  const ByteView block = entry.substr(1 + sizeof byte_count);
  Bytes records(byte_count, 0);
  const int decoded_count = LZ4_decompress_safe(
      block.data(), records.data(), static_cast<int>(block.size()), static_cast<int>(byte_count));
  FIRMDB_ASSERT(std::cmp_equal(decoded_count, byte_count));
  return records;
}

class RecordReplay {
 public:
  RecordReplay(state::ShardState& shard, VoteReplay& votes) : shard_(shard), votes_(votes) {}

  void operator()(const format2::ClockRecord& record) {
    apply_record(shard_, convert_clock(record));
  }

  void operator()(const format2::ReadingRecord& record) {
    shard_.rows.sensors.add_sample({record.key, record.row, record.timestamp, record.expires_at});
  }

  void operator()(const format2::EpisodeRecord& record) { replay_episode_record(shard_, record); }
  void operator()(const format2::Firing& record) { replay_firing(shard_, record); }
  void operator()(const format2::VoteRecord& record) { votes_.apply_vote(record); }
  void operator()(const format2::ResolveRecord& record) { votes_.apply_resolution(record); }

  void operator()(const format2::AttemptRecord& record) {
    ByteWriter buffer;
    apply_record(shard_, convert_attempt(record, buffer));
  }

  void operator()(const format2::CommitRecord& record) {
    const state::BlockId id = convert_id(record.attempt);
    const std::optional<state::DeciderState> decider = find_undecided(id);
    if (!decider || decider->promised != state::kCommitBallot) {
      return;
    }
    const Timeline& timeline = record.timeline;
    commit_attempt(id, timeline,
                   state::CommitRecord{.block = id,
                                       .slots = kSlotMask,
                                       .value = {record.value.timestamp, record.value.decided_at},
                                       .voted_at = timeline.started_at + timeline.voted,
                                       .proposed_at = timeline.started_at + timeline.proposed});
  }

  void operator()(const format2::BallotRecord& record) {
    const state::BallotRecord converted{{.block = convert_id(record.attempt),
                                         .slots = kSlotMask,
                                         .deadline = record.deadline,
                                         .criticality = record.criticality,
                                         .step = static_cast<state::BallotStep>(record.step),
                                         .input = convert_decider(record.input)},
                                        record.partner};
    const state::BallotRequest& request = converted.request;
    if (std::optional<state::DeciderState> decider = find_undecided(request.block)) {
      state::apply_ballot_step(*decider, request.step, request.input, true);
      if (decider->is_chosen && decider->accepted->commit) {
        commit_attempt(request.block, {.started_at = decider->accepted->commit->decided_at},
                       converted);
        return;
      }
    }
    apply_record(shard_, converted);
  }

  void operator()(const format2::FinishRecord& record) {
    const state::FinishRecord converted{.id = record.id,
                                        .verdict = {.status = record.status,
                                                    .error = record.error,
                                                    .timestamp = record.timestamp,
                                                    .decided_at = record.decided_at,
                                                    .timeline = record.timeline},
                                        .completion = convert_completion(record.completion)};
    replay_outcome(
        shard_, record.id, record.status == Status::kCommitted,
        [&](state::StateObserver& observer) { apply_record(shard_, converted, &observer); });
  }

  // A witness logs this only after home has forgotten the attempt, as a watermark would show.
  void operator()(const format2::ForgetRecord& record) {
    state::ForgetRecord converted;
    absl::btree_set<state::BlockId> witnessed_ids;
    for (const format2::AttemptId& attempt : record.attempts) {
      const state::BlockId id = convert_id(attempt);
      if (id.home == shard_.shard) {
        converted.blocks.push_back(id);
      } else {
        witnessed_ids.insert(id);
      }
    }
    if (!witnessed_ids.empty()) {
      erase_blocks(shard_.witnessed_blocks, [&](const state::WitnessedBlock& block) {
        return !witnessed_ids.contains(decltype(shard_.witnessed_blocks)::get_key(block));
      });
    }
    apply_record(shard_, converted);
  }

  void operator()(const format2::HandoffRecord& record) {
    apply_record(shard_, state::HandoffRecord{record.source, convert_firing(record.firing)});
  }

  void operator()(const format2::HandoffDoneRecord& record) {
    apply_record(shard_, state::HandoffDoneRecord{record.id});
  }

  void operator()(const format2::CatalogChunk& record) {
    apply_record(shard_, convert_catalog_chunk(record));
  }

  void operator()(const format2::CatalogRecord& record) {
    apply_record(shard_, convert_catalog_record(record));
  }

  void operator()(const format2::RefusalRecord& record) {
    (*this)(record.firing);
    (*this)(format2::FinishRecord{.id = record.firing.id,
                                  .status = Status::kRefused,
                                  .error = {Reason::kOverload},
                                  .decided_at = record.refused_at,
                                  .timeline = {.started_at = record.refused_at}});
  }

 private:
  /// Returns nullopt unless this site is the attempt's home and has not chosen its outcome.
  [[nodiscard]] std::optional<state::DeciderState> find_undecided(const state::BlockId& id) const {
    const state::HomeBlock* block = shard_.home_blocks.find(id);
    if (block == nullptr || block->ballots.get_value(kSlot).is_chosen) {
      return std::nullopt;
    }
    return block->ballots.get_value(kSlot);
  }

  /// Applies `record`, which chooses commit, so that the outcome has `timeline`.
  template <typename Record>
  void commit_attempt(const state::BlockId& id, const Timeline& timeline, const Record& record) {
    state::HomeBlock& block = *shard_.home_blocks.find_for_update(id);
    state::HomeSlot slot = block.decode_slot(kSlot);
    slot.timeline = timeline;
    block.block.slots = encode_bytes(slot);
    replay_outcome(shard_, slot.transaction, true, [&](state::StateObserver& observer) {
      apply_record(shard_, record, &observer);
    });
  }

  state::ShardState& shard_;
  VoteReplay& votes_;
};

}  // namespace

std::optional<std::size_t> replay_entry(state::ShardState& shard, VoteReplay& votes,
                                        ByteView entry) {
  const bool is_compressed = entry.starts_with(format2::kCompressedTag);
  const Bytes decompressed = is_compressed ? decompress_records(entry) : Bytes();
  const ByteView records = is_compressed ? decompressed : entry;
  RecordReplay replay(shard, votes);
  for (ByteReader reader(records); !reader.is_at_end();) {
    format2::Record record;
    decode_from(reader, record);
    if (reader.has_failed()) {
      return std::nullopt;
    }
    std::visit(replay, record);
  }
  votes.drop_tombstones();
  return records.size();
}

}  // namespace firmdb::migration
