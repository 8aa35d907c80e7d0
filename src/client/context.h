// State that the parts of one ClientCore share.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "client/shard_session.h"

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

  /// Opens the session if necessary and keeps it active. The reference stays valid. Requires a
  /// shard of the cluster.
  ShardSession& use_session(ShardId shard);
  /// For requests that any shard of `site` can answer: its first one with a known leader, or else
  /// its first one.
  [[nodiscard]] ShardId select_shard(SiteId site) const;
  ShardSession& use_home_session() { return use_session(select_shard(options_.home_site)); }
  /// True if every shard of `site` has ShardSession::get_outage().
  bool has_site_outage(SiteId site);
  /// Returns nullptr unless `peer` is a replica of a shard with a session.
  ShardSession* find_session(PeerId peer);
  void update_replicas(const Topology& topology);
  MonotonicTime poll_sessions();
  /// Returns true if a session has become unreachable since the last call.
  bool take_outage_flag() { return std::exchange(has_new_outage_, false); }

  [[nodiscard]] std::optional<Error> check_site(std::int64_t site) const;
  /// Thread-safe. Requires a site that passed check_site().
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const {
    return options_.topology.get_shard_count(site);
  }
  [[nodiscard]] Result<ShardId> find_shard(SiteId site, std::size_t shard_index) const;
  /// Counts one more outstanding operation at `shard`, or returns the reason to refuse it.
  std::optional<Error> admit_operation(ShardId shard);
  void release_operation() { --outstanding_count_; }
  [[nodiscard]] std::size_t get_outstanding_count() const { return outstanding_count_; }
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
  /// Where DDL is sent first. An outdated writer redirects it.
  [[nodiscard]] program::CatalogWriter get_catalog_writer() const { return catalog_writer_; }
  /// Thread-safe.
  [[nodiscard]] SiteId get_catalog_site() const { return catalog_site_; }
  void set_catalog_writer(program::CatalogWriter writer) {
    catalog_writer_ = writer;
    catalog_site_ = writer.site;
  }

  /// Orders the client's later transactions and scans after `timestamp`, on every shard.
  void observe_timestamp(Timestamp timestamp) {
    min_timestamp_ = std::max(min_timestamp_, timestamp);
  }
  [[nodiscard]] Timestamp get_min_timestamp() const { return min_timestamp_; }
  /// The same for a `decision` of a transaction of `site`, if it is a commit.
  void observe_decision(SiteId site, const Decision& decision) {
    if (decision.status == Status::kCommitted) {
      site == options_.home_site ? observe_home_timestamp(decision.timestamp)
                                 : observe_timestamp(decision.timestamp);
    }
  }
  /// The same for a commit or a sample at the home site.
  void observe_home_timestamp(Timestamp timestamp) {
    observe_timestamp(timestamp);
    if (get_shard_count(options_.home_site) > 1) {
      min_home_timestamp_ = std::max(min_home_timestamp_.value_or(timestamp), timestamp);
    }
  }
  [[nodiscard]] std::optional<Timestamp> get_min_home_timestamp() const {
    return min_home_timestamp_;
  }
  void reset_min_timestamp() {
    min_timestamp_ = {};
    min_home_timestamp_.reset();
  }

 private:
  struct SessionEntry {
    ShardSession session;
    MonotonicTime used_at;
  };

  std::optional<Error> copy_request(Bytes& request, std::size_t max_bytes) const;

  const CoreOptions options_;
  /// The replicas that the cluster file now lists.
  Topology current_topology_ = options_.topology;
  Network& network_;
  MonotonicTime now_;
  ByteWriter writer_;
  std::map<ShardId, SessionEntry> sessions_;
  /// The sessions that send Hellos: those of the home site and the recently used ones.
  std::map<ShardId, SessionEntry*> active_sessions_;
  Timestamp min_timestamp_{};
  std::optional<Timestamp> min_home_timestamp_;
  std::size_t outstanding_count_ = 0;
  bool is_closed_ = false;
  bool has_new_outage_ = false;
  std::vector<std::function<void()>> deferred_;
  std::atomic<program::CatalogVersion> catalog_version_ = 0;
  program::CatalogWriter catalog_writer_;
  std::atomic<SiteId> catalog_site_ = 0;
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
