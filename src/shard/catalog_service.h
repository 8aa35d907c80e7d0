// Applies DDL at the catalog site, and copies each new catalog version from any site that has it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "shard/client_link.h"
#include "shard/new_cluster_quorum.h"
#include "shard/program_cache.h"
#include "site/leader_context.h"

namespace firmdb::shard {

class CatalogService {
 public:
  CatalogService(site::LeaderContext& context, ClientLink& link, const ProgramCache& programs)
      : context_(context),
        link_(link),
        programs_(programs),
        appended_version_(context.state.catalog.get_version()),
        appended_end_(context.state.catalog.get_end()) {
    context.node.role_version = appended_version_;
  }

  Handling handle_define(const Caller& caller, const protocol::Define& request);
  void handle_get_catalog(const Caller& caller, const protocol::GetCatalog& request);

  /// Sets NodeContext::role_version. `catalog` is the leader's, and may be null.
  void update_role_version(const txn::CatalogPointer& catalog);
  /// Logs that the next vote's changes are hidden from no role before `version` is compiled.
  void require_role_version(program::CatalogVersion version);

  /// Requests the catalog from `sender` if its `version` is newer.
  void handle_announcement(ShardId sender, program::CatalogVersion version);
  void handle_request(ShardId sender, const site::CatalogRequest& request);
  void handle_chunk(ShardId sender, const state::CatalogChunk& chunk);
  void handle_chunk(ShardId sender, const site::VersionedCatalogChunk& message);
  /// The cluster version under which the next definitions take effect.
  [[nodiscard]] ClusterVersion get_definition_version() const;
  /// A version whose source is lost may never be completed, and another may take its positions.
  void discard_partial_copy();
  [[nodiscard]] program::CatalogVersion get_appended_version() const { return appended_version_; }
  NewClusterQuorum& get_quorum() { return quorum_; }

 private:
  using ChangePointer = std::shared_ptr<const sql::EncodedChange>;

  /// A script that is being compiled, or was.
  struct Change {
    std::uint64_t id = 0;
    /// Shared with the background completion, which may outlive the term.
    std::shared_ptr<std::optional<sql::Compiled<sql::EncodedChange>>> result;
    std::vector<std::string> warnings;
  };

  /// Set if the script has been applied, or else if its writer has handed over.
  [[nodiscard]] std::optional<protocol::DefineReply> find_logged_reply(
      const protocol::Define& request) const;
  /// Returns why a script that has not been applied must not be, now or later.
  std::optional<Error> check_request(const Caller& caller, const protocol::Define& request);
  void compile_change(const Caller& caller, const protocol::Define& request);
  [[nodiscard]] std::vector<std::string> list_deadline_warnings(
      const sql::EncodedChange& change) const;
  /// Refuses later copies of `request` with `error`: those with `request_id`, or else all.
  void remember_failure(const protocol::Define& request, const Error& error,
                        std::optional<protocol::RequestId> request_id = std::nullopt);
  /// `encoded` is the result of `change`, and follows the appended version.
  void start_append(const Caller& caller, const protocol::Define& request, Change& change,
                    const ChangePointer& encoded);
  /// The writer that follows the version of `request`.
  [[nodiscard]] program::CatalogWriter select_next_writer(const protocol::Define& request,
                                                          program::CatalogVersion version) const;
  [[nodiscard]] state::ScriptRecord make_script_record(const protocol::Define& request) const;
  /// Appends one chunk of `change` from `offset` on, and the next when that is applied.
  void append_change(const ChangePointer& change, const state::ScriptRecord& script,
                     program::CatalogWriter next_writer, std::size_t offset);
  void append_chunk(const state::CatalogChunk& chunk);
  void activate_version(ClusterVersion version);
  void request_chunk(ShardId shard);

  site::LeaderContext& context_;
  ClientLink& link_;
  const ProgramCache& programs_;
  NewClusterQuorum quorum_{context_};
  /// At the catalog site, this includes a version whose chunks are still being appended.
  program::CatalogVersion appended_version_;
  state::CatalogPosition appended_end_;
  /// While a version is copied in several chunks: `appended_end_` before the first.
  std::optional<state::CatalogPosition> complete_end_;
  /// Newest last.
  std::deque<Change> changes_;
  /// A change id, and the request id if the failure does not apply to the client's retries.
  using FailureKey = std::pair<std::uint64_t, std::optional<protocol::RequestId>>;
  /// The refused scripts, so that a retransmission cannot succeed.
  absl::flat_hash_map<FailureKey, Error> failures_;
  /// When each of `failures_` is forgotten.
  absl::btree_multimap<MonotonicTime, FailureKey> failure_expiries_;
  /// The argument of the last update_role_version().
  txn::CatalogPointer role_catalog_;
  program::CatalogVersion appended_role_version_ = 0;
  /// Newest first. Their retransmissions fail even if the role has become an administrator.
  std::deque<std::uint64_t> denied_change_ids_;
  MonotonicTime next_request_at_;
};

}  // namespace firmdb::shard
