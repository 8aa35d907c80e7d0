#include "state/episode_progress.h"

#include <algorithm>

namespace firmdb::state {
namespace {

/// Keys that change with each sample would otherwise accumulate while nothing writes.
constexpr std::ptrdiff_t kMaxOmittedKeyCount = 64;

template <typename Entries>
auto find_entry(Entries& entries, ByteView key) {
  const auto found = std::ranges::lower_bound(
      entries, key, {}, [](const auto& entry) { return ByteView(entry.key); });
  return std::pair(found, found != entries.end() && found->key == key);
}

bool is_failed(const KeyProgress& entry) { return entry.results.get_state() == KeyState::kFailed; }

bool is_retryable(const KeyProgress& entry) {
  return is_failed(entry) && !entry.is_omitted && !entry.is_abandoned;
}

/// If `is_partial`, other keys have written, so no other firing has acted for one that is held off.
void report_failure(const KeyProgress& entry, AbandonCause cause, AbandonCallback abandon,
                    bool is_partial = false) {
  const std::optional<Failure>& failure = entry.results.failure;
  if (failure && (is_partial || failure->needs_report()) && !entry.is_abandoned) {
    abandon(entry.key, *failure, cause);
  }
}

void collect_written_key(KeyProgress& entry, AbandonCallback abandon) {
  std::optional<Failure>& failure = entry.results.failure;
  if (entry.results.has_written && failure) {
    if (!failure->has_contingency) {
      report_failure(entry, AbandonCause::kKeyWritten, abandon);
    }
    failure.reset();
  }
}

}  // namespace

KeyState MemberResults::get_state() const {
  if (has_written) {
    return KeyState::kWritten;
  }
  if (!is_settled()) {
    return unknown_count > 0 ? KeyState::kUnknown : KeyState::kRunning;
  }
  return failure ? KeyState::kFailed : KeyState::kNoWrite;
}

void MemberResults::add_failure(const Failure& added) {
  const auto get_rank = [](const Failure& value) {
    return std::pair(value.needs_report(), !value.has_contingency);
  };
  if (!failure || failure->is_due_mark() || get_rank(added) > get_rank(*failure)) {
    failure = added;
  }
}

void MemberResults::add_results(const MemberResults& other) {
  has_written = has_written || other.has_written;
  if (other.failure) {
    add_failure(*other.failure);
  }
}

std::optional<KeyState> RetryScope::find_state(ByteView key) const {
  const auto [entry, is_found] = find_entry(entries, key);
  return is_found ? std::optional(entry->state) : std::nullopt;
}

bool RetryScope::allows_start(ByteView key) const {
  const std::optional<KeyState> state = find_state(key);
  return state ? *state <= KeyState::kFailed : !is_fixed;
}

MemberResults* EpisodeProgress::find_results(ByteView key) {
  if (key.empty()) {
    return &root;
  }
  const auto [entry, is_found] = find_entry(keys, key);
  return is_found ? &entry->results : nullptr;
}

bool EpisodeProgress::is_running() const {
  return root.running_count > 0 || std::ranges::any_of(keys, [](const KeyProgress& entry) {
           return entry.results.running_count > 0;
         });
}

bool EpisodeProgress::has_unknown_member() const {
  return root.unknown_count > 0 || std::ranges::any_of(keys, [](const KeyProgress& entry) {
           return entry.results.unknown_count > 0;
         });
}

bool EpisodeProgress::is_fixed() const {
  return has_written || std::ranges::any_of(keys, [](const KeyProgress& entry) {
           return entry.results.unknown_count > 0 && !entry.is_inherited;
         });
}

bool EpisodeProgress::has_retryable_failure() const {
  return std::ranges::any_of(keys, is_retryable);
}

bool EpisodeProgress::has_unnamed_failure() const {
  return is_fixed() && std::ranges::any_of(keys, [](const KeyProgress& entry) {
           return is_retryable(entry) && is_unnamed_key(entry.key);
         });
}

bool EpisodeProgress::has_only_omitted_failures() const {
  return has_root_committed && std::ranges::any_of(keys, &KeyProgress::is_omitted) &&
         !has_retryable_failure() && !may_have_written();
}

bool EpisodeProgress::has_failure(ByteView key) const {
  const auto [entry, is_found] = find_entry(keys, key);
  return is_found && entry->results.failure;
}

bool EpisodeProgress::needs_firing() const {
  if (root.unknown_count > 0) {
    return false;
  }
  if (!is_fixed() || has_retryable_failure()) {
    return true;
  }
  // Until the episode is satisfied, a child that has found nothing to do runs again.
  const auto has_state = [&](KeyState state) {
    return std::ranges::any_of(keys, [&](const KeyProgress& entry) {
      return entry.results.get_state() == state && !is_unnamed_key(entry.key);
    });
  };
  return has_state(KeyState::kUnknown) && has_state(KeyState::kNoWrite);
}

RetryScope EpisodeProgress::make_scope() const {
  if (!may_have_written()) {
    return {};
  }
  RetryScope scope{.is_fixed = is_fixed(),
                   .has_root_written = root.has_written,
                   .is_incomplete = root.unknown_count > 0 || keys.empty()};
  for (const KeyProgress& entry : keys) {
    if (!entry.is_omitted && !entry.is_abandoned) {
      scope.entries.push_back({entry.key, entry.results.get_state()});
      scope.is_incomplete = scope.is_incomplete || is_unnamed_key(entry.key);
    }
  }
  return scope;
}

std::size_t EpisodeProgress::estimate_heap_bytes() const {
  std::size_t byte_count = keys.capacity() * sizeof(KeyProgress);
  for (const KeyProgress& entry : keys) {
    byte_count += entry.key.capacity() - Bytes().capacity();
  }
  return byte_count;
}

void EpisodeProgress::start_root() {
  ++root.running_count;
  root.failure.reset();
  has_root_committed = false;
}

void EpisodeProgress::mark_skipped_keys(const RetryScope& scope, Criticality criticality) {
  for (const RetryScope::Entry& entry : scope.entries) {
    MemberResults* const results =
        entry.state == KeyState::kUnknown ? find_results(entry.key) : nullptr;
    if (results != nullptr && !results->has_written && !results->failure) {
      results->failure = Failure::make_due_mark(criticality);
    }
  }
}

void EpisodeProgress::commit_root(bool is_contingency, const RetryScope& scope) {
  root.failure.reset();
  has_root_committed = true;
  if (is_fixed()) {
    return;
  }
  is_from_contingency = is_contingency;
  std::erase_if(keys, [](const KeyProgress& entry) {
    return entry.results.is_settled() && !entry.results.failure;
  });
  for (KeyProgress& entry : keys) {
    entry.is_omitted =
        entry.results.is_settled() && scope.find_state(entry.key) != KeyState::kUnknown;
  }
}

MemberResults& EpisodeProgress::start_key(ByteView key) {
  auto [entry, is_found] = find_entry(keys, key);
  if (!is_found) {
    entry = keys.insert(entry, {Bytes(key)});
  }
  entry->is_omitted = entry->is_inherited = entry->is_abandoned = false;
  entry->results.failure.reset();
  return entry->results;
}

void EpisodeProgress::collect_failures(ByteView key, AbandonCallback abandon) {
  const bool was_written = has_written;
  const auto collect_key = [&](KeyProgress& entry) {
    has_written = has_written || entry.results.has_written;
    collect_written_key(entry, abandon);
  };
  has_written = has_written || root.has_written;
  if (key.empty()) {
    std::ranges::for_each(keys, collect_key);
  } else if (const auto [entry, is_found] = find_entry(keys, key); is_found) {
    collect_key(*entry);
  }
  if (has_written) {
    // The failure of a retry's root delays the failed keys, and those are reported.
    root.failure.reset();
  }
  if (!key.empty() && has_written == was_written) {
    return;
  }
  std::ptrdiff_t excess_count = std::ranges::count(keys, true, &KeyProgress::is_omitted) -
                                (has_written ? 0 : kMaxOmittedKeyCount);
  std::erase_if(keys, [&](const KeyProgress& entry) {
    const bool is_dropped = entry.is_omitted && excess_count-- > 0;
    if (is_dropped) {
      report_failure(entry, AbandonCause::kKeyOmitted, abandon);
    }
    return is_dropped;
  });
}

void EpisodeProgress::collect_final_failures(AbandonCallback abandon) {
  if (!root.is_settled()) {
    return;
  }
  // The failure of a retry's root adds nothing to those of its keys.
  if (root.failure && root.failure->needs_report() && std::ranges::none_of(keys, is_failed)) {
    abandon({}, *root.failure, AbandonCause::kEpisodeEnded);
  }
  root.failure.reset();
  std::erase_if(keys, [&](const KeyProgress& entry) {
    if (entry.results.is_settled()) {
      report_failure(entry, AbandonCause::kEpisodeEnded, abandon, has_written);
    }
    return entry.results.is_settled();
  });
}

void EpisodeProgress::abandon_failed_keys(AbandonCallback abandon) {
  for (KeyProgress& entry : keys) {
    if (is_retryable(entry)) {
      report_failure(
          entry, is_unnamed_key(entry.key) ? AbandonCause::kUpgrade : AbandonCause::kRootWritten,
          abandon);
      entry.is_abandoned = true;
    }
  }
}

void EpisodeProgress::reset_results(AbandonCallback abandon) {
  EpisodeProgress ended{.keys = std::move(keys), .has_written = has_written};
  ended.collect_final_failures(abandon);
  keys = std::move(ended.keys);
  for (KeyProgress& entry : keys) {
    entry.is_inherited = true;
    entry.results.has_written = false;
  }
  has_written = root.has_written = false;
}

EpisodeProgress EpisodeProgress::extract_failed_keys() {
  EpisodeProgress next;
  std::erase_if(keys, [&](const KeyProgress& entry) {
    const bool is_moved = is_failed(entry) && !entry.is_abandoned;
    if (is_moved) {
      next.keys.push_back({.key = entry.key, .results = entry.results, .is_omitted = true});
    }
    return is_moved;
  });
  // The new episode's root is its retry.
  root.failure.reset();
  return next;
}

}  // namespace firmdb::state
