// Bounds the authenticated sessions. Thread-safe.
//
// Invariant: a login is refused only if no session belongs to a dropped role, or to a role with a
// lower max_criticality.
#pragma once

#include <chrono>
#include <list>
#include <mutex>

#include "program/catalog.h"

namespace firmdb::gateway {

class LimitedSession {
 public:
  using Clock = std::chrono::steady_clock;

  virtual ~LimitedSession() = default;

  /// Since when it has waited for its client; Clock::time_point::max() if it does not.
  [[nodiscard]] virtual Clock::time_point get_idle_start() const = 0;
  /// Makes every read and write fail.
  virtual void shut_down_socket() const = 0;
};

class SessionLimit {
 public:
  explicit SessionLimit(std::size_t max_count) : max_count_(max_count) {}

  /// At the limit, closes the least critical session that has been idle longest, or throws
  /// SqlError. `catalog` is that of the login. `session` must live until remove_session().
  void add_session(const LimitedSession& session, const std::string& role,
                   const program::Catalog& catalog);
  void remove_session(const LimitedSession& session);
  [[nodiscard]] std::size_t get_max_count() const { return max_count_; }

 private:
  struct Entry {
    const LimitedSession* session = nullptr;
    std::string role;
    std::uint32_t role_id = 0;
    /// At its login.
    int max_criticality = 0;
  };

  /// -1 if the role has been dropped.
  static int get_rank(const Entry& entry, const program::Catalog& catalog);

  const std::size_t max_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace firmdb::gateway
