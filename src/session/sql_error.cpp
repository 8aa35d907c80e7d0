#include "session/sql_error.h"

#include <fmt/format.h>

namespace firmdb::session {

std::string_view get_sqlstate(Status status, Reason reason) {
  // A client must not repeat the transaction in either case.
  if (status == Status::kOutcomeUnknown || reason == Reason::kResultUnavailable) {
    return "08007";
  }
  switch (reason) {
    case Reason::kDeadlineMissed:
      return "57014";
    case Reason::kOverload:
      return "53000";
    case Reason::kSiteUnreachable:
      return status == Status::kRefused ? "53000" : "58000";
    case Reason::kStaleReading:
      return "72000";
    case Reason::kConflict:
      return "40001";
    case Reason::kConstraintViolation:
      return "23514";
    case Reason::kDuplicateKey:
      return "23505";
    case Reason::kRaisedException:
      return "P0001";
    case Reason::kDataError:
      return "22000";
    case Reason::kLimitExceeded:
      return sqlstate::kLimitExceeded;
    case Reason::kInvalidRequest:
      return "42000";
    case Reason::kPermissionDenied:
      return "42501";
    default:
      return "40000";
  }
}

std::string format_skipped_sites(const ResultSet& result) {
  return fmt::format("skipped sites: {}", fmt::join(result.skipped_sites, ", "));
}

SqlError::SqlError(std::string_view code, const std::string& message)
    : std::runtime_error(message), sqlstate(code) {}

SqlError::SqlError(const Error& error)
    : std::runtime_error(error.message),
      status(error.reason == Reason::kInProgress ? Status::kOutcomeUnknown : Status::kAborted),
      reason(error.reason),
      position(error.position) {
  sqlstate = get_sqlstate(status, reason);
}

SqlError::SqlError(TransactionId id, const Decision& decision)
    : std::runtime_error(decision.error.message.empty()
                             ? std::string(to_string(decision.error.reason))
                             : decision.error.message),
      sqlstate(get_sqlstate(decision.status, decision.error.reason)),
      status(decision.status),
      reason(decision.error.reason),
      position(decision.error.position),
      transaction(id) {
  if (!decision.result.skipped_sites.empty()) {
    detail = format_skipped_sites(decision.result);
  }
}

SqlError SqlError::with_detail(std::string text) && {
  detail = std::move(text);
  position = 0;
  return std::move(*this);
}

std::string SqlError::format_detail() const {
  if (!transaction) {
    return detail;
  }
  return fmt::format("{}{}transaction {}: {} ({})", detail, detail.empty() ? "" : "; ",
                     to_string(*transaction), to_string(status), to_string(reason));
}

}  // namespace firmdb::session
