#include "migration/format4_firings.h"

#include "migration/conversion.h"
#include "migration/key_conversion.h"

namespace firmdb::migration::format4 {
namespace {

state::Firing convert_firing(Firing firing) {
  Lineage& lineage = firing.lineage;
  state::Firing result{.id = firing.id,
                       .description = std::move(firing.description),
                       .lineage = {.catalog_version = lineage.catalog_version,
                                   .data_deadline = lineage.data_deadline,
                                   .descendant_budget = lineage.descendant_budget,
                                   .root_rule = lineage.root_rule,
                                   .step_offset = lineage.step_offset,
                                   .options = std::move(lineage.options)},
                       .handoff_sequence = firing.handoff_sequence,
                       .sample = std::move(firing.sample)};
  if (const auto* basic = std::get_if<BasicLink>(&firing.episode)) {
    result.episode = convert_link({*basic}, firing.id);
  } else if (const auto* extended = std::get_if<ExtendedLink>(&firing.episode)) {
    result.episode = convert_link(*extended, firing.id);
  }
  if (std::optional<Contingency>& contingency = firing.contingency) {
    result.contingency = {.id = contingency->id,
                          .description = std::move(contingency->description),
                          .reserve = contingency->reserve};
  }
  return result;
}

state::Completion convert_completion(Completion completion) {
  state::Completion result{.description = std::move(completion.description),
                           .output = std::move(completion.output),
                           .shadow_writes = std::move(completion.shadow_writes),
                           .samples = std::move(completion.samples),
                           .arming_changes = std::move(completion.arming_changes)};
  for (Firing& child : completion.children) {
    result.unpacked_children.push_back(convert_firing(std::move(child)));
  }
  return result;
}

/// Returns the HomeSlots in `slots` with converted completions. Sets `offsets` to their starts.
Bytes convert_slots(ByteView slots, std::vector<std::uint32_t>& offsets) {
  ByteWriter writer;
  offsets.clear();
  for (ByteReader reader(slots); !reader.is_at_end();) {
    state::HomeSlot slot;
    decode_from(reader, slot);
    Bytes completion;
    if (!slot.completion.empty()) {
      auto decoded = decode_bytes<Completion>(slot.completion);
      FIRMDB_ASSERT(decoded.has_value());
      slot.completion = completion = encode_bytes(convert_completion(std::move(*decoded)));
    }
    offsets.push_back(writer.size());
    encode_to(writer, slot);
  }
  return Bytes(writer.get_view());
}

}  // namespace

void load_retired(state::ShardState& shard, const EpisodeRecord& record) {
  apply_record(shard, record.record);
}

void load_retired(state::ShardState& shard, Firing& record) {
  apply_record(shard, convert_firing(std::move(record)));
}

void load_retired(state::ShardState& shard, BlockRecord& record) {
  std::vector<std::uint32_t> offsets;
  const Bytes slots = convert_slots(record.slots, offsets);
  apply_record(shard, state::BlockRecord{record.header, record.participants, slots});
}

void load_retired(state::ShardState& shard, FinishRecord& record) {
  apply_record(shard, state::FinishRecord{record.id, std::move(record.verdict),
                                          convert_completion(std::move(record.completion))});
}

void load_retired(state::ShardState& shard, HandoffRecord& record) {
  apply_record(shard,
               state::HandoffRecord{record.source, convert_firing(std::move(record.firing))});
}

void load_retired(state::ShardState& shard, const HandoffProgressRecord& record) {
  apply_record(shard, state::HandoffProgressRecord{record.id, convert_progress(record.progress)});
}

void load_retired(state::ShardState& shard, const HandoffUnknownRecord& record) {
  state::HandoffUnknownRecord converted{record.id};
  if (record.progress) {
    converted.progress = convert_progress(*record.progress);
  }
  apply_record(shard, converted);
}

void load_retired(state::ShardState& shard, HomeBlockItem& item) {
  Bytes slots = convert_slots(item.block.slots, item.offsets);
  shard.home_blocks.find_or_insert(item.id) = {
      .block = {item.block.header, std::move(item.block.participants), std::move(slots)},
      .offsets = std::move(item.offsets),
      .ballots = std::move(item.ballots),
      .unknown_slots = item.unknown_slots};
}

void load_retired(state::ShardState& shard, FiringItem& item) {
  shard.firings.find_or_insert(item.id) = convert_firing(std::move(item.firing));
}

void load_retired(state::ShardState& shard, const BasicEpisodesItem& item) {
  EpisodesItem converted{item.key};
  for (const BasicEpisode& episode : item.episodes) {
    converted.episodes.push_back({episode});
  }
  load_retired(shard, converted);
}

void load_retired(state::ShardState& shard, const EpisodesItem& item) {
  state::RowEpisodes row;
  std::ranges::transform(item.episodes, std::back_inserter(row.episodes), convert_episode);
  shard.load_episodes(item.key, std::move(row));
}

void load_retired(state::ShardState& shard, const HandedFamilyItem& item) {
  shard.handed_families.find_or_insert(item.id) = {.sequence = item.sequence,
                                                   .is_root = item.is_root,
                                                   .is_counted = item.is_root,
                                                   .is_interrupted = item.progress.is_interrupted,
                                                   .progress = convert_progress(item.progress)};
}

}  // namespace firmdb::migration::format4
