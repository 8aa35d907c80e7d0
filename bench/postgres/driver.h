// Runs the actions of a trace as two-phase commits over one PostgreSQL primary for each site.
#pragma once

#include "bench/postgres/site.h"
#include "bench/score/score.h"

namespace firmdb::postgres {

struct ActionResult {
  /// kNeverFired if an ancestor did not commit.
  bench::WorkResult result = bench::WorkResult::kNeverFired;
  std::uint32_t attempt_count = 0;
  /// From the event to the commit.
  Duration latency{};
};

/// Runs open loop in real time, with one thread for each site, until every action has ended.
/// The result is indexed by Event::first_instance + position. Throws std::runtime_error if a
/// server fails.
std::vector<ActionResult> run_actions(const bench::Trace& trace,
                                      const std::vector<std::unique_ptr<Site>>& sites,
                                      const Tuning& tuning);

}  // namespace firmdb::postgres
