// The workload's tables, rules and initial rows.
#pragma once

#include <string>

#include "sim/model/database.h"

namespace firmdb::sim {

/// Each site has one sensor for each repeat policy. The enumerator is the sensor's id.
enum class AlarmPolicy : std::uint8_t { kOnce, kUntilCommitted, kInterval };
inline constexpr std::int64_t kSensorsPerSite = 3;
inline constexpr Duration kSensorValidity = std::chrono::milliseconds(250);
inline constexpr Duration kRepeatInterval = std::chrono::milliseconds(70);
/// The rules on readings fire at this level and above.
inline constexpr std::int64_t kAlarmLevel = 1'000'000;

inline std::string get_alarm_rule(AlarmPolicy policy) {
  return "alarm_" + std::to_string(static_cast<int>(policy));
}
/// Watches the sensors with AlarmPolicy::kOnce.
inline constexpr std::string_view kExpiryRule = "sensor_expiry";
/// Initially disabled.
inline constexpr std::string_view kTimerRule = "periodic_update";

std::string make_schema_script(SiteId site_count);
/// The CREATE OR REPLACE statement of the operation `name`, which must be a procedure.
std::string make_procedure_script(std::string_view name);
std::string make_timer_rule_script(bool is_enabled);

/// `keys_per_site` is at least kSensorsPerSite.
Database make_initial_database(SiteId site_count, std::int64_t keys_per_site);
std::string make_insert_statement(const Database& database, SiteId site);

}  // namespace firmdb::sim
