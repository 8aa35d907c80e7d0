#include "client/catalog_fetch.h"

#include "client/definitions.h"

namespace firmdb::client {
namespace {

constexpr int kMaxAttemptCount = 3;

struct CatalogFetch {
  Context& context;
  RequestTable& requests;
  TableCache& tables;
  bool includes_rules = false;
  Callback<Result<CatalogSnapshot>> callback;
  program::CatalogSource source;
  int attempt_count = 1;

  /// Returns the next request, or nullopt after it has invoked `callback`.
  std::optional<protocol::GetCatalog> add_page(bool is_schema, program::CatalogSource& page) {
    context.observe_catalog_version(page.version);
    if (is_schema) {
      tables.update_tables(page);
      source = std::move(page);
      if (includes_rules) {
        return {{.min_catalog_version = source.version, .first_rule_id = 0}};
      }
    } else if (page.version != source.version) {
      if (attempt_count++ < kMaxAttemptCount) {
        return {{.min_catalog_version = page.version}};
      }
      invoke_if_set(callback, Error{Reason::kCatalogChanged,
                                    "the catalog changes faster than its rules can be read"});
      return std::nullopt;
    } else if (!page.definitions.empty()) {
      std::ranges::move(page.definitions, std::back_inserter(source.definitions));
      return {{.min_catalog_version = source.version,
               .first_rule_id = source.definitions.back().id + 1}};
    }
    std::ranges::sort(source.definitions, {}, &program::Definition::id);
    invoke_if_set(callback, to_catalog_snapshot(std::move(source)));
    return std::nullopt;
  }
};

void request_page(const std::shared_ptr<CatalogFetch>& fetch, const protocol::GetCatalog& request) {
  fetch->requests.submit_request<protocol::CatalogReply>(
      {.shard = fetch->context.select_shard(fetch->context.get_options().home_site),
       .accepts_any_shard = true},
      request,
      [fetch, is_schema = !request.first_rule_id](Result<protocol::CatalogReply> response) {
        if (auto* error = std::get_if<Error>(&response)) {
          invoke_if_set(fetch->callback, std::move(*error));
        } else if (const auto next = fetch->add_page(is_schema, std::get<0>(response).source)) {
          request_page(fetch, *next);
        }
      });
}

}  // namespace

void fetch_definitions(Context& context, RequestTable& requests, TableCache& tables,
                       bool includes_rules, Callback<Result<CatalogSnapshot>> callback) {
  request_page(std::make_shared<CatalogFetch>(
                   CatalogFetch{context, requests, tables, includes_rules, std::move(callback)}),
               {.min_catalog_version = context.get_catalog_version()});
}

}  // namespace firmdb::client
