// Bounds the authenticated sessions. Thread-safe.
//
// Invariant: a login is refused only if no session belongs to a dropped role.
#pragma once

#include <list>
#include <mutex>

#include "program/catalog.h"

namespace firmdb::gateway {

class LimitedSession {
 public:
  virtual ~LimitedSession() = default;

  /// Makes every read and write fail.
  virtual void shut_down_socket() const = 0;
};

class SessionLimit {
 public:
  explicit SessionLimit(std::size_t max_count) : max_count_(max_count) {}

  /// At the limit, closes a session of a dropped role, or throws SqlError. `catalog` is that of the
  /// login. `session` must live until remove_session().
  void add_session(const LimitedSession& session, const std::string& role,
                   const program::Catalog& catalog);
  void remove_session(const LimitedSession& session);
  [[nodiscard]] std::size_t get_max_count() const { return max_count_; }

 private:
  struct Entry {
    const LimitedSession* session = nullptr;
    std::string role;
    std::uint32_t role_id = 0;
  };

  static bool is_role_dropped(const Entry& entry, const program::Catalog& catalog);

  const std::size_t max_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace firmdb::gateway
