// State that the parts of one ClientCore share.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "client/site_session.h"

namespace firmdb::client {

/// Requests are sent again after this time plus two round trips, then at doubling intervals. The
/// transport retransmits much sooner, so this only covers messages that a full queue dropped.
inline constexpr Duration kFirstResendInterval = std::chrono::milliseconds(50);
inline constexpr Duration kMaxResendInterval = std::chrono::milliseconds(400);

class Context {
 public:
  Context(CoreOptions options, Network& network);

  [[nodiscard]] const CoreOptions& get_options() const { return options_; }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  void set_time(MonotonicTime now) { now_ = now; }

  /// Opens the session if necessary and keeps it active. The reference stays valid. Requires a site
  /// that passed check_site().
  SiteSession& use_session(SiteId site);
  /// Returns nullptr unless `peer` is a replica of a site with a session.
  SiteSession* find_session(PeerId peer);
  MonotonicTime poll_sessions();
  /// Returns true if a session has become unreachable since the last call.
  bool take_outage_flag() { return std::exchange(has_new_outage_, false); }

  [[nodiscard]] std::optional<Error> check_site(std::int64_t site) const;
  /// Counts one more outstanding operation at `site`, or returns the reason to refuse it.
  std::optional<Error> admit_operation(SiteId site);
  void release_operation() { --outstanding_count_; }
  void set_closed() { is_closed_ = true; }

  /// Stores `message` in `request` as a protocol::Request, unless it is too large.
  template <typename Message>
  std::optional<Error> encode_request(const Message& message, Bytes& request) {
    writer_.clear();
    encode_alternative<protocol::Request>(writer_, message);
    return copy_request(request, protocol::get_max_request_bytes(message));
  }

  /// Makes the next run_deferred_callbacks() pass `result` to `callback`.
  template <typename Function, typename T>
  void defer_callback(Function callback, T result) {
    if (callback) {
      deferred_.emplace_back(
          [callback = std::move(callback), result = std::move(result)]() mutable {
            callback(std::move(result));
          });
    }
  }
  void run_deferred_callbacks();
  [[nodiscard]] bool has_deferred_callbacks() const { return !deferred_.empty(); }

  /// Thread-safe. The newest version that the home site reported or confirmed. Versions
  /// of other sites are left out: an isolated home site would wait for them.
  [[nodiscard]] program::CatalogVersion get_catalog_version() const { return catalog_version_; }
  void observe_catalog_version(program::CatalogVersion version);
  void reset_catalog_version() { catalog_version_ = 0; }

 private:
  struct SessionEntry {
    SiteSession session;
    MonotonicTime used_at;
  };

  std::optional<Error> copy_request(Bytes& request, std::size_t max_bytes) const;

  const CoreOptions options_;
  Network& network_;
  MonotonicTime now_;
  ByteWriter writer_;
  std::map<SiteId, SessionEntry> sessions_;
  /// The sessions that send Hellos: the home site's and the recently used ones.
  std::map<SiteId, SessionEntry*> active_sessions_;
  std::size_t outstanding_count_ = 0;
  bool is_closed_ = false;
  bool has_new_outage_ = false;
  std::vector<std::function<void()>> deferred_;
  std::atomic<program::CatalogVersion> catalog_version_ = 0;
};

/// Calls `function` unless it is empty.
template <typename Function, typename... Arguments>
void invoke_if_set(const Function& function, Arguments&&... arguments) {
  if (function) {
    function(std::forward<Arguments>(arguments)...);
  }
}

std::optional<Error> check_site(std::int64_t site, std::size_t site_count);
Error make_closed_error();

}  // namespace firmdb::client
