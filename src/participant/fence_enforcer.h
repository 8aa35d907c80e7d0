// Raises a site's fences and answers for them: docs/commit-protocol.md.
//
// Invariant: once a fence is raised, each attempt that it covers and that writes at this site
// either aborts, or commits at or below get_raise_timestamp().
#pragma once

#include <deque>
#include <span>

#include "participant/intent_index.h"
#include "site/leader_port.h"

namespace firmdb::participant {

class FenceEnforcer {
 public:
  /// `port` and `intents` must outlive the enforcer.
  FenceEnforcer(site::LeaderPort& port, state::FenceTable logged_fences, IntentIndex& intents)
      : port_(port), intents_(intents), fences_(std::move(logged_fences)) {
    intents.get_blocks().visit_all([&](const IntentIndex::Block& block) {
      IntentIndex::visit_undecided(block,
                                   [&](const PreparedAttempt& attempt) { record_vote(attempt); });
    });
  }

  /// Call for each yes vote.
  void record_vote(const PreparedAttempt& attempt) {
    if (attempt.fence_subject.family == 0) [[likely]] {
      return;
    }
    while (!votes_.empty() && votes_.front().max_timestamp <= port_.log.get_clock()) {
      votes_.pop_front();
    }
    votes_.push_back({attempt.header.id, attempt.fence_subject, get_max_timestamp(attempt)});
  }

  /// Appends a record for each new fence. The ceiling of its entry covers the advanced clock.
  void raise_fences(std::span<const state::Fence> fences) {
    for (const state::Fence& fence : fences) {
      if (fences_.covers(fence.family, fence.max_criticality)) {
        continue;
      }
      for (const Vote& vote : votes_) {
        if (fence.covers(vote.subject.family, vote.subject.criticality) &&
            intents_.find_undecided(vote.attempt) != nullptr) {
          port_.log.observe_timestamp(vote.max_timestamp);
        }
      }
      const state::FenceRecord record{fence, port_.node.get_steady_time()};
      fences_.apply_record(record);
      port_.log.append_record(record);
      raise_timestamp_ = port_.log.get_clock();
      entry_count_ = port_.log.get_appended_entry_count();
    }
  }

  [[nodiscard]] bool is_covered(const PreparedAttempt& attempt) const {
    const state::FenceSubject& subject = attempt.fence_subject;
    return subject.family != 0 && fences_.covers(subject.family, subject.criticality);
  }
  /// Whether `attempt`, which has this site's vote, may commit at `timestamp`.
  [[nodiscard]] bool admits_timestamp(const PreparedAttempt& attempt, Timestamp timestamp) const {
    return !is_covered(attempt) || timestamp <= get_max_timestamp(attempt);
  }
  /// The logged fences, and those that this leader has appended.
  [[nodiscard]] const state::FenceTable& get_fences() const { return fences_; }
  /// The clock after the latest fence, or at the election.
  [[nodiscard]] Timestamp get_raise_timestamp() const { return raise_timestamp_; }
  /// The Barrier::entry_count after which all fences are logged.
  [[nodiscard]] std::uint64_t get_entry_count() const { return entry_count_; }

 private:
  struct Vote {
    AttemptId attempt;
    state::FenceSubject subject;
    Timestamp max_timestamp{};
  };

  static Timestamp get_max_timestamp(const PreparedAttempt& attempt) {
    return std::max(attempt.vote->logged.proposal, attempt.fence_subject.max_timestamp);
  }

  site::LeaderPort& port_;
  const IntentIndex& intents_;
  state::FenceTable fences_;
  /// Includes each vote with a family whose `max_timestamp` is above the clock.
  std::deque<Vote> votes_;
  Timestamp raise_timestamp_ = port_.log.get_clock();
  std::uint64_t entry_count_ = 0;
};

}  // namespace firmdb::participant
