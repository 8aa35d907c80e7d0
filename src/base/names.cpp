// Text forms of the public identifiers and enumerations.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <array>
#include <charconv>

#include "base/shard_id.h"
#include "firmdb/outcome.h"

namespace firmdb {
namespace {

template <typename Enum, typename... Names>
std::string_view select_name(Enum value, Names... names) {
  static_assert(sizeof...(names) == static_cast<std::size_t>(Enum::kMaxValue) + 1);
  return std::array{names...}.at(static_cast<std::size_t>(value));
}

bool parse_hexadecimal(std::string_view text, std::uint64_t& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string format_shard(ShardId shard) {
  return get_shard_index(shard) == 0
             ? fmt::to_string(get_site(shard))
             : fmt::format("{}-{}", get_site(shard), get_shard_index(shard));
}

std::optional<ShardId> parse_shard(std::string_view text) {
  const std::size_t hyphen = text.find('-');
  unsigned site = 0;
  unsigned index = 0;
  if (!absl::SimpleAtoi(std::string(text.substr(0, hyphen)), &site) ||
      (hyphen != std::string_view::npos &&
       !absl::SimpleAtoi(std::string(text.substr(hyphen + 1)), &index)) ||
      site >= kMaxSiteCount || index >= kMaxShardCount) {
    return std::nullopt;
  }
  return make_shard_id(static_cast<SiteId>(site), static_cast<ShardIndex>(index));
}

std::string to_string(const TransactionId& id) {
  return fmt::format("{:x}-{:x}", id.origin, id.sequence);
}

std::optional<TransactionId> parse_transaction_id(std::string_view text) {
  const std::size_t hyphen = text.find('-');
  TransactionId id;
  if (hyphen == std::string_view::npos || !parse_hexadecimal(text.substr(0, hyphen), id.origin) ||
      !parse_hexadecimal(text.substr(hyphen + 1), id.sequence)) {
    return std::nullopt;
  }
  return id;
}

std::string_view to_string(Status status) {
  return select_name(status, "committed", "aborted", "refused", "outcome_unknown");
}

std::string_view to_string(Reason reason) {
  return select_name(reason, "none", "deadline_missed", "overload", "site_unreachable",
                     "stale_reading", "conflict", "constraint_violation", "duplicate_key",
                     "raised_exception", "data_error", "limit_exceeded", "invalid_request",
                     "permission_denied", "rolled_back", "leader_changed", "catalog_changed",
                     "not_needed", "no_effect", "in_progress", "not_retained", "superseded",
                     "held_off", "shadow", "retry_abandoned", "result_unavailable", "canceled");
}

std::string_view to_string(Coupling coupling) {
  return select_name(coupling, "parallel", "sequential", "immediate", "deferred");
}

std::string_view to_string(DeadlineSource source) {
  return select_name(source, "declared", "parent", "data");
}

std::string_view to_string(CriticalitySource source) {
  return select_name(source, "declared", "inherited", "failed");
}

}  // namespace firmdb
