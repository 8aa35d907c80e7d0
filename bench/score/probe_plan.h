// Chooses, from the trace alone, the keys whose locks are probed while a fault lasts.
#pragma once

#include "bench/score/eligibility.h"

namespace firmdb::bench {

struct PlannedProbe {
  KeyId key;
  /// From its start to its deadline.
  Interval interval;
};

/// Each probe starts kAnswerGrace after the deadline of a transaction that writes its key and
/// involves a faulty site. No other scheduled work may hold the key during the probe, and the key's
/// site is running and misses at most one other site, so that it reaches every deciding quorum.
std::vector<PlannedProbe> plan_lock_probes(const Trace& trace);

}  // namespace firmdb::bench
