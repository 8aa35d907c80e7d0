// Named positions in a site's streams, which their roles acknowledge: journal/stream-cursors.md.
#pragma once

#include "shard/cursor_skipper.h"

namespace firmdb::shard {

class CursorService {
 public:
  /// `catalog` is the leader's. Logs the node's state::CursorPolicy if the site has another.
  CursorService(site::LeaderContext& context, ClientLink& link, const txn::CatalogPointer& catalog);

  /// Logs which tables the names of each cursor stand for.
  void adopt_catalog(const program::Catalog& catalog);
  /// Creates `request.cursor` if it is new, and replies with its position.
  Handling handle_open(const Caller& caller, const protocol::Subscribe& request);
  void handle_update(const Caller& caller, const protocol::UpdateCursor& request);
  /// Runs the CursorSkipper. Returns when to call it again.
  MonotonicTime poll() {
    const bool is_idle = cursors_.empty() && context_.state.held_changes.is_empty() &&
                         context_.state.held_outcomes.is_empty();
    return is_idle ? MonotonicTime::max() : skipper_.poll();
  }

 private:
  /// The latest requests of one client. A copy of one can arrive after its reply, on any of the
  /// client's connections, and so after later requests, which it must not undo.
  struct ServedRequests {
    absl::btree_set<protocol::RequestId> subscriptions;
    /// The error of each UpdateCursor; null if it succeeded.
    absl::btree_map<protocol::RequestId, std::unique_ptr<Error>> updates;
    MonotonicTime used_at;
  };

  [[nodiscard]] bool has_siblings() const {
    return context_.node.topology.get_shard_count(context_.get_site()) > 1;
  }
  /// Also forgets the clients of whose requests no copy can remain.
  ServedRequests& use_served_requests(const Caller& caller);
  Result<std::uint64_t> open_cursor(const Caller& caller, const protocol::Subscribe& request);
  /// Checks the names that the cursor of `request` does not have yet.
  [[nodiscard]] std::optional<Error> check_tables(const Caller& caller,
                                                  const protocol::Subscribe& request) const;
  void set_tables(const Caller& caller, const protocol::Subscribe& request);
  std::optional<Error> update_cursor(const Caller& caller, const protocol::UpdateCursor& request);
  std::optional<Error> acknowledge_sequence(const Caller& caller, const std::string& name,
                                            std::uint64_t sequence);
  std::optional<Error> drop_cursor(const Caller& caller, const std::string& name);

  site::LeaderContext& context_;
  ClientLink& link_;
  /// These two are the state's once the appended records are applied.
  state::CursorMap cursors_;
  state::CursorTableMap filters_;
  CursorSkipper skipper_;
  /// By role and client id.
  absl::flat_hash_map<std::pair<std::string, std::uint64_t>, ServedRequests> served_requests_;
  MonotonicTime next_purge_at_;
};

}  // namespace firmdb::shard
