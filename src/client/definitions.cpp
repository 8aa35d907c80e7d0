#include "client/definitions.h"

#include <fmt/format.h>

#include <set>

namespace firmdb::client {
namespace {

/// A site that lacks the new version after this time counts as unreachable.
constexpr Duration kPropagationTimeout = std::chrono::seconds(5);

struct Propagation {
  DefinitionResult result;
  Callback<Result<DefinitionResult>> callback;
  std::size_t outstanding_shard_count = 0;
  std::set<SiteId> unconfirmed_sites;

  void finish_shard(ShardId shard, bool is_confirmed) {
    if (!is_confirmed) {
      unconfirmed_sites.insert(get_site(shard));
    }
    if (--outstanding_shard_count > 0) {
      return;
    }
    if (!unconfirmed_sites.empty()) {
      result.warnings.push_back(
          fmt::format("catalog version {} is committed, but these sites have not confirmed it and "
                      "use an earlier version until they receive it: {}",
                      result.catalog_version, fmt::join(unconfirmed_sites, ", ")));
    }
    invoke_if_set(callback, std::move(result));
  }
};

void wait_for_sites(Context& context, RequestTable& requests, TableCache& tables,
                    DefinitionResult result, Callback<Result<DefinitionResult>> callback) {
  const CoreOptions& options = context.get_options();
  const protocol::GetCatalog request{.min_catalog_version = result.catalog_version};
  const std::vector<ShardId> shards = options.topology.list_shards();
  const auto propagation = std::make_shared<Propagation>(
      Propagation{std::move(result), std::move(callback), shards.size()});
  for (const ShardId shard : shards) {
    requests.submit_request<protocol::CatalogReply>(
        {.shard = shard, .timeout = std::min(kPropagationTimeout, options.request_timeout)},
        request,
        [&context, &tables, propagation, shard](const Result<protocol::CatalogReply>& reply) {
          const bool is_confirmed = !std::holds_alternative<Error>(reply);
          // An isolated home would hold every request that requires a version which it lacks.
          if (is_confirmed && get_site(shard) == context.get_options().home_site) {
            context.observe_catalog_version(propagation->result.catalog_version);
            tables.invalidate_tables(propagation->result.catalog_version);
          }
          propagation->finish_shard(shard, is_confirmed);
        });
  }
}

/// The two forms have the same fields.
template <typename To, typename From>
To convert_catalog(From from) {
  To to{from.version, from.next_id};
  for (auto& definition : from.definitions) {
    using Kind = decltype(to.definitions.front().kind);
    to.definitions.push_back({static_cast<Kind>(definition.kind), definition.id,
                              std::move(definition.name), std::move(definition.sql),
                              definition.is_enabled});
  }
  return to;
}

}  // namespace

void submit_definitions(Context& context, RequestTable& requests, TableCache& tables,
                        protocol::Define request, Duration timeout,
                        Callback<Result<DefinitionResult>> callback) {
  request.timeout = timeout;
  requests.submit_request<protocol::DefineReply>(
      {.shard = protocol::kCatalogShard, .timeout = timeout}, std::move(request),
      [&context, &requests, &tables,
       callback = std::move(callback)](Result<protocol::DefineReply> response) {
        if (auto* error = std::get_if<Error>(&response)) {
          invoke_if_set(callback, to_command_error(std::move(*error),
                                                   "the definitions take effect only if that site "
                                                   "logged them before the timeout"));
          return;
        }
        auto& reply = std::get<protocol::DefineReply>(response);
        if (reply.error) {
          invoke_if_set(callback, std::move(*reply.error));
          return;
        }
        wait_for_sites(context, requests, tables,
                       {reply.catalog_version, std::move(reply.warnings)}, callback);
      });
}

CatalogSnapshot to_catalog_snapshot(program::CatalogSource source) {
  return convert_catalog<CatalogSnapshot>(std::move(source));
}

program::CatalogSource to_catalog_source(CatalogSnapshot snapshot) {
  return convert_catalog<program::CatalogSource>(std::move(snapshot));
}

}  // namespace firmdb::client
