#include "state/episodes.h"

#include <algorithm>

#include "state/shard_state.h"

namespace firmdb::state {
namespace {

Bytes make_ended_key(ByteView sensor, std::uint32_t rule, WallTime started_at) {
  ByteWriter writer;
  encode_to(writer, sensor);
  encode_to(writer, rule);
  encode_to(writer, started_at);
  return Bytes(writer.get_view());
}

/// A firing from before data format 5 may not have been counted.
void decrement_count(std::uint32_t& count) { count -= count > 0 ? 1 : 0; }

void remove_member(MemberResults& results, const EpisodeLink& link) {
  decrement_count(link.extension.is_result_unknown ? results.unknown_count : results.running_count);
}

/// Whether the same transaction on the same rows could commit later.
bool is_transient(Reason reason) {
  return reason == Reason::kOverload || reason == Reason::kSuperseded ||
         reason == Reason::kDeadlineMissed || reason == Reason::kSiteUnreachable ||
         reason == Reason::kConflict || reason == Reason::kLeaderChanged;
}

/// Adds what a root with another home has done, as if it had run at this site.
void merge_root(EpisodeProgress& progress, const EpisodeProgress& remote, const RetryScope& scope) {
  if (remote.has_root_committed) {
    progress.commit_root(remote.is_from_contingency, scope);
  }
  progress.root.add_results(remote.root);
  for (const KeyProgress& entry : remote.keys) {
    MemberResults& results = progress.start_key(entry.key);
    results.add_results(entry.results);
    results.unknown_count += entry.results.unknown_count > 0 ? 1 : 0;
  }
}

}  // namespace

Episode* RowEpisodes::find_episode(std::uint32_t rule) {
  auto* const found = std::ranges::find(episodes, rule, &Episode::rule);
  return found == episodes.end() ? nullptr : found;
}

std::size_t RowEpisodes::estimate_bytes() const {
  std::size_t byte_count = episodes.empty() ? 0 : episodes.capacity() * sizeof(Episode);
  for (const Episode& episode : episodes) {
    byte_count += episode.progress.estimate_heap_bytes() + episode.skipped_sample.capacity() -
                  Bytes().capacity();
  }
  return byte_count;
}

std::optional<Episode> RowEpisodes::apply_record(const EpisodeRecord& record,
                                                 AbandonCallback abandon) {
  Episode* episode = find_episode(record.rule);
  std::optional<Episode> ended;
  if (!record.fired_at) {
    if (episode != nullptr) {
      ended = std::move(*episode);
      episodes.erase(episode);
    }
    if (4 * episodes.size() <= episodes.capacity()) {
      episodes.shrink_to_fit();
    }
    return ended;
  }
  if (record.kind >= EpisodeKind::kReset) {
    if (episode != nullptr && record.kind == EpisodeKind::kReset) {
      episode->progress.reset_results(abandon);
    } else if (episode != nullptr) {
      episode->progress.abandon_failed_keys(abandon);
    }
    return ended;
  }
  if (episode == nullptr || episode->is_pending()) {
    episode = episode != nullptr ? episode : &episodes.emplace_back();
    *episode = {.rule = record.rule,
                .started_at = *record.fired_at,
                .kind = record.kind,
                .has_all_writes = true};
  }
  if (record.kind == EpisodeKind::kRenewal) {
    ended = std::exchange(*episode, {.rule = episode->rule,
                                     .started_at = *record.fired_at,
                                     .kind = episode->kind,
                                     .progress = episode->progress.extract_failed_keys(),
                                     .written_at = episode->written_at});
  }
  episode->last_fired_at = *record.fired_at;
  episode->is_interrupted = false;
  if (episode->progress.root.has_due_mark()) {
    episode->progress.root.failure.reset();
  }
  episode->skipped_sample.clear();
  return ended;
}

FiringResult HandedFamily::get_result() const {
  if (progress.root.has_written) {
    return FiringResult::kWritten;
  }
  if (is_interrupted) {
    return FiringResult::kInterrupted;
  }
  return progress.root.failure ? FiringResult::kFailed : FiringResult::kNoWrite;
}

void MemberCounter::apply_record(const EpisodeRecord& record) {
  RowEpisodes& row = state_.episodes.find_or_insert(record.key);
  const bool is_new_row = row.episodes.empty();
  std::optional<Episode> ended =
      row.apply_record(record, [&](ByteView key, const Failure& failure, AbandonCause cause) {
        add_abandoned_action(record.key, *row.find_episode(record.rule), key, failure, cause);
      });
  if (ended) {
    end_episode(record.key, std::move(*ended));
  }
  state_.count_episodes(row);
  if (row.episodes.empty()) {
    state_.episodes.erase(row);
  } else if (is_new_row) {
    // The collection keeps pace with new rows.
    state_.collect_episodes(kCollectedEpisodeSlots);
  }
}

void MemberCounter::end_episode(ByteView sensor, Episode episode) {
  EpisodeProgress& progress = episode.progress;
  progress.collect_final_failures([&](ByteView key, const Failure& failure, AbandonCause cause) {
    add_abandoned_action(sensor, episode, key, failure, cause);
  });
  if (!progress.root.is_settled() || !progress.keys.empty()) {
    const Bytes key = make_ended_key(sensor, episode.rule, episode.started_at);
    state_.ended_episodes.find_or_insert(key) = {program::Key(sensor), std::move(episode)};
  }
}

void MemberCounter::add_abandoned_action(ByteView sensor, const Episode& episode, ByteView key,
                                         const Failure& failure, AbandonCause cause) {
  if (episode.kind != EpisodeKind::kShadow) {
    state_.abandoned_actions.push_back(
        {program::Key(sensor), episode.rule, episode.last_fired_at, Bytes(key), failure, cause});
  }
}

Episode* MemberCounter::find_episode(ByteView key, std::uint32_t rule) {
  // Siblings usually end in one record.
  if (updated_rows_.empty() || ByteView(EpisodeMap::get_key(*updated_rows_.back())) != key) {
    RowEpisodes* row = state_.episodes.find_for_update(key);
    if (row == nullptr) {
      return nullptr;
    }
    updated_rows_.push_back(row);
  }
  return updated_rows_.back()->find_episode(rule);
}

MemberCounter::Account MemberCounter::find_account(const Firing& firing) {
  Account account;
  const std::optional<EpisodeLink>& link = firing.episode;
  if (link && link->is_handed_over()) {
    HandedFamily* family = state_.handed_families.find_for_update(link->get_handed_id());
    account.progress = family != nullptr ? &family->progress : nullptr;
  } else if (link && link->is_counted()) {
    account.episode = find_episode(link->key, link->rule);
    if (account.episode == nullptr || account.episode->started_at != link->started_at) {
      account.ended = state_.ended_episodes.find_for_update(
          make_ended_key(link->key, link->rule, link->started_at));
      account.episode = account.ended != nullptr ? &account.ended->episode : nullptr;
    }
    account.progress = account.episode != nullptr ? &account.episode->progress : nullptr;
  }
  if (account.progress != nullptr) {
    account.results = account.progress->find_results(link->action_key);
  }
  return account;
}

// The source of a HandedFamily does this when it gets the result.
void MemberCounter::collect_failures(const Account& account, ByteView sensor, ByteView key) {
  if (account.episode == nullptr) {
    return;
  }
  const auto abandon = [&](ByteView failed_key, const Failure& failure, AbandonCause cause) {
    add_abandoned_action(sensor, *account.episode, failed_key, failure, cause);
  };
  EpisodeProgress& progress = *account.progress;
  progress.collect_failures(key, abandon);
  if (account.ended != nullptr) {
    progress.collect_final_failures(abandon);
    if (progress.root.is_settled() && progress.keys.empty()) {
      state_.ended_episodes.erase(*account.ended);
    }
  }
}

const RetryScope& MemberCounter::get_scope(const Firing& root) const {
  static const RetryScope kDefaultScope;
  return state_.version.active >= kClusterVersion8 ? root.episode->extension.retry : kDefaultScope;
}

void MemberCounter::add_root(const Firing& root) {
  if (const Account account = find_account(root); account.progress != nullptr) {
    account.progress->start_root();
    if (const RetryScope& scope = get_scope(root); !scope.entries.empty()) {
      account.progress->mark_skipped_keys(scope, root.decode_info().criticality);
    }
  }
}

void MemberCounter::prepare_outcome(const Firing& firing) {
  const std::optional<EpisodeLink>& link = firing.episode;
  if (link && link->is_handed_over() && link->get_handed_id() == firing.id) {
    state_.handed_families.find_or_insert(firing.id) = {.sequence = firing.handoff_sequence,
                                                        .is_root = link->is_root(),
                                                        .is_counted = link->rule != 0,
                                                        .progress = {{.running_count = 1}}};
  }
}

void MemberCounter::record_commit(const Firing& firing) {
  if (!firing.episode || !firing.episode->is_root()) {
    return;
  }
  if (const Account account = find_account(firing); account.progress != nullptr) {
    account.progress->commit_root(firing.episode->role == MemberRole::kContingency,
                                  get_scope(firing));
  }
}

void MemberCounter::add_child(const Firing& child) {
  const Account account = find_account(child);
  if (account.progress == nullptr) {
    return;
  }
  // Only a child of the root finds its key settled, because any other has a running parent.
  const ByteView key = child.episode->action_key;
  const bool is_new =
      account.results == nullptr || (account.results->running_count == 0 && !key.empty());
  ++(is_new ? account.progress->start_key(key) : *account.results).running_count;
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
    episode->progress.has_written = episode->progress.root.has_written = true;
  }
}

void MemberCounter::record_interruption(const Firing& firing) {
  if (firing.episode && firing.episode->is_handed_over()) {
    if (HandedFamily* family =
            state_.handed_families.find_for_update(firing.episode->get_handed_id())) {
      family->is_interrupted = true;
    }
  } else if (Episode* episode = find_uncounted_episode(firing)) {
    episode->is_interrupted = episode->has_all_writes;
  } else if (Episode* counted = find_account(firing).episode) {
    counted->is_interrupted = true;
  }
}

void MemberCounter::record_uncounted_failure(const Firing& firing, Reason reason) {
  Episode* const episode = is_transient(reason) && state_.version.active >= kClusterVersion8
                               ? find_uncounted_episode(firing)
                               : nullptr;
  if (episode != nullptr && episode->has_all_writes && !episode->progress.root.failure) {
    episode->progress.root.failure = Failure::make_due_mark(0);
  }
}

void MemberCounter::record_failure(const Firing& firing, Reason reason, bool has_contingency) {
  record_uncounted_failure(firing, reason);
  if (firing.lineage.is_interrupted()) {
    record_interruption(firing);
  }
  if (const Account account = find_account(firing); account.results != nullptr) {
    account.results->add_failure(
        {firing.id, reason, firing.decode_info().criticality, has_contingency});
  }
}

void MemberCounter::settle_member(const Firing& firing, FiringResult result) {
  if (result == FiringResult::kWritten) {
    record_uncounted_write(firing);
  } else if (result == FiringResult::kInterrupted) {
    record_interruption(firing);
  }
  const Account account = find_account(firing);
  if (account.results == nullptr) {
    return;
  }
  remove_member(*account.results, *firing.episode);
  if (result == FiringResult::kWritten) {
    account.results->has_written = true;
    if (account.episode != nullptr) {
      account.episode->written_at = account.episode->last_fired_at;
    }
  } else if (result != FiringResult::kNoWrite &&
             (!account.results->failure || account.results->has_due_mark())) {
    // A home that runs data format 5 reports the failure itself.
    account.results->failure = {firing.id, Reason::kNone, firing.decode_info().criticality};
  }
  collect_failures(account, firing.episode->key, firing.episode->action_key);
}

void MemberCounter::settle_handoff(const Firing& firing, const EpisodeProgress& progress) {
  if (progress.root.failure) {
    record_uncounted_failure(firing, progress.root.failure->reason);
  }
  const Account account = find_account(firing);
  if (account.results == nullptr) {
    return;
  }
  const EpisodeLink& link = *firing.episode;
  if (!link.extension.overdue_keys.empty()) {
    // Later firings may have changed everything else.
    for (const Bytes& key : link.extension.overdue_keys) {
      MemberResults* const results = account.progress->find_results(key);
      const auto remote = std::ranges::find(progress.keys, key, &KeyProgress::key);
      if (results != nullptr && remote != progress.keys.end()) {
        decrement_count(results->unknown_count);
        results->add_results(remote->results);
      }
    }
  } else if (remove_member(*account.results, link); link.is_root()) {
    merge_root(*account.progress, progress, get_scope(firing));
  } else {
    account.results->add_results(progress.root);
  }
  const auto has_written = [](const KeyProgress& entry) { return entry.results.has_written; };
  if (account.episode != nullptr && !link.extension.is_result_unknown &&
      (progress.root.has_written || std::ranges::any_of(progress.keys, has_written))) {
    account.episode->written_at = account.episode->last_fired_at;
  }
  collect_failures(account, link.key, link.action_key);
}

void MemberCounter::adopt_progress(Firing& root, const EpisodeProgress& progress) {
  std::vector<Bytes>& overdue_keys = root.episode->extension.overdue_keys;
  if (!overdue_keys.empty() || !progress.root.is_settled() || !progress.has_unknown_member()) {
    return;
  }
  settle_handoff(root, progress);
  for (const KeyProgress& entry : progress.keys) {
    if (entry.results.unknown_count > 0) {
      overdue_keys.push_back(entry.key);
    }
  }
}

void MemberCounter::mark_unknown(const Firing& firing) {
  record_uncounted_write(firing);
  if (const Account account = find_account(firing); account.results != nullptr) {
    decrement_count(account.results->running_count);
    ++account.results->unknown_count;
    if (account.episode != nullptr) {
      account.episode->written_at = account.episode->last_fired_at;
    }
  }
}

}  // namespace firmdb::state
