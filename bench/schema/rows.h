// Converts between the trace and the rows of the schema.
//
// A sensor or a key is one integer in SQL, its code. The code modulo the number of sites is the
// site, which halves the arguments that each outcome carries. A text key contains its code, and
// sorts like it.
#pragma once

#include "bench/record/site_record.h"
#include "bench/schema/schema.h"

namespace firmdb::bench {

/// The `writer` column holds an ActionIndex, or one of these negative values.
inline constexpr std::int32_t kInitialWriter = -1;
constexpr std::int32_t get_background_writer(std::uint32_t index) {
  return -2 - static_cast<std::int32_t>(index);
}

Value encode_key(const Trace& trace, KeyId key);
std::int64_t encode_sensor(const Trace& trace, SensorIndex sensor);
/// The shard of its site that has the sensor and its plan.
ShardIndex find_sensor_shard(const Trace& trace, SensorIndex sensor);

/// The decoders throw std::exception for a value that the schema cannot produce.
SensorIndex decode_sensor(const Trace& trace, const Value& code);
ActionIndex decode_action(const Trace& trace, const Value& id);
KeyId decode_key(const Trace& trace, const Value& key);
/// `epoch` is the wall time of the end of warm-up.
KeyState decode_key_row(const Trace& trace, const Row& row, WallTime epoch);

/// The columns of a reading, without its padding.
struct ReadingFields {
  std::int64_t sensor_code = 0;
  WallTime sampled_at;
  std::uint32_t value = 0;
  std::uint32_t quantile = 0;
  SiteId site = 0;
  std::uint8_t descendant_escalation = 0;
};

ReadingFields get_reading_fields(const Trace& trace, SensorIndex sensor, Duration sampled_at,
                                 WallTime epoch);
Row make_reading_row(const Workload& workload, const ReadingFields& fields);
Row make_reading_row(const Trace& trace, SensorIndex sensor, Duration sampled_at, WallTime epoch);

struct TableRows {
  std::string_view table;
  std::vector<Row> rows;
};

/// The keys and the plan rows of `site`.
std::vector<TableRows> make_initial_rows(const Trace& trace, SiteId site);

}  // namespace firmdb::bench
