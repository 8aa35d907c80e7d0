#include "config/tunables.h"

#include <fmt/format.h>

#include <array>
#include <span>
#include <variant>

#include "base/milliseconds.h"
#include "config/toml_reader.h"

namespace firmdb::config {
namespace {

using replication::ReplicaOptions;

template <typename Options>
struct Tunable {
  std::string_view key;
  std::variant<Duration Options::*, std::size_t Options::*, unsigned Options::*, bool Options::*,
               SchedulingPolicy Options::*, std::optional<std::size_t> Options::*,
               std::optional<Criticality> Options::*, std::chrono::seconds Options::*,
               std::uint16_t Options::*>
      member;
};

constexpr auto kEngineTunables = std::to_array<Tunable<EngineOptions>>({
    {"max_clock_error_ms", &EngineOptions::max_clock_error},
    {"outcome_retention_bytes", &EngineOptions::outcome_retention_bytes},
    {"change_retention_bytes", &EngineOptions::change_retention_bytes},
    {"cursor_retention_bytes", &EngineOptions::cursor_retention_bytes},
    {"ledger_retention_bytes", &EngineOptions::ledger_retention_bytes},
    {"event_log_criticality", &EngineOptions::event_log_criticality},
    {"event_retention_bytes", &EngineOptions::event_retention_bytes},
    {"event_retention_seconds", &EngineOptions::event_retention},
    {"row_memory_limit_bytes", &EngineOptions::row_memory_limit_bytes},
    {"use_intents", &EngineOptions::use_intents},
    {"scheduling_policy", &EngineOptions::scheduling_policy},
    {"reserved_failover_count", &EngineOptions::reserved_failover_count},
    {"max_client_count", &EngineOptions::max_client_count},
});

constexpr auto kReplicaTunables = std::to_array<Tunable<ReplicaOptions>>({
    {"heartbeat_interval_ms", &ReplicaOptions::heartbeat_interval},
    {"min_election_timeout_ms", &ReplicaOptions::min_election_timeout},
    {"max_election_timeout_ms", &ReplicaOptions::max_election_timeout},
    {"disk_stall_timeout_ms", &ReplicaOptions::disk_stall_timeout},
    {"leader_sync_interval_ms", &ReplicaOptions::leader_sync_interval},
    {"catch_up_bytes_per_second", &ReplicaOptions::catch_up_bytes_per_second},
    {"max_cached_log_bytes", &ReplicaOptions::max_cached_log_bytes},
    {"checkpoint_log_bytes", &ReplicaOptions::checkpoint_log_bytes},
    {"checkpoint_chunk_interval_ms", &ReplicaOptions::checkpoint_chunk_interval},
});

constexpr auto kProcessTunables = std::to_array<Tunable<ProcessOptions>>({
    {"time_slice_ms", &ProcessOptions::time_slice},
    {"prefault_heap_bytes", &ProcessOptions::prefault_heap_bytes},
    {"preallocated_log_bytes", &ProcessOptions::preallocated_log_bytes},
    {"pin_leaders", &ProcessOptions::pin_leaders},
});

const std::initializer_list<std::string_view> kPolicyNames = {"criticality", "earliest_deadline",
                                                              "fifo"};

void read_field(const TomlValue& value, Duration& field) {
  field = value.get_milliseconds(0.01, 60'000);
}
void read_field(const TomlValue& value, std::size_t& field) {
  field = value.get_integer<std::size_t>(std::int64_t{1} << 12U, std::int64_t{1} << 36U);
}
void read_field(const TomlValue& value, std::optional<std::size_t>& field) {
  field = value.get_integer<std::size_t>(std::int64_t{1} << 20U, std::int64_t{1} << 44U);
}
void read_field(const TomlValue& value, std::optional<Criticality>& field) {
  field = value.get_integer<Criticality>(0, kMaxCriticality);
}
void read_field(const TomlValue& value, std::chrono::seconds& field) {
  constexpr std::chrono::seconds kMaxAge = std::chrono::years(100);
  field = std::chrono::seconds(value.get_integer<std::int64_t>(1, kMaxAge.count()));
}
void read_field(const TomlValue& value, unsigned& field) {
  field = value.get_integer<unsigned>(0, 4);
}
void read_field(const TomlValue& value, std::uint16_t& field) {
  field = value.get_integer<std::uint16_t>(1, UINT16_MAX);
}
void read_field(const TomlValue& value, bool& field) { field = value.get_boolean(); }
void read_field(const TomlValue& value, SchedulingPolicy& field) {
  field = value.get_enumerator<SchedulingPolicy>(kPolicyNames);
}

std::string format_field(Duration field) { return fmt::to_string(Milliseconds(field).count()); }
std::string format_field(std::integral auto field) { return fmt::format("{}", field); }
std::string format_field(std::chrono::seconds field) { return format_field(field.count()); }
template <typename Integer>
std::string format_field(std::optional<Integer> field) {
  return format_field(field.value());
}
std::string format_field(SchedulingPolicy field) {
  return fmt::format("\"{}\"", std::data(kPolicyNames)[static_cast<std::size_t>(field)]);
}

template <typename Options>
Options read_tunables(TomlTable& table, std::span<const Tunable<Options>> tunables) {
  Options options;
  for (const Tunable<Options>& tunable : tunables) {
    if (const auto value = table.find_value(tunable.key)) {
      std::visit([&](auto member) { read_field(*value, options.*member); }, tunable.member);
    }
  }
  return options;
}

template <typename Options>
std::string format_tunables(const Options& options, std::span<const Tunable<Options>> tunables) {
  static const Options defaults;
  std::string text;
  for (const Tunable<Options>& tunable : tunables) {
    std::visit(
        [&](auto member) {
          if (options.*member != defaults.*member) {
            text += fmt::format("{} = {}\n", tunable.key, format_field(options.*member));
          }
        },
        tunable.member);
  }
  return text;
}

/// The defaults are ordered, so the table has at least one of the two keys.
[[noreturn]] void throw_order_error(TomlTable& table, std::string_view lower_key,
                                    std::string_view upper_key) {
  if (const auto lower = table.find_value(lower_key)) {
    lower->throw_error(fmt::format("must be less than {}", upper_key));
  }
  table.get_value(upper_key).throw_error(fmt::format("must be greater than {}", lower_key));
}

}  // namespace

EngineOptions read_engine_options(TomlTable& table) {
  return read_tunables<EngineOptions>(table, kEngineTunables);
}

ReplicaOptions read_replica_options(TomlTable& table) {
  const auto options = read_tunables<ReplicaOptions>(table, kReplicaTunables);
  table.reject_unknown_keys();
  if (options.heartbeat_interval >= options.min_election_timeout) {
    throw_order_error(table, "heartbeat_interval_ms", "min_election_timeout_ms");
  }
  if (options.min_election_timeout >= options.max_election_timeout) {
    throw_order_error(table, "min_election_timeout_ms", "max_election_timeout_ms");
  }
  return options;
}

ProcessOptions read_process_options(TomlTable& table) {
  return read_tunables<ProcessOptions>(table, kProcessTunables);
}

std::string format_engine_options(const EngineOptions& options) {
  return format_tunables<EngineOptions>(options, kEngineTunables);
}

std::string format_replica_options(const ReplicaOptions& options) {
  return format_tunables<ReplicaOptions>(options, kReplicaTunables);
}

std::string format_process_options(const ProcessOptions& options) {
  return format_tunables<ProcessOptions>(options, kProcessTunables);
}

}  // namespace firmdb::config
