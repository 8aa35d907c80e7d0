#include "gateway/cluster_access.h"

#include "session/sql_error.h"
#include "sql/scram.h"

namespace firmdb::gateway {
namespace {

ClientOptions add_io_thread(ClientOptions options) {
  options.io_thread = IoThread::create();
  options.location = options.home_site;
  return options;
}

ClientOptions disable_connect_wait(ClientOptions options) {
  options.connect_timeout = {};
  return options;
}

}  // namespace

RoleClient::RoleClient(const ClientOptions& options)
    : client(session::get_or_throw(Client::connect(options))) {}

ClusterAccess::ClusterAccess(ClientOptions options, const std::string& initial_password)
    : options_(add_io_thread(std::move(options))),
      initial_verifier_(sql::make_scram_verifier(initial_password)),
      salt_secret_(initial_password),
      administrator_(disable_connect_wait(options_)) {}

ScramVerifier ClusterAccess::find_verifier(const std::string& role) {
  const session::CatalogPointer catalog = administrator_.catalogs.fetch_catalog();
  const program::Role* definition = catalog->find_role(role);
  std::string text = definition != nullptr ? definition->password_verifier : "";
  if (text.empty() && role == program::kAdministratorRole) {
    text = initial_verifier_;
  }
  return sql::parse_scram_verifier(text).value_or(make_unmatchable_verifier(salt_secret_, role));
}

std::shared_ptr<RoleClient> ClusterAccess::connect_as(const std::string& role,
                                                      std::optional<SiteId> home_site) {
  ClientOptions options = options_;
  options.acting_role = role;
  options.home_site = home_site.value_or(options.home_site);
  const std::pair key(role, options.home_site);
  std::unique_lock lock(mutex_);
  std::erase_if(clients_, [](const auto& item) { return item.second.expired(); });
  std::shared_ptr<RoleClient> client = clients_[key].lock();
  if (!client) {
    // An unreachable site must not delay logins to other sites.
    lock.unlock();
    client = std::make_shared<RoleClient>(options);
    lock.lock();
    clients_[key] = client;
  }
  return client;
}

}  // namespace firmdb::gateway
