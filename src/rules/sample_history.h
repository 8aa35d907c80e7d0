// What rules must know of a sensor's stored samples.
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

/// `sample` is the latest version of sensor `key`. Returns nullopt if the previous one is no longer
/// readable, which cannot be while `sample` is being stored.
std::optional<SampleHistory> find_sample_history(const state::RowStore& rows,
                                                 const program::Table& table, ByteView key,
                                                 const Row& sample, WallTime now);

/// The steady time of the last sample that had data, as of a sensor's `latest` version.
std::optional<WallTime> find_last_data_time(const program::Table& table,
                                            const state::Version& latest,
                                            const site::StepTracker& steps);

/// The timestamp of the latest committed DELETE of a sensor that is not applied yet, or 0. `entry`
/// is the result of RowStore::find_row() for its key.
Timestamp find_retirement_time(const state::RowEntry* entry);

/// Whether the sensor `key` has no sample, or will have none once a committed DELETE is applied.
bool is_retired(const state::RowStore& rows, ByteView key, const state::Version& latest);

}  // namespace firmdb::rules
