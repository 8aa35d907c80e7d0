#include "state/apply_context.h"

namespace firmdb::state {

void apply_record(ApplyContext& context, const EpisodeRecord& record) {
  context.members.apply_record(record);
}

void apply_record(ApplyContext& context, const AbandonRecord& record) {
  const AbandonedAction& action = record.action;
  // Replicas that have opened older data at different checkpoints can differ in the other fields.
  std::deque<AbandonedAction>& actions = context.state.abandoned_actions;
  const auto found = std::ranges::find_if(actions, [&](const AbandonedAction& other) {
    return other.sensor == action.sensor && other.rule == action.rule && other.key == action.key;
  });
  if (found != actions.end()) {
    actions.erase(found);
  }
  const Verdict verdict{Status::kAborted,
                        {Reason::kRetryAbandoned, record.message},
                        {},
                        record.reported_at,
                        {.started_at = record.reported_at}};
  const ByteView outcome = context.state.outcomes.add_outcome(peek_outcome_id(record.description),
                                                              record.description, verdict, {});
  context.state.events.add_report(outcome, record.sample, record.reported_at);
}

void apply_record(ApplyContext& context, RestoredEpisodeRecord& record) {
  RowEpisodes& row = context.state.episodes.find_or_insert(record.key);
  if (row.find_episode(record.episode.rule) == nullptr) {
    row.episodes.push_back(std::move(record.episode));
    context.state.count_episodes(row);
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
