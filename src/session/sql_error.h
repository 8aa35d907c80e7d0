// The error of one SQL statement, in the form that PostgreSQL clients expect.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <variant>

#include "firmdb/outcome.h"

namespace firmdb::session {

namespace sqlstate {
inline constexpr std::string_view kWarning = "01000";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kInvalidEncoding = "22021";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kInvalidBinaryRepresentation = "22P03";
inline constexpr std::string_view kBadCopyFormat = "22P04";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kReadOnlyTransaction = "25006";
inline constexpr std::string_view kFailedTransaction = "25P02";
inline constexpr std::string_view kInvalidStatementName = "26000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kInvalidCursorName = "34000";
inline constexpr std::string_view kTransactionRollback = "40000";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kUndefinedColumn = "42703";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kDuplicateStatement = "42P05";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kLimitExceeded = "54000";
inline constexpr std::string_view kIoError = "58030";
}  // namespace sqlstate

/// docs/gateway.md lists the codes.
std::string_view get_sqlstate(Status status, Reason reason);

/// The warning or detail for a transaction that has skipped sites.
std::string format_skipped_sites(const ResultSet& result);

/// Ends the current statement. The front end catches and reports it.
struct SqlError : std::runtime_error {
  /// `code` must have static storage duration.
  SqlError(std::string_view code, const std::string& message);
  explicit SqlError(const Error& error);
  /// For a transaction that did not commit.
  SqlError(TransactionId id, const Decision& decision);

  std::string_view sqlstate;
  Status status = Status::kAborted;
  Reason reason = Reason::kInvalidRequest;
  /// 1-based byte offset into the SQL text, or 0.
  std::size_t position = 0;
  /// 0-based byte offset of the failed statement in its script.
  std::size_t statement_offset = 0;
  std::string detail;
  /// The function in PostgreSQL that raises this error, if drivers test for it.
  std::string_view routine;
  std::optional<TransactionId> transaction;

  /// Makes the error relative to the script in which its statement starts at `offset`.
  void set_statement_offset(std::size_t offset) {
    statement_offset = offset;
    position += position > 0 ? offset : 0;
  }
  /// For an error in generated SQL: `text` locates it instead of `position`.
  [[nodiscard]] SqlError with_detail(std::string text) &&;
  /// `detail`, followed by the transaction's id, status and reason.
  [[nodiscard]] std::string format_detail() const;
};

template <typename T>
T get_or_throw(std::variant<T, Error> result) {
  if (const auto* error = std::get_if<Error>(&result)) {
    throw SqlError(*error);
  }
  return std::get<T>(std::move(result));
}

}  // namespace firmdb::session
