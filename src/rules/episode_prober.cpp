#include "rules/episode_prober.h"

namespace firmdb::rules {

void EpisodeProber::start_probe(ProbedSample sample, const state::Firing& firing) {
  start_member({std::make_shared<Run>(Run{std::move(sample)})}, firing);
}

void EpisodeProber::start_member(Member member, const state::Firing& firing) {
  ++member.run->unresolved_count;
  member.is_unknown = member.is_unknown || firing.is_result_unknown();
  coordinator_.start_probe(
      firing, [this, member, is_linked = firing.episode.has_value(),
               info = firing.decode_info()](std::variant<txn::ProbeResult, Error> result) {
        ProbedSample& sample = member.run->sample;
        finished_.push_back(member);
        if (auto* const finished = std::get_if<txn::ProbeResult>(&result)) {
          sample.has_write = sample.has_write || finished->has_written;
          if (!finished->has_written) {
            finished_.back().children = std::move(finished->children);
          }
        } else if (member.is_unknown) {
          sample.has_unknown_child = true;
        } else if (is_linked && !sample.failure) {
          // A child without a link has failed in the episode too, which reports that.
          sample.failure = {info.procedure, info.criticality, std::get<Error>(result).reason};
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
