#include "migration/episode_replay.h"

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
  --episode->unsettled_count;
  // A root's outcome reverts mark_pending_retry().
  episode->needs_retry =
      !is_committed || (episode->needs_retry && link.position != state::kRootPosition);
  if (is_committed && std::ranges::count(episode->committed_positions, link.position) == 0) {
    episode->committed_positions.push_back(link.position);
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
    episode->needs_retry = false;
    episode->has_all_writes = false;
  }
}

void replay_firing(state::ShardState& shard, const format2::Firing& record) {
  state::Firing firing = convert_firing(record);
  unlink_if_remote(shard, firing);
  mark_pending_retry(shard, firing);
  apply_record(shard, firing);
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
      ++episode->unsettled_count;
    }
    unlink_if_remote(shard, child);
  }
  if (!successor) {
    settle_member(shard, link, is_committed);
  }
}

void mark_pending_retry(state::ShardState& shard, const state::Firing& firing) {
  if (!firing.is_sensor_root() || firing.episode->committed_positions.empty()) {
    return;
  }
  if (state::Episode* episode = find_linked_episode(shard, *firing.episode)) {
    episode->needs_retry = true;
  }
}

}  // namespace firmdb::migration
