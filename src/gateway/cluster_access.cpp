#include "gateway/cluster_access.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "config/cluster_config.h"
#include "protocol/client_messages.h"
#include "session/sql_error.h"
#include "sql/scram.h"

namespace firmdb::gateway {
namespace {

/// How many other sites are asked whether a home site without definitions has lost them.
constexpr SiteId kMaxConfirmingSiteCount = 3;
constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
/// Logins to a silent site hold their threads until a timeout. Beyond these they fail at once, so
/// that they cannot keep out the logins to other sites.
constexpr std::size_t kMaxStalledLoginCount = 16;
constexpr Duration kLoginStallTime = std::chrono::seconds(1);

ClientOptions add_io_thread(ClientOptions options) {
  options.io_thread = IoThread::create();
  options.location = options.home_site;
  return options;
}

/// Returns 0 if the file is invalid, which it can be while it is edited.
std::size_t read_site_count(const std::filesystem::path& cluster_file) {
  try {
    return config::load_cluster_config(cluster_file).sites.size();
  } catch (const config::ConfigError&) {
    return 0;
  }
}

}  // namespace

RoleClient::RoleClient(const ClientOptions& options)
    : client(session::get_or_throw(Client::connect(options))) {}

ClusterAccess::ClusterAccess(ClientOptions options, const std::string& initial_password)
    : options_(add_io_thread(std::move(options))),
      initial_verifier_(sql::make_scram_verifier(initial_password)),
      salt_secret_(initial_password) {
  get_administrator(options_.home_site);
}

RoleClient& ClusterAccess::get_administrator(SiteId site) {
  ClientOptions options = options_;
  options.home_site = site;
  options.connect_timeout = {};
  const std::lock_guard lock(mutex_);
  return administrators_.try_emplace(site, options).first->second;
}

session::CatalogPointer ClusterAccess::fetch_site_catalog(SiteId site,
                                                          session::CatalogCache::Timeout timeout) {
  RoleClient& administrator = get_administrator(site);
  const auto now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  auto& waiting = waiting_logins_[site];
  if (waiting.size() >= kMaxStalledLoginCount && now - waiting.front() > kLoginStallTime) {
    throw session::SqlError(
        Error{Reason::kSiteUnreachable,
              fmt::format("site {} has not answered {} earlier logins", site, waiting.size())});
  }
  const auto entry = waiting.insert(waiting.end(), now);
  lock.unlock();
  const absl::Cleanup end_wait = [&] {
    const std::lock_guard guard(mutex_);
    waiting.erase(entry);
  };
  return administrator.catalogs.fetch_catalog(timeout);
}

// A session also sends DDL, readings and scans to other sites, so a home site that is cut off or
// has lost its disks must not accept a password that they know to be replaced.
session::CatalogPointer ClusterAccess::fetch_login_catalog(SiteId home_site) {
  session::CatalogPointer catalog = fetch_site_catalog(home_site, {});
  const auto adopt_newer_catalog = [&](SiteId site) {
    try {
      session::CatalogPointer other = fetch_site_catalog(site, kConfirmationTimeout);
      catalog = other->source.version > catalog->source.version ? std::move(other) : catalog;
    } catch (const session::SqlError&) {
      // An unreachable site must not prevent logins to the others.
      return;
    }
  };
  const Client& client = *get_administrator(home_site).client;
  const SiteId catalog_site = client.get_catalog_site();
  if (home_site != catalog_site) {
    adopt_newer_catalog(catalog_site);
  }
  const SiteId site_count = client.get_site_count();
  for (SiteId offset = 1;
       catalog->source.version == 0 && offset < site_count && offset <= kMaxConfirmingSiteCount;
       ++offset) {
    if (const SiteId site = (home_site + offset) % site_count; site != catalog_site) {
      adopt_newer_catalog(site);
    }
  }
  return catalog;
}

RoleCredentials ClusterAccess::fetch_credentials(const std::string& role,
                                                 std::optional<SiteId> home_site) {
  const session::CatalogPointer catalog =
      fetch_login_catalog(home_site.value_or(options_.home_site));
  const program::Role* definition = catalog->find_role(role);
  std::string text = definition != nullptr ? definition->password_verifier : "";
  if (text.empty() && role == program::kAdministratorRole) {
    text = initial_verifier_;
  }
  return {sql::parse_scram_verifier(text).value_or(make_unmatchable_verifier(salt_secret_, role)),
          definition != nullptr ? definition->id : 0, catalog};
}

std::shared_ptr<RoleClient> ClusterAccess::connect_as(const std::string& role,
                                                      std::uint32_t role_id,
                                                      std::optional<SiteId> home_site) {
  ClientOptions options = options_;
  options.acting_role = role;
  options.acting_role_id = role_id;
  options.home_site = home_site.value_or(options.home_site);
  const std::tuple key(role, role_id, options.home_site);
  const std::size_t site_count = read_site_count(options.cluster_file);
  std::unique_lock lock(mutex_);
  std::erase_if(clients_, [](const auto& item) { return item.second.expired(); });
  std::shared_ptr<RoleClient> client = clients_[key].lock();
  // A client's sites are fixed. Its sessions keep it.
  if (!client || client->client->get_site_count() < site_count) {
    // An unreachable site must not delay logins to other sites.
    lock.unlock();
    client = std::make_shared<RoleClient>(options);
    lock.lock();
    clients_[key] = client;
  }
  return client;
}

}  // namespace firmdb::gateway
