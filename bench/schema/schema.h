// The SQL that expresses a workload. docs/benchmark.md describes the tables and procedures.
#pragma once

#include <string>

#include "bench/workload/trace.h"
#include "firmdb/outcome.h"

namespace firmdb::bench {

inline constexpr Criticality kBackgroundCriticality = 0;
inline constexpr Criticality kCheckCriticality = 1;

inline constexpr std::string_view kKeyTable = "item";
inline constexpr std::string_view kRulePlanTable = "rule_plan";
inline constexpr std::string_view kActionPlanTable = "action_plan";
inline constexpr std::string_view kChildPlanTable = "child_plan";
/// Exists only if ActionSpec::reads_plan. Each action's amount and keys, at its origin.
inline constexpr std::string_view kKeyPlanTable = "key_plan";
inline constexpr std::string_view kFiringCheckProcedure = "check_rule";
/// Reads the keys of a site between two values and rewrites their payload, which leaves each row as
/// it was. Every writer except a shed assigns that column, so its locks and intents delay this.
inline constexpr std::string_view kProbeProcedure = "probe_keys";
/// The action of the threshold rule. Its arguments are a key's site and id, and its old and new
/// `used`.
inline constexpr std::string_view kAlarmProcedure = "raise_alarm";

/// Parameters: the site and the key. Returns the whole row.
inline constexpr std::string_view kReadKeyStatement =
    "SELECT * FROM item WHERE site = $1 AND id = $2 FOR UPDATE";
/// Parameters: the site, the key, `writer`, `writer_time` and `payload`.
inline constexpr std::string_view kWriteKeyStatement =
    "UPDATE item SET writer = $3, writer_time = $4, payload = $5 WHERE site = $1 AND id = $2";

struct SchemaOptions {
  Coupling coupling = Coupling::kParallel;
  /// All rules fire at one criticality, which their descendants inherit. This loses the priority
  /// of the top class under overload, and exists only for comparison.
  bool inherits_criticality = false;
};

/// One DDL script with every table, procedure and rule.
std::string make_definitions(const Workload& workload, const SchemaOptions& options);

/// Whether make_definitions() gives `name` to an object, for any workload.
bool is_schema_name(const std::string& name);

std::string get_reading_table(std::size_t group);
/// The table of a rule of make_definitions().
std::string get_rule_table(const std::string& rule_name);
/// The read-only check of `reading_count` sensor codes. It returns the sum of their values.
std::string get_check_procedure(std::size_t reading_count);

/// Bytes of the `padding` column that bring a reading to `feed.payload_bytes`. With 0, the reading
/// tables have no such column.
std::uint32_t get_padding_bytes(const Workload& workload);
/// The most keys of one action, which is the number of key columns of the plan tables.
std::uint32_t get_max_key_count(const Workload& workload);
/// Selects an action's procedure in the plan tables.
std::uint32_t get_shape_code(ActionKind kind, std::size_t key_count, bool has_children);
std::string make_payload(const Workload& workload);

}  // namespace firmdb::bench
