// Checks the safety properties of one shard across all of its replicas and their restarts.
#pragma once

#include <map>
#include <stdexcept>

#include "base/codec.h"
#include "replication/log_index.h"
#include "replication/messages.h"

namespace firmdb::replication {

inline void check_property(bool holds, const char* violation) {
  if (!holds) {
    throw std::logic_error(violation);
  }
}

/// The state of the test state machine: a hash chain over the applied entries.
struct AppliedState {
  std::uint64_t entry_count = 0;
  std::uint64_t hash = 0;
};

inline AppliedState get_next_state(const AppliedState& state, ByteView entry) {
  return {state.entry_count + 1, state.hash * 31 + std::hash<ByteView>()(entry)};
}

class HistoryChecker {
 public:
  /// Election safety. `process_id` differs between restarts.
  void record_leader(Term term, std::uint64_t process_id) {
    check_property(leaders_.try_emplace(term, process_id).first->second == process_id,
                   "two leaders in one term");
  }

  /// Log matching: a position determines its contents and its predecessor.
  void record_append(const Append& append) {
    LogPosition previous = append.previous;
    for (const EntryView& entry : append.entries) {
      const LogPosition position{entry.term, previous.index + 1};
      const std::pair contents(previous.term, std::hash<ByteView>()(encode_bytes(entry)));
      check_property(entries_.try_emplace(position, contents).first->second == contents,
                     "two entries at one position");
      previous = position;
    }
  }

  /// State machine safety and durability: every replica passes through the same states.
  void record_state(const AppliedState& state, Term term) {
    if (state.entry_count == states_.size()) {
      states_.emplace_back(state.hash, term);
    }
    check_property(states_.at(state.entry_count).first == state.hash, "replicas diverged");
  }

  /// Leader completeness.
  void record_leadership_gain(const AppliedState& state, Term term) const {
    check_property(
        state.entry_count == get_commit_count() || states_[state.entry_count + 1].second > term,
        "a leader serves without an entry committed in an earlier term");
  }

  [[nodiscard]] bool is_committed(const AppliedState& state) const {
    return state.entry_count < states_.size() && states_[state.entry_count].first == state.hash;
  }
  [[nodiscard]] std::uint64_t get_commit_count() const { return states_.size() - 1; }
  [[nodiscard]] Term get_last_led_term() const { return leaders_.rbegin()->first; }
  [[nodiscard]] std::size_t get_leader_count() const { return leaders_.size(); }

 private:
  std::map<Term, std::uint64_t> leaders_;
  std::map<LogPosition, std::pair<Term, std::size_t>> entries_;
  /// By entry count: the hash, and the term of the replica that reached it first.
  std::vector<std::pair<std::uint64_t, Term>> states_{{0, Term{}}};
};

}  // namespace firmdb::replication
