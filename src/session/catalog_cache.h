// A locally compiled copy of the cluster's catalog, without its rules. Thread-safe. Methods block,
// and throw SqlError.
#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <optional>

#include "firmdb/blocking.h"
#include "program/catalog.h"
#include "session/sql_error.h"

namespace firmdb::session {

using CatalogPointer = std::shared_ptr<const program::Catalog>;

SqlError make_undefined_table_error(std::string_view name);

class CatalogCache {
 public:
  /// Bounds one fetch and compilation. nullopt: the client's request_timeout.
  using Timeout = std::optional<Duration>;

  /// `client` must outlive the cache.
  explicit CatalogCache(Client& client) : client_(client) {}

  /// Fetches only if the client has seen a newer version, so it may lack another client's DDL of
  /// the last protocol::LeaderInfo::hello_interval.
  CatalogPointer get_catalog(Timeout timeout = {});
  /// Always asks the home site.
  CatalogPointer fetch_catalog(Timeout timeout = {});
  /// Like fetch_catalog(), but returns the cached catalog while the home site is silent.
  CatalogPointer fetch_catalog_if_reachable(Timeout timeout = {});
  /// Returns all definitions, including the rules, and does not cache them.
  [[nodiscard]] program::CatalogSource fetch_definitions() const;
  /// Fetches if the cached catalog lacks `name`. The result keeps its catalog alive.
  std::shared_ptr<const program::Table> get_table(std::string_view name, Timeout timeout = {});

 private:
  /// The result is not valid() if the client has seen a newer version.
  std::shared_future<Result<CatalogPointer>> get_current_compilation();
  Future<Result<CatalogSnapshot>> request_schema();
  /// `history_loss_count` is from before the request.
  CatalogPointer adopt_schema(const CatalogSnapshot& schema, std::uint64_t history_loss_count,
                              Timeout timeout);
  /// True from an unanswered fetch until the home site answers again.
  bool is_home_silent();

  Client& client_;
  std::mutex mutex_;
  /// Compiled on its own thread, so that callers can time out.
  std::shared_future<Result<CatalogPointer>> catalog_;
  /// Client::get_history_loss_count() before `catalog_` was fetched, and its version.
  std::pair<std::uint64_t, program::CatalogVersion> version_;
  /// The fetch that ends the home site's silence if it succeeds.
  std::optional<Future<Result<CatalogSnapshot>>> overdue_fetch_;
};

}  // namespace firmdb::session
