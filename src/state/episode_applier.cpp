#include "state/apply_context.h"

namespace firmdb::state {

void apply_record(ApplyContext& context, const EpisodeRecord& record) {
  RowEpisodes& row = context.state.episodes.find_or_insert(record.key);
  const bool is_new_row = row.episodes.empty();
  row.apply_record(record);
  context.state.count_episodes(row);
  if (row.episodes.empty()) {
    context.state.episodes.erase(row);
  } else if (is_new_row) {
    // The collection keeps pace with new rows.
    context.state.collect_episodes(kCollectedEpisodeSlots);
  }
}

void apply_record(ApplyContext& context, const PickupRecord& record) {
  if (Episode* episode = context.members.find_episode(record.key, record.rule)) {
    episode->definition_hash = record.definition_hash;
  }
}

void apply_record(ApplyContext& context, const SkippedSampleRecord& record) {
  if (Episode* episode = context.members.find_episode(record.key, record.rule)) {
    episode->skipped_sample = record.sample;
  }
}

}  // namespace firmdb::state
