// The parts of score_run(). Each fills different fields of `score`, so they may run in parallel.
#pragma once

#include "bench/score/score.h"

namespace firmdb::bench {

void score_actions(const ScoreInput& input, Score& score);
void score_checks(const ScoreInput& input, Score& score);
void score_background(const ScoreInput& input, Score& score);

/// Accumulates a WorkScore.
class WorkScoreBuilder {
 public:
  explicit WorkScoreBuilder(const Workload& workload);

  /// `start` is the work's t0. `answer` is the one that caused `result`, or nullptr.
  void add_result(Duration start, WorkResult result, const AnswerRecord* answer, bool is_eligible);
  void add_builder(const WorkScoreBuilder& other);
  WorkScore finish_score();

 private:
  const Workload* workload_;
  WorkScore score_;
  std::vector<Duration> latencies_;
};

/// Number of windows of `width` that cover the scored time.
inline std::size_t get_window_count(const Workload& workload, Duration width) {
  return static_cast<std::size_t>((workload.duration + width - Duration(1)) / width);
}

}  // namespace firmdb::bench
