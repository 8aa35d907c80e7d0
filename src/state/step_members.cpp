#include "state/step_members.h"

#include "state/apply_context.h"

namespace firmdb::state {

void unlink_step(ApplyContext& context, Firing& step) {
  program::FiringOptions options = step.lineage.decode_options();
  if (options.extension.is_step() && step.episode->rule != 0) {
    context.members.mark_unknown(step);
    step.episode->extension = {.is_handed_over = step.episode->is_handed_over(),
                               .is_result_unknown = true};
    options.extension.episode_link = encode_bytes(step.episode);
    step.lineage.set_options(options);
  } else {
    context.members.settle_member(step, FiringResult::kWritten);
  }
  step.episode.reset();
}

std::optional<EpisodeLink> decode_step_link(const Firing& firing) {
  const Bytes link = firing.lineage.decode_options().extension.episode_link;
  return link.empty() ? std::nullopt
                      : decode_bytes<std::optional<EpisodeLink>>(link).value_or(std::nullopt);
}

bool relink_step(Firing& firing) {
  if (!firing.lineage.is_step()) {
    return false;
  }
  if (!firing.episode) {
    firing.episode = decode_step_link(firing);
  }
  return firing.episode.has_value();
}

void clear_link(Firing& firing) {
  firing.episode.reset();
  if (program::FiringOptions options = firing.lineage.decode_options();
      !options.extension.episode_link.empty()) {
    options.extension.episode_link.clear();
    firing.lineage.set_options(options);
  }
}

}  // namespace firmdb::state
