// The gateway's connections to the cluster, and the passwords of its roles. Thread-safe.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "gateway/scram.h"
#include "session/catalog_cache.h"

namespace firmdb::gateway {

/// Shared by the connections that have the same role and home site.
struct RoleClient {
  /// Throws SqlError.
  explicit RoleClient(const ClientOptions& options);

  const std::unique_ptr<Client> client;
  session::CatalogCache catalogs{*client};
};

/// What a login is checked against.
struct RoleCredentials {
  ScramVerifier verifier;
  /// program::Role::id.
  std::uint32_t role_id = 0;
  session::CatalogPointer catalog;
};

class ClusterAccess {
 public:
  /// options.role must be an administrator. `initial_password` is that of the role "admin" for as
  /// long as the catalog has none. Does not wait for the cluster. Methods throw SqlError.
  ClusterAccess(ClientOptions options, const std::string& initial_password);

  /// Asks the session's home site. `home_site` nullopt: the gateway's.
  RoleCredentials fetch_credentials(const std::string& role, std::optional<SiteId> home_site);
  std::shared_ptr<RoleClient> connect_as(const std::string& role, std::uint32_t role_id,
                                         std::optional<SiteId> home_site);

 private:
  /// Does not wait for the site. The client is kept until destruction.
  RoleClient& get_administrator(SiteId site);
  session::CatalogPointer fetch_site_catalog(SiteId site, session::CatalogCache::Timeout timeout);
  session::CatalogPointer fetch_login_catalog(SiteId home_site);

  const ClientOptions options_;
  const std::string initial_verifier_;
  /// Keys the salts of unmatchable verifiers. It is stable across restarts, as real salts are.
  const std::string salt_secret_;
  std::mutex mutex_;
  std::map<SiteId, RoleClient> administrators_;
  /// When each login that waits for a site started, oldest first.
  std::map<SiteId, std::list<std::chrono::steady_clock::time_point>> waiting_logins_;
  std::map<std::tuple<std::string, std::uint32_t, SiteId>, std::weak_ptr<RoleClient>> clients_;
};

}  // namespace firmdb::gateway
