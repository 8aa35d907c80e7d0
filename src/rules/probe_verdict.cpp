#include "rules/probe_verdict.h"

#include <xxhash.h>

#include "program/table_ranks.h"

namespace firmdb::rules {
namespace {

using state::KeyState;

/// Whether the probe has skipped a reading or a site that was usable after `written_at`.
/// Like a silent sensor, such an input keeps an episode open for at most kMaxEpisodeSilence.
bool lacks_input(const site::NodeContext& node, const ProbedSample& sample, WallTime written_at) {
  const WallTime skipped_until = node.steps.to_steady_time(sample.skipped_until);
  return skipped_until > written_at &&
         sample.sampled_at - std::max(skipped_until, node.steps.get_stable_since()) <=
             kMaxEpisodeSilence;
}

/// Whether an earlier probe would have written although it lacked such inputs as `sample` does.
bool was_skipped_in_overload(const site::NodeContext& node, const ProbedSample& sample,
                             const ProbeHistory& history) {
  // Each probe computes the start of a site's outage from two clocks.
  constexpr Duration kTolerance = std::chrono::milliseconds(1);
  const WallTime skipped_until = history.last_write_skipped_until;
  // The time of a sensor that is in no frame, or has just begun to send NaN, advances with each
  // probe.
  const bool is_advancing = node.steps.to_steady_time(skipped_until) >= history.last_write_at;
  return history.last_write_at != WallTime() && history.last_write_at < sample.sampled_at &&
         (is_advancing || sample.skipped_until <= skipped_until + kTolerance);
}

std::uint64_t hash_key(ByteView key) { return XXH3_64bits(key.data(), key.size()); }

}  // namespace

void ProbeHistory::add_probe(const ProbedSample& sample) {
  const bool is_later = sample.sampled_at > last_write_at;
  if (is_later && sample.has_write) {
    *this = {.last_write_at = sample.sampled_at, .last_write_skipped_until = sample.skipped_until};
  } else if (is_later && sample.failures.empty()) {
    idle_since = std::min(idle_since, sample.sampled_at);
  }
}

ProbeVerdict judge_probe(const site::NodeContext& node, const program::Rule& rule,
                         const state::Episode& episode, bool is_running, const ProbedSample& sample,
                         const ProbeHistory& history) {
  if (sample.has_write) {
    return {};
  }
  const state::RetryScope scope = episode.progress.make_scope();
  bool has_unknown_key = false;
  for (const ProbeFailure& failure : sample.failures) {
    const std::optional<KeyState> state = scope.find_state(failure.key);
    has_unknown_key = has_unknown_key || state == KeyState::kUnknown;
    // Invariant: a failure never counts as a normal load, unless the episode reports that key too.
    // Any other child may be the only one that still sees the overload, such as a second stage.
    const bool is_failed = state == KeyState::kFailed && !scope.is_incomplete;
    const bool may_start = !failure.key.empty() && episode.progress.root.running_count > 0;
    if (state != KeyState::kUnknown && state != KeyState::kRunning && !is_failed && !may_start) {
      return {.failure = failure};
    }
  }
  const auto make_failure = [&](Reason reason) {
    return ProbeVerdict{
        .failure = ProbeFailure{
            rule.procedure,
            get_max_criticality(rule.code->action, program::kDefaultRuleCriticality), reason}};
  };
  const WallTime written_at = episode.written_at.value_or(episode.started_at);
  if (episode.progress.may_have_written() && sample.sampled_at <= written_at) {
    // The load was normal between two overloads, whose keys the episode has mixed since.
    return sample.sampled_at < written_at && sample.failures.empty() && episode.progress.has_written
               ? make_failure(Reason::kSuperseded)
               : ProbeVerdict();
  }
  // Inputs that fail in turn keep an episode open no longer than a single one.
  const WallTime idle_since = std::max(
      {std::min(history.idle_since, sample.sampled_at), written_at, node.steps.get_stable_since()});
  // A waiting step fixes the set of keys too.
  if (episode.progress.is_fixed() && lacks_input(node, sample, written_at) &&
      !was_skipped_in_overload(node, sample, history) &&
      sample.sampled_at - idle_since <= kMaxEpisodeSilence) {
    return make_failure(Reason::kStaleReading);
  }
  if (is_running && (!sample.failures.empty() || sample.sampled_at <= episode.last_fired_at)) {
    return {ProbeAction::kDefer};
  }
  if (!has_unknown_key) {
    return {ProbeAction::kEnd};
  }
  // A new episode would fire that key, which may have acted on an overload that lasts. With a
  // hold-off, a renewal follows instead.
  return {rule.hold_off == Duration() && episode.progress.has_written ? ProbeAction::kReset
                                                                      : ProbeAction::kNone};
}

void IdleKeys::record_keys(ByteView sensor, program::RuleId rule,
                           const state::EpisodeProgress& progress) {
  if (progress.keys.empty()) {
    on_episode_ended(sensor, rule);
    return;
  }
  Hashes& hashes = hashes_[EpisodeId(sensor, rule)];
  const Hashes previous = std::exchange(hashes, {});
  for (const state::KeyProgress& entry : progress.keys) {
    const KeyState state = entry.results.get_state();
    if (const std::uint64_t hash = hash_key(entry.key);
        state == KeyState::kNoWrite ||
        (state == KeyState::kUnknown && std::ranges::binary_search(previous, hash))) {
      hashes.push_back(hash);
    }
  }
  std::ranges::sort(hashes);
}

bool IdleKeys::are_only_idle_keys_unknown(ByteView sensor, program::RuleId rule,
                                          const state::EpisodeProgress& progress) const {
  if (progress.has_written || !progress.root.is_settled() || !progress.is_fixed()) {
    return false;
  }
  const auto hashes = hashes_.find(EpisodeId(sensor, rule));
  return hashes != hashes_.end() &&
         std::ranges::all_of(progress.keys, [&](const state::KeyProgress& entry) {
           return entry.results.is_settled() || entry.is_inherited ||
                  std::ranges::binary_search(hashes->second, hash_key(entry.key));
         });
}

}  // namespace firmdb::rules
