// What the client needs from the catalog: table names for changes, and routes for readings.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/request_table.h"

namespace firmdb::client {

struct ReadingRoute {
  program::ColumnIndex site_column = 0;
  std::size_t column_count = 0;
  Duration valid_for{};
  /// A catalog version that has the table.
  program::CatalogVersion catalog_version = 0;
  program::TableId table = 0;
  program::ColumnIndex time_column = 0;
  std::vector<program::ColumnIndex> primary_key;
};

class TableCache {
 public:
  TableCache(Context& context, RequestTable& requests) : context_(context), requests_(requests) {}

  /// Fetches the catalog from `site`, unless a fetch is in progress. Callbacks run in call order.
  void refresh_tables(SiteId site, Callback<std::optional<Error>> callback = nullptr);
  /// Adopts `source` unless it is older than the cached version.
  void update_tables(const program::CatalogSource& source);
  /// Forgets every table, and ignores later updates that are older than `min_version`.
  void invalidate_tables(program::CatalogVersion min_version);

  [[nodiscard]] bool is_outdated() const { return version_ < context_.get_catalog_version(); }
  /// Compiles the table's definition on first use.
  Result<ReadingRoute> find_route(const std::string& table);
  /// Returns nullopt if the cache is older than the table, and an empty name if it was dropped.
  [[nodiscard]] std::optional<std::string_view> find_table_name(program::TableId id) const;

 private:
  struct CachedTable {
    program::Definition definition;
    std::optional<ReadingRoute> route;
  };

  Context& context_;
  RequestTable& requests_;
  program::CatalogVersion version_ = 0;
  program::TableId next_id_ = 0;
  absl::flat_hash_map<program::TableId, CachedTable> tables_;
  absl::flat_hash_map<std::string, program::TableId> ids_by_name_;
  bool is_fetching_ = false;
  std::vector<Callback<std::optional<Error>>> waiters_;
};

}  // namespace firmdb::client
