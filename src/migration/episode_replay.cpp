#include "migration/episode_replay.h"

#include "migration/key_conversion.h"

namespace firmdb::migration {
namespace {

struct AddedFirings final : state::StateObserver {
  void on_firing_logged(const state::Firing& firing) override { ids.push_back(firing.id); }

  std::vector<TransactionId> ids;
};

state::Episode* find_episode(state::ShardState& shard, ByteView key, std::uint32_t rule) {
  state::RowEpisodes* row = shard.episodes.find_for_update(key);
  return row != nullptr ? row->find_episode(rule) : nullptr;
}

/// Returns nullptr if the episode has ended.
state::Episode* find_linked_episode(state::ShardState& shard, const state::EpisodeLink& link) {
  state::Episode* episode = find_episode(shard, link.key, link.rule);
  return episode != nullptr && episode->started_at == link.started_at ? episode : nullptr;
}

void settle_member(state::ShardState& shard, const state::EpisodeLink& link, bool is_committed) {
  state::Episode* episode = find_linked_episode(shard, link);
  if (episode == nullptr) {
    return;
  }
  state::EpisodeProgress& progress = episode->progress;
  state::MemberResults& results = get_results(progress, link.action_key);
  --results.running_count;
  results.has_written = results.has_written || is_committed;
  progress.has_written = progress.has_written || is_committed;
  // Format 2 does not say which child has failed.
  std::erase_if(progress.keys, [](const state::KeyProgress& entry) {
    return entry.results.get_state() == state::KeyState::kNoWrite;
  });
  // A root's commit reverts mark_pending_retry().
  if (!is_committed || link.is_root()) {
    set_unknown_failure(progress, !is_committed);
  }
}

void unlink_if_remote(state::ShardState& shard, state::Firing& firing) {
  if (firing.episode && get_home_shard(firing.id) != shard.shard) {
    settle_member(shard, *firing.episode, true);
    firing.episode.reset();
  }
}

}  // namespace

void replay_episode_record(state::ShardState& shard, const format2::EpisodeRecord& record) {
  apply_record(shard, state::EpisodeRecord{
                          .key = record.key, .rule = record.rule, .fired_at = record.fired_at});
  if (state::Episode* episode = find_episode(shard, record.key, record.rule)) {
    set_unknown_failure(episode->progress, false);
    episode->has_all_writes = false;
  }
}

void replay_firing(state::ShardState& shard, const format2::Firing& record) {
  apply_record(shard, convert_firing(record));
  state::Firing& firing = *shard.firings.find_for_update(record.id);
  unlink_if_remote(shard, firing);
  mark_pending_retry(shard, firing);
}

void replay_outcome(state::ShardState& shard, const TransactionId& id, bool is_committed,
                    absl::FunctionRef<void(state::StateObserver&)> finish) {
  AddedFirings added;
  const state::Firing* firing = shard.firings.find(id);
  if (firing == nullptr || !firing->episode) {
    // Only a linked firing has linked children.
    finish(added);
    return;
  }
  const state::EpisodeLink link = *firing->episode;
  const std::optional<TransactionId> successor =
      firing->contingency && !is_committed ? std::optional(firing->contingency->id) : std::nullopt;
  state::Episode* episode = find_linked_episode(shard, link);
  const state::Episode previous = episode != nullptr ? *episode : state::Episode();
  finish(added);
  if (episode != nullptr) {
    *episode = previous;
  }
  for (const TransactionId& added_id : added.ids) {
    state::Firing& child = *shard.firings.find_for_update(added_id);
    if (episode != nullptr && child.episode && added_id != successor) {
      ++get_results(episode->progress, child.episode->action_key).running_count;
    }
    unlink_if_remote(shard, child);
  }
  if (!successor) {
    settle_member(shard, link, is_committed);
  }
}

void mark_pending_retry(state::ShardState& shard, const state::Firing& firing) {
  if (!firing.is_sensor_root() || !firing.episode->extension.retry.is_fixed) {
    return;
  }
  if (state::Episode* episode = find_linked_episode(shard, *firing.episode)) {
    set_unknown_failure(episode->progress, true);
  }
}

}  // namespace firmdb::migration
