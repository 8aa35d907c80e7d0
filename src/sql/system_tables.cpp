#include "sql/system_tables.h"

#include <fmt/format.h>

#include "program/catalog.h"

namespace firmdb::sql {
namespace {

constexpr std::string_view kOutcomeColumns =
    "id text, status text, reason text, message text, procedure_name text, arguments text, "
    "rule_name text, parent_id text, criticality integer, criticality_source text, "
    "event_time timestamptz, deadline timestamptz, deadline_source text, "
    "control_point timestamptz, decided_at timestamptz, attempt_count integer";

program::Definition define_table(program::TableId id, const char* name, std::string_view elements) {
  return {
      program::DefinitionKind::kTable, id, name,
      fmt::format("CREATE TABLE {} (site integer, {}) WITH (site_column = site)", name, elements)};
}

}  // namespace

std::vector<program::Definition> list_system_tables() {
  return {
      define_table(program::kTimerTable, "firmdb_timer",
                   "fired_at timestamptz, PRIMARY KEY (site)"),
      define_table(program::kRulesTable, "firmdb_rules",
                   "name text, table_name text, event text, procedure_name text, "
                   "is_enabled boolean, firing_count bigint, min_deadline interval, warning text, "
                   "is_armed boolean, PRIMARY KEY (site, name)"),
      define_table(program::kLocksTable, "firmdb_locks",
                   "lock_index bigint, transaction_id text, table_name text, row_key text, "
                   "mode text, criticality integer, deadline timestamptz, "
                   "PRIMARY KEY (site, lock_index)"),
      define_table(program::kTransactionsTable, "firmdb_transactions",
                   fmt::format("{}, readings text, skipped_sites text, PRIMARY KEY (site, id)",
                               kOutcomeColumns)),
      define_table(program::kRuleWarningsTable, "firmdb_rule_warnings",
                   "name text, warning text, PRIMARY KEY (site, name)"),
      define_table(program::kRuleArmingTable, "firmdb_rule_arming",
                   "name text, is_armed boolean, role_name text, changed_at timestamptz, "
                   "origin_site integer, PRIMARY KEY (site, name)"),
      define_table(program::kHoldOffsTable, "firmdb_hold_offs",
                   "name text, is_shadow boolean, owner text, ends_at timestamptz, "
                   "started_at timestamptz, PRIMARY KEY (site, name, is_shadow)"),
      define_table(program::kEventsTable, "firmdb_events",
                   fmt::format("sequence bigint, {}, firing_reading text, reading_count integer, "
                               "readings text, skipped_sites text, PRIMARY KEY (site, sequence)",
                               kOutcomeColumns)),
      define_table(
          program::kRuleChangesTable, "firmdb_rule_changes",
          "sequence bigint, changed_at timestamptz, role_name text, action text, "
          "name text, catalog_version bigint, definition text, PRIMARY KEY (site, sequence)"),
      define_table(program::kEventLogsTable, "firmdb_event_logs",
                   "name text, min_criticality integer, recording_since timestamptz, "
                   "max_bytes bigint, max_age interval, first_sequence bigint, event_count bigint, "
                   "byte_count bigint, evicted_by_age bigint, evicted_by_size bigint, "
                   "evicted_until timestamptz, findings_evicted_until timestamptz, "
                   "PRIMARY KEY (site, name)"),
      define_table(program::kCursorsTable, "firmdb_cursors",
                   "name text, role_name text, stream text, next_sequence bigint, "
                   "acknowledged_at timestamptz, lag_records bigint, lag_time interval, "
                   "missed_records bigint, table_names text, held_bytes bigint, "
                   "PRIMARY KEY (site, name)"),
      define_table(program::kFailedActionsTable, "firmdb_failed_actions",
                   "action_index bigint, rule_name text, sensor text, procedure_name text, "
                   "action_site integer, idempotency_key text, state text, reason text, "
                   "transaction_id text, is_abandoned boolean, episode_started_at timestamptz, "
                   "PRIMARY KEY (site, action_index)"),
  };
}

}  // namespace firmdb::sql
