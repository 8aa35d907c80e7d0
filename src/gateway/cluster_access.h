// The gateway's connections to the cluster, and the passwords of its roles. Thread-safe.
#pragma once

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

class ClusterAccess {
 public:
  /// options.role must be an administrator. `initial_password` is that of the role "admin" for as
  /// long as the catalog has none. Does not wait for the cluster. Methods throw SqlError.
  ClusterAccess(ClientOptions options, const std::string& initial_password);

  ScramVerifier find_verifier(const std::string& role);
  /// `home_site` nullopt: the gateway's.
  std::shared_ptr<RoleClient> connect_as(const std::string& role, std::optional<SiteId> home_site);

 private:
  const ClientOptions options_;
  const std::string initial_verifier_;
  /// Keys the salts of unmatchable verifiers. It is stable across restarts, as real salts are.
  const std::string salt_secret_;
  RoleClient administrator_;
  std::mutex mutex_;
  std::map<std::pair<std::string, SiteId>, std::weak_ptr<RoleClient>> clients_;
};

}  // namespace firmdb::gateway
