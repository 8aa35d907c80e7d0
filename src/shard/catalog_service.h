// Applies DDL at the catalog site, and copies each new catalog version from any site that has it.
#pragma once

#include <deque>

#include "shard/client_link.h"
#include "shard/program_cache.h"
#include "site/leader_context.h"

namespace firmdb::shard {

class CatalogService {
 public:
  CatalogService(site::LeaderContext& context, ClientLink& link, BackgroundExecutor& background,
                 CatalogCompiler compiler)
      : context_(context),
        link_(link),
        background_(background),
        compiler_(compiler),
        appended_version_(context.state.catalog->source.version) {}

  Handling handle_define(const Caller& caller, const protocol::Define& request);
  void handle_get_catalog(const Caller& caller, const protocol::GetCatalog& request);

  /// Requests the catalog from `sender` if its `version` is newer.
  void handle_announcement(SiteId sender, program::CatalogVersion version);
  void send_catalog(SiteId site);
  void append_catalog(const state::CatalogRecord& record);

 private:
  /// A script that is being compiled, or was.
  struct Change {
    std::uint64_t id = 0;
    /// Shared with the background completion, which may outlive the term.
    std::shared_ptr<std::optional<sql::Compiled<program::Catalog>>> result;
  };

  void compile_change(const Caller& caller, const protocol::Define& request);
  [[nodiscard]] std::vector<std::string> list_deadline_warnings(
      const program::Catalog& catalog) const;

  site::LeaderContext& context_;
  ClientLink& link_;
  BackgroundExecutor& background_;
  CatalogCompiler compiler_;
  program::CatalogVersion appended_version_;
  /// Newest last. A failed script stays, so that its retransmission cannot succeed.
  std::deque<Change> changes_;
  MonotonicTime next_request_at_;
};

}  // namespace firmdb::shard
