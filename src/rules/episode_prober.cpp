#include "rules/episode_prober.h"

namespace firmdb::rules {

void EpisodeProber::start_probe(ProbedSample sample, const state::Firing& firing) {
  start_member(std::make_shared<Run>(Run{std::move(sample)}), firing);
}

void EpisodeProber::start_member(const std::shared_ptr<Run>& run, const state::Firing& firing) {
  ++run->unresolved_count;
  coordinator_.start_probe(firing, [this, run, is_linked = firing.episode.has_value()](
                                       std::optional<txn::ProbeResult> result) {
    // A child without a link has not written in the episode, so the next episode may fire it.
    if (result ? !result->has_written : !is_linked) {
      finished_.emplace_back(run,
                             result ? std::move(result->children) : std::vector<state::Firing>());
    }
  });
}

std::vector<ProbedSample> EpisodeProber::poll() {
  std::vector<ProbedSample> samples;
  for (const auto& [run, children] : std::exchange(finished_, {})) {
    for (const state::Firing& child : children) {
      start_member(run, child);
    }
    if (--run->unresolved_count == 0) {
      samples.push_back(std::move(run->sample));
    }
  }
  return samples;
}

}  // namespace firmdb::rules
