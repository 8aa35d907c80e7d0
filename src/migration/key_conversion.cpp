#include "migration/key_conversion.h"

#include <absl/container/flat_hash_map.h>

namespace firmdb::migration {
namespace {

using format4::kHandoffPosition;
using format4::kRootPosition;
using state::EpisodeProgress;
using state::MemberResults;

/// The data does not say how critical it was, so its report gives way last.
constexpr state::Failure kUnknownFailure{.criticality = kMaxCriticality};

}  // namespace

Bytes make_unnamed_key(std::int32_t position) {
  return position < 0
             ? Bytes()
             : encode_bytes(state::ActionKey{.number = static_cast<std::uint32_t>(position) + 1});
}

MemberResults& get_results(EpisodeProgress& progress, ByteView key) {
  MemberResults* const results = progress.find_results(key);
  return results != nullptr ? *results : progress.start_key(key);
}

void set_unknown_failure(EpisodeProgress& progress, bool has_failed) {
  const Bytes key = encode_bytes(state::ActionKey());
  if (has_failed) {
    progress.start_key(key).failure = kUnknownFailure;
  } else {
    std::erase_if(progress.keys, [&](const state::KeyProgress& entry) { return entry.key == key; });
  }
}

state::EpisodeLink convert_link(const format4::ExtendedLink& link, const TransactionId& id) {
  const auto& [basic, extension] = link;
  state::EpisodeLink result{
      .key = basic.key,
      .rule = basic.rule,
      .started_at = basic.started_at,
      .role = state::MemberRole::kDescendant,
      .action_key = basic.rule != 0 ? make_unnamed_key(basic.position) : Bytes(),
      .extension = {
          .is_handed_over = extension.is_handed_over || basic.position == kHandoffPosition,
          .is_result_unknown = extension.is_result_unknown,
          .family = extension.family,
          .fences = extension.fences}};
  if (basic.position != kRootPosition) {
    return result;
  }
  result.role =
      extension.contingency_id == id ? state::MemberRole::kContingency : state::MemberRole::kAction;
  if (!basic.committed_positions.empty() || !extension.retry.unknown_positions.empty()) {
    result.extension.retry = {
        .is_fixed = true,
        .has_root_written = std::ranges::count(basic.committed_positions, kRootPosition) > 0,
        .is_incomplete = true};
  }
  for (const std::int32_t position : extension.overdue_positions) {
    // It has one element for each overdue member.
    result.extension.overdue_keys.push_back(make_unnamed_key(position));
  }
  return result;
}

EpisodeProgress convert_progress(const format4::Episode& episode) {
  EpisodeProgress progress;
  for (const std::int32_t position : episode.basic.committed_positions) {
    progress.has_written = get_results(progress, make_unnamed_key(position)).has_written = true;
  }
  for (const std::int32_t position : episode.retry.unknown_positions) {
    ++get_results(progress, make_unnamed_key(position)).unknown_count;
  }
  for (const std::int32_t position : episode.retry.failed_positions) {
    if (MemberResults& results = get_results(progress, make_unnamed_key(position));
        !results.has_written) {
      results.failure = kUnknownFailure;
    }
  }
  set_unknown_failure(progress, episode.basic.needs_retry || !episode.suspended_retry.empty());
  return progress;
}

state::Episode convert_episode(const format4::Episode& episode) {
  return {.rule = episode.basic.rule,
          .started_at = episode.basic.started_at,
          .last_fired_at = episode.basic.last_fired_at,
          .kind = episode.basic.kind,
          .progress = convert_progress(episode),
          .written_at = episode.written_at,
          .is_interrupted = episode.is_interrupted,
          .has_all_writes = episode.has_all_writes,
          .definition_hash = episode.definition_hash,
          .skipped_sample = episode.skipped_sample};
}

void count_running_members(state::ShardState& shard) {
  absl::flat_hash_map<std::pair<EpisodeProgress*, ByteView>, std::uint32_t> counts;
  shard.firings.visit_all([&](const state::Firing& firing) {
    if (!firing.episode || firing.is_result_unknown()) {
      return;
    }
    const state::EpisodeLink& link = *firing.episode;
    if (link.is_handed_over()) {
      if (state::HandedFamily* const family = shard.handed_families.find(link.get_handed_id())) {
        ++counts[{&family->progress, link.action_key}];
      }
    } else if (state::RowEpisodes* const row = shard.episodes.find(link.key)) {
      state::Episode* const episode = row->find_episode(link.rule);
      if (episode != nullptr && episode->started_at == link.started_at) {
        ++counts[{&episode->progress, link.action_key}];
      }
    }
  });
  for (const auto& [member, count] : counts) {
    get_results(*member.first, member.second).running_count = count;
  }
}

void forget_ended_episodes(state::ShardState& shard) {
  shard.abandoned_actions.clear();
  if (shard.ended_episodes.size() > 0) {
    shard.ended_episodes.visit_all(
        [&](state::EndedEpisode& ended) { shard.ended_episodes.erase(ended); });
  }
}

}  // namespace firmdb::migration
