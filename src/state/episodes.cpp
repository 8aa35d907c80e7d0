#include "state/episodes.h"

#include <algorithm>

namespace firmdb::state {
namespace {

void insert_position(Positions& positions, std::int32_t position) {
  if (!has_position(positions, position)) {
    positions.push_back(position);
  }
}

/// A root that writes or fires a new child replaces the failed children that it knew of.
void forget_failures(Episode& episode, const EpisodeLink& root) {
  episode.needs_retry = false;
  std::erase_if(episode.retry.failed_positions, [&](std::int32_t position) {
    return !has_position(root.extension.retry.unknown_positions, position);
  });
}

void remove_member(Episode& episode, const EpisodeLink& link) {
  Positions& unknown = episode.retry.unknown_positions;
  const Positions& overdue = link.extension.overdue_positions;
  if (!link.extension.is_result_unknown) {
    --episode.unsettled_count;
    return;
  }
  for (const std::int32_t position : overdue.empty() ? Positions{link.position} : overdue) {
    if (const auto found = std::ranges::find(unknown, position); found != unknown.end()) {
      unknown.erase(found);
    }
  }
}

/// Adds the results of a root with another home, or only those of its overdue children.
void merge_results(Episode& episode, const Episode& progress, const Positions& overdue) {
  const auto merge = [&](const Positions& source, Positions& target) {
    for (const std::int32_t position : source) {
      if (overdue.empty() || has_position(overdue, position)) {
        insert_position(target, position);
      }
    }
  };
  merge(progress.retry.failed_positions, episode.retry.failed_positions);
  merge(progress.committed_positions, episode.committed_positions);
}

/// Returns the failed children of the root of `episode`, if that has written. They are otherwise
/// triggered again anyway.
RetryState extract_failed_children(const Episode& episode) {
  RetryState retry;
  if (has_position(episode.committed_positions, kRootPosition)) {
    std::ranges::copy_if(episode.retry.failed_positions, std::back_inserter(retry.failed_positions),
                         [&](std::int32_t position) { return episode.needs_firing(position); });
    retry.plan = episode.retry.plan;
  }
  return retry;
}

/// The content of Episode::suspended_retry, in the order in which they are resumed.
using RetryQueue = std::vector<RetryState>;

RetryQueue decode_retry_queue(const Episode& episode) {
  return decode_bytes<RetryQueue>(episode.suspended_retry).value_or(RetryQueue());
}

/// Beyond kMaxQueueBytes, it drops the first entries.
Bytes encode_retry_queue(RetryQueue queue) {
  constexpr std::size_t kMaxQueueBytes = std::size_t{256} << 10U;
  std::erase_if(queue, [](const RetryState& retry) { return retry.failed_positions.empty(); });
  Bytes encoded = queue.empty() ? Bytes() : encode_bytes(queue);
  while (encoded.size() > kMaxQueueBytes && queue.size() > 1) {
    queue.erase(queue.begin());
    encoded = encode_bytes(queue);
  }
  return encoded;
}

/// Returns txn::RetryPlan::targets.
std::vector<std::uint64_t> decode_targets(ByteView plan) {
  std::vector<std::uint64_t> targets;
  if (ByteReader reader(plan); !reader.is_at_end()) {
    firmdb::decode_from(reader, targets);
  }
  return targets;
}

/// Appends the failed children of `episode` to `queue`. The others lose their targets, so that they
/// replace no child of a later root when they are resumed.
void suspend_retry(const Episode& episode, RetryQueue& queue) {
  RetryState& retry = queue.emplace_back(extract_failed_children(episode));
  std::vector<std::uint64_t> targets = decode_targets(retry.plan);
  const std::size_t prefix_size = encode_bytes(targets).size();
  for (std::int32_t position = 0; position < std::ssize(targets); ++position) {
    targets[position] = has_position(retry.failed_positions, position) ? targets[position] : 0;
  }
  retry.plan.replace(0, prefix_size, encode_bytes(targets));
}

void renew_episode(Episode& episode, WallTime fired_at) {
  RetryQueue queue = decode_retry_queue(episode);
  suspend_retry(episode, queue);
  episode = {.rule = episode.rule,
             .started_at = fired_at,
             .kind = episode.kind,
             .written_at = episode.written_at,
             .suspended_retry = encode_retry_queue(std::move(queue))};
}

/// The root of a renewal sees what the earlier roots have written, and may therefore omit their
/// children. The roots with failed children take turns, so that none starves another.
void resume_retry(Episode& episode) {
  if (episode.unsettled_count > 0 || episode.suspended_retry.empty()) {
    return;
  }
  RetryQueue queue = decode_retry_queue(episode);
  const std::vector<std::uint64_t> targets = decode_targets(episode.retry.plan);
  std::erase_if(queue, [&](RetryState& retry) {
    const std::vector<std::uint64_t> suspended_targets = decode_targets(retry.plan);
    std::erase_if(retry.failed_positions, [&](std::int32_t position) {
      return position >= std::ssize(suspended_targets) ||
             std::ranges::count(targets, suspended_targets[position]) > 0;
    });
    return retry.failed_positions.empty();
  });
  if (!queue.empty() && episode.retry.unknown_positions.empty()) {
    suspend_retry(episode, queue);
    episode.committed_positions = {kRootPosition};
    episode.retry = std::move(queue.front());
    queue.erase(queue.begin());
  }
  episode.suspended_retry = encode_retry_queue(std::move(queue));
}

}  // namespace

Episode* RowEpisodes::find_episode(std::uint32_t rule) {
  auto* const found = std::ranges::find(episodes, rule, &Episode::rule);
  return found == episodes.end() ? nullptr : found;
}

std::size_t RowEpisodes::estimate_bytes() const {
  std::size_t byte_count = episodes.empty() ? 0 : episodes.capacity() * sizeof(Episode);
  for (const Episode& episode : episodes) {
    byte_count += episode.retry.plan.capacity() + episode.suspended_retry.capacity() +
                  episode.skipped_sample.capacity() - (3 * Bytes().capacity());
    byte_count += sizeof(Positions::value_type) * (episode.committed_positions.capacity() +
                                                   episode.retry.failed_positions.capacity() +
                                                   episode.retry.unknown_positions.capacity());
  }
  return byte_count;
}

void RowEpisodes::apply_record(const EpisodeRecord& record) {
  if (!record.fired_at) {
    if (const Episode* ended = find_episode(record.rule)) {
      episodes.erase(ended);
    }
    if (4 * episodes.size() <= episodes.capacity()) {
      episodes.shrink_to_fit();
    }
    return;
  }
  Episode* episode = find_episode(record.rule);
  if (episode != nullptr && record.kind == EpisodeKind::kReset) {
    episode->committed_positions.clear();
    episode->retry.failed_positions.clear();
    episode->needs_retry = false;
    return;
  }
  if (episode == nullptr || episode->is_pending()) {
    episode = episode != nullptr ? episode : &episodes.emplace_back();
    *episode = {.rule = record.rule,
                .started_at = *record.fired_at,
                .kind = record.kind,
                .has_all_writes = true};
  }
  if (record.kind == EpisodeKind::kRenewal) {
    renew_episode(*episode, *record.fired_at);
  }
  episode->last_fired_at = *record.fired_at;
  episode->is_interrupted = false;
  episode->skipped_sample.clear();
  episode->unsettled_count = episode->is_pending() ? 0 : 1;
  if (!episode->may_have_written()) {
    episode->retry = {};
  }
}

FiringResult HandedFamily::get_result() const {
  if (!progress.committed_positions.empty()) {
    return FiringResult::kWritten;
  }
  if (progress.is_interrupted) {
    return FiringResult::kInterrupted;
  }
  return progress.retry.failed_positions.empty() ? FiringResult::kNoWrite : FiringResult::kFailed;
}

Episode* MemberCounter::find_episode(ByteView key, std::uint32_t rule) {
  RowEpisodes* row = episodes_.find_for_update(key);
  if (row == nullptr) {
    return nullptr;
  }
  if (updated_rows_.empty() || updated_rows_.back() != row) {
    updated_rows_.push_back(row);
  }
  return row->find_episode(rule);
}

Episode* MemberCounter::find_progress(const Firing& firing) {
  if (!firing.episode) {
    return nullptr;
  }
  const EpisodeLink& link = *firing.episode;
  if (link.is_handed_over()) {
    HandedFamily* family = families_.find_for_update(link.get_handed_id());
    return family != nullptr ? &family->progress : nullptr;
  }
  Episode* episode = link.is_counted() ? find_episode(link.key, link.rule) : nullptr;
  return episode != nullptr && episode->started_at == link.started_at ? episode : nullptr;
}

void MemberCounter::prepare_outcome(const Firing& firing) {
  const std::optional<EpisodeLink>& link = firing.episode;
  if (!link || !link->is_handed_over() || link->get_handed_id() != firing.id) {
    return;
  }
  // The source has the members that were unknown when the root fired.
  families_.find_or_insert(firing.id) = {
      firing.handoff_sequence,
      link->is_root(),
      {.unsettled_count = 1,
       .committed_positions = link->committed_positions,
       .retry = {.failed_positions = link->extension.retry.failed_positions,
                 .plan = link->extension.retry.plan}}};
}

void MemberCounter::add_child(const Firing& parent, Firing& child) {
  Bytes plan = child.episode ? std::exchange(child.episode->extension.retry.plan, {}) : Bytes();
  Episode* episode = find_progress(child);
  if (episode == nullptr) {
    return;
  }
  ++episode->unsettled_count;
  if (!parent.episode || !parent.episode->is_root()) {
    return;
  }
  if (!plan.empty()) {
    episode->retry.plan = std::move(plan);
  }
  episode->needs_retry = false;
  // A child that an earlier root has fired too has its position in its own RetryState.
  const bool is_new = child.episode->extension.retry.failed_positions.empty();
  if (std::erase(episode->retry.failed_positions, child.episode->position) == 0 && is_new) {
    forget_failures(*episode, *parent.episode);
  }
}

Episode* MemberCounter::find_uncounted_episode(const Firing& firing) {
  const std::optional<EpisodeLink>& link = firing.episode;
  if (!link || link->rule != 0 || link->is_handed_over()) {
    return nullptr;
  }
  Episode* episode = find_episode(link->key, firing.lineage.root_rule);
  return episode != nullptr && episode->started_at <= link->started_at ? episode : nullptr;
}

void MemberCounter::record_uncounted_write(const Firing& firing) {
  if (Episode* episode = find_uncounted_episode(firing)) {
    insert_position(episode->committed_positions, kRootPosition);
    forget_failures(*episode, *firing.episode);
  }
}

void MemberCounter::record_interruption(const Firing& firing) {
  const bool is_handed_over = firing.episode && firing.episode->is_handed_over();
  if (Episode* episode = is_handed_over ? find_progress(firing) : find_uncounted_episode(firing)) {
    episode->is_interrupted = is_handed_over || episode->has_all_writes;
  }
}

void MemberCounter::record_failure(const Firing& firing) {
  if (firing.lineage.is_interrupted()) {
    record_interruption(firing);
  }
  if (Episode* episode = find_progress(firing); episode != nullptr && !firing.episode->is_root()) {
    insert_position(episode->retry.failed_positions, firing.episode->position);
  }
}

void MemberCounter::settle_member(const Firing& firing, FiringResult result) {
  if (result == FiringResult::kWritten) {
    record_uncounted_write(firing);
  } else if (result == FiringResult::kInterrupted) {
    record_interruption(firing);
    result = FiringResult::kFailed;
  }
  Episode* episode = find_progress(firing);
  if (episode == nullptr) {
    return;
  }
  const EpisodeLink& link = *firing.episode;
  remove_member(*episode, link);
  if (result == FiringResult::kFailed && !link.is_root()) {
    insert_position(episode->retry.failed_positions, link.position);
  } else if (result == FiringResult::kWritten) {
    insert_position(episode->committed_positions, link.position);
    episode->written_at = episode->last_fired_at;
    if (link.is_root()) {
      forget_failures(*episode, link);
    }
  }
  resume_retry(*episode);
}

void MemberCounter::settle_root(const Firing& root, const Episode& progress) {
  Episode* episode = find_progress(root);
  if (episode == nullptr) {
    return;
  }
  const EpisodeLink& link = *root.episode;
  remove_member(*episode, link);
  if (!link.extension.overdue_positions.empty()) {
    // Later roots have changed everything else.
    merge_results(*episode, progress, link.extension.overdue_positions);
    resume_retry(*episode);
    return;
  }
  const bool has_fired = progress.committed_positions != link.committed_positions ||
                         progress.retry.failed_positions != link.extension.retry.failed_positions;
  const bool needs_retry = episode->needs_retry && !has_fired;
  // What remains are the results that have arrived since the root fired.
  forget_failures(*episode, link);
  episode->needs_retry = needs_retry;
  merge_results(*episode, progress, {});
  std::ranges::copy(progress.retry.unknown_positions,
                    std::back_inserter(episode->retry.unknown_positions));
  episode->retry.plan = progress.retry.plan;
  if (progress.committed_positions != link.committed_positions) {
    episode->written_at = episode->last_fired_at;
  }
  resume_retry(*episode);
}

void MemberCounter::adopt_progress(Firing& root, const Episode& progress) {
  Positions& overdue = root.episode->extension.overdue_positions;
  // Without a plan, no later root could tell its children apart.
  if (overdue.empty() && !progress.retry.unknown_positions.empty() &&
      !progress.retry.plan.empty()) {
    settle_root(root, progress);
    overdue = progress.retry.unknown_positions;
  }
}

void MemberCounter::mark_unknown(const Firing& firing) {
  record_uncounted_write(firing);
  if (Episode* episode = find_progress(firing)) {
    --episode->unsettled_count;
    episode->retry.unknown_positions.push_back(firing.episode->position);
    episode->written_at = episode->last_fired_at;
  }
}

}  // namespace firmdb::state
