// Readers for the value types of a workload file. They throw config::ConfigError.
#pragma once

#include "base/milliseconds.h"
#include "bench/workload/workload.h"
#include "config/toml_reader.h"

namespace firmdb::bench {

using config::TomlTable;
using config::TomlValue;

inline constexpr double kMaxRunTimeMs = 24 * 3600 * 1000.0;
inline constexpr double kMaxTimeoutMs = Milliseconds(kMaxTimeout).count();
inline constexpr double kMaxRatePerS = 1e8;
inline constexpr double kMaxWeight = 1e9;

double read_ratio(TomlTable& table, std::string_view key);
std::uint32_t read_count(TomlTable& table, std::string_view key, std::uint32_t minimum,
                         std::uint32_t maximum);
/// A time of at most kMaxTimeoutMs.
Duration read_time(TomlTable& table, std::string_view key, double minimum_ms = 0);
Range<std::uint32_t> read_count_range(TomlTable& table, std::string_view key, std::uint32_t minimum,
                                      std::uint32_t maximum);
Range<Duration> read_time_range(TomlTable& table, std::string_view key, double minimum_ms = 0);
/// Distinct site indexes.
std::vector<SiteId> read_sites(const TomlValue& value, SiteId site_count);
/// Reads each table of an array that has 1 to `max_count` of them.
void read_tables(const TomlValue& value, std::size_t max_count, const config::TableReader& reader);

/// Read one [[phases]] or [[faults]] table and append it. They need the tables before them.
void read_phase(TomlTable& table, Workload& workload);
void read_fault(TomlTable& table, Workload& workload);

}  // namespace firmdb::bench
