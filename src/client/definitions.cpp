#include "client/definitions.h"

#include <fmt/format.h>

#include <set>

namespace firmdb::client {
namespace {

/// A site that lacks the new version after this time counts as unreachable.
constexpr Duration kPropagationTimeout = std::chrono::seconds(5);
/// The same for a shard without a leader that answers this client.
constexpr Duration kLostShardTimeout = std::chrono::milliseconds(500);

class Propagation : public std::enable_shared_from_this<Propagation> {
 public:
  Propagation(Context& context, RequestTable& requests, TableCache& tables,
              protocol::DefineReply reply, Callback<Result<DefinitionResult>> callback)
      : context_(context),
        requests_(requests),
        tables_(tables),
        writer_(reply.writer),
        result_{reply.catalog_version, std::move(reply.warnings)},
        callback_(std::move(callback)) {}

  void wait_for_sites() {
    const CoreOptions& options = context_.get_options();
    for (const ShardId shard : options.topology.list_shards()) {
      outstanding_shards_.insert(shard);
      requests_.submit_request<protocol::CatalogReply>(
          {.shard = shard, .timeout = std::min(kPropagationTimeout, options.request_timeout)},
          protocol::GetCatalog{.min_catalog_version = result_.catalog_version},
          [self = shared_from_this(), shard](const Result<protocol::CatalogReply>& reply) {
            self->finish_shard(shard, !std::holds_alternative<Error>(reply));
          });
    }
    // Only a moved catalog has a bound on DDL during the loss of a center. Elsewhere it matters
    // more that sites which start slowly confirm the first script.
    if (writer_.handover_version != 0) {
      schedule_lost_shard_check(0);
    }
  }

 private:
  void finish_shard(ShardId shard, bool is_confirmed) {
    // An isolated home would hold every request that requires a version which it lacks.
    if (is_confirmed && get_site(shard) == context_.get_options().home_site) {
      context_.observe_catalog_version(result_.catalog_version);
      tables_.invalidate_tables(result_.catalog_version);
      if (writer_.handover_version > context_.get_catalog_writer().handover_version) {
        context_.set_catalog_writer(writer_);
      }
    }
    if (outstanding_shards_.erase(shard) == 0) {
      return;
    }
    if (!is_confirmed) {
      unconfirmed_sites_.insert(get_site(shard));
    }
    if (!outstanding_shards_.empty()) {
      return;
    }
    if (!unconfirmed_sites_.empty()) {
      result_.warnings.push_back(
          fmt::format("catalog version {} is committed, but these sites have not confirmed it and "
                      "use an earlier version until they receive it: {}",
                      result_.catalog_version, fmt::join(unconfirmed_sites_, ", ")));
    }
    invoke_if_set(callback_, DefinitionResult(result_));
  }

  /// `check_count` checks have preceded this one.
  void schedule_lost_shard_check(int check_count) {
    if (outstanding_shards_.empty() || check_count * kRetryDelay >= kPropagationTimeout) {
      return;
    }
    requests_.schedule_retry([self = shared_from_this(), check_count] {
      if ((check_count + 1) * kRetryDelay >= kLostShardTimeout) {
        self->finish_lost_shards();
      }
      self->schedule_lost_shard_check(check_count + 1);
    });
  }

  void finish_lost_shards() {
    for (const ShardId shard : std::set(outstanding_shards_)) {
      if (const ShardSession& session = context_.use_session(shard); !session.has_leader()) {
        finish_shard(shard, false);
      }
    }
  }

  Context& context_;
  RequestTable& requests_;
  TableCache& tables_;
  const program::CatalogWriter writer_;
  DefinitionResult result_;
  Callback<Result<DefinitionResult>> callback_;
  std::set<ShardId> outstanding_shards_;
  std::set<SiteId> unconfirmed_sites_;
};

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
  if (context.check_site(request.writer.site)) {
    context.defer_callback(
        std::move(callback),
        Result<DefinitionResult>(Error{
            Reason::kInvalidRequest,
            fmt::format("site {} orders the catalog, but this client connected with a cluster file "
                        "that lacks it: connect again with the current file",
                        request.writer.site)}));
    return;
  }
  request.timeout = timeout;
  requests.submit_request<protocol::DefineReply>(
      {.shard = request.writer.get_shard(), .timeout = timeout}, request,
      [&context, &requests, &tables, request, expiry = context.get_time() + timeout,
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
        if (reply.is_redirect) {
          protocol::Define redirected = request;
          redirected.writer = reply.writer;
          submit_definitions(context, requests, tables, std::move(redirected),
                             expiry - context.get_time(), callback);
          return;
        }
        std::make_shared<Propagation>(context, requests, tables, std::move(reply), callback)
            ->wait_for_sites();
      });
}

CatalogSnapshot to_catalog_snapshot(program::CatalogSource source) {
  return convert_catalog<CatalogSnapshot>(std::move(source));
}

program::CatalogSource to_catalog_source(CatalogSnapshot snapshot) {
  return convert_catalog<program::CatalogSource>(std::move(snapshot));
}

}  // namespace firmdb::client
