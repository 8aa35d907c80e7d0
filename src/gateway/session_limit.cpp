#include "gateway/session_limit.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "session/sql_error.h"

namespace firmdb::gateway {

bool SessionLimit::is_role_dropped(const Entry& entry, const program::Catalog& catalog) {
  const program::Role* role = catalog.find_role(entry.role);
  // The catalog of an isolated site can be older than the role.
  return (role == nullptr || role->id != entry.role_id) && entry.role_id < catalog.source.next_id;
}

void SessionLimit::add_session(const LimitedSession& session, const std::string& role,
                               const program::Catalog& catalog) {
  const program::Role* definition = catalog.find_role(role);
  Entry entry{&session, role, definition != nullptr ? definition->id : 0};
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= max_count_) {
    const auto displaced = std::ranges::find_if(
        entries_, [&](const Entry& other) { return is_role_dropped(other, catalog); });
    if (displaced == entries_.end()) {
      throw session::SqlError(
          session::sqlstate::kTooManyConnections,
          fmt::format("the gateway has reached --max-connections ({})", max_count_));
    }
    spdlog::warn("closing a session of role {} for one of role {}: --max-connections is {}",
                 absl::CHexEscape(displaced->role), absl::CHexEscape(role), max_count_);
    displaced->session->shut_down_socket();
    entries_.erase(displaced);
  }
  entries_.push_back(std::move(entry));
}

void SessionLimit::remove_session(const LimitedSession& session) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const Entry& entry) { return entry.session == &session; });
}

}  // namespace firmdb::gateway
