#include "rules/episode_prober.h"

namespace firmdb::rules {

void EpisodeProber::start_probe(ProbedSample sample, const state::Firing& firing) {
  start_member({std::make_shared<Run>(Run{std::move(sample)})}, firing);
}

void EpisodeProber::start_member(Member member, const state::Firing& firing) {
  ++member.run->unresolved_count;
  member.is_unknown = member.is_unknown || firing.is_result_unknown();
  coordinator_.start_probe(firing, [this, member, is_linked = firing.episode.has_value()](
                                       std::optional<txn::ProbeResult> result) {
    // A child without a link has not written in the episode, so the next episode may fire it.
    if (result ? result->has_written : is_linked && !member.is_unknown) {
      return;
    }
    finished_.push_back(member);
    if (result) {
      finished_.back().children = std::move(result->children);
    } else if (member.is_unknown) {
      member.run->sample.has_unknown_child = true;
    }
  });
}

std::vector<ProbedSample> EpisodeProber::poll() {
  std::vector<ProbedSample> samples;
  for (const auto& [run, children, is_unknown] : std::exchange(finished_, {})) {
    for (const state::Firing& child : children) {
      start_member({run, {}, is_unknown}, child);
    }
    if (--run->unresolved_count == 0) {
      samples.push_back(std::move(run->sample));
    }
  }
  return samples;
}

}  // namespace firmdb::rules
