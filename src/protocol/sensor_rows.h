// How a backup reads the sensors, and how a restore or a recovery passes them to a shard. Both need
// cluster version 8.
#pragma once

#include <string_view>

#include "protocol/client_messages.h"

namespace firmdb::protocol {

/// A Scan of this prefix and a reading table's name returns the samples as they are stored, so one
/// without data has its NaN and the sensor's last data.
inline constexpr std::string_view kStoredSamplesPrefix = "firmdb samples ";

/// A sensor's row has the leading values of EpisodeColumn. If it also has a value at this index,
/// its rules may have seen later samples.
inline constexpr std::size_t kSupersededSampleColumn = EpisodeColumn::kFirstKeyColumn;

}  // namespace firmdb::protocol
