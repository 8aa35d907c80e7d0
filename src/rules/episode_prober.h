// Finds out whether a firing or one of its descendants would write, by running them with their
// effects discarded. Nothing is logged.
#pragma once

#include "txn/coordinator.h"

namespace firmdb::rules {

/// A sensor's key and a rule.
using EpisodeId = std::pair<program::Key, program::RuleId>;

struct ProbeFailure {
  std::string procedure;
  Criticality criticality = 0;
  Reason reason = Reason::kNone;
  /// The encoded state::ActionKey of the member, or empty for the root.
  Bytes key;
};

/// One sample of an episode.
struct ProbedSample {
  program::Key key;
  program::RuleId rule = 0;
  WallTime episode_started_at;
  WallTime sampled_at;
  /// A member would write, so the episode lasts.
  bool has_write = false;
  /// The members that have failed, and whose result could have been a write.
  std::vector<ProbeFailure> failures;
  /// The latest txn::ProbeResult::skipped_until of its members.
  WallTime skipped_until;
  /// The highest of the members that would write.
  Criticality write_criticality = 0;
};

class EpisodeProber {
 public:
  explicit EpisodeProber(txn::Coordinator& coordinator) : coordinator_(coordinator) {}

  void start_probe(ProbedSample sample, const state::Firing& firing);
  /// Starts the children of finished probes. Returns the samples whose probes have all finished.
  std::vector<ProbedSample> poll();
  [[nodiscard]] bool has_work() const { return !finished_.empty(); }

 private:
  struct Run {
    ProbedSample sample;
    /// The members that poll() has not seen finished.
    std::size_t unresolved_count = 0;
  };

  struct Member {
    std::shared_ptr<Run> run;
    std::vector<state::Firing> children;
    /// The sum of txn::ProbeResult::extension over it and its ancestors.
    Duration extension{};
  };

  void start_member(const Member& member, const state::Firing& firing);

  txn::Coordinator& coordinator_;
  std::vector<Member> finished_;
};

}  // namespace firmdb::rules
