#include "rules/episode_view.h"

namespace firmdb::rules {

void EpisodeView::drop_applied() {
  for (; !append_order_.empty(); append_order_.pop_front()) {
    const auto& [applied, key, rule] = append_order_.front();
    if (!context_.log.is_passed(applied)) {
      return;
    }
    const auto row = appended_.find(key);
    if (row == appended_.end()) {
      continue;
    }
    if (const auto entry = row->second.find(rule);
        entry != row->second.end() && context_.log.is_passed(entry->second.applied)) {
      row->second.erase(entry);
    }
    if (row->second.empty()) {
      appended_.erase(row);
    }
  }
}

state::RowEpisodes* EpisodeView::find_episodes(ByteView key) {
  drop_applied();
  state::RowEpisodes* stored = context_.state.episodes.find(key);
  const auto row = appended_.find(absl::string_view(key.data(), key.size()));
  if (row == appended_.end()) {
    return stored;
  }
  merged_.episodes.clear();
  if (stored != nullptr) {
    std::ranges::copy_if(
        stored->episodes, std::back_inserter(merged_.episodes),
        [&](const state::Episode& episode) { return !row->second.contains(episode.rule); });
  }
  for (const auto& [rule, entry] : row->second) {
    if (entry.episode) {
      merged_.episodes.push_back(*entry.episode);
    }
  }
  return &merged_;
}

const state::Episode* EpisodeView::find_episode(ByteView key, program::RuleId rule) {
  drop_applied();
  if (const auto row = appended_.find(absl::string_view(key.data(), key.size()));
      row != appended_.end()) {
    if (const auto entry = row->second.find(rule); entry != row->second.end()) {
      return entry->second.episode ? &*entry->second.episode : nullptr;
    }
  }
  state::RowEpisodes* stored = context_.state.episodes.find(key);
  return stored != nullptr ? stored->find_episode(rule) : nullptr;
}

void EpisodeView::append_record(const state::EpisodeRecord& record) {
  state::RowEpisodes updated;
  if (const state::Episode* current = find_episode(record.key, record.rule)) {
    updated.episodes.push_back(*current);
  }
  updated.apply_record(record, [](ByteView, const state::Failure&, state::AbandonCause) {});
  context_.log.append_record(record);
  const site::Barrier applied{.entry_count = context_.log.get_appended_entry_count()};
  const auto& entry = append_order_.emplace_back(applied, record.key, record.rule);
  appended_[std::get<program::Key>(entry)][record.rule] = {
      record.fired_at ? std::optional(std::move(updated.episodes[0])) : std::nullopt, applied};
}

}  // namespace firmdb::rules
