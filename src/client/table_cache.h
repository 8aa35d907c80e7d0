// What the client needs from the catalog: the tables of changes, and routes for readings.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/request_table.h"
#include "program/catalog.h"

namespace firmdb::client {

struct ReadingRoute {
  std::shared_ptr<const program::Table> table;
  /// For each column, the earliest catalog version in which this client has seen it. Rows without
  /// an added column then do not wait for a site to receive that column.
  std::vector<program::CatalogVersion> column_versions;
};

class TableCache {
 public:
  TableCache(Context& context, RequestTable& requests) : context_(context), requests_(requests) {}

  /// Fetches the catalog from `site`, unless it is being fetched from there. The callbacks for
  /// one site run in call order.
  void refresh_tables(SiteId site, Callback<std::optional<Error>> callback = nullptr);
  /// Adopts `source` unless it is older than the cached version.
  void update_tables(const program::CatalogSource& source);
  /// Forgets every table, and ignores later updates that are older than `min_version`.
  void invalidate_tables(program::CatalogVersion min_version);
  /// Forgets every table and version, and repeats the fetches that are in progress.
  void reset_tables();
  /// Makes find_route() fail for `table` until the next update.
  void forget_route(const std::string& table) { ids_by_name_.erase(table); }

  [[nodiscard]] bool is_empty() const { return tables_.empty(); }
  [[nodiscard]] bool is_outdated() const { return version_ < context_.get_catalog_version(); }
  /// Compiles the table's definition on first use.
  Result<ReadingRoute> find_route(const std::string& table);
  /// Returns nullopt if the cache is older than the table, and an empty name if it was dropped.
  [[nodiscard]] std::optional<std::string_view> find_table_name(program::TableId id) const;
  /// Returns null if the cache lacks the table `id`.
  std::shared_ptr<const ChangedTable> find_definition(program::TableId id);
  /// Appends the added columns that a stored `row` of the table `id` lacks, as far as they are
  /// known.
  void pad_row(program::TableId id, Row& row);

 private:
  struct CachedTable {
    program::Definition definition;
    /// Its `table` is null until the definition is compiled.
    ReadingRoute route;
    /// Set with the route's `table`.
    std::shared_ptr<const ChangedTable> description;
  };

  void request_tables(SiteId site);
  std::optional<Error> compile_table(CachedTable& cached) const;

  Context& context_;
  RequestTable& requests_;
  program::CatalogVersion version_ = 0;
  program::TableId next_id_ = 0;
  absl::flat_hash_map<program::TableId, CachedTable> tables_;
  absl::flat_hash_map<std::string, program::TableId> ids_by_name_;
  /// The waiters of each site from which a fetch is in progress.
  std::map<SiteId, std::vector<Callback<std::optional<Error>>>> fetches_;
  /// The number of reset_tables() calls.
  std::uint64_t generation_ = 0;
};

}  // namespace firmdb::client
