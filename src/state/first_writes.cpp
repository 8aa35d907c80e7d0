#include "state/first_writes.h"

#include "base/timestamp.h"
#include "state/shard_state.h"

namespace firmdb::state {
namespace {

Bytes make_entry_key(ByteView sensor, std::uint32_t rule, ByteView action_key) {
  ByteWriter writer;
  encode_to(writer, sensor);
  encode_to(writer, rule);
  writer.write_raw(action_key);
  return Bytes(writer.get_view());
}

// Invariant: a shard logs its RetentionRecord before any commit above the snapshot's timestamp.
bool needs_entry(const ShardState& state, const Firing& firing) {
  return state.retention.retained_until > state.clock.horizon - state.clock.step_offset &&
         firing.episode && !firing.episode->is_handed_over();
}

}  // namespace

void FirstWrites::add_commit(ShardState& state, const Firing& firing, Timestamp timestamp) {
  if (needs_entry(state, firing)) [[unlikely]] {
    add_write(state, firing, firing.episode->action_key, timestamp);
  }
}

void FirstWrites::add_handoff(ShardState& state, const Firing& firing,
                              const EpisodeProgress* progress) {
  if (!needs_entry(state, firing)) [[likely]] {
    return;
  }
  const Timestamp timestamp = to_timestamp(firing.decode_info().event_time);
  if (progress == nullptr || progress->root.get_state() >= KeyState::kUnknown) {
    add_write(state, firing, firing.episode->action_key, timestamp);
  }
  if (progress == nullptr) {
    return;
  }
  for (const KeyProgress& entry : progress->keys) {
    if (entry.results.get_state() >= KeyState::kUnknown) {
      add_write(state, firing, entry.key, timestamp);
    }
  }
}

void FirstWrites::add_write(ShardState& state, const Firing& firing, ByteView action_key,
                            Timestamp timestamp) {
  for (; !insertions_.empty() && insertions_.front().first <= state.clock.oldest_readable;
       insertions_.pop_front()) {
    if (const auto entry = timestamps_.find(insertions_.front().second);
        entry != timestamps_.end() && entry->second <= state.clock.oldest_readable) {
      timestamps_.erase(entry);
    }
  }
  const EpisodeLink& link = *firing.episode;
  const std::uint32_t rule = link.is_counted() ? link.rule : firing.lineage.root_rule;
  RowEpisodes* const row = state.episodes.find(link.key);
  Episode* const episode = row != nullptr ? row->find_episode(rule) : nullptr;
  if (episode == nullptr || episode->started_at > link.started_at) {
    return;
  }
  // Under another policy than until_committed, the root stands for all members.
  const ByteView member = link.is_counted() ? action_key : ByteView();
  const MemberResults* const results = episode->progress.find_results(member);
  Bytes key = make_entry_key(link.key, rule, member);
  if (results == nullptr || results->get_state() < KeyState::kUnknown) {
    timestamps_[key] = timestamp;
    insertions_.emplace_back(timestamp, std::move(key));
  } else if (const auto entry = timestamps_.find(key); entry != timestamps_.end()) {
    entry->second = std::min(entry->second, timestamp);
  }
}

void FirstWrites::undo_later_writes(ByteView sensor, Timestamp timestamp, Episode& episode) const {
  if (timestamps_.empty()) {
    return;
  }
  bool has_later_write = false;
  bool has_earlier_write = false;
  const auto undo_write = [&](ByteView action_key, MemberResults& results) {
    if (const auto entry = timestamps_.find(make_entry_key(sensor, episode.rule, action_key));
        entry != timestamps_.end() && entry->second > timestamp &&
        results.get_state() >= KeyState::kUnknown) {
      results = {.running_count = 1};
      has_later_write = true;
    }
    has_earlier_write = has_earlier_write || results.has_written;
  };
  undo_write({}, episode.progress.root);
  for (KeyProgress& entry : episode.progress.keys) {
    undo_write(entry.key, entry.results);
  }
  if (has_later_write) {
    episode.progress.has_written = has_earlier_write;
    // A `once` rule must fire again too.
    episode.is_interrupted = true;
  }
}

}  // namespace firmdb::state
