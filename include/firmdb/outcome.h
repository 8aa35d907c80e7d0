// Transaction outcomes, errors and committed changes.
// The field order of these structs and the enumerator values are part of the wire and disk formats.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "firmdb/types.h"
#include "firmdb/value.h"

namespace firmdb {

enum class Status : std::uint8_t {
  kCommitted,
  kAborted,
  /// Not admitted, for overload, an unreachable site, a deadline that is too short or a limit.
  /// Nothing was written.
  kRefused,
  /// It may have committed, or may still do so. Resolve it with get_outcome() before any retry.
  kOutcomeUnknown,
  kMaxValue = kOutcomeUnknown,
};

enum class Reason : std::uint8_t {
  kNone,
  kDeadlineMissed,
  kOverload,
  kSiteUnreachable,
  kStaleReading,
  kConflict,
  /// A CHECK or NOT NULL constraint does not hold.
  kConstraintViolation,
  kDuplicateKey,
  /// The procedure executed RAISE EXCEPTION.
  kRaisedException,
  /// Overflow, division by zero, a failed cast or an invalid trigger argument.
  kDataError,
  /// A bound on steps, rows, bytes or cascade size was exceeded.
  kLimitExceeded,
  /// Invalid or unsupported SQL, an unknown name or wrong arguments.
  kInvalidRequest,
  kPermissionDenied,
  kRolledBack,
  /// The home site's leader changed during an interactive transaction, which could not be replayed.
  kLeaderChanged,
  /// DDL changed a table, rule or procedure in use, or the catalog version is no longer loaded.
  kCatalogChanged,
  /// A contingency whose primary action committed.
  kNotNeeded,
  /// get_outcome: the transaction wrote and fired nothing, and can no longer start.
  kNoEffect,
  /// The transaction is undecided, or another request was sent and not answered.
  kInProgress,
  /// get_outcome: the id is not among the retained outcomes.
  kNotRetained,
  /// The firing of a later sample of the same sensor could not wait for this one.
  kSuperseded,
  /// Another firing has written within the rule's `hold_off`.
  kHeldOff,
  /// It ran to its end in shadow mode. The message has the writes that it did not apply.
  kShadow,
  /// No transaction, but the report of a failed action that its rule will not retry.
  kRetryAbandoned,
  /// It has committed, but a value of its RETURNING clause had not arrived by the deadline. The
  /// result has no rows until get_outcome() has all values.
  kResultUnavailable,
  /// A delayed step whose rule was disarmed, disabled or dropped before it started.
  kCanceled,
  kMaxValue = kCanceled,
};

struct Error {
  Reason reason = Reason::kNone;
  std::string message;
  /// 1-based byte offset into the SQL text, or 0.
  std::uint32_t position = 0;
};

enum class Coupling : std::uint8_t {
  kParallel,
  kSequential,
  kImmediate,
  kDeferred,
  kMaxValue = kDeferred,
};

/// The term of the deadline formula that was smallest.
enum class DeadlineSource : std::uint8_t { kDeclared, kParent, kData, kMaxValue = kData };

enum class CriticalitySource : std::uint8_t {
  kDeclared,
  kInherited,
  /// Inherited, because the rule's criticality expression raised an error.
  kFailed,
  kMaxValue = kFailed,
};

/// A reading that a transaction used, or that fired it.
struct ReadingUse {
  /// 9999-01-01 00:00:00 UTC.
  static constexpr WallTime kNoExpiry{Duration(253'370'764'800'000'000)};

  std::string table;
  /// Primary key values in declaration order.
  Row key;
  WallTime sampled_at;
  WallTime expires_at;
  /// Position of this sample in the serial order.
  Timestamp version{};

  /// The sensor had failed, and last_known() has used its last value, which bounds no deadline.
  [[nodiscard]] bool is_last_known() const { return expires_at == kNoExpiry; }
};

/// What a transaction runs and why. Fixed when it is submitted or fired.
struct TransactionInfo {
  TransactionId id;
  WallTime deadline;
  /// Sensor timestamp of the root event, or the start of the root transaction, plus any `delay`.
  WallTime event_time;
  Criticality criticality = 0;
  CriticalitySource criticality_source = CriticalitySource::kDeclared;
  DeadlineSource deadline_source = DeadlineSource::kDeclared;
  Coupling coupling = Coupling::kParallel;
  /// Number of ancestor transactions.
  std::uint8_t depth = 0;
  /// Index among the parent's children.
  std::uint32_t position = 0;
  std::optional<TransactionId> parent;
  /// The rule that fired this transaction; empty if a client or a procedure did.
  std::string rule;
  /// Empty for SQL text and interactive transactions.
  std::string procedure;
  Row arguments;
};

/// Stages of the last attempt, as offsets from `started_at`. A stage that did not run is 0.
struct Timeline {
  WallTime started_at;
  Duration executed{};
  Duration voted{};
  Duration proposed{};
  Duration control_point{};
  std::uint8_t attempt_count = 0;
};

/// How a transaction ended.
struct Decision {
  Status status = Status::kOutcomeUnknown;
  Error error;
  /// Serialization point of a commit, or the snapshot at which a guard or constraint failed.
  Timestamp timestamp{};
  /// Site time at which the deciding log record or answer was issued. For a commit that recovery
  /// chose, the time at which a witness accepted it.
  WallTime decided_at;
  Timeline timeline;
  std::vector<ReadingUse> readings;
  /// It has no rows unless `status` is kCommitted and `error.reason` is not kResultUnavailable.
  ResultSet result;
};

struct Outcome {
  TransactionInfo info;
  /// The sample that fired `info.rule`, for a rule on a reading table.
  std::optional<ReadingUse> firing_reading;
  Decision decision;
};

/// The definition by which a Change's row must be read.
struct ChangedTable {
  /// A table that is dropped and created again has another id.
  std::uint32_t id = 0;
  std::vector<ResultColumn> columns;
  bool has_shard_column = false;
};

/// One committed write to a durable row. Changes of one row arrive in serial order.
struct Change {
  TransactionId transaction;
  Timestamp timestamp{};
  WallTime deadline;
  std::string table;
  bool is_delete = false;
  /// The row after the write; for a delete, the row before it.
  Row row;
  /// Null, with an empty `table`, if the table has been dropped.
  std::shared_ptr<const ChangedTable> definition{};
  /// The transaction's; 0 until the cluster has version 8.
  Criticality criticality = 0;
  /// How far the site's clocks have stepped back since the commit. `deadline` is earlier by as
  /// much.
  Duration backward_step{};
};

/// These return snake_case names, such as "outcome_unknown" and "stale_reading".
std::string_view to_string(Status status);
std::string_view to_string(Reason reason);
std::string_view to_string(Coupling coupling);
std::string_view to_string(DeadlineSource source);
std::string_view to_string(CriticalitySource source);

}  // namespace firmdb
