// Decides what a finished probe shows about the episode of a rule without a condition.
// Invariant: only a complete probe, later than the last write, ends an episode.
#pragma once

#include "program/catalog.h"
#include "rules/episode_prober.h"

namespace firmdb::rules {

/// A condition is not assumed to have held for longer than this after its reading has expired.
inline constexpr Duration kMaxEpisodeSilence = std::chrono::seconds(60);

enum class ProbeAction : std::uint8_t {
  /// The episode lasts.
  kNone,
  /// A running firing may still write, so the probe is judged again after it.
  kDefer,
  kEnd,
  /// It would end, but the probe has failed for a key whose result is unknown.
  kReset,
};

struct ProbeVerdict {
  ProbeAction action = ProbeAction::kNone;
  /// With kNone: why the episode may have ended nevertheless.
  std::optional<ProbeFailure> failure;
};

/// The sample times of an episode's probes, as far as this leader has seen them.
struct ProbeHistory {
  /// The latest one that would have written.
  WallTime last_write_at;
  /// That probe's ProbedSample::skipped_until.
  WallTime last_write_skipped_until;
  /// The first one after that which would not, and has not failed.
  WallTime idle_since = WallTime::max();

  void add_probe(const ProbedSample& sample);
};

/// `is_running`: a firing of `episode` or a descendant has neither an outcome nor an unknown one.
ProbeVerdict judge_probe(const site::NodeContext& node, const program::Rule& rule,
                         const state::Episode& episode, bool is_running, const ProbedSample& sample,
                         const ProbeHistory& history);

/// Remembers which keys of an episode found nothing to do at their previous run. The check triggers
/// those at a normal load too, so an unknown result of one is unlikely to be a write.
class IdleKeys {
 public:
  /// Precedes each firing of the episode.
  void record_keys(ByteView sensor, program::RuleId rule, const state::EpisodeProgress& progress);
  /// Whether nothing has written, and only idle keys with an unknown result fix the set of keys.
  [[nodiscard]] bool are_only_idle_keys_unknown(ByteView sensor, program::RuleId rule,
                                                const state::EpisodeProgress& progress) const;
  void on_episode_ended(ByteView sensor, program::RuleId rule) {
    if (!hashes_.empty()) [[unlikely]] {
      hashes_.erase(EpisodeId(sensor, rule));
    }
  }

 private:
  /// Sorted.
  using Hashes = absl::InlinedVector<std::uint64_t, 2>;

  absl::flat_hash_map<EpisodeId, Hashes> hashes_;
};

}  // namespace firmdb::rules
