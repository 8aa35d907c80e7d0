// A locally compiled copy of the cluster's catalog. Thread-safe. Methods block, and throw SqlError.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "firmdb/client.h"
#include "program/catalog.h"

namespace firmdb::session {

using CatalogPointer = std::shared_ptr<const program::Catalog>;

class CatalogCache {
 public:
  /// Bounds one fetch. nullopt: the client's request_timeout.
  using Timeout = std::optional<Duration>;

  /// `client` must outlive the cache.
  explicit CatalogCache(Client& client) : client_(client) {}

  /// Fetches only if the client has seen a newer version, so it may lack another client's DDL of
  /// the last Hello interval.
  CatalogPointer get_catalog(Timeout timeout = {});
  /// Always asks the home site.
  CatalogPointer fetch_catalog(Timeout timeout = {});
  /// Fetches if the cached catalog lacks `name`. The result keeps its catalog alive.
  std::shared_ptr<const program::Table> get_table(std::string_view name, Timeout timeout = {});

 private:
  Client& client_;
  std::mutex mutex_;
  CatalogPointer catalog_;
};

}  // namespace firmdb::session
