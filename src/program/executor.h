// Runs compiled programs. Execution is a pure function of its inputs: it never blocks, and a run
// that lacks rows is repeated from the start once they have arrived.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "firmdb/outcome.h"
#include "program/arming_change.h"
#include "program/catalog.h"
#include "program/execution_limits.h"
#include "program/operations.h"
#include "program/rule_hold_off.h"
#include "program/shard_map.h"
#include "program/stored_rows.h"
#include "program/used_readings.h"

namespace firmdb::program {

class CellPredictions;
class StatementTrace;
struct PagedScans;

/// Supplies committed rows; the executor overlays the transaction's own writes.
class ReadSource {
 public:
  virtual ~ReadSource() = default;

  /// Returns the rows in key order, valid until the run ends, expired readings included. Returns
  /// nullopt if they must be fetched; all such requests of one run are fetched in parallel.
  virtual std::optional<StoredRows> read_rows(const ReadRequest& request) = 0;
  /// The rows that this run got for `request` may be freed after it. They still count as read.
  virtual void release_rows(const ReadRequest& /*request*/) {}
};

struct Invocation {
  std::string procedure;
  Row arguments;
  /// The rules whose immediate or deferred actions have led to the call.
  std::vector<RuleId> inline_rules;
};

/// A parallel or sequential child. Immediate and deferred children run inside execute_program().
inline constexpr Duration kMaxStepDelay = std::chrono::hours(1);

struct Trigger {
  Invocation invocation;
  /// nullopt (omitted or NULL): the parent's. Other values are clamped to 0..kMaxCriticality.
  std::optional<Criticality> criticality;
  /// Counted from the root event's time. All durations here are within 0..kMaxTimeout.
  std::optional<Duration> deadline;
  Duration extension{};
  Coupling coupling = Coupling::kParallel;
  bool is_shadow = false;
  /// The child's home, less than site_count. nullopt: the parent's.
  std::optional<SiteId> site;
  /// Runs only if `invocation` does not commit.
  std::optional<Invocation> contingency;
  /// Time before the deadline that is kept for `contingency`. nullopt: half of the time left.
  std::optional<Duration> contingency_reserve;
  /// Name of the rule that fired; empty for a call from a procedure.
  std::string rule;
  /// Empty if the call has none.
  std::string idempotency_key;
  /// The rule's condition or arguments could not be evaluated, so only `contingency` runs.
  std::optional<Error> error;
  /// `criticality` is nullopt because its expression raised an error.
  bool has_criticality_error = false;
  /// Set for a delayed step, whose event time is that much later. At most kMaxStepDelay.
  std::optional<Duration> delay;
};

struct GuardedError {
  Guard guard;
  /// The transaction's error if `guard` does not hold. Reason::kNone: the guard is speculative, and
  /// the transaction then runs again.
  Reason reason = Reason::kConstraintViolation;
  /// Owned by the Catalog, the Program or `formatted_message`.
  std::string_view message;
  std::shared_ptr<const std::string> formatted_message;

  [[nodiscard]] bool is_speculative() const { return reason == Reason::kNone; }
};

/// What a transaction has done so far. An interactive transaction accumulates it over statements.
struct Effects {
  /// At most one for each row.
  std::vector<Write> writes;
  /// In program order.
  std::vector<GuardedError> guards;
  std::vector<Trigger> triggers;
  UsedReadings readings;
  /// Deferred children that have not run yet.
  std::vector<Invocation> deferred;
  /// The largest criticality and smallest deadline that immediate and deferred children declared.
  std::optional<Criticality> inline_criticality;
  std::optional<Duration> inline_deadline;
  /// It writes, and its firing owns the hold-off. That then does not apply to its children.
  bool owns_hold_off = false;
  /// See ExecutionContext::skips_inserts.
  bool has_skipped_insert = false;
  /// A prediction has chosen a branch or has fired a rule, so exact reads may need other rows. It
  /// is valid whatever the run's status.
  bool has_predicted_branch = false;
  std::vector<ArmingChange> arming_changes;
  /// The cells of the result that are NULL in place of a Write::returned_columns value.
  ReturnedTotals returned;
};

struct ExecutionContext {
  const Catalog* catalog = nullptr;
  /// The caller's privileges; nullptr for a triggered transaction, which is unrestricted.
  const Role* role = nullptr;
  const TransactionInfo* transaction = nullptr;
  SiteId site_count = 0;
  /// The value of now().
  WallTime started_at;
  /// A reading is fresh if it expires after this time.
  WallTime fresh_after;
  /// The part of `fresh_after` that is time for the commit.
  Duration freshness_margin{};
  /// How long ago the rows were requested. A newer sample may have replaced one that has expired
  /// since then, so a scan with is_fresh() fails instead of skipping it.
  Duration snapshot_age{};
  /// It skips such a reading nevertheless, unless over half of its `valid_for` was left.
  bool skips_recent_expiries = false;
  /// A scan that does not skip stale readings needs them to stay fresh this much longer.
  Duration extra_freshness{};
  /// If true, updates and conditions become assignments and guards where possible, assuming that
  /// guarded rows exist, guarded columns are not NULL and additions do not overflow. When a site
  /// cannot confirm that, the transaction is run again with false, which reads every row that it
  /// depends on and emits no guard and no assignment other than kSet.
  bool use_intents = true;
  /// With `use_intents`: branches and rule conditions become speculative guards where possible.
  bool use_speculation = false;
  /// Guides those guards, and learns from the rows that are read instead. May be nullptr.
  CellPredictions* predictions = nullptr;
  /// Set only under EXPLAIN.
  StatementTrace* trace = nullptr;
  /// False for a statement of an interactive transaction: deferred children stay in Effects.
  bool is_final = true;
  /// A run whose ExecutionResult::step_count exceeds this was cut short.
  std::size_t max_steps = kMaxSteps;
  /// Shared by the runs of one statement or call. nullptr: a truncated range is an error.
  PagedScans* paged_scans = nullptr;
  /// The site's latest version, unless that is `catalog`. A shorter `valid_for` in it applies.
  std::shared_ptr<const Catalog> newer_catalog;
  /// From the sites that were read, where those have a later version. They apply in the same way.
  std::vector<TableValidity> newer_validities;
  /// Null unless the transaction has a hold-off.
  std::shared_ptr<const FiringOptions> firing_options;
  /// By the clock of the site that stores the hold-off, the event cannot be later than this.
  WallTime latest_event_time = WallTime::max();
  /// The value of current_site(), if it is not the home of `transaction`.
  std::optional<SiteId> requested_site;
  /// An INSERT evaluates its rows and stores none. Requires RetryShape::can_skip_writes.
  bool skips_inserts = false;
  /// It reads the stale readings that is_fresh() skips, for UsedReadings::get_skipped_until().
  bool is_probe = false;
  /// Sorted. A scan with is_reachable() reads nothing at these sites.
  std::span<const SiteId> skipped_sites;
  /// The rules that do not fire; nullptr if there are none.
  const RuleIdSet* disarmed_rules = nullptr;
  /// As in ShardMap.
  std::span<const ShardIndex> shard_counts;
  /// The result may be completed after the commit, so Write::returned_columns may replace reads.
  bool can_return_late = false;

  [[nodiscard]] ShardMap get_shard_map() const { return {catalog, shard_counts}; }
};

enum class ExecutionStatus : std::uint8_t { kCompleted, kNeedsRows, kFailed };

/// The reading whose next sample may let a run that failed with kStaleReading succeed.
struct AwaitedReading {
  ShardId shard{};
  Key key;
  WallTime sampled_at;
  Duration valid_for{};
  WallTime stored_expiry;
  /// `sampled_at` is the time of a sample that has not arrived, and `stored_expiry` is just before
  /// that sample's.
  bool is_frame = false;
};

struct ExecutionResult {
  ExecutionStatus status = ExecutionStatus::kCompleted;
  Error error;
  /// Set for an expired reading or the oldest of too wide a spread, not for a missing one.
  std::optional<AwaitedReading> awaited_reading;
  ResultSet result;
  std::size_t step_count = 0;
  /// The run would get further with ExecutionContext::paged_scans.
  bool needs_paging = false;
  /// It failed with kStaleReading because of ExecutionContext::snapshot_age.
  bool is_snapshot_outdated = false;
  /// It failed, but might not with ExecutionContext::use_intents set to false.
  bool is_error_speculative = false;
};

/// Checks privileges, coerces `arguments` (untrusted) and runs `program`, adding to `effects`.
/// `effects` is unspecified unless the status is kCompleted.
ExecutionResult execute_program(const Program& program, const Row& arguments,
                                const ExecutionContext& context, ReadSource& source,
                                Effects& effects);

/// Guesses the triggers of a run of `program` that lacks rows. A branch whose condition needs a
/// missing row counts as taken if it triggers. Returns none if the run fails, or if a loop or a
/// trigger's argument needs a missing row. Adds to `step_count`.
std::vector<Trigger> predict_triggers(const Program& program, const Row& arguments,
                                      const ExecutionContext& context, ReadSource& source,
                                      std::size_t& step_count);

/// Runs `effects.deferred` at the commit of an interactive transaction.
ExecutionResult execute_deferred(const ExecutionContext& context, ReadSource& source,
                                 Effects& effects);

/// Appends the enabled rules of `table` for `event` (kReading, kExpiry or kTimer) whose condition
/// holds for `row`, or cannot be evaluated. Rules that fix key columns are found through an index.
void find_matching_rules(const Table& table, RuleEvent event, const Row& row,
                         std::vector<const Rule*>& rules);

/// Coerces an untrusted `row` to the column types of `table` and checks its constraints and size.
/// For a reading table, also rejects infinity, a NaN key and a NULL or out-of-range sample time.
std::optional<Error> validate_row(const Table& table, Row& row);

/// Requires a row that passed validate_row().
Key make_row_key(const Table& table, const Row& row);

}  // namespace firmdb::program
