// Turns the state of a leader's queues into the LoadPolicy that the protocol reads.
#pragma once

#include "sched/load_policy.h"
#include "sched/peak_level.h"

namespace firmdb::sched {

class LoadController {
 public:
  struct Observation {
    /// As in LoadPolicy.
    AdmissionLevel admission_level = 0;
    AdmissionLevel remote_level = 0;
    /// The highest level that another site has announced.
    AdmissionLevel contact_level = 0;
    /// See RunQueue::get_top_criticality() and RunQueue::get_recent_criticality().
    Criticality top_criticality = 0;
    Criticality recent_criticality = top_criticality;
    /// The transactions that have started and not ended.
    std::size_t open_count = 0;
    /// See Network::get_cpu_shortage().
    double cpu_shortage = 0;
  };

  LoadPolicy update_policy(MonotonicTime now, const Observation& observation);

 private:
  PeakLevel shedding_level_{std::chrono::milliseconds(100)};
  PeakLevel peak_admission_level_{std::chrono::seconds(1)};
};

}  // namespace firmdb::sched
