#include "rules/episode_prober.h"

namespace firmdb::rules {
namespace {

void extend_deadline(state::Firing& firing, Duration extension) {
  if (extension > Duration()) {
    auto description = *decode_bytes<state::Description>(firing.description);
    description.info.deadline += extension;
    firing.description = encode_bytes(description);
  }
}

}  // namespace

void EpisodeProber::start_probe(ProbedSample sample, const state::Firing& firing) {
  start_member({std::make_shared<Run>(Run{std::move(sample)})}, firing);
}

void EpisodeProber::start_member(const Member& member, const state::Firing& firing) {
  ++member.run->unresolved_count;
  coordinator_.start_probe(
      firing, [this, member, info = firing.decode_info(),
               key = firing.episode ? std::optional(firing.episode->action_key)
                                    : std::nullopt](std::variant<txn::ProbeResult, Error> result) {
        ProbedSample& sample = member.run->sample;
        Member& ended = finished_.emplace_back(member);
        if (auto* const finished = std::get_if<txn::ProbeResult>(&result)) {
          sample.has_write = sample.has_write || finished->has_written;
          sample.skipped_until = std::max(sample.skipped_until, finished->skipped_until);
          ended.extension += finished->extension;
          if (finished->has_written) {
            sample.write_criticality = std::max(sample.write_criticality, info.criticality);
          } else {
            ended.children = std::move(finished->children);
          }
        } else if (key) {
          sample.failures.push_back(
              {info.procedure, info.criticality, std::get<Error>(result).reason, *key});
        }
      });
}

std::vector<ProbedSample> EpisodeProber::poll() {
  std::vector<ProbedSample> samples;
  for (auto& [run, children, extension] : std::exchange(finished_, {})) {
    for (state::Firing& child : children) {
      extend_deadline(child, extension);
      start_member({run, {}, extension}, child);
    }
    if (--run->unresolved_count == 0) {
      samples.push_back(std::move(run->sample));
    }
  }
  return samples;
}

}  // namespace firmdb::rules
