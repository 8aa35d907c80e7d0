#include "client/table_cache.h"

#include <fmt/format.h>

#include "program/added_columns.h"
#include "sql/compiler.h"

namespace firmdb::client {

void TableCache::refresh_tables(SiteId site, Callback<std::optional<Error>> callback) {
  const auto [fetch, is_new] = fetches_.try_emplace(site);
  if (callback) {
    fetch->second.push_back(std::move(callback));
  }
  if (is_new) {
    request_tables(site);
  }
}

void TableCache::request_tables(SiteId site) {
  // A site that lags behind home still has the tables of its own changes.
  const bool is_home = site == context_.get_options().home_site;
  requests_.submit_request<protocol::CatalogReply>(
      {.shard = context_.select_shard(site),
       .priority = kCompletionPriority,
       .accepts_any_shard = true},
      protocol::GetCatalog{.min_catalog_version =
                               is_home ? std::max(version_, context_.get_catalog_version())
                                       : version_},
      [this, site, generation = generation_](const Result<protocol::CatalogReply>& result) {
        if (generation != generation_) {
          return;
        }
        std::optional<Error> error;
        if (const auto* reply = std::get_if<protocol::CatalogReply>(&result)) {
          if (reply->source.version < version_) {
            request_tables(site);
            return;
          }
          update_tables(reply->source);
        } else {
          error = std::get<Error>(result);
        }
        const auto fetch = fetches_.extract(site);
        for (const auto& waiter : fetch.mapped()) {
          waiter(std::optional(error));
        }
      });
}

void TableCache::update_tables(const program::CatalogSource& source) {
  if (source.version < version_) {
    return;
  }
  auto previous = std::exchange(tables_, {});
  invalidate_tables(source.version);
  next_id_ = source.next_id;
  for (const program::Definition& definition : source.definitions) {
    if (definition.kind == program::DefinitionKind::kTable) {
      CachedTable& cached = previous[definition.id];
      if (cached.definition != definition) {
        cached.definition = definition;
        cached.route.table = nullptr;
      }
      tables_[definition.id] = std::move(cached);
      ids_by_name_[definition.name] = definition.id;
    }
  }
}

void TableCache::invalidate_tables(program::CatalogVersion min_version) {
  version_ = std::max(version_, min_version);
  next_id_ = 0;
  tables_.clear();
  ids_by_name_.clear();
}

void TableCache::reset_tables() {
  ++generation_;
  version_ = 0;
  invalidate_tables(0);
  for (const auto& [site, waiters] : fetches_) {
    request_tables(site);
  }
}

Result<ReadingRoute> TableCache::find_route(const std::string& table) {
  const auto found = ids_by_name_.find(table);
  if (found == ids_by_name_.end()) {
    return Error{Reason::kInvalidRequest, fmt::format("table \"{}\" does not exist", table)};
  }
  CachedTable& cached = tables_.at(found->second);
  if (std::optional<Error> error = compile_table(cached)) {
    return std::move(*error);
  }
  if (cached.route.table->kind != program::TableKind::kReading) {
    return Error{Reason::kInvalidRequest, fmt::format("\"{}\" is not a reading table", table)};
  }
  return cached.route;
}

std::optional<Error> TableCache::compile_table(CachedTable& cached) const {
  if (cached.route.table != nullptr) {
    return std::nullopt;
  }
  // One definition compiles in microseconds; the whole catalog would stall the I/O thread.
  auto compiled = sql::compile_catalog({version_, next_id_, {cached.definition}});
  if (auto* error = std::get_if<Error>(&compiled)) {
    return std::move(*error);
  }
  cached.route.table = std::get<0>(compiled)->tables.back();
  cached.route.column_versions.resize(cached.route.table->columns.size(), version_);
  const program::Table& table = *cached.route.table;
  ChangedTable description{.id = cached.definition.id, .has_shard_column = table.is_sharded()};
  for (const program::Column& column : table.columns) {
    description.columns.push_back({column.name, column.type});
  }
  cached.description = std::make_shared<const ChangedTable>(std::move(description));
  return std::nullopt;
}

std::shared_ptr<const ChangedTable> TableCache::find_definition(program::TableId id) {
  const auto found = tables_.find(id);
  return found != tables_.end() && !compile_table(found->second) ? found->second.description
                                                                 : nullptr;
}

void TableCache::pad_row(program::TableId id, Row& row) {
  if (const auto found = tables_.find(id);
      found != tables_.end() && !compile_table(found->second)) {
    program::pad_row(*found->second.route.table, row);
  }
}

std::optional<std::string_view> TableCache::find_table_name(program::TableId id) const {
  if (const auto found = tables_.find(id); found != tables_.end()) {
    return found->second.definition.name;
  }
  return id < next_id_ ? std::optional<std::string_view>("") : std::nullopt;
}

}  // namespace firmdb::client
