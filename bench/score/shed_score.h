// Scores the transactions of the variant wide-shed.
#pragma once

#include "bench/score/criteria.h"

namespace firmdb::bench {

struct ShedScore {
  std::uint32_t row_count = 0;
  std::size_t committed_count = 0;
  std::size_t restart_count = 0;
  /// From the scheduled start, and infinite without a commit.
  Percentiles answer_latency;
  Percentiles last_change_latency;
  /// Of the commits: when their runs ended and when they were proposed.
  Percentiles execution_latency;
  Percentiles proposal_latency;
  /// The share whose last change arrived within kShedTimeout. Its detail describes the failures.
  Criterion criterion;
};

/// Returns nullopt if the run has no shed.
std::optional<ShedScore> score_sheds(const Workload& workload, const RunRecord& record);

}  // namespace firmdb::bench
