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

struct ProbePlan {
  /// Each starts kAnswerGrace after the deadline of a transaction that writes its key and involves
  /// a faulty site. The key's site is running, and violation 7 permits no scheduled work to hold
  /// the key during the probe.
  std::vector<PlannedProbe> probes;
  /// Queries of the lock table at every running site during a fault and after its repair. A probe
  /// does not trust the server, but needs a timeout; an audit has none, so it finds a lock that is
  /// only a little late.
  std::vector<PlannedAudit> audits;
};

ProbePlan plan_lock_probes(const Trace& trace);

}  // namespace firmdb::bench
