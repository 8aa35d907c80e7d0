#include "gateway/session_limit.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "session/sql_error.h"

namespace firmdb::gateway {

int SessionLimit::get_rank(const Entry& entry, const program::Catalog& catalog) {
  const program::Role* role = catalog.find_role(entry.role);
  if (role != nullptr && role->id == entry.role_id) {
    return role->is_administrator ? kMaxCriticality : role->max_criticality;
  }
  // The catalog of an isolated site can be older than the role.
  return entry.role_id >= catalog.source.next_id ? entry.max_criticality : -1;
}

void SessionLimit::add_session(const LimitedSession& session, const std::string& role,
                               const program::Catalog& catalog) {
  const program::Role* definition = catalog.find_role(role);
  Entry entry{&session, role, definition != nullptr ? definition->id : 0};
  entry.max_criticality = get_rank(entry, catalog);
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= max_count_) {
    const auto displaced = std::ranges::min_element(entries_, {}, [&](const Entry& other) {
      return std::pair(get_rank(other, catalog), other.session->get_idle_start());
    });
    if (displaced == entries_.end() || get_rank(*displaced, catalog) >= entry.max_criticality) {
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
