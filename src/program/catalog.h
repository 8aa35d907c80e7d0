// One compiled, immutable version of the tables, procedures, rules and roles. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "firmdb/value.h"
#include "program/catalog_source.h"
#include "program/operations.h"

namespace firmdb::program {

struct Code;
struct RetryShape;
struct ReadTemplate;
struct RuleCode;
class RuleIndex;
class RuleSet;
struct TableCode;
struct WriteTemplate;

/// A compiled procedure or SQL statement.
struct Program {
  std::string name;
  /// Includes OUT parameters, whose arguments are ignored.
  std::vector<Type> parameter_types;
  std::vector<ResultColumn> result_columns;
  /// No execution writes a row or triggers a transaction.
  bool is_read_only = false;
  std::shared_ptr<const Code> code;
  /// The definition id of a procedure.
  std::uint32_t id = 0;
  /// The program, or a procedure that runs inside it, has an INSERT, UPDATE or DELETE.
  bool can_write = false;
  /// Null if every run needs the interpreter: write_template.h.
  std::shared_ptr<const WriteTemplate> write_template;
  /// Null if a run must find its reads: read_template.h.
  std::shared_ptr<const ReadTemplate> read_template;
  /// The approximate memory of a statement's code; 0 for a procedure.
  std::size_t compiled_bytes = 0;
};

enum class RuleEvent : std::uint8_t { kReading, kExpiry, kTimer, kInsert, kUpdate, kDelete };
enum class RepeatPolicy : std::uint8_t { kUntilCommitted, kOnce, kInterval };

using RuleId = std::uint32_t;

/// For a rule on a reading table or the timer whose action gives none.
inline constexpr Criticality kDefaultRuleCriticality = 8;

/// It points into no Catalog, so catalog versions share it.
struct Rule {
  RuleId id = 0;
  std::string name;
  TableId table = 0;
  RuleEvent event = RuleEvent::kReading;
  bool is_enabled = true;
  bool is_shadow = false;
  /// Some sample of a sensor can make the condition false that another made true.
  bool depends_on_sample = false;
  /// It is a kReading rule with OLD.
  bool uses_previous_sample = false;
  bool has_windows = false;
  /// It has OLD, a window, `pickup_delay` or `reset_when`, so a sample that fires nothing may
  /// affect it.
  bool needs_every_sample = false;
  RepeatPolicy repeat = RepeatPolicy::kUntilCommitted;
  /// For RepeatPolicy::kInterval; also the period of a timer rule.
  Duration repeat_interval{};
  /// 0 if the rule lacks the option.
  Duration hold_off{};
  /// Name of the triggered procedure.
  std::string procedure;
  /// The `deadline` argument, if it is a constant.
  std::optional<Duration> constant_deadline;
  std::shared_ptr<const RuleCode> code;
  /// The CREATE RULE statement.
  std::string sql;

  [[nodiscard]] Definition to_definition() const {
    return {DefinitionKind::kRule, id, name, sql, is_enabled};
  }
};

/// kDerived is the result of a subquery in FROM: DerivedTable. It is in no Catalog.
enum class TableKind : std::uint8_t { kDurable, kReading, kSystem, kDerived };

/// Read-only tables whose rows a site's leader generates. sql/system_tables.cpp has their columns.
inline constexpr TableId kTimerTable = 1;
inline constexpr TableId kRulesTable = 2;
inline constexpr TableId kLocksTable = 3;
inline constexpr TableId kTransactionsTable = 4;
inline constexpr TableId kRuleWarningsTable = 5;
inline constexpr TableId kRuleArmingTable = 6;
/// The only system table whose rows are stored: program/rule_hold_off.h.
inline constexpr TableId kHoldOffsTable = 15;
inline constexpr TableId kEventsTable = 8;
inline constexpr TableId kRuleChangesTable = 9;
inline constexpr TableId kEventLogsTable = 10;
inline constexpr TableId kCursorsTable = 11;
inline constexpr TableId kFailedActionsTable = 12;

/// These system tables only grow at their end, and are read in key order like a stored table.
inline bool is_event_log(TableId id) { return id == kEventsTable || id == kRuleChangesTable; }

struct Column {
  std::string name;
  Type type = Type::kText;
  bool is_not_null = false;
  /// Expression::is_numeric, for a column of a derived table.
  bool is_numeric = false;
};

struct Table {
  TableId id = 0;
  std::string name;
  TableKind kind = TableKind::kDurable;
  std::vector<Column> columns;
  std::vector<ColumnIndex> primary_key;
  ColumnIndex site_column = 0;
  /// Reading tables only.
  ColumnIndex time_column = 0;
  Duration valid_for{};
  /// The enabled rules on this table, owned by the Catalog; null if there are none.
  const RuleIndex* rule_index = nullptr;
  /// `primary_key` without `site_column`: the columns of a Key.
  std::vector<ColumnIndex> key_columns;
  std::shared_ptr<const TableCode> code;
  /// The trailing columns that ALTER TABLE has added: added_columns.h.
  std::size_t added_column_count = 0;
  /// Empty, or what lets a site extend a row before an update: the initial column count as a
  /// varint, then the EncodedRow of the added columns' defaults.
  Bytes row_padding;
  /// The `valid_for` of CREATE TABLE.
  Duration initial_valid_for{};
  /// How many consecutive values of an integer shard column share a shard: shard_map.h. It is 0 if
  /// the table has no shard column, and so is stored on each site's first shard.
  std::int64_t shard_range_size = 0;
  /// How long the relation `name` + kHistorySuffix has a reading table's samples. 0: there is none.
  Duration history{};

  [[nodiscard]] bool has_history() const { return history > Duration(); }
  [[nodiscard]] bool is_sharded() const { return shard_range_size > 0; }
  /// Requires is_sharded().
  [[nodiscard]] ColumnIndex get_shard_column() const { return key_columns.front(); }
  [[nodiscard]] std::size_t get_initial_column_count() const {
    return columns.size() - added_column_count;
  }
  /// A reading is stored with the expiry of `initial_valid_for`, so that every catalog version
  /// derives the same sample time from it.
  [[nodiscard]] WallTime to_stored_expiry(WallTime sampled_at) const {
    return sampled_at + initial_valid_for;
  }
  [[nodiscard]] WallTime to_sample_time(WallTime stored_expiry) const {
    return stored_expiry - initial_valid_for;
  }
};

inline constexpr std::string_view kHistorySuffix = "_history";

/// How long all replicas keep the superseded samples of `table`. 0: while a snapshot can read them.
Duration get_sample_retention(const Table& table);

inline constexpr std::string_view kAdministratorRole = "admin";

struct Role {
  std::string name;
  bool is_administrator = false;
  Criticality max_criticality = 0;
  /// In PostgreSQL's SCRAM-SHA-256 format; empty if the role has no password.
  std::string password_verifier;
  /// Ids of the tables with SELECT granted.
  absl::flat_hash_set<TableId> readable_tables;
  /// Ids of the tables with INSERT granted. INSERT on a reading table permits publishing.
  absl::flat_hash_set<TableId> insertable_tables;
  absl::flat_hash_set<TableId> updatable_tables;
  absl::flat_hash_set<TableId> deletable_tables;
  absl::flat_hash_set<std::uint32_t> executable_procedures;
  /// Ids of the tables whose rules the role may arm and disarm.
  absl::flat_hash_set<TableId> armable_tables;
  /// Of its definition; 0 for kAdministratorRole.
  std::uint32_t id = 0;
  /// Ids of the tables that it could read, and the procedures that it could execute, when they were
  /// dropped. Their records stay visible in its streams.
  absl::flat_hash_set<std::uint32_t> dropped_objects;

  /// Whether any transaction of the role can have an effect.
  [[nodiscard]] bool can_write() const {
    return is_administrator || !insertable_tables.empty() || !updatable_tables.empty() ||
           !deletable_tables.empty() || !executable_procedures.empty() || !armable_tables.empty();
  }
};

struct Catalog {
  /// Every definition except the rules.
  CatalogSource source;
  std::shared_ptr<const RuleSet> rules;
  /// In id order. They include the system tables and the role kAdministratorRole. Versions share
  /// the tables and procedures that did not change.
  std::vector<std::shared_ptr<Table>> tables;
  std::vector<std::shared_ptr<Program>> procedures;
  std::vector<std::unique_ptr<Role>> roles;
  /// The tables that `procedures` point to. One that they cannot write may be an older copy, whose
  /// `rule_index` is invalid.
  std::vector<std::shared_ptr<Table>> procedure_tables;

  /// Indexes of the objects above.
  absl::flat_hash_map<std::string_view, Table*> tables_by_name;
  absl::flat_hash_map<TableId, Table*> tables_by_id;
  absl::flat_hash_map<std::string_view, Program*> procedures_by_name;
  absl::flat_hash_map<std::string_view, Role*> roles_by_name;

  /// For at least the procedures of the rules that retry: retry_shape.h.
  absl::flat_hash_map<const Program*, std::shared_ptr<const RetryShape>> retry_shapes;
  /// Sorted. The rules of an earlier release whose RetryShape has a defect.
  std::vector<RuleId> unretryable_rules;
  /// Sorted. Those, and the rules for which find_probe_warning() has a text.
  std::vector<RuleId> warned_rules;
  /// For each reading table: the highest criticality in any cascade of a rule that is on the table
  /// or reads it. 0 if it is absent.
  absl::flat_hash_map<TableId, Criticality> table_ranks;

  /// Set only while a definition that was accepted earlier is compiled again.
  bool is_compiling_stored_definition = false;
  /// Set only while a script is compiled: the size of the code of its definitions so far.
  std::atomic<std::size_t>* script_compiled_bytes = nullptr;

  /// Constant-time lookups that return nullptr if there is no such object.
  [[nodiscard]] const Table* find_table(std::string_view name) const;
  [[nodiscard]] const Table* find_table(TableId id) const;
  /// Returns the table whose history relation is `name`.
  [[nodiscard]] const Table* find_history_table(std::string_view name) const;
  [[nodiscard]] const Program* find_procedure(std::string_view name) const;
  [[nodiscard]] const Role* find_role(std::string_view name) const;
  [[nodiscard]] Criticality get_rank(TableId table) const {
    const auto found = table_ranks.find(table);
    return found != table_ranks.end() ? found->second : 0;
  }
};

}  // namespace firmdb::program
