// Chooses, from the trace alone, the keys whose locks are probed while a fault lasts.
#pragma once

#include "bench/score/eligibility.h"

namespace firmdb::bench {

struct PlannedProbe {
  KeyId key;
  /// From its start to its deadline.
  Interval interval;
};

struct PlannedAudit {
  SiteId site = 0;
  Interval interval;
};

/// Covers only sites that are running and miss at most one other site, so that they reach every
/// deciding quorum.
struct ProbePlan {
  /// Each starts kAnswerGrace after the deadline of a transaction that writes its key and involves
  /// a faulty site. No other scheduled work may hold the key during the probe.
  std::vector<PlannedProbe> probes;
  /// Queries of the lock table while another site is unreachable. A probe does not trust the
  /// server, but needs a timeout; an audit has none, so it finds a lock that is only a little late.
  std::vector<PlannedAudit> audits;
};

ProbePlan plan_lock_probes(const Trace& trace);

}  // namespace firmdb::bench
