// What the rules with Rule::needs_every_sample must know of a sensor's previous sample.
#pragma once

#include "program/catalog.h"
#include "site/step_tracker.h"
#include "state/row_store.h"

namespace firmdb::rules {

struct SampleHistory {
  /// NEW followed by OLD, the last earlier sample that had data. OLD is all NULL if there was none.
  Row row;
  /// The previous sample had no data, or expired before this one was sampled or arrived. Samples
  /// between the two may then have been ignored as expired.
  bool is_interrupted = false;
};

/// `sample` is the latest version of `entry`. Returns nullopt if the previous one is no longer
/// readable, which cannot be while `sample` is being stored.
std::optional<SampleHistory> find_sample_history(const state::RowStore& rows,
                                                 const program::Table& table,
                                                 const state::RowEntry& entry, const Row& sample,
                                                 WallTime now);

/// The steady time of the latest sample of `entry` that had data, if there is one.
std::optional<WallTime> find_last_data_time(const program::Table& table,
                                            const state::RowEntry& entry,
                                            const site::StepTracker& steps);

}  // namespace firmdb::rules
